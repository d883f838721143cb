# The engine at full size

**The question.** With a machine for each node and the outer links capped, which rate holds within 1.3 s, and what gives out first: the largest firm's gateway, the saving of its tables, the nodes' pace or the links? One machine cannot say, since all of those share its cores.

**The answer.** 15,000 orders a second hold, at a p99 of 1.7 to 2.0 s within a firm and 2.0 to 2.4 s for remittances, in two runs. **Remittances are within 1.3 s at no rate.** At 20,000 the largest firm falls behind, and 5 to 8% of all orders are given up after 30 s.
No promise of safety broke at any rate. `c65f484a` held 5,000, and collapsed at 7,500.

## The first run

It was of `workloads/scheme-ladder.toml` on `networks/meridian.toml`, with two million customers. Each of the 137 nodes had a virtual machine of 2 cores, and the outer ones 100 Mbit/s each way. Each gateway had 8 cores, which it shared with its load.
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

## What we made of it

- **The rate: one connection saves the tables.** The second run shows that this was only half of it. A save took 0.2 s at 5,000, 0.9 s at 15,000 and 1.7 s at 20,000. Orders wait once the tables lack 40,000 deals, and the door then sheds. It named the writer 608 times, the database 213 times, and the processors never. In the overload m01 decided 8,100 to 9,500 requests a second, against 9,700 before it.
- **The wait: the time before the proposal.** From a proposal until nine nodes in ten have its ledger, the median is within 13% of what distance allows up to 20,000. But an order takes 0.3 to 0.5 s to get into a proposal, of which the gateway's reading and deciding are 0.04 to 0.06 s. We have not split the rest.
- **The tail: the machines.** The worst seconds are the same at all four firms, so they are the network's. The host withheld up to 65% of the busiest machine's time. We did not check whether that machine led those ledgers.
- **Not the links or the nodes.** An outer link was a quarter full, at 189 bytes an order, and a node used a quarter of a core. Ledgers kept a pace of 6.8 a second.

Loading two million customers took 108 s.

## With saves that overlap

**The question.** Does the same run hold 20,000 once [saves overlap](saves-that-overlap.md), and what gives out next?

**The answer.** No. Saves take half as long. But this run's gateway took a fifth more processor time for each order, at every rate, and decided no more of them than before: 9,000 to 9,500 requests a second.

| Where the time went | warm-up | 5,000 | 10,000 | 15,000 | 20,000 | 25,000 | 30,000 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Due a second | 2918 | 4946 | 9968 | 14908 | 19955 | 25069 | 29976 |
| Wait, exchange: p50, p99, s | 1.05, 1.34 | 1.13, 1.80 | 1.19, 1.48 | 1.57, 2.31 | 2.22, 10.34 | 3.12, 27.36 | 11.14, 29.58 |
| Wait, payout: p50, p99, s | | 4.58, 4.75 | 3.36, 4.39 | 5.39, 6.32 | 7.29, 14.21 | 17.02, 32.70 | 16.05, 35.17 |
| Wait, refusal: p50, p99, s | 0.77, 0.94 | 0.82, 1.28 | 0.88, 1.16 | 1.15, 1.99 | 1.47, 15.24 | 4.51, 30.02 | 10.02, 30.02 |
| Wait, remittance: p50, p99, s | 1.07, 1.36 | 1.13, 1.73 | 1.20, 1.48 | 1.57, 2.36 | 2.33, 30.02 | 13.68, 30.02 | 17.54, 30.02 |
| Wait, within: p50, p99, s | 0.81, 1.03 | 0.86, 1.46 | 0.94, 1.20 | 1.19, 1.99 | 1.53, 16.94 | 7.20, 30.02 | 10.04, 30.02 |
| - its limit, by distance | 0.52, 0.65 | 0.49, 0.65 | 0.53, 0.65 | 0.51, 0.65 | 0.52, 0.65 | 0.52, 0.65 | 0.49, 0.58 |
| Ledgers a second | 7.2 | 7.0 | 7.0 | 7.0 | 6.8 | 6.6 | 6.6 |
| Proposal until half, 90%, all nodes have it, ms | 496, 529, 631 | 494, 529, 660 | 511, 548, 735 | 514, 552, 1557 | 523, 570, 1093 | 527, 578, 867 | 536, 583, 974 |
| - at p99 | 596, 650, 936 | 556, 606, 1500 | 606, 657, 1243 | 567, 617, 4468 | 648, 698, 2852 | 674, 741, 2555 | 763, 829, 2326 |
| - its limit | 440, 470, 470 | 440, 470, 470 | 455, 490, 490 | 455, 490, 490 | 455, 490, 490 | 455, 490, 490 | 455, 485, 485 |
| Most often last, and why | m23-3 33%: busy processors | m23-3 55%: busy processors | m23-3 54%: busy processors | m23-3 96%: busy processors | m23-3 84%: busy processors | m23-3 73%: busy processors | m23-3 67%: busy processors |
| Bytes of ledger for an order | 308 | 294 | 273 | 261 | 215 | 171 | 152 |
| The busiest machine: computing, kernel, disk, idle, withheld, % | 9, 20, 1, 12, 59 | 10, 20, 1, 7, 63 | 12, 22, 0, 7, 59 | 16, 24, 0, 6, 53 | 15, 22, 0, 6, 57 | 17, 25, 0, 7, 51 | 15, 24, 0, 7, 53 |
| The median machine: computing, kernel, disk, idle, withheld, % | 9, 20, 0, 60, 11 | 13, 28, 0, 57, 2 | 15, 28, 0, 56, 1 | 15, 29, 0, 55, 1 | 15, 27, 0, 54, 3 | 18, 30, 0, 52, 0 | 18, 30, 0, 51, 1 |
| Median outer node: cores computing, in the kernel | 0.13, 0.05 | 0.16, 0.06 | 0.18, 0.06 | 0.20, 0.06 | 0.20, 0.08 | 0.21, 0.08 | 0.22, 0.08 |
| Median outer node: threads waiting for a core, for a sync | 0.07, 0.03 | 0.07, 0.03 | 0.08, 0.03 | 0.09, 0.03 | 0.10, 0.03 | 0.11, 0.03 | 0.11, 0.03 |
| Median outer node: Mbit/s in, out; the most in, out | 8, 6, 8, 12 | 11, 9, 11, 14 | 17, 15, 18, 21 | 23, 22, 26, 30 | 24, 23, 29, 33 | 25, 24, 30, 32 | 27, 26, 31, 36 |
| Median outer node: µs, bytes in, out for an order | 62, 334, 278 | 43, 271, 234 | 24, 208, 191 | 18, 190, 181 | 14, 153, 142 | 11, 126, 120 | 10, 113, 107 |
| Median top node: cores computing, in the kernel | 0.17, 0.06 | 0.18, 0.07 | 0.22, 0.08 | 0.25, 0.08 | 0.25, 0.10 | 0.25, 0.10 | 0.25, 0.10 |
| Median top node: threads waiting for a core, for a sync | 0.09, 0.04 | 0.12, 0.04 | 0.13, 0.04 | 0.15, 0.04 | 0.17, 0.04 | 0.17, 0.04 | 0.18, 0.04 |
| Median top node: Mbit/s in, out; the most in, out | 9, 10, 9, 34 | 12, 13, 12, 50 | 18, 18, 19, 91 | 24, 25, 27, 113 | 26, 28, 29, 128 | 28, 29, 30, 122 | 30, 32, 32, 111 |
| Median top node: µs, bytes in, out for an order | 81, 380, 431 | 52, 298, 328 | 30, 223, 231 | 22, 203, 208 | 18, 165, 175 | 14, 140, 146 | 12, 127, 135 |
| m01, decide: mean ms, times a second | 18.5, 1695 | 20.1, 3213 | 23.8, 6370 | 31.8, 9491 | 120.2, 9531 | 135.0, 9045 | 149.5, 9170 |
| m01, ledger: mean ms, times a second | 674.8, 1695 | 730.8, 3213 | 825.4, 6370 | 987.8, 9491 | 1138.2, 9531 | 1142.3, 9045 | 1318.6, 9170 |
| m01, offer: mean ms, times a second | 282.8, 902 | 302.2, 1539 | 281.4, 3095 | 370.3, 4635 | 503.4, 3600 | 575.1, 3706 | 553.5, 3179 |
| m01, order_batch: mean ms, times a second | 1.4, 37 | 2.2, 37 | 4.0, 34 | 9.7, 26 | 13.2, 19 | 12.6, 19 | 14.0, 17 |
| m01, posting: mean ms, times a second | 14.1, 7 | 21.7, 6 | 34.6, 7 | 64.1, 7 | 88.5, 6 | 80.6, 6 | 98.6, 5 |
| m01, proof: mean ms, times a second | 5.7, 7 | 9.2, 7 | 8.1, 7 | 23.2, 7 | 41.3, 7 | 38.4, 7 | 75.1, 7 |
| m01, read: mean ms, times a second | 10.5, 1704 | 13.4, 3234 | 21.4, 6410 | 44.5, 9554 | 71.2, 9564 | 65.5, 9066 | 76.2, 9180 |
| m01, saving: mean ms, times a second | 101.8, 7 | 137.6, 6 | 245.0, 4 | 462.5, 3 | 639.6, 2 | 655.5, 2 | 787.9, 2 |
| m01, webhook: mean ms, times a second | 1.3, 14 | 1.8, 19 | 2.1, 33 | 3.7, 43 | 5.0, 37 | 5.2, 34 | 6.4, 31 |

## What stands in the way

- **The rate: the engine's one thread, as far as we can tell.** At 20,000 a posting takes 89 ms, 6 times a second, and every request waits behind those twice: 71 ms to be read, and 120 ms to be decided. The door named the writer 373 times, the database 171 times and the processors never, while the gateway used 3.6 of its 8 cores.
  A posting's time includes its wait for rows, and we have not split the two. The thread was 44% busy at 15,000 in the first run, so **the door may be shedding for waits, and not for work.** Measure that first.
- **An overload wastes what there is.** Once m01 sheds, it does no more than at 15,000, and the orders that it has refused go last, so some of those wait the whole 30 s.
- **The wait.** At 10,000 a remittance has a p50 of 1.20 s: 0.54 until its proposal, and 0.66 from there. Those are 0.19 and 0.11 more than within a firm, for the offer and for the payee's name. Its p99 of 1.48 s is close to that, so 1.3 s needs a shorter path, and not a shorter tail.

On one machine of 32 cores, with `small.toml` and 200,000 customers, 20,000 did hold for 15 s, at 1.58 and 1.89 s. Bursts of 30,000 then took the p99 to 17 s. That was one run, before saves overlapped.
