# Bug 1328: a rebuild brought back a revoked token

**Found by** an independent test of restores, rebuilds and erasures.

**How it showed.** A restart gave up a revocation. After `rebuild`, a twin with the older file started first, and the token paid.

**The cause.** A lost policy was only listed.

**The fix.** `rebuild` records again what it took away or changed. New tokens and partners come when their gateway starts, which first stops the work of any former token of that name.

**The test** is in `tests/operating/a-rebuild-loses-nothing-unsaid.test.js`, and names this bug.
