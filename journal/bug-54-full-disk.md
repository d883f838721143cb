# Bug 54: a node whose disk had filled could not prune its way out

**How it showed.** Started again with a budget and a working archive, a node pruned nothing until it had closed hundreds of ledgers, for which it had no room.

**The cause.** Pruning counted only the checkpoints of the present run.

**The fix.** It now counts the two on disk too. A segment before both can go once the ledgers that use it are archived and too old for a start to read. A node that is over its budget
and has less than 64 MB free archives and prunes before the replica starts. Since that writes a little too, every node keeps a file `reserve`, and gives it up then.

**The test.** `a_node_whose_disk_has_filled_makes_room_by_pruning_when_it_is_started_again` covers the store. No test in CI fills a real disk for the
rest. By hand, we put a folder of 594 MB on a full tmpfs, with a budget of 400 MB and an empty archive. The old program freed nothing. The new one started after a second, and had 271 MB free within 25 s.

**The cost.** 2 MB in each data folder. Such a start takes up to 45 s longer. A segment of an earlier run is read once more before it is pruned.
