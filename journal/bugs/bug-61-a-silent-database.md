# Bug 61: a database connection that went silent hung the gateway

**How it showed.** After a failover that left the old connections open, the gateway answered no payment, although new connections worked.

**The cause.** `BEGIN` had no time limit. Nor had the ping with which sqlx takes a connection back, so a dead one kept its place in the pool.

**The fix.** `database/link.rs` begins transactions and gives connections back under a limit, and drops one that misses it. A connection
that has been idle for a second is pinged before it is used. Migrations have a limit too. The server gets `tcp_user_timeout`, so that a
gateway which vanishes while it is being sent rows frees its locks. No test covers that last setting.

**The test.** `tests/gateway/outages.test.js` failed before and passes now.

**What it cost.** One round trip on a connection that was idle for over a second. The gateway now names `sqlx-core`, which it already had through
sqlx, and calls two parts that sqlx leaves out of its documents: `TransactionManager` and `return_to_pool`.

**Attempts that failed.** None was run. The pool's hook `after_release` would not do, since sqlx pings once more after it, without a limit.
