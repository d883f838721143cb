# Bug 726: a restore crosses a restart that it was not given

**Open.** No mend has been tried.

**Who found it.** An independent test of a node operator's tools.

**How it shows.** A restore succeeds, and `/v1/trust/changes` then says `try_later`.

**Who is affected.** A node that is restored without its `restarts/`, from a snapshot after a restart.

**The cause,** by reading: restarts are checked only in the ledgers that are replayed.

**The test.** `tests/open-bugs/node-operator/bug_726_a_restore_crosses_a_restart_that_it_was_not_given.py`, which is expected to fail.
