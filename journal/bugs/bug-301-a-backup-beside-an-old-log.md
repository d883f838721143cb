# Bug 301: an SQLite backup beside an old log paid keys again

**Found by** an independent test of the operator's tools.

**How it showed.** A backup was copied over the file of a killed gateway, whose `-wal` stayed. The gateway was ready, with wrong balances, and three confirmed keys paid again.

**The cause.** SQLite laid the log's newer pages over the backup. The books had the newest head, and lacked answers from before it.

**The fix.** Each write notes how far the main file has come. A main file that is behind that, or has another inode or log, is checked against its tallies. If it is not whole, the gateway exits and says which files to delete. It does not delete the log itself, which may hold the only copy of some details.

**What it costs.** See [tallies and admission](../telling-whole-books-from-half-a-restore.md).

**The test** is "an SQLite backup beside a newer log is refused", in `tests/gateway/half_restored.test.js`, with two more cases beside it.
