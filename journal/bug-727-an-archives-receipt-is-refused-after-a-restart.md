# Bug 727: an archives receipt is refused after a restart

**Open.** No mend has been tried.

**Who found it.** An independent test of a node operator's tools.

**How it shows.** A wallet refuses a receipt from `archive receipt`.

**Who is affected.** A payment from before a restart, in the archive of a node that was down at the time.

**The cause,** by reading: the command stops at the first map under which the seals count.

**The test.** `tests/open-bugs/node-operator/bug_727_an_archives_receipt_is_refused_after_a_restart.py`, which is expected to fail.
