# Bug 54: a node whose disk had filled could not prune its way out

**How it showed.** Started again with a budget and a working archive, a node pruned nothing until it had closed hundreds of ledgers, for which it had no room.

**The cause.** Pruning counted only the checkpoints of the present run.

**The fix.** It now counts the two on disk too. A segment before both can go once the ledgers that use it are archived and too old for a start to read. A node that is over its budget
and has less than 64 MB free archives and prunes before the replica starts. Since that writes a little too, every node keeps a file `reserve`, and gives it up then.

**The test.** `a_node_whose_disk_has_filled_makes_room_by_pruning_when_it_is_started_again` covers the store. No test in CI fills a real disk for the
rest. By hand, we put a folder of 594 MB on a full tmpfs, with a budget of 400 MB and an empty archive. The old program freed nothing. The new one started after a second, and had 271 MB free within 25 s.

**The cost.** 2 MB in each data folder. Such a start takes up to 45 s longer. A segment of an earlier run is read once more before it is pruned.

**What an attack on the fix found.** The first form of it had four faults. Each has a test in `earlier_runs_are_pruned_without_loss`, which failed before its mend.

- **It could destroy a ledger that was not archived.** It took the last ledger that a scan found using the segment for the last that does. But a ledger whose
  record is damaged is closed again, far further on in the log, with the batches that it had in the old segment. Now every ledger that could have taken
  one of the segment's batches must be archived.
- **So could a read that failed for a while.** The segment then looked empty, and went at once. Now a segment whose scan meets a read error waits for this run's own checkpoints, as before.
- **It could end pruning for good,** if the segment had stranded ledgers that a snapshot had since overtaken and `fetch_history_from` left out. Their
  headers are unknown, so they counted as recent. The first header after the gap now decides.
- **A full disk with a backlog stayed full.** With no segment archived yet, the start tried to pack the first outputs, found no room for that, and gave up before it had archived anything. Packing now comes last.

That keeps a segment of an earlier run for eight windows of ledgers longer, and a full disk cannot prune past a bad sector until someone makes a little room.
We then ran a random driver of the store for 4,000 seeds. It mixed restarts, flipped bits in the log and the outputs, snapshots, several gaps, an archive that was down, and pruning.
No pruning lost a ledger, made a start need the archive, or stopped for good. The driver is not in the repository.

**Two faults at once could still lose a ledger.** The last check before pruning read back from the archive only those ledgers that a scan of the log saw using
the segment. So it passed over one that was closed again far further on, or that a failing read hid. If the archive had lost that very bundle, the last copy went.
The check now covers every archived ledger that could have taken one of the segment's batches, and after a read error also those that the index places there.
The last two tests of `earlier_runs_are_pruned_without_loss` failed before that. It costs reading the bundles of eight more windows of ledgers for each
segment, and the whole index for a segment with a read error.

**An attack on that found one more pair.** The check left out the ledgers of pruned volumes, which no catalog covers. Such a ledger is back in the log if the archive has lost it and peers gave it back.
If a read of its segment then failed for a while, the segment went without the ledger being copied again. After a read error, the check now takes those from the index too.
`a_pruned_ledger_that_peers_gave_back_stays_while_its_segment_cannot_be_read` lost two ledgers before, and passes.
