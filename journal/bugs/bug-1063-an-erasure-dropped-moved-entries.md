# Bug 1063: an erasure dropped a twin's entries from its copy

**Found by** an independent test of [the spare copy](../the-spare-copy.md). No release had the copy.

**How it showed.** After a restore, an unrelated erasure and a second restore, 1 of 10 entries was left.

**The cause.** Entries that are put back late get new hashes, and an erasure dropped from the copy all that it could not find in the log.

**The fix.** The table `moved_entries` says where each went.

**The test** is in `tests/gateway/erasures_outlast_a_restore.test.js`, and names this bug.
