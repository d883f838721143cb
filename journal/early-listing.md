# Leaders list a punctual firm's batches early

## The problem

[Acknowledged batches](acknowledged-batches.md) took the calm p99 on `small.toml` from 0.72 to 0.89 s. On `meridian.toml` at 6,000 a second and 32 cores, `d6144617` had p99s of 2.44, 2.38 and 1.82 s.
In turn with it, `5c0b2fb9` had 1.97, 1.23 and 1.09 s. The median time until a payment was proposed had risen from 0.24 to 0.6 s, while a validator used less processor time: 28 µs a payment, against 30.

Geography sets a floor under that form. From an author to a leader in Europe takes 10 to 100 ms, but by way of a quorum 140 to 230. The checks come on top.

## The options

All figures here are from `waits_under_load`, in milliseconds. `small.toml` ran at 1,000 a second with four seeds. `meridian.toml` ran at 6,000 with one seed and 0.24 cores a node, which is its share of 32.

| | `small.toml`, p99 | `meridian.toml`, p50 and p99 |
| --- | --- | --- |
| Wait for a quorum | 882 to 891 | 1,123 and 1,533 |
| The same, with batches cut 120 ms sooner | | 1,135 and 1,455 |
| **List early** | 727 to 743 | 960 and 1,381 |
| And voters gather checks for up to 100 ms, in place of 30 | | 933 and 1,328 |
| And slots 22% of their latency apart, in place of 30% (not taken: a quarter more processor time) | 696 to 706 | |

With a firm that withholds, sends bad signatures or forks its lane, the early form had 727 to 761.

Three others were weighed, and not built.

- **The leader sends early batches along with its proposal.** Nobody could withhold them, but on `meridian.toml` that is megabytes for each slot.
- **The whole network waits for quorums after any slow slot.** That needs no record of firms, but one liar could then add 160 ms to everybody's payments.
- **A leader is excused its first failed round.** That brings excuses back, and doubles what a lying leader costs.

## Why this form does not bring bug 81 back

It differs from `cf873202` in four ways. A leader lists only what it has checked itself. Voters acknowledge nothing that comes long after the nomination, so a batch that they had to fetch counts as late.
A lane is trusted once any ledger has taken a batch of it, and not after a trial at each leader. And only batches of payments are early.

Nobody is excused, because a step already allows for one fetch: a liar could always force that, by acknowledging a batch and then not voting. A liar that gives each coming leader a batch of its own
got 10 to 17 of 300 proposals to list one, and framed nobody. Without the penalty it got 297. Where voters cannot fetch at all, a firm that has been punctual can still fail an honest leader's round.
The older tests of bug 81 forge empty batches, which are never early. So only `early_listing_is_quick_and_bounded.rs` attacks this path.

## What it called for

- **A leader with nothing else to list waits up to 15 ms for its checks.** The batch that woke a resting network otherwise missed its slot.
- **A vote waits for no checks of under 256 KiB.** With early batches every vote had waited for the checker's thread, which on a full machine runs late.
- **A leader answers for its own firm's late batch.** Calm was now so quick that a leader which held one back for 160 ms broke the bound of half as much again: 484 ms against 318. It is now 321.

Taking no batch of a lane for a window after a bad signature would save every node a liar's checks. It is in `34193daa`, and went again, since a lane that is mended must serve its clients at once.

A reader found that a liar could escape the penalty, by giving the leader a twin of a batch that an earlier slot took. Early batches are now forgotten by hash, and not by number.

## On real processes

**On one full machine the node is still about twice as slow as `5c0b2fb9` at the p99.** These are all the runs of `meridian.toml` at 6,000 a second, on 32 cores with `--wallets 0.05`. None had a violation.
`e45d6b54` still has the admission controller, and its votes wait for every check.

| Commit | Workload, `--time` | Seed | p99 of each phase with a quorum, s |
| --- | --- | --- | --- |
| `e45d6b54` | `peak`, 0.05 | 4300 | 4.09, with 13% second ballots and 1,213 refusals |
| | `peak-liars`, 0.35 | 27376 | 3.71, 6.70, 14.05, 25.21 |
| | `peak-rebuilds`, 0.6 | 31195 | 2.81, 3.47, 2.01, 5.01 |
| | `peak-flood-rebuilds`, 0.6 | 10565 | 2.63, 2.94, 5.96, 3.31 |
| | `peak-blackout`, 1 | 22592 | 3.00, 4.97, 5.88, and void, since the load fell behind |
| | `peak-cuts`, 0.7 | 32171 | 5.50, 5.44, 5.32 |
| `af8cd877` | `peak`, 0.05 | 25648 | 3.19, with a median of 1.08, no second ballot and 2,068 refusals |
| `91ae2aeb` | `peak`, 0.05 | 4357, 19174, 10078 | 2.80, 2.34 and 6.82, with 871, 295 and 6,723 refusals |
| `5c0b2fb9`, in turn with those | `peak`, 0.05 | 30850, 16785, 28606 | 2.40, 1.21 and 1.25, with 95, 0 and 43 |
| `91ae2aeb` | `peak-liars`, 0.35 | 7154 | 5.71, 4.52, 30.72, 26.80 |
| | `peak-rebuilds`, 0.6 | 13208 | 2.64, 2.77, 1.92, 7.82 |
| | `peak-flood-rebuilds`, 0.6 | 31335 | 3.16, 9.49, 28.73, 18.14 |
| | `peak-blackout`, 1 | 4195 | 6.69, 7.05, and then void |
| | `peak-cuts`, 0.7 | 13546 | 14.33, 7.12, 10.02 |

A run of `91ae2aeb` with 400 validators, at 600 a second for 30 s, was stopped after 170 s with no verdict.

That of `af8cd877` was one of three pairs in turn with `5c0b2fb9`. In the other five runs the host withheld a third to half of the processor time, so they are no measure of calm.
But `5c0b2fb9` then confirmed 2,027, 4,750 and 5,386 a second, and `af8cd877` only 445 and 1,683. Its slots took 12 and 16 s in place of 1.5, and its syncs 360 and 125 ms. That was not traced.

The machine is nearly full when calm, so slots are 300 to 400 ms apart, and the slowest payments that were traced had mostly waited in their lane's queue. A profile of the replica's thread is flat: no function has over 2.1% of all samples.
The next things to try are a lane window that is more patient on busy machines, and fewer wake-ups of the writer and the checker.
