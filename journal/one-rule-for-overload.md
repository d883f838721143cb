# One rule for overload

The sequel to [`overload.md`](overload.md), whose code is last in `4739b27`.

## The problem

Admission had some forty constants and five triggers, several of them kept on one or two runs. They were tuned for a ledger every 3 s, and most looked at how long a ledger took to finish.
A creeping overload was noticed late: in a ramp on two cores, the p99 reached 20 s before anything was refused in earnest.

## Options

| | |
| --- | --- |
| A window for each node, raised and halved by delay, as in TCP | Not built. It needs no messages, but shares become equal only after many rounds, and a round can be 3 s |
| CoDel on a payment's whole wait | Not built. A dead leader or a late firm lengthens that wait too, and refusing does not shorten it |
| **One explicit rate from the delay in a queue, as in the Rate Control Protocol** | Built. Every node gets every batch, so each can be the router that works out the fair rate |

## The rule

    capacity = what is being served × (1 + (0.7 s − queueing delay) / 2.5 s), and at least half of it

- **The queues** are the batches that wait for their signatures to be checked, and a virtual queue for each ceiling of the charter. None grows while slots stall.
- **An overload begins** when one holds a second's work more than a pause has just held back. It ends 10 s after the last refusal.
- **Shares.** Every firm may send the same max-min fair rate. A token bucket keeps a node to its part, and its lower half is for first tries.
- **Reports.** Nodes go by the least capacity that a blocking set reports, so one liar begins nothing. The rule starts from what is served, with no memory, so junk cannot wind it down.

It has eleven parameters, in `replica/src/admission/limits.rs`, and 700 lines where there were 1,150.

## What went wrong on the way

One or two runs each, so these are leads and not rankings.

- **The busiest node went silent** under the flood of retries. A refusal that names a newer ledger is checked again, and that searched every ledger of the last 160 s. It now searches the new ones (`248ce76`).
- **Checks at a lower priority** (niceness 7, not 3) kept that node answering, but confirmed 8,000 and 7,300 a second beside 10,300 and 13,400. Dropped.
- **A slower minority fell behind for good**, by up to 7.5 s, since the rate was what a blocking set could just do. Of ten runs with ledgers back to back, four starved a firm, down to no share at all. Now the slowest node may lower the
  capacity by a sixth while a queue stands here (`855c1ae`).
- **A step up from idle** looked like an overload, and its first capacity was a fraction of the truth, because the mean rate still held the idle time.

## Results

`small.toml --ledger-ms 0 --cores 2 --rate 0.275 --wallets 0.05`, under `overload-creeping.toml`, and under `overload.toml` without its last phase and with 5 s before the rush. That offers 28,050 a second, twice the 14,000
that a ramp held with a p99 within 5 s. Nodes kept their data in memory, since other work stalled the disk. That work also changed the speed of the cores by more than half from minute to minute, so the slower runs were offered
about three times what they could take. The last column shows it: the load does about the same work in every run. The runs of seed 1 are of the same admission on a slightly earlier commit.

| `855c1ae`, seed | confirmed a second | of 14,025 | least fair share | p99 from 10 s after | the load's µs a payment |
| --- | --- | --- | --- | --- | --- |
| sudden, 1 | 8,720 | 62% | 0.93 | 2.57 s | 209 |
| sudden, 2 | 9,317 | 66% | 0.94 | 2.33 s | 210 |
| sudden, 3 | 12,154 | 87% | 0.95 | 2.31 s | 179 |
| sudden, 4 | 13,289 | 95% | 0.97 | 2.02 s | 152 |
| sudden, 5 | 10,756 | 77% | 0.95 | 2.65 s | 181 |
| sudden, 6 | 11,375 | 81% | 0.94 | 2.41 s | 179 |
| creeping, 1 | 8,552 | 61% | 0.78 | 2.29 s | 199 |
| creeping, 2 | 9,122 | 65% | 0.97 | 2.30 s | 211 |
| creeping, 3 | 12,096 | 86% | 0.96 | 2.22 s | 152 |
| creeping, 4 | 12,846 | 92% | 0.97 | 1.63 s | 125 |
| creeping, 5 | 9,949 | 71% | 0.38 | 2.48 s | 166 |

Of 11 runs (6 sudden, 5 creeping), 2 kept 90% of the rate, 10 starved no firm, and 11 recovered in 10 s; 2 met every expectation. **So the bar of 90% in every run is missed**, and ten seeds of each were not reached.

The old admission (`4739b27`) ran once under each workload in the same minutes, and neither run had ended after 150 s, when it was stopped. In the one that we read, ledgers were on time and took
ever less, down to 500 payments a second. An earlier commit of it confirmed 13,629 a second of 32,640, with a least share of 0.45, beside 13,700 and 0.49 for the first draft of the new rule.

`stalls.toml` at 9,000 a second refused nothing, in one run. In the simulator, nine scenarios of ceilings, stalls and liars passed on 40 seeds each, for the old rule and for that first draft alike.

## On a quiet machine

**An overload was noticed late where turns are slow.** The check queue took five samples for a second, but an overloaded node takes its samples up to 1.3 s apart. In the simulator, refusals began 6 s into a rush, with 4 s of payments
already taken on, mostly by the busiest firms. The queue now goes by the clock. The median of the least share rose from 0.48 to 0.90 in a creeping rise, and from 0.56 to 0.74 in a sudden one. After a shortage of processors the old p99 now
returns a little later, in 12 s and not 9. Going by the last second's rate instead of a mean, to open up faster, gained nothing and was dropped.

Real processes, `small.toml --wallets 0.05`, four runs at a time on a quiet machine. On two cores the capacity was 6,000 a second: the last step of 1,000 at which nothing was refused, in three ramps of four. Each run was offered twice its capacity.

| | runs | of the capacity | least fair share | p99 from 10 s after |
| --- | --- | --- | --- | --- |
| Two cores, suddenly | 10 | **76** to 131%; six kept 90% | 0.95 | 2.14 s at most |
| Two cores, by degrees | 10 | **71** to 103%; five kept 90% | 0.94 | 1.50 s |
| At a ceiling of 4,760 a second, ledgers back to back | 2 | 96% | 0.98 | 0.80 s |
| The same with ledgers 3 s apart | 2 | 98% | 0.96 | 3.62 s |

**So every run was fair and recovered, but nine of twenty missed 90% of the rate.** The four runs on the machine where the capacity was measured all kept it. The other sixteen ran on a second one, whose capacity we did not measure, and
whose speed varied: the load's own cost was 197 to 306 µs a payment, and the slowest runs were among the dearest. A slower machine is offered more than twice what it can take, and that costs. Offered 3.4 times, these cores checked only 3,500 a second, since each refusal costs about 10 µs. The share of 0.24 at a ceiling did not recur.

In the simulator, ten seeds each. The first two give each node 0.15 of a core, which takes 7,000 a second.

| the worst seed | of the capacity | least fair share, and the median seed's | p99 from 10 s after |
| --- | --- | --- | --- |
| Suddenly | 102% | **0.63**; 0.74 | 2.68 s |
| By degrees | 102% | **0.76**; 0.90 | 1.66 s |
| At a ceiling, back to back | 98% | 0.97; 0.98 | 0.68 s |
| At a ceiling, 3 s apart | 98% | 0.96; 0.98 | 3.50 s |

## With the capacity measured on the same machine

The commit was `ff7d5403`, which had the [probe of slow slots](probing-slow-slots.md) and today's admission. Five runs went at a time on a quiet machine without AVX-512, each with
`small.toml --wallets 0.05 --cores 2`, and `--rate` set to the capacity over 51,000. On each of two machines, five ramps in steps of a tenth, 8 s each, gave the capacity as their median.

**The capacity is not a sharp number.** The last step at which nothing was refused was 4,000 to 4,840 on the first machine. The last at which under 1% was refused was 4,400 to 6,442 on the second. Yet the same cores
confirm about 6,900 a second in an overload. So these runs were offered twice the ramps' figure, but only 1.3 to 1.4 times what they confirmed, and they are an easier test than the 12,000 a second above.

| ten seeds each | offered a second | confirmed a second | of the ramps' capacity | least fair share | p99 from 10 s after |
| --- | --- | --- | --- | --- | --- |
| Suddenly, second machine | 9,680 | 5,581 to 7,431 | 115 to 154% | 0.95 | 1.25 s at most |
| By degrees, second machine | 9,680 | 4,529 to 8,483 | 94 to 175% | **0.84**; one run under 0.9 | 1.10 s |
| Suddenly, first machine | 8,800 | 6,412 to 7,584 | 146 to 172% | **0.89**; one run under 0.9 | 0.95 s |
| By degrees, first machine | 8,800 | 5,634 to 8,418 | 128 to 191% | **0.78**; five runs under 0.9 | 0.97 s |
| Three runs at a ceiling of 4,760 a second, with a ledger each second | 9,520 | 4,719 to 4,868 | 99 to 102% | 0.92 | 1.70 s |
| Two runs at the same, 3 s apart | 9,520 | 4,272 and 4,673 | **89.7** and 98% | 0.96 | 3.61 s |

All forty runs on two cores kept 90% of the ramps' capacity, and 39 kept 90% of 6,000. All recovered. Seven gave some firm less than 0.9 of its share, mostly those that confirmed most and so were barely overloaded.
In six waves of eight, the slowest run was the one on the machine's last six cores, so much of the spread is the machine's. No single cause of the misses showed, and no rule was changed.

## Open

- With a ledger every 3 s on two cores, a sudden rise still gets nodes shunned, since its first ledger takes over 5 s. The least share was 0.42 at `855c1ae`, and 0.32 with the old rule, whose own best runs had over 0.8.
- One run at the ceiling of 3 s ledgers of 8 MiB gave the busiest firm 0.24 of its share, on a busy machine. Only smaller ledgers have been run since.
- The flood of retries takes over a quarter of the two cores.
- A stall during an overload at a ceiling leaves a backlog that the virtual queue does not see, and that drains by 5% of the rate.
- The overload report keeps two fields that nobody reads, and its capacity is now for a second. An older node takes that for a third as much.
