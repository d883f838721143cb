# Bug 65: a gateway could not start with a limit in a newer asset, or after a passing error of its database

**How it showed.** `trellis gateway restored` failed if `[compliance]` named an asset that was newer than the backup. And a gateway whose
database was read-only or full at its start exited with 2, which its service file takes for a bad set-up and never restarts.

**The cause.** The limits were read against the books' assets before the follower could learn any. Only errors of class 57, and SQLite's
"busy", counted as passing.

**The fix.** Limits stay as they were written, and are read when they are used. While one cannot be read, the gateway follows the ledger but
is not ready, and says why, so a misspelt code still lets nothing be paid without its limit. At its start it now also waits out a broken
connection, a read-only standby, a conflict, a full disk, a lock, and errors of the disk.

**The tests.** The two tests of limits in `tests/gateway/images.test.js`, and the one of a read-only database in `outages.test.js`, failed
before and pass now. No test fills a disk.

**What it cost.** A misspelt asset is now a warning at the start and a failing `/ready`, where it was an exit.

**Attempts that failed.** None.
