# Bug 1322: an erasure missed a number from before the audit log

**Found by** an independent test of restores, rebuilds and erasures.

**How it showed.** A customer had her number before `[compliance]` was turned on, paid from it, got a new one, and was erased. The payment's entry kept her number and name.

**The cause.** An erasure learned former numbers only from the entries that gave them.

**The fix.** With `[compliance]`, the books keep a number that a customer gives up, until its erasure. That takes one more row for each change. Numbers that were given up under 0.2.0 are not kept.

**The test** is in `tests/gateway/erasures_outlast_a_restore.test.js`, and names this bug.
