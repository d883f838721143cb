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
