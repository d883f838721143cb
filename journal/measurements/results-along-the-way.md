# Results from along the way

This was the page of results while the certified ballots were built. [`performance.md`](../../docs/performance.md) has the present ones.

The number that matters is the p99 from when a payment was *due* until its client hears "confirmed", retries included. Unless a row says otherwise, the network is `networks/meridian.toml`
(130 validators and 7 watchers in seven regions) with 30 million wallets, at 6,000 payments a second, with the shipped settings. No run broke a promise, and every payment was confirmed.
Older figures are in [the journal](earlier-results.md), with those for upgrades, attacks and old networks.

## A machine for each node

These runs had 137 two-core machines, whose speeds differ by up to two times. Clients were 20 ms from their nodes. Packets were of 60,000 bytes unless a row says otherwise. Each workload was run once, with a
fresh seed, on a merge of `5267ab8` and `ee28fec`. "Before" is `d977a65`, on similar workloads.

| | p99 before | p99 | p99.9 | aim for p99; p99.9 |
| --- | --- | --- | --- | --- |
| Calm, in three phases of 15 to 24 s | 0.89 s | **0.80 s** | 0.85 to 0.92 s | 0.80 s |
| Calm, with 1,500-byte packets, for a minute (`546adc3`) | 1.02 s | **0.89 s** | 1.08 s | 0.85 s: missed |
| `peak-faults.toml --time 0.4`: top validators crash, and others freeze | up to 1.07 s | **0.89 s** | 3.8 s | 1.0 s |
| The busiest firm is down | | **0.96 s** | 1.3 s | 1.0 s |
| A region is down | | **1.07 s** | 1.4 s | 1.0 s: missed |
| A disk is replaced | | **0.81 s** | 0.9 s | 1.0 s |
| `peak-rebuilds.toml`: nodes rebuild among liars, three phases | 5.3 s | **1.05, 1.19, 1.26 s** | 1.2, 2.1, 5.6 s | 1.5; 3 s: the last p99.9 missed |
| `peak-liars.toml`: four top firms equivocate | 1.16 s | **1.25 s** | 1.6 s | 1.5; 3 s |
| They withhold batches | 2.14 s for this and the next two together | **1.51 s** | 1.8 s | 1.5; 3 s: missed by 0.01 s |
| They send bad signatures | | **0.96 s** | 1.1 s | 1.5; 3 s |
| They flood | | **2.40 s** | 5.3 s | 1.5; 3 s: missed |
| `peak-cuts.toml`: a region, the busiest firm or three firms lose their peers | 1.9 to 3.4 s | **3.23, 2.48, 2.06 s** | 5.4, 4.8, 3.2 s | 1.5; 3 s: missed |
| `summit.toml`: 100,000 payments a second | 10.9 s | **3.90 s** | 5.2 s | 1.5 s: missed |

The median validator spent 32 µs a payment under `peak-faults.toml`, and 46 µs with 1,500-byte packets. It was 43, and the aim is 30. It hears about 330 messages a ledger, where it heard 540.
At 100,000 a second it spent 8.2 µs and held 435 MB, where it held 1.3 GB. The largest, a watcher with indexes, held 902 MB.

With 400 validators, ten to an eight-core machine, 3 million wallets and the lab's own delays, p99 was **1.03 s** over 30 s, at 36 µs a payment (`18c1647`). Before, no ledger closed.

### Where the time goes

- **When calm,** the median payment waits 0.18 s for a proposal, and about 0.48 s for four message delays, the apply and its answer.
- **Under a cut,** the workloads' clients do not avoid a node that refuses, and double their wait each time. That alone makes a p99 of 1.54 to 1.61 s. Nodes now find a cut sooner than in the table, and the simulator gives
  1.6 to 1.8 s ([journal](../cut-off.md#the-floor-and-getting-near-it)). The shipped wallets try their nodes in turn, and hedge. The lab plays them with `--hedging-clients`.
- **With frozen nodes,** those clients wait their own 5 s, which is the worst firm's p99 of 5.8 s under `peak-faults.toml`.
- **With lying leaders,** each firm's first lie costs a timeout and a change of round. A flood cost more because flooders were still chosen to forward batches and to take handoffs, which has since changed ([journal](../handing-on.md#under-a-flood)). Nodes then read up to nine times their usual messages, counting the flood's own.
- **At 100,000 a second** the waits are at the two busiest firms, whose nodes also serve the most clients, and at watchers, which also keep indexes. Three first tries in a hundred were refused.

## One machine

Thirty-two cores without AVX-512, the lab's own delays, and runs of 30 s (`37bc7d7`). The two sides of each row were timed turn about.

| | against | p99, s | |
| --- | --- | --- | --- |
| 3 million wallets, ten runs | `d977a65`: 1.71, 1.33, 1.34 | **1.03 to 1.25** | 29.9 µs a payment, against 29.0. The slowest payment took 1.84 s, against 6.0 |
| 130 validators on eight cores, 120 a second | 3 s ledgers: 3.68 | **1.76** | |
| On four cores | 3 s ledgers: 3.93, 3.89, 3.80 | **2.72, 2.52, 4.42** | |
| On two cores | | 11.5 | Ledgers keep closing |
| 400 validators, 600 a second | 3 s ledgers: 4.19, 4.11, 4.00 | **4.81, 4.08, 5.08** | The aim is 1.2 times, and the last run has 1.27. At `d977a65` it was 87 s |

`peak-tails.toml` on `small.toml` passed with six fresh seeds of ten (`18c1647`). Three missed the lossy phase's 2 s, at 2.07 to 2.30, and one the late phase's, at 2.65.

The journal has [overload](../one-rule-for-overload.md), where 11 runs of 20 kept nine tenths of the rate; [recovery from a shortage](../late-batches.md); and
[the highest rates](../more-from-each-machine.md), where four validators held 184,000 a second in every run, and 220,000 in two of three.

## Shortages, thin links and the idle network

These are at `7699795`. Simulated rows have the simulator's processors and links, and 6,000 payments a second unless they say otherwise. Ten seeds of each shortage were planned, and only two were run to their end.

| | how | result | aim |
| --- | --- | --- | --- |
| Nine tenths of the processors are gone for 30 s | simulated, seeds 8 and 9 | At most 2 and 3 s without a ledger. New payments have the old p99 after **14 s** in both | Ledgers keep closing; 15 s |
| Nine tenths of the bandwidth are gone for 30 s | simulated, seeds 8 and 9 | **13 and 8 s** without a ledger. The old p99 was **not back** when the runs ended, 20 s later, with over 100,000 payments still waiting | The same: missed |
| The worst node's messages in its worst 5 s, over calm | simulated: those four runs; a firm or a region restarts at 300 a second | 0.91 to **1.97** times; 1.76 and 1.42 times | 2 times. Real processes were not measured again |
| 50 Mbit/s a node | simulated, before those faults | p99 **0.82 s** | 1.05 s |
| The same | real, one machine, one run of 30 s | p99 **2.41 s**, and p50 0.97 s | 1.05 s, which was on separate machines: missed |
| Idle for 64 s | real, one machine, one run each | The median validator used 0.8% of a core and wrote 0.09 MB, as at `d977a65`. It heard 939 messages a ledger, against 1,366 | No worse |

```sh
cargo build --release --workspace --bin trellis-lab --example congestion
peak="target/release/examples/congestion networks/meridian.toml --packet-bytes 60000"
$peak --rate 6000 --cores 0.3 --starve 0.03 --seed 8    # about 26 GB of memory, and 5 minutes
$peak --rate 6000 --mbit-s 50 --throttle 5 --seed 8     # longer
$peak --rate 300 --kill m01 --fault-from-s 12 --fault-for-s 15 --until-s 37    # or east-africa
lab="target/release/trellis-lab run --network networks/meridian.toml"
$lab --workload workloads/peak.toml --wallets 0.1 --time 0.05 --upload all=50 --out out/thin
{ sed '/^\[\[phase/,$d' workloads/peak.toml; printf '[[phase]]\nname = "idle"\nduration_s = 64\nrate = 0\n'; } > out/idle.toml
$lab --workload out/idle.toml --wallets 0.001 --ledger-ms 0 --out out/idle    # with no payments, costs "a payment" are for the whole run
```

The journal says [what thin links still waste](../waste-on-thin-links.md), and [what has changed since](../after-a-shortage.md) for a shortage of bandwidth.

## Catching up, on separate two-core machines

One run each at `fc5c1fe`, 20 million payments behind. A validator with its disk voted after **11.5 s**, where the aim is 10, and had all history after 53 s. That run had no load, since the load's host started late.
With an empty disk and under load, it voted after **30.8 s**, where the aim is 25, and had all history after 80 s. The others' p99 did not rise. Each peer gave it about 450 Mbit/s, which set the pace.
