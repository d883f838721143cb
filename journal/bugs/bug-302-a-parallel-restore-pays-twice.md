# Bug 302: a parallel restore paid keys twice

**Found by** an independent test of the books.

**How it showed.** `pg_restore --jobs 8` loaded the data under a running gateway. 400 keys of 1.00 paid a wallet between 414 and 489.

**The cause.** The gateway took the row in `posted_head` as proof that every table had that ledger's rows. `posted_answers` was the last to load, so old keys seemed new.

**The fix.** The gateway uses a database only once every table matches its tally. See [tallies and admission](../telling-whole-books-from-half-a-restore.md).

**What it costs.** See [tallies and admission](../telling-whole-books-from-half-a-restore.md).

**The test** is "a running gateway waits for whichever table a restore loads last", in `tests/gateway/half_restored.test.js`.
