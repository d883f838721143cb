# Bug 1704: a fast clock at the payee's firm declines a held remittance (open)

**Found by** an independent check of clients' requests against the promises. Release 0.2.0 does not have it, since it paid whoever had the number.

**How it showed.** The clock of the payee's gateway was 3 s fast. A payee was created, and a second later a remittance to its number was held. Once allowed, it was `declined` because the number "may have changed hands", though it had not. No money moves.

**The cause.** `keep_contact` dates a customer's details by the later of the gateway's clock and its last ledger. The payee's firm compares that with the time of the hold, which is a ledger's close time.

**Why it is open.** No fix was tried. To go by the last ledger alone would date the details too early on a resting network or in books that lag, and a remittance that was held in between would pay the number's next holder ([bug 309](bug-309-a-held-remittance-paid-the-next-holder.md)). The right date is the close time of the ledger that records the change. That is not known when the details are hashed, so the books would have to keep it with each customer, which changes their format.

**The test** is in `tests/gateway/wrong_clocks.test.js`, and is expected to fail.
