# Bug 1640: a new schema made the gateway begin second books

**Found by** an independent test of the fix of bug [1520](bug-1520-the-upgrade-dropped-tables-of-others.md), which brought it back. Release 0.2.0 has it too.

**How it showed.** The books were in `public`. Somebody made a schema named after the gateway's user, which comes first in PostgreSQL's default search path. At its next start the gateway made new books there, and was ready. Balances were right, but names, numbers and audit entries that the spare copy lacked seemed lost, and webhooks were sent again. A running gateway did the same once it had cause to check its tables again.

**The cause.** The gateway looks for its tables only in the first schema, so the database seemed empty.

**The fix.** Before it makes new books, it reads the table `network` in each later schema of the path. If one records its own network, firm and seed, it names that schema, and stops, or waits if it was running. Others' books do not hold it back. See `books/whose.rs`.

**What it costs.** The operator must put the books' schema first, or drop the new one. Books that the user may not read, that are outside the search path, or that are from before gateways had accounts are not looked for. Second books that exist already stay in use.

**The tests** are in `tests/gateway/shared_database.test.js`. Those of a start and of a running gateway both failed before the fix.
