# Bug 1324: a rebuild of half a database ignored the spare copy

**Found by** an independent test of restores, rebuilds and erasures.

**How it showed.** A backup lacked the personal details. After `rebuild` all names were lost, though the copy had them.

**The cause.** The database's marks said that it had all of the copy.

**The fix.** A rebuild of books that are not whole deletes those marks.

**The test** is in `tests/gateway/details_outlast_a_restore.test.js`, and names this bug.
