# Bug 10: no ledger was archived while a snapshot was copied

**How it showed.** Beside a snapshot of many parts, a ledger took 23 s to reach an archive that should lag by 11 s at most. At full size that would be 12 minutes.

**The cause.** A round of archiving fixed its last ledger when it began, and lasted until the snapshot was copied too.

**The fix.** Rounds now begin on time. A snapshot's copy goes on across them, and each round's ledgers go first.

**The test.** `the_archive_lags_by_little`.

**The cost.** A snapshot's copy is longer by the time that those ledgers take.

**A slow archive then still got no restore point.** A copy was given up when the node dropped that snapshot, two intervals after making it. Now the node keeps the snapshot that is
being copied, and compaction keeps its outputs. It lets go if three snapshots are made without the copy gaining a part, or if pruning cannot meet the disk budget. Peers are still offered only the newest two.
`an_archive_that_keeps_up_with_the_ledgers_gets_a_snapshot_however_slowly` and `a_snapshot_is_kept_for_the_archive_only_while_its_copy_gains_and_the_folder_has_room` failed before, and pass.

The outside check then found that a snapshot was kept only once its first part had been copied. `a_snapshot_is_kept_for_the_archive_from_its_first_part_on` failed before that was mended.
An archive that takes over two intervals for a single part still gets no restore point, since the node cannot tell it from one that hangs.

That costs the room of a third snapshot, and of the outputs that are spent during the copy. A folder whose budget has no room for those gets a restore point only if the copy
takes under two intervals, as before. A restart begins the copy again with the newest snapshot.

**An attack on that** found that one failed request could still lose the whole copy. After each part the node looks for its mark, and if that failed it forgot the copy and began with the newest
snapshot. So a slow archive that failed a request now and then never got a restore point. Now only that one step is made again.
`a_slow_archive_gets_a_snapshot_though_a_request_fails_now_and_then` failed before, and passes.

The attack also let a copy last until the snapshot's own ledger and the headers around it had been pruned, and restored a node from the result. That held: `a_snapshot_whose_copy_outlasts_its_ledger_restores_a_node`.

**The limits above break no promise.** They are an archive that needs two intervals for one part, a budget with no room for a third snapshot, and a restart during each copy. Ledgers go first in each case, so the archive
lags no more for it, and it still rebuilds a node. The restore only replays from an older snapshot, or from the genesis, as [the guide](../../docs/operating/archive.md#restoring-from-an-archive) says.
