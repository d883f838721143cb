# Results from before the certified ballots

This was the page of results up to `d977a65`. [`performance.md`](../../docs/performance.md) has the present ones.

The number that matters is the p99 from when a payment was *due* until its client hears "confirmed", retries included. Unless a row says
otherwise it is `networks/meridian.toml` (130 validators and 7 watchers in seven regions) under `workloads/peak.toml` (30 million wallets,
6,000 payments a second, uneven).

## With overlapping slots

This is `ledger_ms = 0`, the default for a new network. "Separate" here is **35 machines of seven or eight cores with three to five nodes each**, and seven for the load, in seven
regions. A machine for each node was not to be had. Their tunnels took about a core each. Each such row is one short run of `965297f` with the changes of `10644ea` and `eed3000`. The first row's
`meridian.toml` and the run at 100,000 a second had 30 million wallets, and the rest 3 million. Every run that was checked kept every promise.

| | goal | result | |
| --- | --- | --- | --- |
| Separate, `peak.toml` for 36 s, p99 | 1.0 s | **0.92 s**, p50 0.70. On `meridian-mesh.toml`, **0.92 s**. Calm phases of other runs: 0.87 to 0.93 | met |
| `peak-faults.toml --time 0.2`, worst phase: p99; p99.9; worst firm | 1.4; 3; 3 s | **1.20; 2.80; 3.54 s** | the worst firm missed; see below |
| `peak-tails.toml`, whole: frozen; cut off; lossy; late; lying | 2.5; 2.5; 2; 2; 2 s | **1.60; 1.78; 1.32; 1.83; 1.38 s**, and 0.93 and 0.90 when calm | passed |
| CPU a payment; bytes over the payments' own | 50 µs; 1.5 | **37.6 µs; 1.44**. On the mesh, 37.6 µs; **1.53** | met, but for the mesh's bytes |
| The busiest node's upload over the payments' own | 2.5 | **1.91**, or 30 Mbit/s at its peak. Under `peak-tails.toml`, 2.75 | met |
| Every node capped at 50 Mbit/s by the lab, with 1,500-byte packets and 0.1% lost, on six-core machines (`585e964` with the same two changes) | 1.5 s | **1.05 s** | met |
| `summit.toml`: 100,000 payments a second for a minute | 2 s | **2.08 s**, p50 1.23. All 6 million confirmed, and none refused. 11.1 µs a payment, 1.0 GB of memory | missed by 0.08 s |
| 400 validators, twelve to a machine: p99; CPU over that at 130 | 1.3 s; 1.5 | **No ledger closed in 95 s** | **missed**; see below |
| One 32-core machine without AVX-512, `--time 0.1`, p99 (`eed3000`) | 2.0 s | **1.96, 1.30 and 1.31 s**, p50 0.93 to 1.04, and 28 µs. Turn about, `74037a5` had 2.22, 2.24 and 2.08, p50 1.52 to 1.61, and 34 µs. In five runs of seven the slowest payment took about 6 s, and we have not found why | met |
| The same, turn about against the baseline (`6bb2ddd`) | | **1.29, 1.32 and 1.31 s**, against 56.9, 44.5 and 46.0 | |
| The same machine with `--ledger-ms 3000` (`eed3000`) | 3.9 s; 19 µs | **3.75, 3.79 and 3.72 s; 21.1, 20.1 and 20.1 µs** | CPU 6 to 11% over |
| Idle for ten minutes on one busy machine (`d66b67e`): a validator's CPU; disk; the first four payments | 2%; 200 MB a day; 1.0 s | 1.1%; 134 MB; at most 0.77 s | met |

**Where the time goes.** The median payment waits about 0.2 s for a proposal, and 0.5 s for four message delays, the apply and its answer. At p99 those parts are 0.44 and 0.56 s.
Distance alone gives 0.76 s at p99 at this pace. A faster one gave 0.80 s, for 1.65 times the payments' bytes ([journal](../cheap-slots.md)).

**The worst firm** is one whose validator is paused. The workload's clients wait 5 s for a silent node, so the figure is the length of the pause, which was 3 s here. At full length we expect about 5.9 s. The
shipped wallets hedge instead. Where the workload's clients try elsewhere after 1.5 s, the worst firm's p99 under a pause was 2.42 s.

**At 100,000 a second** the machine that we looked at was 86% busy with its five nodes, and two fifths of that was the kernel. No higher rate was tried, so where it breaks is not known.

**At 400 validators** links were still timing out and being opened a minute after the start, and round after round failed. Each machine's tunnel had about five times the packets that nearly
fill it at 130, and we think that is the cause. We did not show it. Nothing in a node sheds the traffic of failing slots, which goes to everyone. The [simulator](earlier-scaling.md) closes ledgers at that size.

**The worse runs.** With 1,500-byte packets p99 was 1.20 s before busy lanes cut their batches small, and 1.02 s after, so **on an ordinary network the second is missed by a little**. An earlier `peak-tails.toml`
missed two phases, at 2.04 and 1.16 s. Its cut-off phase has a cliff: if healthy nodes take over 1.5 s even once, the workload's clients shun them for 10 s, and p99 is 5 to 13 s.

## While the network changes

| | goal | result | |
| --- | --- | --- | --- |
| `motions.toml --time 0.5 --wallets 0.1` on `small.toml`, 6,000 a second, 12 cores: p99 of the 15 s with both motions | within 10% | **0.67, 0.67, 0.67 s**, against 0.73, 0.69, 0.72 before them (`2b0dfcf`). Under version 2 it was 12 to 14% higher | met. In one run a later, calm phase had 1.33 s, beside another network of 137 |
| `upgrade.toml --ledger-ms 500` on 13 eight-core machines, from `1940914` to `bcc2c49`, a node a second: p99 before; upgrading; the motion; after | 2 s, none lost | 1.52; **1.85**; **1.56**; 1.61 s. All 1.2 million confirmed. The worst 30 s had 2.07, and the slowest node was back in 5.5 s | met, in one run |
| The same with `--ledger-ms 0` | | 6.92; **5.42**; 3.48; 4.89 s. All confirmed | **missed**, and already before the first upgrade: ten nodes to a machine are too many for that pace |
| The same on `small.toml` at 1,200 a second, `--ledger-ms 0`, on a busy machine: from `bcc2c49`, which cannot run version 3, to `504fc21`, and then to that version | | 0.84; 1.27; 1.26; 1.22 s. All confirmed | met. Why p99 had not come back down 18 s later is not known |
| Five top-tier firms killed, on one busy machine without link delays, 1 s ledgers, about 250 payments a second: until payments confirm; until all 117 other nodes follow | 5 minutes | **9 s; 22 s** (`32dec0a`) | met |
| The same with the five frozen instead, on 12 cores (`e9bf780`) | 5 minutes | **23 s; 41 s**. On cores that other work had filled, 55 s; 97 s, and that run was cut short before its last checks | met, after two mends |

In the upgrades of `meridian.toml` both builds could run version 2, to which the network then moved from 1; the lab added the link delays. A script did the operators' part of the restarts, so those times leave out
the telephone calls. In the two that ran to the end, the payee had every payment once, a receipt from before still verified, the audit passed, and the five closed nothing when they came back. The
[journal](../changes-under-load.md) has what these runs found, and the commands.

## At twice its capacity

`small.toml` on two cores with ledgers back to back, offered 28,050 a second suddenly or by degrees (`855c1ae`, 1.5 million wallets, data in memory). Of 11 runs (6 sudden, 5 creeping), 2 kept 90% of the rate, 10 starved no firm, and 11 recovered in 10 s; 2 met every expectation.
They confirmed 8,552 to 13,289 a second against a bar of 12,650, so **that bar is missed**. Other work changed the cores' speed by more than half between runs. At the ceiling of 3 s ledgers, one run was less fair than row 8 below. Of 20 later runs on quiet machines, all gave each firm 0.94 of its share and recovered in 10 s, but only 11 kept 90% of the rate. See [`one-rule-for-overload.md`](../one-rule-for-overload.md).

## Under attack

Floods of headers, trailers, idle connections, bad signatures or statements at one node moved another client's p99 there from 136 to 142 ms to at most 145, its
reads' by at most 30%, and the node's memory by at most 43 MB (`bcc2c49`; the goals are twice, and 200 MB). See [`costly-clients.md`](../costly-clients.md).

## When the network is old

`peak.toml` with `ledger_ms = 0`, and 30 million wallets unless a row says otherwise. Each is one run, of `585e964`'s changes applied to the older `bcc2c49` unless it names a commit. None that was checked broke a promise.
[`journal/aging.md`](../aging.md#measured) has the conditions and the runs that failed.

| | goal | result | |
| --- | --- | --- | --- |
| `small.toml` on separate two-core machines, 20 million payments behind, empty disk: votes after | 40 s | **33.2 s**; has all history after 134 s. The others' p99 was 0.71 s before, and 0.73 s meanwhile | met |
| The same with its disk | 15 s | **22.9 s** by its log, at `6ccf12e`, with all 15 nodes on one busy machine. The run was cut off before its check. Not run on separate machines. 10 million behind with 9 million wallets: 7.4 s | **missed** |
| The empty disk with `--age-days 365`; the others' p99 meanwhile | within 25%; 10% | **30.0 s**; 0.74 s. In the 30 s before, it was 1.06 s. The aged genesis has no outputs to fetch | met |
| `--age-days 365 --uncached-outputs` beside a new network, `small.toml` on 12 cores for 75 s: p99; CPU a payment; memory; restart | within 10%; 25%; 512 MB; 5 s | **0.73** and 0.74 s; **36.4** and 38.6 µs; **339** and 163 MB; **3.1** and 2.6 s. No snapshot fell in these runs | met only with cached outputs: that option [did nothing](../more-from-each-machine.md#a-check-that-could-not-fail) at the time |
| The same while all 15 nodes make a snapshot on their one disk | p99 within 10% | **0.88 to 1.01 s**, from 0.69, for 11 s. It takes 5.6 s of CPU, which is 2.8 µs a payment | **missed** |
| A tenth of 200 million payments, with a tenth of 10 GB, on `quick.toml`: disk, memory and p99 level | | 17.3 million confirmed. A validator passed its 1.07 GB after about 5 million, and ended at **1.9 GB**; the watcher with indexes at **3.6 GB**. For eight minutes the network all but stood still, most likely [starved of processors by its own load](../aging.md#the-standstill) | **missed** |
| Every folder of that run deleted but for keys and vote journals | rebuilt; audit; first receipt | All five were restored at once, in 468 s, and voted. The first payment's receipt verified. `trellis audit` found the archive sound, in 619 s of that busy machine | met |

![Disk, memory and p99 over 44 minutes](../../docs/images/growth.png)

### With headers pruned, and snapshots in the archive

`steady.toml` on `quick.toml`, all on four cores of a **busy** machine, so the times are only rough. Each is one run, and none broke a promise. [`journal/a-level-folder.md`](../a-level-folder.md#measured) has the conditions.

| | goal | result | |
| --- | --- | --- | --- |
| A tenth of 200 million payments and of the wallets, with a fifth of 10 GB, which is 2,147 MB | within the budget, and level | Validators took at most **1,937 MB**, and the watcher with indexes **2,073**. A validator's mean memory was 95 to 110 MB in the third quarter, and 98 to 115 in the last | met at this scale |
| The p99 of 5 s in that run, while nodes make a snapshot of up to 6 million outputs | within 10% | A median of 0.25 s, against 0.24. Each snapshot still read every output | not shown at full size |
| Every folder of that run deleted but for keys and vote journals: voting again | 120 s at full size | **18 s**. The first payment's receipt verified, and `trellis audit` found the archive sound | met at this scale |
| `--age-days 365` with a year's pruned volumes, beside a new network, at full size: disk; memory; time to start | within 25% | **3,196** and 2,688 MB; **271** and 15 MB; **2.4** and 1.8 s. The volumes add 2 MB to each size. The rest is the spent bits | disk met; the others **missed** |

![Disk, memory and p99 over 45 minutes](../../docs/images/level.png)

## More cores

`networks/four.toml` under `workloads/capacity.toml`: four validators on separate eight-core machines with no added delay, 30 million wallets, and steps of 5 s that each add a fifth.
The busiest takes 48% of the payments. A node was kept to some of its machine's cores, and the tunnel was not. One run each, and none broke a promise.

| cores | highest step with p99 within 2 s | its p99 | next step |
| --- | --- | --- | --- |
| 2 (`eed3000`) | 96,000 a second | 0.65 s | 116,000: 36 s |
| 4 (`eed3000`) | 147,000, with 1.6% of first tries refused | 1.21 s | 175,000: 6.7 s |
| 8 (with larger tables of ids) | 145,000, with 1.6% refused | 0.90 s | 175,000: 15 s |

**Eight cores give 1.5 times what two do, and the goal was 2.5.** In the last run the nodes started late, which spoiled its first step, and one load host of seven handed back nothing.
An earlier run on eight cores (`eed3000`) held 144,000, but from 174,000 on it fell far below that, and of the payments that its one reporting load host sent after that step, most were never confirmed.

**What stays serial** is the replica's thread, which was 83 to 95% busy while other cores idled. It applies each ledger and hashes its tree, writes the log and the outputs, admits its own clients' payments, and answers
questions by id. That is 4.4 to 5.5 µs a payment on these machines. After each ledger it also looked up every pending payment, so a queue made it slower, and half or more of its time in an overload went to that.
It now [looks up the ledger's inputs instead](../memory-and-the-replicas-thread.md), and these runs have not been repeated. The API's thread is the next limit, at 2.5 to 4 µs.

**Since then** we found that admission control refused more than about 140,000 a second, whatever the machines could do. With that mended, four validators that shared one 32-core machine with their load held **220,000** with a p99 of 0.5 s in two
runs of three, and 184,000 in all three (`efae4f9`). On eight of its cores they held 100,000 with a p99 of 0.26 to 0.71 s, in 300 MB each. Separate machines have not been measured again ([journal](../more-from-each-machine.md)).

## With a ledger every 3 s

All that follows was measured before slots overlapped. With this spacing, distance alone makes the p99 3.6 s.

**On two-core machines in seven regions, p99 is 3.74 to 3.79 s. It is at most 3.90 s while top-tier validators, the busiest firm and a whole region are killed, and
4.23 s while four top-tier firms lie.** The [baseline](baseline.md) held 3,000 a second on one machine, and had a p99 of 45 to 67 s at 6,000.

![Ten minutes of faults on separate machines](../../docs/images/peak-faults.png)

Every run here was checked, and none broke a promise. Each had a fresh seed. Most rows are one run, and they were made at several commits as the
code changed, so each names its own. The last of them is `88669e3`. **The ten-minute runs with a machine for each node, and those with
real losses of power, are older than the [led ballots](../led-ballots.md).** That commit's ten-minute runs had ten nodes to a machine.
[`lab.md`](../../docs/lab.md) explains the commands and the checker.

## The machines

- **Separate machines.** 137 virtual machines with two cores and 8 GiB (AMD EPYC with AVX-512 where we looked), one node each, and seven more for the
  load, one in each region. The round trips of the network file were applied outside the lab. Traffic went through tunnels with 60,000-byte
  packets and no loss, which is kinder to TCP than a real wide network. An fsync took under a millisecond. At `c25ccfd` West Africa's watcher
  shared a machine with its load.
- **Eight machines.** The same delays, but one machine of eight cores for each region's nodes and load, and one of two cores for the last validator.
- **21 machines.** The same delays, with two machines of eight cores for each region's nodes, and one for its load.
- **One machine.** A 32-core Xeon with AVX-512, with the lab's own link delay. Nodes share the page cache of the genesis outputs, and nothing else.
  It often had other work.
- **One machine without AVX-512.** A 32-core AMD EPYC, idle but for its host's other tenants.

## Against the goals

| | goal | result | |
| --- | --- | --- | --- |
| 1 | One machine: p99 within 5 s | **3.92 s** (`88669e3`). 3.89 s, and **3.85 s** on `meridian-mesh.toml` (`68f7fc3`). Without AVX-512, 3.82 to 3.87 s in three runs (`fd1d507`) | met; but see the worse runs |
| 2 | Its CPU within 2.2 signatures a payment, bytes within 1.3 times, 512 MB, 99% first ballots | 15.9 µs, or **1.11** times 14.3; **1.13** times; **218 MB**; **100%** (`88669e3`) | met |
| 3 | Separate machines, 10 minutes: 4.2 s | **3.79 s**, p50 2.27 s, 3.6 million payments (`ff492e2`). Two minutes at `c25ccfd`: 3.74 s. Ten minutes on 21 machines: **3.76 s**, and 4.12 s for the slowest of all (`68f7fc3`) | met; see the note |
| 4 | `peak-faults.toml`: 5 s in every phase | **3.77 to 3.90 s** (`ff492e2`). The slowest node was back 30 s after its fault. On 21 machines: **3.75 to 3.89 s**, and 15 s (`88669e3`) | met |
| | Real losses of power, and a real partition | **4.21 s** and **4.55 s**. With all 137 losing power at once, the next ledger came 9 s late. Not run again on the present code | met |
| | Four top-tier firms lying | On separate machines: **3.96 s** equivocating, **4.23 s** withholding, **3.88 s** with bad payments, **3.98 s** flooding (`c25ccfd`) | met |
| 5 | Short ledgers: 1.8 s, aiming at 1.5 | **1.52 s**, p50 1.11 s, with ledgers back to back for a minute (`c25ccfd`) | met; the aim missed by 0.02 s |
| 6 | 18,000 a second within 5 s | **4.04 s** (`d3c8ef1`). With a ledger each second, **1.84 s**; that holds up to 78,000, and [breaks at 96,000](#where-it-breaks) (`c25ccfd`) | met |
| 7 | 20 million payments behind, votes within 60 s | On eight machines, **34.2 s** with its disk (`f23a138`) and **53.9 s** with an empty one (`daa6292`). The others' p99 did not rise. A machine for each node gave 70.0 s before the mending (`c25ccfd`), with 3.74 s before and 3.75 s meanwhile ([`catching-up.md`](../catching-up.md)) | met, but with the healthy nodes twenty to a machine |
| 8 | `small.toml` at twice its capacity keeps 90% | Offered 102,000 a second it confirmed **52,110**, and 51,596 where clients do not mark retries: all that its ledgers allow, in 495 MB. Each firm had 0.95 of a fair share, and payments due from 10 s after the rush had a p99 of 3.93 s (`68f7fc3`, 3 million wallets). With all 15 nodes on two cores it confirmed 88 to 113% of half the offer | met; **on two cores, four runs of nine missed narrowly** ([`overload.md`](../overload.md)) |

**The note on 3.** The provider took one machine away during each of the two ten-minute runs. Every payment was confirmed all the same, but the lab
marks such a run as failed, since that host hands back no summary. That machine's firm had a p99 of 8 s. `peak-faults.toml` lost none, and passed, as did the run on 21 machines.

**The liars.** One slow slot in a 45 s phase is enough to be its p99. The slowest that we now see, in hundreds on the simulator's clock, is three silent
leaders in a row, at 2.0 s. The worst firm's p99 was 7.6 s under withholding, and 9.8 s with bad payments.

## Where it breaks

With 3-second ledgers the default charter is the limit: 32 MiB a ledger is about 53,000 payments a second, and beyond it nodes say "try later". At 48,000 the p99 was 4.56 s.
With a ledger each second the machines are. This is `ramp.toml` with `--ledger-ms 1000` on separate machines (`c25ccfd`), 21 s a step after the first.

| offered a second | 18,000 | 36,000 | 48,000 | 60,000 | 78,000 | 96,000 |
| --- | --- | --- | --- | --- | --- | --- |
| p99, s | 1.84 | 1.89 | 1.92 | 1.97 | 3.37 | **5.39** |
| first tries refused | 0 | 0 | 0 | 0 | 0.04% | 8% |

What breaks is the two cores of the busiest firms' nodes. The median validator needed 10.7 µs a payment, which is one core at 96,000. The busiest needed 16 to 17 µs, besides
the tunnel, and uploaded up to 1.2 Gbit/s. They fell behind, fetched ledgers instead of agreeing on them, and sent clients elsewhere. Every payment was confirmed in the end.
Memory reached 845 MB, since a node remembers recent ids. [`earlier-scaling.md`](earlier-scaling.md) has 14 to 1,000 validators.

## Harder conditions

One run a row, at 6,000 a second.

| | p99 s | |
| --- | --- | --- |
| A region, the busiest firm, or three top-tier firms cut off from their peers but not their clients (`peak-cuts.toml`, one machine) | 4.23, 4.59, 3.96 | It was 8 s until nodes learned to notice. [`cut-off.md`](../cut-off.md) |
| 1% of packets lost (eight machines) | 4.09 | |
| 1,500-byte packets, 0.1% lost (`small.toml`, seven machines) | 3.89 | 4.30 without BBR. [`real-packets.md`](../real-packets.md) |
| Bursts to 20,000 a second; 80% of traffic at one firm; 60% at one node (one machine) | 3.75, 3.75, 3.81 | |
| Four top-tier firms send everything 400 ms late (one machine) | 4.82 | |
| Four top-tier firms lose a fifth of their messages, in a phase of 18 s (one machine) | **6.67** | A batch that misses its leader waits a ledger |
| The busiest firm frozen for 10 s, in a phase of 18 s (one machine) | **8.38** | Its clients wait out their own 5 s |

## Beside the baseline

One machine without AVX-512, turn about, on a host that took 1 to 7% of the processors' time away.

| | p99 s | µs a payment |
| --- | --- | --- |
| baseline (`6bb2ddd`) | 66.6, 61.9, 45.5 | 58.8, 55.9, 53.9 |
| later (`4617c1e`) | 19.2, 4.31, 4.41 | 35.0, 27.4, 28.1 |

The pings that find a cut, and the changes to rationing and catching up, cost the calm case nothing that shows. On a quieter host:

| | p99 s | µs a payment |
| --- | --- | --- |
| before them (`c25ccfd`) | 4.09, 3.85, 3.81 | 22.9, 19.5, 18.8 |
| with them (`fd1d507`) | 3.87, 3.84, 3.82 | 20.2, 19.1, 19.7 |

Under `peak-faults.toml --time 0.1 --wallets 0.1` the worst phase was 4.73, 4.53 and 3.94 s before, and 3.98, 3.94 and 4.24 s at `68f7fc3`. That is within the host's noise.

## The worse runs

| run | p99 s | why |
| --- | --- | --- |
| One machine without AVX-512, on a busy host (`4617c1e`) | 19.2 | The same work took 35 µs a payment, not 19, so its processors were full. One run of nine; the others gave 3.82 to 4.41 |
| Four firms flooding, on one machine (`bbd04d5`, `7c28277`) | 14.0, 30.5 | Every node relayed everything for them. [`relaying-for-liars.md`](../relaying-for-liars.md) |
| One machine without AVX-512, before the AVX2 check (`e06df61`, `ff492e2`) | 6.9, 12.3; 4.98 on the mesh; then 20 to 36 on a busier host | Its processors were full |
| The same, with it (`b7a0fb9`), on the busier host | 6.3, 20.0, 21.3 | Still full. [`signatures.md`](../signatures.md) |
| Separate machines, ten minutes (`e06df61`) | 4.53 | Clocks had drifted. [`cutting-batches.md`](../cutting-batches.md) |
| Catching up on `meridian.toml`, on one machine (`99cc234`) | 5.17 | The shared machine stalled for a second, twice. Not run again |
| Liars on separate machines, before led ballots (`fc3bfd9`) | 5.54, 5.20 | [`led-ballots.md`](../led-ballots.md) |
| Liars, first and second runs | up to 11.7, and 7.6 | Mended firms were kept out. [`dead-and-lying-leaders.md`](../dead-and-lying-leaders.md) |
| Ledgers every 700 ms, before lanes cut by a timer | 1.99 | |
| `trust.toml` at peak on one machine, beside a build and a second network of 137 | 16.8, 29.6 | The load average was over 100. Alone on the machine it gave 3.81 and 3.80 (`e067a1e`) |

## Where a validator's time goes

Microseconds a payment, for the median validator on one machine. The baseline ran without AVX-512.

| | checker | replica | links | API | all |
| --- | --- | --- | --- | --- | --- |
| baseline | 31.8 | 11.2 | 6.8 | 0.3 | 50.5 |
| now, without AVX-512 | 10.0 | 3.3 | 4.2 | 1.0 | 18.9 |
| now | 6.2 | 4.3 | 4.2 | 0.8 | 16.0 |

The checker now reads inputs too. A validator that clients use heavily also spends 150 to 220 µs on each request.

## Trade-offs that were built both ways

| | kept | against | |
| --- | --- | --- | --- |
| Message delays | five: p50 2.47 s | seven: 2.74 s | [`five-delays.md`](../five-delays.md) |
| Statements' signatures | when relayed or kept: 16.6 µs a payment | on arrival: 20.7 | the same |
| Batches, with the busiest firm at 100 Mbit/s | by firm while busy: p99 4.63 s | straight to all: 6.72 s | [`spreading-batches.md`](../spreading-batches.md) |
| Batches, with every node at 50 Mbit/s (simulated) | whole copies by region: p99 0.93 s, and 1.06 times the bytes | by firm: 6.5 s. Erasure coded: 1.00 s, and 1.67 times | [`forwarders.md`](../forwarders.md) |
| Cutting batches | just in time: 1,071 messages a ledger | every 250 ms: 1,962 | [`cutting-batches.md`](../cutting-batches.md) |
| A dead leader | passed over beforehand: nothing | waited for: 400 ms a turn | [`dead-and-lying-leaders.md`](../dead-and-lying-leaders.md) |
| A lying leader | the next names its own ballot: slowest slot 1.0 s | back to nomination: 2.9 s | [`led-ballots.md`](../led-ballots.md) |
| Whom to ask for history | the quickest, whose connections are warm: 13.5 s in a model | anyone: 38.2 s | [`catching-up.md`](../catching-up.md) |
| Reading inputs | on arrival | in apply: up to 1.7 s with a cold cache | [`reading-inputs-early.md`](../reading-inputs-early.md) |

## To repeat them

```sh
cargo build --release --workspace
target/release/trellis-lab run --network networks/meridian.toml --workload workloads/peak.toml --time 0.1 --out out/peak
```

That writes about 16 GB, and removes it after a pass. On separate machines, follow [`lab.md`](../../docs/lab.md#separate-machines), and give `plan` one of
`--workload workloads/peak.toml` (alone, or with `--time 0.1` and `--rate 3` or `--ledger-ms 0`), `peak-faults.toml`, `peak-liars.toml`, `ramp.toml --ledger-ms 1000` or
`peak-outside.toml`. In the last, we cut the power of four top-tier validators for 30 s, then cut East Africa's nodes off for 45 s, and then cut the
power of all.
