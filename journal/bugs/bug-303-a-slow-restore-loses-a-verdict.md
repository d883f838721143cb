# Bug 303: a slow restore lost a verdict

**Found by** an independent test of the books.

**How it showed.** A held payment was sent again while `psql` had not yet loaded `posted_reviews`. Its refusal was gone afterward, and it could be allowed.

**The cause.** The gateway took the row in `posted_head` as proof that every table had that ledger's rows. Memory kept that there was no such review, and posting skipped the verdict.

**The fix.** The gateway uses a database only once every table matches its tally. See [tallies and admission](../telling-whole-books-from-half-a-restore.md).

**What it costs.** See [tallies and admission](../telling-whole-books-from-half-a-restore.md).

**The test** is "a running gateway waits for whichever table a restore loads last", in `tests/gateway/half_restored.test.js`, and "it waits for the keys".
