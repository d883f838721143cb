# Bug 88: a node that caught up an hour nearly doubled the others' p99

**Mended, and [three repeats](#the-run-again) show no slowing.** Whether the first run showed the cause that was mended, or only its machine's one disk, is not known.

**How it showed.** In one run of `trellis-lab catch-up` with 1,200 ledgers and 20 million payments, the healthy nodes' p99 was 0.73 s before the latecomer started, and 1.33 s while it caught up.
The nodes shared one disk, to which the latecomer wrote gigabytes, so it may have been the machine.

**A cause in the node,** found by reading. Whoever read the index of ledgers or of seals held its lock while it opened the file and read the entry. The thread that votes needs that lock
for every ledger. History is served by a thread of low priority, from files that may not be in the cache. So a ledger could wait for that thread's disk, or for its turn at a core.

**The fix.** A reader takes the lock only to get the open file. If it finds no sound entry and there has been a write meanwhile, it reads again under the lock, from the cache.

**The test.** `a_node_closes_ledgers_while_any_read_for_a_latecomer_is_under_way` makes each use of the disk for ledgers, seals, chunks and snapshots last until the node has closed another ledger. So it does not depend on timing.
It failed before at the very first read, and passes.

**Links and processors.** `a_latecomer_slows_nobody.rs` holds the simulator to the lab's bound, on `small.toml` at 3,000 payments a second, with links of 50 Mbit/s so that catching up takes seconds. A central validator that fetched the genesis and every ledger left the
others' p99 at 734 ms, from 740. One that voted for 8.7 s while skipped ledgers filled its link left it at 738, from 737. Eight runs with other seeds, links and disks gave 0.97 to 1.01 times. So nothing was found to mend there.
The simulator gives each node a disk of its own, shares a link fairly among connections, and charges nothing for reading history or for checking skipped ledgers.

**The lab** now fails a run in which the healthy nodes' p99 grows by more than 1.1 times, and `--latecomer-in DIR` puts the latecomer's data on another disk.

**The cost.** None that we know of.

**Seen by reading, and not changed.** A latecomer checks and syncs up to 6 MB of skipped ledgers in one turn. If it leads slots or forwards batches meanwhile, others wait for that turn. In the run above it did neither.

## The run again

At `583df5c8`, `trellis-lab catch-up` ran three times on `small.toml` at 6,000 payments a second, with 1,200 ledgers, 20 million payments and an empty disk. Unlike in the first run, the latecomer's data was in memory,
so that it did not share the others' disk. The lab had 14 cores of a busy machine, and precedence on them. The old programs were not run beside it.

| Seed | The others' p99 before, s | Meanwhile | It voted after | It had everything after |
| --- | --- | --- | --- | --- |
| 601 | 0.73 | 0.74 | 15.4 | 112 |
| 602 | 0.73 | 0.73 | 14.0 | 140 |
| 603 | 0.73 | 0.74 | 13.9 | 139 |
