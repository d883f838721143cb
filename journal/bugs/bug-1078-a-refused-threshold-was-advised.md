# Bug 1078: a refused threshold was advised

**Who found it.** An independent test of the fix of [bug 1200](bug-1200-an-upgrade-kept-a-rollback-margin-of-0.md).

**How it showed.** On a network from before release 0.2.0, a threshold of 3 was refused, with the advice to use 3. The refusal also advised a motion for protocol 3, which a network at version 1 cannot pass.

**The cause.** The search for the nearest threshold judged by the charter alone.

**The fix.** It also keeps the room for a restore, as validators do. The advice names the steps between versions. It costs nothing.

**The test.** `tests/operating/an-upgrade-settles-the-rollback-margin.test.js`.
