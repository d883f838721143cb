# Bug 1704: a fast clock at the payee's firm declines a held remittance

**Found by** an independent check of clients' requests against the promises. Release 0.2.0 does not have it, since it paid whoever had the number.

**How it showed.** The clock of the payee's gateway was 3 s fast. A payee was created, and a second later a remittance to its number was held. Once allowed, it was `declined` because the number "may have changed hands", though it had not. No money moves.

**The cause.** `keep_contact` dates a customer's details by the later of the gateway's clock and its last ledger. The payee's firm compares that with the time of the hold, which is a ledger's close time.

**The fix.** No ledger that has a request closes before that request came. So if the details are dated over 100 ms after the ledger that records them, the clock is fast. The gateway then records them once more, with the time of a ledger that has them, before it answers. See `orders/contacts.rs`.

| Not taken | Why |
| --- | --- |
| Date them by the last ledger alone | That is too early on a resting network or in books that lag, and a remittance that was held in between would pay the number's next holder ([bug 309](bug-309-a-held-remittance-paid-the-next-holder.md)) |
| Keep the recording ledger's time with each customer | It changes a stored row, which an older twin could not read |
| Wait for a witness before each change | Every firm would pay a ledger for the few whose clocks are wrong |

**What it costs.** Under a fast clock, a change to a customer who has a number takes two ledgers. If the second fails, the late date stays, which can only decline.

**The test** is in `tests/gateway/wrong_clocks.test.js`, and failed before the fix. It also holds the fast clock to bug 309.
