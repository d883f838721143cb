# Bug 1332: a refused key paid by itself after a rebuild

**Found by** an independent test of restores, rebuilds and erasures.

**How it showed.** A payment waited for screening. In the lost ledgers it got `unpaid: true`. After `rebuild` the gateway paid it, though nobody had sent it again.

**The cause.** Its review was open again, and only lost verdicts were recorded again.

**The fix.** Such a review is held for a person. If it had been allowed, the refusal is recorded again.

**The test** is in `tests/operating/a-rebuild-loses-nothing-unsaid.test.js`, and names this bug.
