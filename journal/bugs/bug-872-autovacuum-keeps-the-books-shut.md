# Bug 872: autovacuum kept restored books from being checked

**Found by** an independent test of the fix for half-restored books.

**How it showed.** After a restore the gateway logged lock timeouts until no table was being vacuumed. No release had this.

**The cause.** The check waits 500 ms for a lock, so that it never makes a restore the victim of a deadlock. PostgreSQL cancels autovacuum only for one that has waited a whole `deadlock_timeout`.

**The fix.** While a table is being vacuumed, the check waits 2 s longer than that.

**What it costs.** It still waits for a `VACUUM` by hand, or one against wraparound, which PostgreSQL does not cancel.

**The test** is "autovacuum does not keep whole books from being checked", in `tests/gateway/half_restored.test.js`.
