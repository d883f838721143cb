# Bug 1050: a frozen twin kept all of a pooler's connections

**Found by** an independent test of twins behind PgBouncer.

**How it showed.** One twin froze while it served reads, and the other paid nothing until it thawed.

**The cause.** Only transactions that write had a limit on how long they may be idle.

**The fix.** Short reads have the same limit of 5 s. Reports have none, but a gateway runs only two at once.

**What it costs.** A read that is paused for 5 s gets `try_later`.

**The test** is in `tests/gateway/databases.test.js`, and names this bug.
