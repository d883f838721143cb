# Bug 530: a balance passed its threshold unreported

**Who found it.** An independent test of the treasury.

**How it showed.** A threshold was set while a payment was on its way. The reply said `low: false`, and no `balance.low` came.

**The cause.** The balance was read before the threshold was recorded. The payment fell between the two.

**The fix.** The reply reads the balance after the threshold is posted.

**The cost.** One more read from memory.

**The test.** `tests/gateway/the_present.test.js`, which failed before.
