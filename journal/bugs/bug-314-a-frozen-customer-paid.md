# Bug 314: a frozen customer paid

**Who found it.** An independent test of a gateway's books.

**How it showed.** An issuer's wallet said that a freeze was confirmed. A payment that was sent after that took the customer's whole balance to an outside wallet. It needed no fault.

**The cause.** The gateway had not posted the freeze yet. A freeze is no append, so the ledger's conflict check did not notice.

**The fix.** A debit in an asset that can be frozen waits for [the present](../the-present-and-grounds.md).

**The cost.** One more ledger for each payment in such an asset, which about doubles the time of one within the firm. A desk that gives such an asset waits for one too. Other assets are not affected.

**The test.** `tests/gateway/the_present.test.js`, which failed before. The random schedules of `every_answer_was_true.rs` fail too without the rule.
