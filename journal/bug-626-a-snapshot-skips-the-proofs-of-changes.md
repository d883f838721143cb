# Bug 626: a snapshot skips the proofs of changes

**Open.** No mend has been tried.

**Who found it.** An independent test of a node operator's tools.

**How it shows.** An archive passes its audit, but gives no receipt for a skipped ledger, and restores no other node past an edit.

**Who is affected.** A node that started from a snapshot after one edit had undone another.

**The cause,** by reading: the search for a snapshot asks for the proofs of changes only if the snapshot's map differs from the one in hand.

**The test.** `tests/open-bugs/node-operator/bug_626_a_snapshot_skips_the_proofs_of_changes.py`, which is expected to fail.
