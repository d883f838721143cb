# Bug 732: a snapshot crosses a restart that was not given

**Open.** No mend has been tried.

**Who found it.** An independent test of the ledger's rules and trust edits.

**How it shows.** A node follows an unproved restart that it was not given.

**Who is affected.** One that starts from a snapshot, after the firms have returned to the very map that it holds.

**The cause,** by reading: nothing checks the snapshot's changes of the map if its map is the one in hand.

**The test.** `tests/open-bugs/ledger/bug_732_a_snapshot_crosses_a_restart_that_was_not_given.py`, which is expected to fail.
