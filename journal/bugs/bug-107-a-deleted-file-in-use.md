# Bug 107: a node went on writing to a file that had been deleted

**How it showed.** The outside check deleted the newest segment of a running node's log. The node then found every ledger that it closed or repaired damaged again, and made 127,871 repairs in 100 s.
What it confirmed meanwhile was in no file, and a restart would have lost it from that node.

**The cause.** The log is written through an open file, and read by name. An open file that was deleted still takes writes and syncs.

**Other victims.** The vote journal and the vote mark stay open too. If one was deleted, the node voted on without a record, and had amnesia at its next start. If both were replaced
by older copies while it ran, it would have trusted those. The open files of outputs and of the indexes of ledgers and seals follow from the log, and are made again as before.

**The fix.** After each sync of the log, the journal or the mark, and before anything that depends on it leaves, the store checks that the name still leads to the file that it holds. If not, it copies the open file
back under that name, durably, and warns. Nothing is lost that way. If it cannot, as when the whole folder is gone, the sync fails and the node stops.

**The tests.** `a_file_deleted_in_use_is_put_back.rs`. Four of its five tests failed before, and pass. The fifth, on the files that follow from the log, passed before too.
The outside check's scenario held when it was run again with the same seed, though which segment it deletes depends on a race.

**The cost.** Two calls of `stat` for each file at each sync, which were not measured. Putting a segment back holds up the node for as long as copying it takes. A validator now stops if its vote mark's folder is removed while it runs.
And a mark that is deleted on purpose, to give a node amnesia, comes back with the next vote, so the node must be stopped first.

**An attack** on a real validator under load found no fault. In each of 19 runs its journal's files, its mark and its log's segments were deleted or replaced by copies at random, and it was then killed. It came back without amnesia,
fetched the finished segments that it had lost, and passed an audit.
