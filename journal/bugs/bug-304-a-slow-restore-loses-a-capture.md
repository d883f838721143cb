# Bug 304: a slow restore lost a confirmed capture

**Found by** an independent test of the books.

**How it showed.** The schema and then the data went into `psql` under a running gateway. A confirmed capture got `not_found`, and the shop's 40.00 was back with the payer.

**The cause.** The gateway took the row in `posted_head` as proof that every table had that ledger's rows. It posted ledgers while `posted_intents` was empty, and saved that.

**The fix.** The gateway uses a database only once every table matches its tally. See [tallies and admission](../telling-whole-books-from-half-a-restore.md).

**What it costs.** See [tallies and admission](../telling-whole-books-from-half-a-restore.md).

**The test** is "a running gateway waits for whichever table a restore loads last", in `tests/gateway/half_restored.test.js`.
