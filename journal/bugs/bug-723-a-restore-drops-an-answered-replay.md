# Bug 723: a restore dropped a replay that was answered

**Found by** an independent test of restores.

**How it showed.** A replay was answered with `count: 5` while the back end took no calls. The database was restored from just before, and none of the five came.

**The cause.** A replay was kept only in the database, and the account's log said that all had been taken.

**The fix.** The [spare copy](../the-spare-copy.md) keeps the ids that were asked for. Restored books make those due again once they have caught up. Recording a replay as exceptions to the delivery mark was rejected, since a mark has room for only 128.

**What it costs.** A replay since the backup is made again even if it had been taken. One is still lost if the copy is (bug 1120).

**The test** is "a replay that was answered still comes after a restore…", in `tests/gateway/details_outlast_a_restore.test.js`.
