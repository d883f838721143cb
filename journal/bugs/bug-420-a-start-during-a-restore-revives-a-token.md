# Bug 420: a start during a restore brought a revoked token back

**Found by** an independent test of suspected faults.

**How it showed.** A spare with an older file started before `posted_settings` was loaded. A revoked token paid, also after a restart.

**The cause.** The gateway took the row in `posted_head` as proof that every table had that ledger's rows. With no policy in the books, it recorded its own file.

**The fix.** The gateway uses a database only once every table matches its tally. See [tallies and admission](../telling-whole-books-from-half-a-restore.md).

**What it costs.** See [tallies and admission](../telling-whole-books-from-half-a-restore.md).

**The test** is "a gateway that starts while a backup of this release is loaded founds no books, and waits", in `tests/gateway/half_restored.test.js`.
