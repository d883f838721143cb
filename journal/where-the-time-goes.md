# Where the time goes, at full size

This is an independent run of `c65f484a`, and the first such table. It was sampled from outside the lab.

**At full size, gateways hold 5,000 orders a second, at a p99 of 2.0 to 2.9 s. At 7,500 the validators' links are full and the network collapses. Without that cap, the gateways give out between 10,000 and 15,000.**
No run broke a promise of safety. Each figure is from one run.

## The questions

137 nodes fill 32 cores by themselves, so one machine cannot answer these.

1. With a machine for each of Meridian's nodes, and real delays and link caps between them, where does an order's time go, and what gives out first between 5,000 and 20,000 a second?
2. On the same machines, does the bound of 5 s on the p99 hold in a flood with all 30 million wallets? At what rate do the nodes give out, and why?

Each of the 137 nodes had a virtual machine of two cores. Each of four firms had one of eight, for its gateway, both database servers and its back end. The network itself added the round trips of `meridian.toml`
between regions, and 2 ms within one. It capped the 91 outer nodes at 100 Mbit/s **in both directions,** which no earlier run did. Traffic went through tunnels, which took 7 to 17% of a node's machine, in packets of up to 60,000 bytes.
Processors may differ by two times. Hosts withheld 2 to 4% of the median machine's time, and over half of the worst one's.

There were 200,000 customers, and not the workload's two million. A first try with those was ended: the largest firm had loaded only 237,000 of its 900,000 after about 160 s.

## Through gateways

The traffic is that of `scheme.toml`, in steps of 15 to 25 s. Waits are p50 / p99 in seconds, and an order that was given up counts as 30. Payouts' rows, which are 3% of the orders and give way to the rest, had a p99 of 5.4 s at 2,500 and 7.7 s at 5,000.

| Orders a second | Within a firm | Remittance | Refusal | A remittance's mean: until proposed + until answered + webhook |
| --- | --- | --- | --- | --- |
| **The limit** (calculated) | 0.63 / 0.76 | 0.74 / 0.87 | 0.63 / 0.76 | 0.25 + 0.49 + 0 |
| 2,500 | 0.99 / 2.21 | 1.11 / 1.64 | 1.81 / 2.52 | 0.43 + 0.67 + 0.03 |
| 5,000 | 1.21 / 2.69 | 1.33 / 1.97 | 2.15 / 2.91 | 0.60 + 0.71 + 0.04 |
| 7,500 | 4.3 / 9.8 | 4.2 / 30, and 4% given up | 6.7 / 30 | 3.10 + 1.37 + 0.06 |
| 10,000 | 10 / 30 | 21 / 30, and 30% given up | 11 / 30 | 10.0 + 4.0 + 0.02 |
| 7,500, with no cap | 1.53 / 3.11 | 1.60 / 2.38 | 2.28 / 3.02 | 0.76 + 0.78 + 0.08 |
| 10,000, with no cap | 2.23 / 3.47 | 1.78 / 2.58 | 2.60 / 3.57 | 0.87 + 0.85 + 0.07 |
| 15,000, with no cap | 3.4 / 10 | 4.8 / 23 | 3.7 / 16 | 3.80 + 2.20 + 0.07 |

The limit is distance alone, with today's four message delays and interval, a proof that comes with the acceptance, and 0.11 s for an offer's way.
The limit of the rate is 120,000 orders a second at one firm on eight cores, as calculated in an independent profile of the gateway. The largest firm, which sends 45%, held 4,500 of its own and fell behind at 6,750.

| Orders a second | Ledgers a second | From a proposal until half, 90% and the last of the nodes had its ledger, median, ms | The median outer node: program, kernel, idle | Its Mbit/s in, out | The largest firm's machine: program, kernel, idle | Cores of its gateway + primary |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 7.2 | 484, 525, 590 | 9%, 22%, 66% | 17, 16 | 36%, 17%, 40% | 1.5 + 2.3 |
| 2,500 | 6.7 | 494, 535, 615 | 10%, 21%, 66% | 31, 30 | 43%, 18%, 36% | 1.7 + 2.6 |
| 5,000 | 6.2 | 504, 549, 666 | 10%, 22%, 62% | 53, 57 | 47%, 19%, 30% | 1.9 + 2.6 |
| 7,500 | 4.6 | 678, **1,268, 29,517** | 9%, 22%, 65% | **79, 104** | 50%, 22%, 25% | 2.3 + 2.4 |
| 10,000 | 3.2 | 891, **20,148, 29,377** | 8%, 18%, 71% | **82, 78** | 50%, 22%, 27% | 2.6 + 2.2 |
| 7,500, with no cap | 5.3 | 515, 559, 610 | 10%, 18%, 67% | 70, 68 | 46%, 19%, 19% | 2.1 + 2.4 |
| 10,000, with no cap | 4.2 | 522, 569, 624 | 10%, 18%, 66% | 94, 93 | 54%, 21%, 22% | 2.5 + 2.5 |
| 15,000, with no cap | 2.9 | 535, 585, 657 | 10%, 17%, 68% | 116, 115 | 53%, 25%, 21% | 2.8 + 2.4 |

What a node sent can pass the cap, so that counter probably includes packets that the cap then dropped. We did not find which direction filled first. The rest of each machine's time was withheld by its host. The median node waited for its disk under 1% of the time, and the largest firm under 5%.

**What they waited for, and why the last were last.**

- **Links.** A node receives 8 Mbit/s, and **1,120 bytes for each order.** Every append is in the ledger twice. With the cap, the last nodes were outer ones, up to 40 s behind. Without it they were 0.1 s behind the median, at every rate.
  In the collapse each firm's machine received 190 to 280 Mbit/s, about three times what a node did.
- **The gateway's round trips.** At 450 orders a second, the largest firm already takes 3.8 cores. At 5,000 in all, a mean of 9.2 of its database's connections were in use: 6.4 waited for the gateway, 2.4 ran, and 0.4 waited for the log.
  Its machine was a fifth idle when it fell behind. That profile traces that to the writer.
- **A slower machine.** At 2,500 and 5,000, one node was last for most ledgers. It is in South America, and its host withheld about half of its time. No payment waits for it.
- **The pace.** Ledgers fell from 7.2 to 2.9 a second on nodes that were two thirds idle, also with no cap. We did not trace that. The likely cause is the mend of [bug 1230](bugs/bug-1230-full-machines-had-no-slack.md), by which each 0.1 ms that timers are late adds 60 ms to the interval.

## Wallets' payments, at nodes

This had all 30 million wallets, the traffic of `peak.toml`, and the cap. The phases followed each other without a pause. The limit is 0.62 / 0.76 s, and about 45,000 a second on such a link.

| Phase | p50 / p99, s | Ledgers a second | Half, 90%, last, ms | The median outer node: idle, Mbit/s in | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| 6,000, for 30 s | 0.75 / 1.35 | 5.4 | 505, 548, 592 | 58%, 15 | No one node |
| Four top firms flood, 40 s | 1.00 / 3.44 | 4.3 | 698, 791, 886 | 53%, 18 | No one node |
| The 15 s after | 1.25 / **6.36** | 3.6 | 748, 890, **18,430** | 48%, 17 | One of the firms that had flooded was catching up |
| 20,000, for 30 s | 1.15 / **5.14** | 3.1 | 667, 731, 4,256 | 50%, 38 | Mostly the same. The p99 of its last 10 s was about 2.5 |
| 30,000, for 20 s | 1.33 / 4.50 | 2.5 | 806, 854, 2,754 | 51%, 55 | Two validators of the top tier. Not traced |
| 45,000, for 20 s | 3.4 / **27.5** | 2.4 | 1,258, **5,078, 16,478** | 49%, 75 | Outer nodes, whose links were full. 34,700 a second were confirmed |
| 6,000 again, for 30 s | 1.19 / **21.0** | 3.6 | 709, **10,549, 20,852** | 58%, 32 | Outer nodes were catching up. The p99 was still 5 s at the end |

So the bound of 5 s held in the flood, and not after it. **Nodes that are behind keep their clients waiting.** One held a payment for 14.7 s before it said `stalled`.
