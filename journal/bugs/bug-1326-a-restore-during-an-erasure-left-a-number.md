# Bug 1326: a restore during an erasure left a number in the audit log

**Found by** an independent test of restores, rebuilds and erasures.

**How it showed.** The gateway was killed while an erasure went through its spare copy, and was restored. About 400 entries kept the number for good.

**The cause.** The oldest batches were scrubbed first. So the entry that said whose the number was had gone, and later ones that named it had not.

**The fix.** The newest go first.

**The test** is in `tests/gateway/erasures_outlast_a_restore.test.js`, and names this bug.
