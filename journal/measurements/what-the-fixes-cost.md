# What the fixes after 0.1.0 cost

To see what the fixes that followed version 0.1.0 cost, the two builds ran in turn on one otherwise quiet machine with 32 cores and one disk.
Each run was `peak.toml` on all 137 nodes for 45 s, with 3 million wallets, and with the seeds 101 to 103.

| Build | p50 | p99 | Slowest | µs a payment, median validator |
| --- | --- | --- | --- | --- |
| 0.1.0 | 0.90, 0.87, 0.85 | 1.52, **1.61**, 1.39 | 2.51, 2.49, 2.58 | 28.2, 27.9, 28.3 |
| `ba4a7964` | 0.88, 0.85, 0.87 | 1.37, 1.36, **2.03** | 2.59, 1.99, 2.82 | 27.6, 27.8, 27.7 |

Processor time is the same. The p99s differ more between runs than between builds, but the worst of the six is the new build's, so three runs do not rule out a cost. A validator now syncs its vote mark
after each write of its journal, which will cost more on a disk whose syncs are slow.

The later fixes were measured in the same way, with the seeds 201 to 203.

| Build | p50 | p99 | Slowest | µs a payment, median validator | Messages a ledger |
| --- | --- | --- | --- | --- | --- |
| `0b44993d` | 0.78, 0.75, 0.77 | **1.11**, 1.02, 1.06 | 1.92, 1.35, 1.79 | 28.8, 28.6, 28.5 | 343, 338, 343 |
| `e23ebd06` | 0.80, 0.80, 0.77 | 1.10, **1.15**, 1.08 | 1.80, 2.09, 1.66 | 28.8, 28.8, 28.6 | 352, 354, 348 |

They cost about 25 ms at the median, 50 ms at p99, and 3% more messages. These runs with faults were on that machine too, one of each, with 3 million wallets. The figures are each phase's p99, whose bound is 5 s.
The first two were shortened to spare the disk. No run broke a promise of safety.

| Workload | `0b44993d` | `42226353` | `eb416b00` |
| --- | --- | --- | --- |
| `peak-liars`, at 0.45 of its length | 2.5, 2.0, **5.9**, **5.6** | 1.2, 3.4, 3.7, **15.7** | 1.9, 2.2, 2.0, **6.6** |
| `peak-rebuilds`, at 0.8 of its length | 2.0, 4.3, 3.9, **9.0** | Not run | 1.2, 2.5, 1.9, 1.7 |
| `peak-flood-rebuilds` | 1.6, 2.7, 2.6, 3.0 | Not run | 1.1, 1.9, 1.3, 1.1 |
| `peak-blackout`, from 8 s after the start | **27.4**, **6.3** | **10.5**, **17.7** | 3.6, 2.4 |

So at `eb416b00` the five seconds held in all but the flood by four top-tier firms. On one machine the liars and the clients take their processor time from the honest nodes.

The fixes up to `bba411b8` were compared with the seeds 301 to 303, and the last ones with 701 to 703. The machine was slower during the first of these comparisons, so read each pair of rows by itself.

| Build | p50 | p99 | Slowest | µs a payment, median validator | Messages a ledger |
| --- | --- | --- | --- | --- | --- |
| `eb416b00` | 0.88, 0.80, 0.82 | **2.17**, 1.42, 1.94 | 3.66, 2.04, 2.67 | 26.8, 26.9, 27.0 | 365, 350, 355 |
| `bba411b8` | 0.85, 1.18, 0.88 | 2.02, 2.48, **2.92** | 2.75, 3.92, 7.05 | 27.5, 24.0, 26.7 | 360, 383, 367 |
| `bba411b8`, a day later | 0.67, 0.70, 0.68 | 0.85, **0.93**, 0.86 | 1.15, 1.25, 1.17 | 26.4, 27.8, 27.0 | 327, 333, 331 |
| `5e851aa2` | 0.69, 0.68, 0.67 | **0.89**, 0.88, 0.85 | 1.22, 1.24, 1.20 | 27.5, 26.9, 26.3 | 331, 328, 327 |

The first pair leaves room for a cost on a machine that is nearly full. The last fixes cost nothing that three runs can show. These are the later runs with faults, shortened as above, each with a fresh seed.

| Workload | `bba411b8` | `768c0c41` | `5e851aa2` |
| --- | --- | --- | --- |
| `peak-liars` | 1.9, 3.6, **5.4**, **18.2** | 1.3, 1.9, 1.5, 2.8 | 1.1, 1.4, 1.4, 2.1 |
| `peak-rebuilds` | Not run | 0.9, 1.1, 1.1, 1.4 | Not run |
| `peak-flood-rebuilds` | Not run | 1.1, 1.4, 1.1, 1.0 | Not run |
| `peak-blackout`, from 8 s after the start | **5.6**, 3.4 | 1.8, 1.1 | 3.0, 1.8 |

The nodes of the last two columns differ only in their indexes, behind relays, on thin links, and with spaced ledgers. Part of the gain may be that of the lab's clients, which now use less processor time.
**Those runs had the machine to themselves, and it has little to spare.** While other work took 5 to 8 of its 32 cores, the blackout missed its bound in two runs of three even with
[its last mend](../bugs/bug-103-a-backlog-passes-for-an-overload.md#at-full-size-again). That entry and [the flood's](../bugs/bug-79-floods-and-forgeries.md#why-the-runs-at-full-size-still-failed) have the other runs.

A gateway with a beacon now takes [about twice as long](../bugs/bug-24-a-restored-image-pays-again.md#withholding-each-decision) over a payment. Its highest rate has not been measured again. The costs in availability are in
[the changelog](../../CHANGELOG.md#what-an-upgrade-takes), and in [each bug's entry](../bugs/README.md).
