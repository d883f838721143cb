# Bug 1230: a large network on full machines had no slack for liars

**Who found it.** A run of the full-size workloads on release 0.2.0, with all 137 nodes on one machine of 32 cores.

**How it showed.** At 6,000 payments a second, with four lying firms, the p99 passed 5 s in five runs of six.

**The cause.** Most of a large network's work goes by the ledger, and not by the payment. Nodes space their slots by how late their threads wake, but never further apart than a slot takes.
That loop settled with the processors full: about three ledgers a second, and 27 cores for the nodes. Whatever liars or returning nodes added went into queues.

**The fix.** In a network that is large enough for forwarders (24 nodes), lateness counts three times in the timeouts, and six times in the interval. It can put slots 0.9 s apart even if each takes less.
Only timers change, and no rule of agreement. Smaller networks are unchanged.

**The runs.** Each pair ran in turn, three times with fresh seeds, on 32 cores that ran nothing else, with `--wallets 0.03`. None had a violation. The figures are each run's worst p99 of a phase, in seconds.

| Workload | Before | A threefold brake alone | The fix |
| --- | --- | --- | --- |
| `peak-liars.toml --time 0.35` | 10.4, 6.1, 5.1 | 4.8, 3.7, 3.9 | |
| Mean sync, ms | 20, 15, 4 | 4, 11, 3 | |
| `peak-faults.toml --time 0.2` | | 3.1, 2.3, 3.5 | 4.4, 2.8, 2.5 |
| Mean sync, ms | | 8, 7, 12 | 8, 7, 7 |
| The nodes' cores in those runs | | 24.5, 24.0, 24.0 | 21.9, 22.0, 22.0 |

In turn with release 0.2.0, `peak-liars.toml` then had 3.6, 4.2 and 3.3 s with the fix, against 8.8, 6.4 and 4.8 s. Syncs took 2 to 8 ms. Refusals fell from between 913 and 8,525 a run to between 193 and 347.

The host withheld some processor time in the runs with 10.4 and 6.4 s. The two variants' waits cannot be told apart, so the one that leaves two more cores was taken.

**The cost.** On full machines the median rises by about 0.1 s.

**What is left.** The worst firm's p99 is still 6 to 10 s in a flood, and 6 to 7 s while liars withhold. The slowest payments take 10 s while the busiest firm's nodes catch up, since their clients try those first.
[With 30 million wallets](../measurements/full-size-on-one-machine.md), and the liars' workload at its full length, the whole network's p99 in the flood was 9.0, 4.3 and 18.1 s. So the bug is mended only in part.

**The test.** `a_large_network_on_full_machines_keeps_slots_further_apart_than_they_take`. Only the benchmark shows the waits.
