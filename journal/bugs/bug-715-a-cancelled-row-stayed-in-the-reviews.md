# Bug 715: a cancelled row stayed in the reviews

**Who found it.** An independent test of payouts.

**How it showed.** A payout was cancelled while a row was held. The review stayed `held`, could be allowed, and then paid nothing.

**The cause.** Nothing told a review of its payout's end.

**The fix.** A cancellation refuses its rows' open reviews, by ordinary verdicts in the name of its token. The writer lets nobody allow a cancelled row. Posting is unchanged.

**The cost.** A cancellation's reply waits for those verdicts.

**The test.** `tests/gateway/stuck_payouts.test.js`, which failed before.
