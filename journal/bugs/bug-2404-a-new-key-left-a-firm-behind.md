# Bug 2404: the simulator kept a new validator blocked after its disk was well (open)

**Found by** an independent run of new seeds. `c65f484a` has it too. It is a fault of the simulator, and the node does nothing wrong.

**How it shows.** In `trellis-lab sim --seeds 2701111846`, one firm replaces its only validator's key. Its old node and its new one both stay at ledger 106, while the others reach 229. Nothing forks.

**The cause.** The simulator charges a turn up to 5 s for each sync on the replica's own thread (`MOST_BLOCKED_MS`, in `sim/src/world/turn.rs`), and fixes the sum when the turn begins.
When a disk recovers, `end_slow_syncs` ends the writer's syncs, but not that wait.

| At | The new node, number 1 |
| --- | --- |
| 20.0 s | Ledger 106 puts its key into the map |
| 20.3 s | Every disk hangs |
| 21.1 s | It replays ledgers 1 to 106 in one turn. The last changes the map, so it syncs the log first ([bug 38](bug-38-a-withheld-seal.md)). The simulator's segments have 8 KiB, so that turn makes 58 syncs: 55 of segments, one of their folder, and two for the change of keys. It is charged 290 s |
| 24.1 s | The disks are well again |
| 216 s | The run ends, 95 s before that turn would |

A real sync returns when its disk does, and a real segment has 128 MiB. The two liars play no part. The old node is meant to stay at 106, since its key has left the map, and the run does not ask it for progress.

**The evidence.** With `--trace`, node 1 sends nothing after 21.2 s, and answers no ping. A debugger counted the 58 syncs in that turn, with their callers, and saw each draw the time of a hung disk.
It then set 57 of those draws to 0, and changed nothing else. Node 1 closed ledger 107 at 26.1 s and kept up, and the seed passed.

**No fix was made,** so the seed still fails. Bounding the turn's sum in place of each sync is one line. But it moves every run in which a turn is blocked for longer, and the tests with fixed seeds have not been run with it.

**It has no test** but that seed, whose run moves with any change to the nodes.
