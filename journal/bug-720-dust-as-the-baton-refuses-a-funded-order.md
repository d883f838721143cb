# Bug 720: dust as the baton refuses a funded order

**Open.** No mend has been tried.

**Who found it.** An independent test of the wallets and the SDK.

**How it shows.** A wallet that holds the amount says that it has too little.

**Who is affected.** A key whose baton is below a least amount that was set later, if the change would be too small.

**The cause,** by reading: the baton must be an input. To leave it out would let a restored journal pay twice.

**The test.** `tests/open-bugs/clients/bug_720_dust_as_the_baton_refuses_a_funded_order.py`, which is expected to fail.
