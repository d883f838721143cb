# The engine at full size

**The question.** With a machine for each node and the outer links capped, which rate holds within 1.3 s, and what gives out first: the largest firm's gateway, the saving of its tables, the nodes' pace or the links? One machine cannot say, since all of those share its cores.

**The answer.** 15,000 orders a second hold, at a p99 of 1.65 s within a firm and 1.99 s for remittances. **No rate is within 1.3 s.** At 20,000 the largest firm's tables fall behind, and 8% of all orders are given up after 30 s.
No promise of safety broke at any rate. `c65f484a` held 5,000, and collapsed at 7,500.

## The run

One run of `workloads/scheme-ladder.toml` on `networks/meridian.toml`, with two million customers. Each of the 137 nodes had a virtual machine of 2 cores, and the outer ones 100 Mbit/s each way. Each gateway had 8 cores, which it shared with its load.
The two largest firms had PostgreSQL and its standby on another machine, of 8 and 4 cores, at a round trip of about 2 ms. The asset could not be frozen, and there was no audit log or TLS. Waits are from a sample of one order in 27.

From 20,000 on, many orders are refused, so the figures "for an order" in those columns are too low.

| Where the time went | warm-up | 5,000 | 10,000 | 15,000 | 20,000 | 25,000 | 30,000 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Due a second | 2918 | 4946 | 9968 | 14908 | 19955 | 25069 | 29976 |
| Wait, exchange: p50, p99, s | 1.13, 1.73 | 1.19, 1.83 | 1.21, 1.98 | 1.40, 1.81 | 2.13, 17.82 | 4.92, 30.02 | 11.65, 28.18 |
| Wait, payout: p50, p99, s | | 4.13, 4.17 | 3.72, 5.06 | 4.30, 9.25 | 8.26, 23.98 | 22.83, 34.56 | 12.80, 36.32 |
| Wait, refusal: p50, p99, s | 0.80, 1.25 | 0.85, 1.28 | 0.91, 1.54 | 1.06, 1.49 | 1.23, 30.02 | 7.75, 30.02 | 10.53, 30.02 |
| Wait, remittance: p50, p99, s | 1.16, 1.72 | 1.15, 1.83 | 1.23, 1.91 | 1.41, 1.99 | 2.13, 30.02 | 18.64, 30.02 | 24.57, 30.02 |
| Wait, within: p50, p99, s | 0.90, 1.46 | 0.90, 1.58 | 0.96, 1.65 | 1.10, 1.65 | 1.24, 30.02 | 10.05, 30.02 | 10.82, 30.02 |
| - its limit, by distance | 0.49, 0.65 | 0.55, 0.65 | 0.55, 0.65 | 0.55, 0.65 | 0.51, 0.65 | 0.55, 0.65 | 0.55, 0.65 |
| Ledgers a second | 7.1 | 6.9 | 6.8 | 6.8 | 6.9 | 6.8 | 6.2 |
| Proposal until half, 90%, all nodes have it, ms | 502, 533, 593 | 506, 535, 622 | 508, 552, 670 | 519, 565, 644 | 513, 547, 607 | 529, 575, 657 | 540, 586, 695 |
| - at p99 | 534, 583, 961 | 560, 617, 916 | 564, 615, 1712 | 559, 606, 2001 | 718, 776, 855 | 651, 737, 1381 | 677, 773, 1255 |
| - its limit | 455, 485, 485 | 455, 485, 485 | 455, 490, 490 | 455, 510, 510 | 455, 490, 490 | 455, 490, 490 | 455, 490, 490 |
| Most often last, and why | m32-2 53%: busy processors | m32-2 51%: busy processors | m32-2 74%: busy processors | m32-2 49%: busy processors | m32-2 19%: busy processors | m29-2 24%: busy processors | m32-2 34%: busy processors |
| Bytes of ledger for an order | 307 | 295 | 273 | 267 | 207 | 159 | 150 |
| The busiest machine: computing, kernel, disk, idle, withheld, % | 6, 15, 1, 13, 65 | 7, 17, 0, 11, 65 | 8, 17, 0, 9, 65 | 10, 21, 0, 10, 58 | 11, 24, 1, 14, 51 | 10, 23, 0, 19, 48 | 11, 21, 0, 10, 58 |
| The median machine: computing, kernel, disk, idle, withheld, % | 12, 27, 0, 55, 5 | 15, 29, 0, 56, 0 | 14, 26, 0, 56, 4 | 15, 26, 0, 55, 4 | 17, 28, 0, 54, 1 | 17, 25, 0, 54, 4 | 17, 27, 0, 54, 1 |
| Median outer node: cores computing, in the kernel | 0.14, 0.05 | 0.15, 0.05 | 0.17, 0.06 | 0.20, 0.06 | 0.20, 0.07 | 0.20, 0.07 | 0.21, 0.08 |
| Median outer node: threads waiting for a core, for a sync | 0.07, 0.04 | 0.08, 0.04 | 0.08, 0.03 | 0.09, 0.03 | 0.09, 0.03 | 0.09, 0.03 | 0.09, 0.03 |
| Median outer node: Mbit/s in, out; the most in, out | 8, 6, 8, 11 | 11, 9, 11, 15 | 17, 15, 18, 22 | 23, 21, 25, 33 | 24, 22, 26, 30 | 24, 23, 28, 33 | 28, 26, 33, 40 |
| Median outer node: µs, bytes in, out for an order | 66, 334, 276 | 41, 270, 235 | 23, 207, 189 | 17, 189, 177 | 14, 147, 140 | 11, 118, 115 | 10, 115, 109 |
| Median top node: cores computing, in the kernel | 0.17, 0.07 | 0.19, 0.07 | 0.22, 0.08 | 0.24, 0.08 | 0.25, 0.09 | 0.25, 0.10 | 0.26, 0.10 |
| Median top node: threads waiting for a core, for a sync | 0.11, 0.04 | 0.12, 0.04 | 0.14, 0.04 | 0.14, 0.04 | 0.16, 0.04 | 0.16, 0.04 | 0.16, 0.04 |
| Median top node: Mbit/s in, out; the most in, out | 9, 10, 10, 33 | 12, 13, 13, 51 | 18, 19, 19, 90 | 24, 24, 27, 132 | 25, 26, 28, 100 | 26, 27, 29, 91 | 31, 32, 35, 133 |
| Median top node: µs, bytes in, out for an order | 82, 383, 422 | 53, 300, 316 | 29, 223, 233 | 21, 202, 200 | 17, 158, 164 | 14, 129, 133 | 12, 130, 133 |
| m01, decide: mean ms, times a second | 21.4, 1624 | 21.5, 3177 | 23.9, 6253 | 26.9, 9684 | 144.2, 8614 | 271.6, 8081 | 94.8, 9520 |
| m01, ledger: mean ms, times a second | 708.6, 1624 | 757.0, 3177 | 861.7, 6253 | 968.7, 9684 | 1024.6, 8614 | 1140.0, 8081 | 1269.5, 9520 |
| m01, offer: mean ms, times a second | 275.0, 907 | 283.5, 1541 | 259.9, 3095 | 280.8, 4706 | 352.2, 3312 | 513.3, 2594 | 645.0, 3485 |
| m01, order_batch: mean ms, times a second | 1.4, 32 | 2.1, 36 | 3.4, 33 | 6.1, 30 | 10.8, 15 | 10.7, 16 | 8.9, 21 |
| m01, posting: mean ms, times a second | 20.0, 7 | 22.2, 6 | 35.0, 7 | 45.9, 7 | 65.7, 7 | 65.8, 6 | 65.7, 6 |
| m01, proof: mean ms, times a second | 7.0, 7 | 11.5, 7 | 12.5, 7 | 17.6, 7 | 20.5, 7 | 34.7, 7 | 24.4, 6 |
| m01, read: mean ms, times a second | 24.0, 1633 | 17.7, 3198 | 24.2, 6293 | 32.3, 9749 | 61.4, 8636 | 62.4, 8095 | 52.7, 9524 |
| m01, saving: mean ms, times a second | 190.9, 5 | 197.3, 5 | 375.3, 3 | 910.0, 1 | 1668.5, 1 | 1290.3, 1 | 1155.7, 1 |
| m01, webhook: mean ms, times a second | 1.0, 13 | 1.5, 20 | 1.7, 33 | 2.5, 46 | 3.5, 33 | 4.8, 29 | 4.3, 36 |

| | 5,000 | 10,000 | 15,000 | 20,000 |
| --- | --: | --: | --: | --: |
| Within a firm, mean s until the proposal, the answer, the webhook | 0.32, 0.55, 0.05 | 0.38, 0.57, 0.04 | 0.48, 0.59, 0.04 | 3.87, 0.66, 0.07 |
| The same for a remittance | 0.51, 0.66, 0.01 | 0.56, 0.68, 0.00 | 0.69, 0.72, 0.00 | 3.76, 0.93, 0.01 |
| Cores of m01's gateway, of 8 | 1.8 | 2.5 | 3.2 | 2.9 |
| Its µs for an own order | 824 | 561 | 472 | |
| Cores of its database's machine, with the standby: busy, and withheld by the host | 2.5, 0.9 | 3.0, 1.3 | 3.6, 1.1 | 3.4, 1.8 |

## What stands in the way

- **The rate: one connection saves the tables.** A save took 0.2 s at 5,000, 0.9 s at 15,000 and 1.7 s at 20,000. Orders wait once the tables lack 40,000 deals, and the door then sheds. It named the writer 608 times, the database 213 times, and the processors never. In the overload m01 decided 8,100 to 9,500 requests a second, against 9,700 before it.
- **The wait: the time before the proposal.** From a proposal until nine nodes in ten have its ledger, the median is within 13% of what distance allows up to 20,000. But an order takes 0.3 to 0.5 s to get into a proposal, of which the gateway's reading and deciding are 0.04 to 0.06 s. We have not split the rest.
- **The tail: the machines.** The worst seconds are the same at all four firms, so they are the network's. The host withheld up to 65% of the busiest machine's time. We did not check whether that machine led those ledgers.
- **Not the links or the nodes.** An outer link was a quarter full, at 189 bytes an order, and a node used a quarter of a core. Ledgers kept a pace of 6.8 a second.

Loading two million customers took 108 s.

## With saves that overlap

**The question.** Does the same run hold 20,000 once [saves overlap](saves-that-overlap.md), and what gives out next?
