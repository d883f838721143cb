# Bug 901: a rebuild erases details from after an erasure

**Open.** No mend has been tried.

**Who found it.** An independent test of the mends to personal details and pages.

**How it shows.** `rebuild` deletes a customer's side of a remittance, and does not say so.

**Who is affected.** A customer who was erased, came back, and paid someone in the firm who was erased later.

**The cause,** by reading: the erasure of what is left of a remittance does not compare ledgers.

**The test.** `tests/open-bugs/details/bug_901_a_rebuild_erases_details_from_after_an_erasure.py`, which is expected to fail.
