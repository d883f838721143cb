# Bug 723: a restore drops a replay that was answered (open)

**Who found it.** An independent test of restores.

**How it shows.** A replay is answered with `count: 5` while the back end takes no calls. The gateway's database is then restored from just before. None of the five comes. Asking for the replay again sends them.

**The cause.** A replay is kept only in the database.

**What was weighed.** Nothing was built. Posting ignores a delivery mark that goes back, but takes one with new exceptions, so a replay could be recorded as those. Restored books would then have to tell such an exception from an ordinary one
whose event has been taken since, or they would send those again too. Exceptions are also ranges of events, and at most 128, while `since_ms` picks events by when they were taken.
