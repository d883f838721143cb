# Bug 1021: a hung archive silenced the alerts of the disk

**Who found it.** An independent test of nodes under faults.

**How it showed.** An archive's mount hung. The data folder passed its budget, while every metric of the disk and the archive kept its value, and the log said nothing.

**The cause.** The thread that waited for the archive also took the measurements.

**The fix.** Another thread counts each 20 s of an unfinished step as a failure, warns, and measures. A timeout was rejected, since each request to a hung mount would leave a thread behind.

**What it costs, and what is left.** A sound upload that takes over 20 s is reported too, and goes on.

**The test.** `the_folder_is_still_measured_while_the_archive_hangs`, in `node`.
