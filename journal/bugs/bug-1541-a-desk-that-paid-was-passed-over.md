# Bug 1541: a desk that had paid was passed over

**Who found it.** An independent test of clients' requests.

**How it showed.** A sender's gateway heard nothing from its nodes for 10 s. The payee had the money after 0.2 s, but both the desk and the payee's firm got a penalty. 10 USD then bought 1,200 KES in place of 1,300.

**The cause.** Any outcome but "paid" counted as a failed trade, also a `try_later`, which says only that the gateway does not know.

**The fix.** A trade has failed only if its transfer has ended, or if a partner has objected.

**What it costs.** A desk that says yes and never authorizes escapes its penalty for a trade whose cancellation is too slow for the reply. It gets one for the next.

**The test** is in `tests/gateway/best_quote.test.js`, and names this bug. It failed before.
