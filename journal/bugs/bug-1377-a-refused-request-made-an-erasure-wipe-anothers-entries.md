# Bug 1377: after a refused request, an erasure wiped another customer's entries

**Found by** an independent test of the fix of [bug 1323](bug-1323-an-erasure-wiped-the-next-holders-entries.md).

**How it showed.** Bea had Ann's former number, and one `PUT` of Bea's was refused. Or a `PUT` had tried to give Bea's number to Ann. Erasing Ann then took the payer and the details from the audit entries of Bea's remittances.

**The cause.** The log has a request before its outcome. The erasure moved a number at the request, and at the failure could only forget who had it.

**The fix.** The erasure first pairs each failure with its request, and a refused request moves nothing. One that was left undecided takes no number from another customer. See `books/erasures/outcomes.rs`.
Undoing a move at its failure would have needed no look ahead, but would have wiped the entries between the two.

**What it costs.** For a page of the log that changes a customer, one query of the next 20,000 entries.

**Where the log cannot say.** A request counts as carried out if a crash kept its failure from the log, or if that is over 20,000 entries, or 2,000 changes of customers, past its page. Of two that one token sends for one customer at once, a failure counts for the later.

**The tests** are in `tests/gateway/erasure_spares_others.test.js`, and all failed before the fix.
