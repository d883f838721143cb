# Bug 504: a restore broke the audit chain

**Found by** an independent test of the books.

**How it showed.** One request came before `audit` was loaded. Entries 1 to 3 were there twice, and the primary key could not be made.

**The cause.** Nothing kept a gateway from writing to a table that was still to be loaded.

**The fix.** The gateway uses a database only once every table matches its tally. See [tallies and admission](../telling-whole-books-from-half-a-restore.md). That holds for writes too.

**What it costs.** See [tallies and admission](../telling-whole-books-from-half-a-restore.md).

**The test** is "a running gateway waits for whichever table a restore loads last", in `tests/gateway/half_restored.test.js`.
