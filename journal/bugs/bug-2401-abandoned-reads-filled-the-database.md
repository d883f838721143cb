# Bug 2401: reads that were given up took all of PostgreSQL's connections

**Found by** an independent test of operations. `c65f484a` has it.

**How it showed.** A table was locked, and 16 clients gave their reads up after 3 s. Within 24 s the gateway had 96 connections, and nobody else could log in.

**The cause.** The gateway closes a connection that does not roll back within 2 s, and opens another. PostgreSQL does not look at its socket while a statement waits or runs.

**The fix.** Each session sets `client_connection_check_interval` to 100 ms, and a closed connection keeps its place in the pool for 200 ms more.

| Not taken | Why |
| --- | --- |
| Keep the place until the statement has ended | A server that hangs would hold the places through which the gateway finds the new primary |
| Cancel the statement from another connection | That needs a free connection just when there is none |

**What is left.** Servers before version 14, or on Windows, lack that setting. Behind a pooler it is not set, and the pooler's own limit holds.

**The test** is in `tests/gateway/connections.test.js`, and failed before the fix.
