# Writes as effects

**The problem.** A turn ended with up to three syncs in a row, and the replica read no vote meanwhile. With every sync at 100 ms, p99 on `small.toml` went from 0.7 s to 32 s on idle cores
([bug 146](bugs/bug-145-146-149-slow-disks.md)). [Threads and links](../docs/node.md#writes-and-the-gate) has the design that replaced it.

## The floor

A payment needs eight syncs in a row: the proposal in the log, the journal and then the mark for each of three votes, and the ledger in the log. We looked for a way to overlap each, and found none that keeps a promise.

| Side by side | Why not |
| --- | --- |
| The journal and its mark | A power cut could leave the mark ahead, which is amnesia. A blackout would give it to every node. |
| A vote's journal entry and its proposal | After a power cut the node would repeat a vote for a body that it lacks. |
| Two syncs of one file | Linux reports a failed write to only one of them, so the other would call it durable. |

So the stages overlap only across writes. A write also waits for the sync that its stage has under way, on average half of one. We measure about 15 sync times for a payment, against the floor of 8. About 3.5 of those
are such waits at the log and the journal, and the rest are the wait for the next slot and votes queued behind another slot's log. Those shares are reasoned, not measured.

## What each change gave

In the simulator, on `small.toml` at 200 payments a second, with three seeds. The p99 of 30 s, in seconds. "No window" is the old lane window switched off by hand.

| | All 100 ms | All 200 ms | 2 s in one of 200 |
| --- | --- | --- | --- |
| The writer and the gate alone | 10.4, 9.9, 9.7 | Payments left over | Payments left over |
| No window | 7.1, 7.3, 7.2 | 8.3, 10.7, 10.6 | 4.4, 4.5, 5.0 |
| And timeouts that count the node's own writes | 2.6, 2.5, 2.6 | 4.7, 6.9, 5.3 | 4.4, 4.8, 4.5 |
| The mended window in place of none | 2.6, 2.6, 2.6 | 5.4, 6.4, 7.2 | 4.5, 7.0, 4.3 |
| And answers that wait for no later slot's votes | 2.3, 2.3, 2.3 | 4.4, 5.1, 7.2 | 4.1, 5.5, 4.1 |

- **A wrong guess.** We expected the writer to be enough. But a blocked replica had also held its own timers back. Once it ran on, its rounds timed out before its votes were durable, and the first 3 s of the fault cost 8 s.
- **Another.** We first sent waiting clients away as soon as a sync had taken 1.5 s. With stalls of 2 s that evicted a third of all payments half a second before their answer, and p99 was 5.2 s with a longest wait of 17 s.
  They now stay until a write has waited 2.25 s, which gave 4.2 and 4.5 s.
- **Batches are written as they arrive, and not synced.** A vote must sync its proposal anyway, and a sync that is under way would make it wait. The other way was not built.
- **Not built: letting votes to commit pass the log.** It would save about one sync time in 15, but the journal would then name ledgers that the log could still lose.
- **The mark may lag by less than a generation.** The journal's next generation overwrites the one before last. If the mark still named that, a power cut would look like amnesia, so the journal waits once in each.

## On real processes

`small.toml` at 1,000 payments a second, with 30 s under the fault. All 15 nodes and the load shared four cores that other work kept full, so the figures are rough. The data was in memory, and a preloaded library
delayed each sync, since the old program has no such fault. Every run is here, as p99 in seconds with its seed. The new ones ran first, and not in turn with the old. None had a violation or lost a payment.

| Fault | `5c0b2fb9` | Before the last two changes | Now | Target |
| --- | --- | --- | --- | --- |
| All syncs 100 ms | 31.8 (200135) | 2.54 (72219) | 2.40 (654525) | 3 |
| All syncs 200 ms | 36.0 (808056) | 4.78 (967562) | **5.44** (6824) | 5 |
| One sync in 200 takes 2 s | 25.4 (155396) | 5.16 (711544) | **4.20** (575684), **4.51** (614163) | 4 |
| One firm's disk takes 2 s | 5.76 (225673) | 1.17 (836689) | 1.33 (949245) | 3 |
| One firm's disk hangs | 5.69 (720897) | | 1.34 (660377) | 3 |

With all syncs slow, the old program refused 97% or more of first tries, and the new one none. The last 4 s of each new run were calm, with a p99 of 0.71 to 0.78 s.

The lab's own `workloads/slow-disks.toml`, on eight busy cores, runs the faults one after another. Its faults begin sharply and follow each other by 10 s, so a slow pace may carry over and soften an onset.

| p99, s | Calm | 100 ms | 200 ms | Stalls | One firm 2 s | One firm hung |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 a second, seed 1398 | 0.77 | 2.41 | 4.15 | 3.91 | 1.32 | 1.31 |
| 6,000 a second, seed 17497 | **1.27** | 2.44 | **5.07**, with 1,206 refusals | **4.27** | 1.34 | 1.36 |

The machine had three times as many runnable threads as cores during the second run. Its calm was 0.83 to 0.91 s at the end, and the old program was not run at that rate.

## What is left

At 200 ms, the first eight slots of the fault still begin at the old pace, and then none for seconds. With stalls, about a third of slots lose their first round, and pay for more syncs. Both are matters of pacing.
