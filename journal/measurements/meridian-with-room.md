# Meridian with processors to spare

## The question

The 137 nodes of `meridian.toml` fill one 32-core machine. There, at 6,000 payments a second, the calm p99 is now 2 to 4 s where `5c0b2fb9` has 1.2, with `overloaded` refusals.
Under faults it is 5 to 25 s ([the runs](../early-listing.md#on-real-processes)).

**Is today's node slower than `5c0b2fb9` at full size, and over 3 s under faults, also when it has enough processors, or only when it is starved?**

One machine cannot say. Seven of eight cores were once nearly full, so the smallest trial is fourteen for the nodes, and one for the clients.

## The answer

**Only when it is starved.** With room, `575e9fdb` had a calm p99 of 0.91 to 1.13 s, and `5c0b2fb9` 0.87 to 1.42. Under faults, the worst p99 of a phase with a bound was 2.67 s.
But the median validator takes 14% more processor time than it did, and the p99.9 was over 3 s in all of `peak-cuts` and under both large floods.

## How it was run

Each region's nodes shared two machines of eight cores (AMD EPYC, no AVX-512), and a fifteenth carried all the load. Plans had `--link-delay --wallets 0.05`, as in [the lab's manual](../../docs/lab.md#separate-machines).
The machines were virtual. Their traffic went through tunnels that use the same cores, in packets of up to 60,000 bytes, and their speeds may differ by a factor of two.

These are all eleven runs, in order. Each passed `trellis-lab check` with no violation, and confirmed every payment that was due.
"Busy" is the mean of the fourteen. "Withheld" is the share of processor time that the worst of them lost to its host.

## Calm

`peak.toml` for 40 s (`--time 0.0667`). No run had a refusal.

| Commit | Seed | p50, p99 and p99.9, s | µs a payment: median and busiest validator | Messages a ledger | One ballot | Busy | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `5c0b2fb9` | 29157 | 0.73, **1.42**, 1.67 | 44.3, 66 | 333 | 98.5% | 47% | 25% |
| `575e9fdb` | 11269 | 0.76, **1.13**, 1.39 | 49.7, 88 | 400 | 99.6% | 53% | 30% |
| `5c0b2fb9` | 21204 | 0.71, **1.11**, 1.35 | 38.8, 62 | 338 | 96.0% | 44% | 33% |
| `575e9fdb` | 13270 | 0.69, **0.92**, 1.06 | 46.5, 82 | 394 | 100% | 53% | 8% |
| `5c0b2fb9` | 23900 | 0.69, **0.87**, 1.02 | 41.6, 61 | 330 | 100% | 47% | 23% |
| `575e9fdb` | 26337 | 0.69, **0.91**, 1.07 | 45.5, 78 | 394 | 100% | 54% | 6% |

This does not show that the new node is faster: the old one had the best run, and mostly had more withheld.

Of the median validator's further 5.7 µs, the new writer thread has 2.6 and the checker 1.8. The busiest validator takes 31% more.
That may be what tips a full machine over, but these runs do not show it. Nor do they explain why the new node confirms so much less when it is deeply starved.

## Faults

One run each, of `575e9fdb` alone, so they do not compare it with `5c0b2fb9`.

| Workload, `--time`, seed | Phase | p99, s | p99.9 | Slowest | Worst firm's p99 | Refused |
| --- | --- | --- | --- | --- | --- | --- |
| `peak-liars`, 0.35, 21744 | `equivocate` | 1.59 | 1.81 | 2.27 | 1.85 | 0 |
| | `withhold` | 1.33 | 1.56 | 1.94 | 1.65 | 0 |
| | `invalid` | 1.49 | 1.72 | 2.75 | 1.96 | 0 |
| | `flood` | 2.23 | **5.53** | 10.46 | 7.20 | 478 |
| `peak-cuts`, 0.7, 30100 | `region-cut-off` | 2.40 | **3.27** | 9.02 | 3.10 | 11,758 |
| | `busiest-firm-cut-off` | 2.07 | **4.67** | 13.77 | 3.34 | 13,994 |
| | `three-firms-unheard` | 2.67 | **3.76** | 8.51 | 3.76 | 7,072 |
| `peak-blackout`, 1, 15047 | `calm` | 0.98 | 1.08 | 1.55 | 1.11 | 0 |
| | `dusk` (no bound) | 30.18 | 34.66 | 39.33 | 34.30 | 0 |
| | `dark` (no bound: all are off for 25 s) | 39.04 | 39.81 | 40.51 | 39.45 | 0 |
| | `starting` (no bound) | 14.54 | 18.29 | 18.82 | 18.11 | 13,929 |
| | `back` | 1.35 | 2.14 | 7.02 | 2.14 | 113 |
| | `afterwards` | 0.91 | 1.08 | 1.27 | 1.07 | 0 |
| `peak-rebuilds`, 0.6, 32046 | `calm` | 0.99 | 1.12 | 1.56 | 1.12 | 0 |
| | `liars-and-crashes` | 1.00 | 1.14 | 1.51 | 1.14 | 0 |
| | `rebuilding-among-liars` | 0.92 | 1.11 | 2.68 | 1.06 | 0 |
| | `rebuilding-and-cut-off` | 1.12 | 1.72 | 2.92 | 2.63 | 1,090 |
| `peak-flood-rebuilds`, 0.6, 25307 | `calm` | 1.75 | 2.43 | 5.78 | 5.06 | 27 |
| | `flood` | 1.89 | **3.78** | 6.27 | 5.21 | 562 |
| | `rebuilding` | 1.58 | **4.74** | 6.29 | 5.75 | 778 |
| | `afterwards` | 0.93 | 1.10 | 1.32 | 1.08 | 0 |

The machines were 41 to 60% busy over a run, with 11 to 18% withheld from the worst. In its fullest two seconds, one was 81 to 90% busy in every run but the cuts. So even here a flood leaves little room.
The slowest node caught up 1.6 s after a cut, 4.2 s after the blackout, and 6.8 and 4.0 s after its fault in the two runs with rebuilds.

The last run's `calm` is 6 s long, and its final payments are on their way when the flood begins. That probably explains its 1.75 s, but it was not traced.

**One thing is left to trace.** In both large floods, each of the three slowest payments was sent about when the flood ended. A node held it for 4.4 to 4.5 s, and only then answered `overloaded`.
In `peak-liars` those nodes were watchers, and two payments met this twice. The node that finally took each confirmed it within a second.
