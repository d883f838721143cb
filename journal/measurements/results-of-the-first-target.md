# Results of the first target

This was the book's page on speed, until gateways were measured.

The number that matters is the p99 of the wait from when a payment was *due* until its client hears "confirmed", retries included.
The network is `networks/meridian.toml`: 130 validators and 7 watchers in seven regions, with 30 million wallets and the shipped
settings. It is given 6,000 payments a second. All waits are in seconds. **No run on this page broke a promise of safety, and every payment
was confirmed.** Several missed the bound of 5 s, and the [known issues](../../docs/known-issues.md) say which causes are left.

From [A machine for each node](#a-machine-for-each-node) on, each row is one run with a fresh seed, made by [`scripts/results.py`](#to-repeat-them). The commit is `90190b1`. Rows that are marked
† are from `1fb6e87`, shortly before it, whose nodes differ only in their timeouts from the fifth round of a slot on. The nodes have since had
[two small mends](../outside-check.md#the-last-runs-of-version-010), and only five of the ten shortages of bandwidth were run with those. Older figures are in
[the journal](results-along-the-way.md).

## At `3c0074b4`

The later sections are from `90190b1`, before nodes kept a vote mark, wrote without blocking, or acknowledged batches. This build has been measured in two ways.

**Calm, at full size, on one machine.** All 137 nodes and the load shared 32 cores (AMD EPYC) and one disk, which they nearly fill. Each run lasted 36 s, with a fresh seed:
`trellis-lab run --network networks/meridian.toml --workload workloads/peak.toml --time 0.06 --wallets 0.1 --out out/peak`.

| Build | p50 | p99 | Slowest | µs a payment, median validator | Messages a ledger |
| --- | --- | --- | --- | --- | --- |
| `3c0074b4` | 1.01, 0.93, 1.08 | **2.69**, 1.92, 2.43 | 3.88, 2.53, 5.46 | 30.4, 29.5, 29.4 | 428, 421, 435 |
| `5c0b2fb9`, in turn with it | 0.88, 0.86, 0.87 | **2.29**, 1.23, 1.26 | 5.19, 1.83, 1.75 | 31.5, 30.3, 30.0 | 373, 362, 359 |

So on a full machine this build is slower than the one before. In similar runs most of the tail came in the first 5 s of load. [The cause is not known](protocol-2-and-the-first-step-of-the-node.md#a-cost-at-full-size).

**With slow disks,** on `networks/small.toml` with `workloads/slow-disks.toml`, on eight busy cores. Each row is one run, and each figure is a p99.
[Other runs](../writes-as-effects.md#on-real-processes) were worse, with up to 5.44 s at 200 ms and 4.51 s under stalls.

| Payments a second | Calm | All syncs 100 ms | All 200 ms | One sync in 200 takes 2 s | One firm's syncs take 2 s | One firm's disks hang |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 0.77 | 2.41 | 4.15 | 3.91 | 1.32 | 1.31 |
| 6,000 | 1.27 | 2.44 | **5.07** | 4.27 | 1.34 | 1.36 |

## A machine for each node

There were 137 virtual machines with two cores, and seven more for the clients, which were 20 ms from their nodes. Packets were
of 1,500 bytes. Such machines differ in speed by up to two times, and their network's tunnels use some of their processors.

| Run | Phase | Payments | p50 | p99 | p99.9 | Slowest | Worst firm's p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | Ten calm minutes | 3,601,235 | 0.66 | **0.83** | 0.91 | 2.10 | 0.89 |
| `outside` | Four top-tier validators lose power for 17 s | 179,422 | 0.69 | **1.01** | 1.98 | 3.97 | 1.71 |
| | East Africa's nodes are cut off for 27 s | 360,643 | 0.78 | **1.91** | 4.92 | 13.89 | 5.09 |
| | All 137 lose power at once | 149,495 | 0.78 | **25.10** | 26.41 | 31.70 | 25.61 |
| | From 8 to 18 s after they were started again | 60,004 | 0.98 | **14.69** | 16.14 | 20.89 | 15.48 |
| `upgrade` | On the older build, `16b38c0` | 84,478 | 0.68 | **0.86** | 0.96 | 1.17 | 0.92 |
| | A node is upgraded every 0.7 s | 588,037 | 0.70 | **1.27** | 4.29 | 5.66 | 1.57 |
| | The firms vote for the next protocol | 83,697 | 0.68 | **1.02** | 1.20 | 1.57 | 1.22 |
| | Under that protocol | 83,833 | 0.67 | **0.85** | 0.94 | 1.18 | 0.95 |

![The p99 of every five seconds in those three runs](../../docs/images/p99.png)

The losses of power and the cut were real, and a loss of power dropped all that had not been synced. After the blackout, there was
no ledger for 6 s, and the slowest node had caught up after 10 s. But nodes then put the backlog off as an overload, and its clients
waited 5 s between tries. So that run **missed its bound** of 5 s in the last phase. The upgrade met its bound of 2 s in every
phase, though four stretches of 5 s had a p99 near 4 s.

When calm, the median payment waits 0.16 s for a proposal, and 0.50 s for four message delays, the apply and its answer. The median
validator spends 34 µs of processor time on a payment, where the aim was 30. It holds 141 MB, and hears 328 messages a ledger.

## Where processors are short

These runs had many nodes to a machine, so they show what a fault costs when there is little to spare. **They are much worse.**
"Seven machines" is one eight-core machine for each region's twenty nodes and clients. "One machine" is 32 cores without AVX-512.
Each cell is the p99, and then the p99.9.

| Run | Phase | Seven machines † | One machine † | Aim |
| --- | --- | --- | --- | --- |
| `faults-hedging`, at half length | Calm | 1.27; 1.69 | | |
| | Top-tier validators crash or freeze | 1.16; 20.67 | | 1.0 |
| | The busiest firm is down | 1.14; 1.30 | | 1.0 |
| | A region is down | 2.30; 2.90 | | 1.0 |
| | A disk is replaced | 1.10; 1.23 | | 1.0 |
| `cuts` | A region loses its peers | 4.25; 5.41 | 2.42; 4.29 | 1.5; 3 |
| | The busiest firm does | 4.20; 5.49 | 2.50; 4.80 | 1.5; 3 |
| | Three firms go unheard | 3.23; 6.34 | 3.00; 8.70 | 1.5; 3 |
| `cuts-hedging` | The same three | | 1.96, 2.88, 2.30; at most 3.21 | |
| `liars` | Four top firms equivocate | 1.95; 2.19 | 2.68; 3.12 | 1.5; 3 |
| | They withhold batches | 1.62; 2.48 | 1.91; 2.28 | 1.5; 3 |
| | They send bad signatures | 5.06; 6.01 | **90**; 100 | 1.5; 3 |
| | They flood | 11.37; 18.08 | **64**; 71 | 1.5; 3 |
| `rebuilds` | Nodes rebuild their disks among liars, three phases | | 2.97, **16.9**, **16.5**; at most 24 | 1.5; 3 |

With a machine for each node, [an earlier commit](results-along-the-way.md#a-machine-for-each-node) had 0.81 to 1.07 under
crashes, 2.1 to 3.2 under cuts, 0.96 to 2.4 under liars, and 1.05 to 1.26 under rebuilds. Those runs have not been repeated.

- **On one machine, `liars` and `rebuilds` overran it.** It is nearly full when calm, and checking bad signatures or history adds
  to that. The clients' retries then take [the nodes' processors](../aging.md#the-standstill). In `liars` the clients
  themselves ran 2 s late, and in `rebuilds` six nodes took over a minute to catch up. On a faster machine, with AVX-512, the four
  phases of `liars` had 3.39, 2.04, 2.92 and **6.24**, so [the flood](../handing-on.md#what-a-flood-costs) still missed the brief's 5 s.
- **Under a cut,** the workloads' clients do not avoid a node that refuses, and double their wait each time. That alone makes
  [a p99 of 1.6 s](../cut-off.md#the-floor-and-getting-near-it). The shipped wallet tries its nodes in turn, and hedges.
- **With hedging clients,** the worst firm's p99 was 1.3 to 1.8 s in four phases of six, where the aim is 2. It was 2.9 s with a
  region down. It was 27 s during the crashes, because they happened to take all three nodes that one wallet knew.

## Beside the baseline and stellar-core

The [baseline](baseline.md) is this project's first working commit, with plain SCP. Both sides ran `peak.toml` for a
minute on one machine of the same kind, though not on the same day.

| | Confirmed a second | p99, three runs | µs a payment |
| --- | --- | --- | --- |
| The baseline | 3,000 to 3,400 | 56.4, 43.7, 44.3 | 50 to 54 |
| `like-baseline` † | 6,000 | **3.31, 1.86, 1.36** | 27 to 31 |

The host withheld 21 to 67 core-seconds from each of those three. Five quieter runs with a tenth of the wallets had 1.12 to 1.19.

stellar-core 27.1 was measured earlier, on four validators with four cores each, 200,000 accounts, a ledger every 3 s and no
distance. Trellis was given the same.

| Offered a second | | Confirmed | p99 | µs a payment | Memory, MB |
| --- | --- | --- | --- | --- | --- |
| 2,000, three runs | stellar-core | All | 7.6, 9.5, 16.2 | 330 to 339 | 824 |
| | `like-stellar-2000` † | All | **3.08, 3.04, 3.05** | 57 to 59 | 46 |
| 6,000, one run | stellar-core | Half | 51 | 332 | 1,319 |
| | `like-stellar-6000` † | All | **4.14** | 32 | 87 |

That is not wholly fair to stellar-core. Its load was made inside three of its validators, it was only lightly tuned, and it keeps
accounts and fees. Its memory is the process's peak, while ours leaves out mapped files. In its favour, its wait starts at admission.

## The highest rate

Four validators on eight-core machines of their own (`capacity` †) confirmed **192,000 a second with a p99 of 0.21 s**. At 232,000
the p99 was 5.0 s, so the aim of 400,000 is missed by half. The busiest validator was then sending up to 565 Mbit/s through a tunnel,
and at the highest steps the clients ran seconds late, so this does not show which gave out first.

`summit`, which is 100,000 a second on the 137 two-core machines, was not run at this commit. It last had a p99 of 3.9 s, where the aim is 1.5.

## Shortages

These are in the simulator, with its processors and links, at the full size and rate. Each took nine tenths away for 30 s, with ten seeds.
The aim is that ledgers keep closing, and that the old p99 is back within 15 s.

| Shortage | Longest time without a ledger | The old p99 was back |
| --- | --- | --- |
| Processors | 2 to 5 s | After 9 to 15 s with nine seeds, and later with one |
| Bandwidth | 7 to 16 s | **With no seed** in the 20 s that followed. At a third of the size it takes [43 s or more](../after-a-shortage.md) |

## To repeat them

```sh
cargo build --release --workspace
python3 scripts/results.py run out/results like-stellar-2000   # or with no name, all that one machine can run
```

A run of the whole network writes about 16 GB a minute, and removes it afterwards. For separate machines, the script's `plan` makes
the plans, [the lab's page](../../docs/lab.md#separate-machines) says how to start them, and the script's `draw` checks them and draws the plot.
The shortages take 26 GB of memory, and 5 to 12 minutes each:

```sh
cargo build --release --workspace --example congestion
peak="target/release/examples/congestion networks/meridian.toml --packet-bytes 60000 --rate 6000"
$peak --cores 0.3 --starve 0.03 --seed 101
$peak --mbit-s 50 --throttle 5 --seed 101
```

The journal has the figures for [overload](../one-rule-for-overload.md), [a network that grows old](../a-level-folder.md),
[catching up](results-along-the-way.md#catching-up-on-separate-two-core-machines) and [the gateway](gateway-measurements.md).
