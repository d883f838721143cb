# Release 0.3.0 at full size

**The questions.** What do [the last mends](what-gives-out-at-20000.md) give at full size? And with freezable assets, an audit log and TLS, what happens while a region loses power, four top firms lie, a gateway dies, and databases fail over or lose power?

**The answers.** No run had a violation. Every bound on waits is missed, and 20,000 orders a second do not hold. These runs cannot show a gain over [the earlier ones](the-engine-at-full-size.md), and their waits are longer. Their host withheld 10 to 50% of the gateways' processor time, and we have no such figure for the earlier runs' gateways. [On one quiet machine](#in-turn-on-one-quiet-machine), the new build does beat both earlier ones.

The method is that of those runs: 137 nodes of two cores, outer links of 100 Mbit/s each way, four gateways of eight cores with two million customers, and machines of their own for the two largest firms' databases. Waits are from one order in 26 or 27.

## The ladder

| A remittance's p50 and p99, s | 5,000 | 10,000 | 15,000 | 20,000 | Withheld from m01 and m02 at 10,000 to 20,000, % |
| --- | --- | --- | --- | --- | --- |
| With the first four mends and the growing early share | 1.4, 2.4 | 1.4, 3.0 | 2.1, 3.4 | 3.4, 30 | 7 to 10, and 8 to 32 |
| `bfae1be6`, on new machines | 1.2, 2.0 | 1.8, 2.9 | 2.5, 30 | 4.1, 30 | 10 to 27, and 41 to 54 |
| The same, with those two machines replaced | 1.3, 3.3 | 1.5, 3.0 | 2.5, 5.2 | 5.1, 30 | 7 to 17, and 17 to 30 |

This is the last of them. From 20,000 on many orders are refused, so the figures "for an order" there are too low.

| Where the time went | warm-up | 5,000 | 10,000 | 15,000 | 20,000 | 25,000 | 30,000 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Due a second | 2918 | 4946 | 9968 | 14908 | 19955 | 25069 | 29976 |
| Wait, exchange: p50, p99, s | 1.57, 2.45 | 1.28, 3.19 | 1.46, 3.17 | 2.46, 5.13 | 4.84, 22.24 | 9.99, 30.02 | 27.65, 30.02 |
| Wait, payout: p50, p99, s | | 3.64, 3.82 | 3.44, 3.65 | 6.05, 15.71 | 9.50, 54.43 | 27.21, 50.05 | 29.39, 37.22 |
| Wait, refusal: p50, p99, s | 1.09, 1.91 | 0.96, 2.67 | 1.17, 2.56 | 1.87, 3.98 | 4.03, 30.02 | 21.39, 30.02 | 28.86, 30.02 |
| Wait, remittance: p50, p99, s | 1.59, 2.63 | 1.30, 3.29 | 1.46, 3.03 | 2.45, 5.16 | 5.08, 30.02 | 24.13, 30.02 | 30.02, 30.02 |
| Wait, within: p50, p99, s | 1.33, 2.15 | 1.06, 3.01 | 1.22, 2.79 | 2.00, 4.43 | 4.09, 30.02 | 21.58, 30.02 | 29.04, 30.09 |
| - its limit, by distance | 0.51, 0.65 | 0.48, 0.58 | 0.49, 0.58 | 0.49, 0.65 | 0.49, 0.58 | 0.49, 0.65 | 0.51, 0.65 |
| Ledgers a second | 6.2 | 6.1 | 6.2 | 5.8 | 5.8 | 5.9 | 5.9 |
| Proposal until half, 90%, all nodes have it, ms | 514, 559, 774 | 512, 558, 683 | 532, 574, 714 | 593, 639, 914 | 604, 662, 920 | 608, 661, 1042 | 585, 638, 844 |
| - at p99 | 638, 701, 1071 | 586, 641, 1057 | 749, 797, 978 | 802, 928, 1442 | 882, 1003, 1476 | 979, 1059, 2122 | 761, 862, 2111 |
| - its limit | 455, 490, 490 | 440, 465, 465 | 440, 465, 465 | 455, 485, 485 | 455, 485, 485 | 455, 485, 485 | 455, 490, 490 |
| Most often last, and why | m10-1 35%: busy processors | m06-w1 30%: busy processors | m10-1 22%: busy processors | m25-3 32%: busy processors | m25-3 31%: busy processors | m06-w1 41%: busy processors | m06-w1 25%: busy processors |
| Bytes of ledger for an order | 300 | 302 | 269 | 270 | 196 | 164 | 89 |
| The busiest machine: computing, kernel, disk, idle, withheld, % | 6, 16, 1, 11, 66 | 7, 18, 1, 11, 63 | 9, 20, 1, 11, 60 | 7, 18, 1, 13, 62 | 11, 23, 1, 13, 53 | 11, 22, 0, 13, 54 | 9, 22, 1, 12, 57 |
| The median machine: computing, kernel, disk, idle, withheld, % | 12, 27, 1, 50, 11 | 13, 26, 0, 48, 12 | 15, 30, 0, 47, 7 | 12, 22, 0, 45, 21 | 17, 29, 0, 46, 8 | 14, 22, 0, 46, 18 | 16, 28, 0, 47, 8 |
| Median outer node: cores computing, in the kernel | 0.13, 0.06 | 0.15, 0.06 | 0.17, 0.06 | 0.19, 0.08 | 0.20, 0.08 | 0.21, 0.08 | 0.18, 0.07 |
| Median outer node: threads waiting for a core, for a sync | 0.10, 0.04 | 0.11, 0.04 | 0.10, 0.04 | 0.15, 0.04 | 0.14, 0.04 | 0.13, 0.04 | 0.11, 0.04 |
| Median outer node: Mbit/s in, out; the most in, out | 7, 6, 8, 11 | 11, 10, 11, 14 | 17, 16, 19, 23 | 23, 22, 27, 29 | 23, 22, 27, 31 | 25, 23, 29, 35 | 18, 17, 21, 30 |
| Median outer node: µs, bytes in, out for an order | 65, 319, 261 | 42, 268, 241 | 24, 214, 199 | 18, 194, 188 | 14, 142, 135 | 11, 123, 115 | 8, 75, 70 |
| Median top node: cores computing, in the kernel | 0.17, 0.08 | 0.19, 0.08 | 0.21, 0.09 | 0.23, 0.11 | 0.23, 0.10 | 0.24, 0.11 | 0.22, 0.09 |
| Median top node: threads waiting for a core, for a sync | 0.18, 0.06 | 0.19, 0.06 | 0.20, 0.06 | 0.23, 0.06 | 0.22, 0.05 | 0.22, 0.06 | 0.19, 0.05 |
| Median top node: Mbit/s in, out; the most in, out | 9, 10, 9, 30 | 12, 13, 12, 39 | 18, 20, 20, 52 | 26, 27, 28, 115 | 26, 27, 28, 86 | 28, 31, 31, 92 | 21, 22, 22, 75 |
| Median top node: µs, bytes in, out for an order | 87, 373, 421 | 54, 295, 324 | 30, 229, 245 | 23, 216, 230 | 17, 162, 170 | 14, 140, 152 | 11, 87, 92 |
| m01, decide: mean ms, times a second | 31.5, 1782 | 27.7, 3163 | 27.8, 6224 | 40.6, 9303 | 217.0, 8204 | 92.6, 8206 | 68.4, 6708 |
| m01, ledger: mean ms, times a second | 979.1, 1782 | 1037.0, 3163 | 1173.4, 6224 | 1877.7, 9303 | 2242.8, 8204 | 1919.9, 8206 | 1553.3, 6708 |
| m01, offer: mean ms, times a second | 326.5, 930 | 284.1, 1533 | 280.6, 3083 | 351.3, 4391 | 814.1, 3245 | 895.9, 1788 | 1492.1, 2080 |
| m01, order_batch: mean ms, times a second | 2.3, 24 | 2.9, 31 | 4.2, 31 | 11.0, 24 | 13.3, 18 | 11.5, 17 | 6.4, 22 |
| m01, posting: mean ms, times a second | 37.6, 4 | 36.0, 5 | 52.6, 4 | 124.2, 3 | 130.6, 3 | 116.4, 3 | 72.3, 4 |
| m01, proof: mean ms, times a second | 27.5, 6 | 40.7, 6 | 69.7, 6 | 183.4, 6 | 178.6, 6 | 145.5, 6 | 65.7, 6 |
| m01, read: mean ms, times a second | 54.8, 1790 | 39.1, 3183 | 34.2, 6265 | 55.5, 9355 | 97.8, 8229 | 85.8, 8223 | 66.6, 6782 |
| m01, saving: mean ms, times a second | 440.6, 2 | 326.9, 2 | 426.2, 2 | 831.0, 1 | 1076.1, 1 | 1282.8, 1 | 933.3, 1 |
| m01, webhook: mean ms, times a second | 2.6, 9 | 3.5, 16 | 3.4, 28 | 5.6, 37 | 7.0, 30 | 5.8, 29 | 4.2, 26 |

We did not run without the cap on links, since the fullest outer link was about a third full. Nor did we run bursts of 30,000, since a steady 20,000 does not hold. A run of `5679c393` on the same machines was void, because we gave it too little time to load its customers.

## In turn, on one quiet machine

This is the only fair comparison of builds. It is `trellis-lab run --network networks/small.toml --workload workloads/scheme.toml --wallets 0.1 --time 0.2` on 32 cores, with the commits in turn. `3e176430` has every change to speed. No run had a violation. Cells have the p50 and p99 in seconds.

| 20,000 a second, and bursts of 30,000 | Within a firm | In bursts | Remittance | In bursts | Payout | Refusals for overload |
| --- | --- | --- | --- | --- | --- | --: |
| `5679c393` | 1.54, 25 | 1.94, 13 | 2.45, 30 | 3.13, 25 | 5.3, 8.0 | 430,837 |
| | 1.02, 1.61 | 1.24, 15 | 1.57, 2.12 | 2.09, 15 | 4.1, 5.9 | 204,496 |
| | 1.01, 2.63 | 1.59, 19 | 1.47, 2.63 | 2.33, 20 | 3.8, 7.8 | 271,362 |
| `3e176430` | 0.95, 2.17 | 2.77, 9.5 | 1.40, 3.43 | 4.56, 11 | 2.6, 8.6 | 113,733 |
| | 0.87, 1.21 | 1.27, 2.29 | 1.25, 1.64 | 2.03, 2.83 | 2.4, 3.4 | 0 |
| | 1.00, 1.44 | 2.06, 9.2 | 1.48, 1.95 | 2.98, 11 | 2.9, 5.6 | 108,535 |

The p99 in bursts and the refusals are better in every run. The steady p99 is not shown to be, and the p50 in bursts is mostly worse, since the door now lets more queue. An order is no cheaper: 440 to 450 µs in the largest gateway, and 300 to 310 in its database. The host withheld 1 to 3% from the old runs, and at most 1% from the new.

| With `--rate 0.5` | Within a firm | In bursts | Remittance | In bursts | Payout | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `c65f484a` | 2.12, 7.65 | 3.11, 12 | 2.27, 5.39 | 8.25, 21 | 6.5, 24 | 8 misses |
| | 1.68, 2.56 | 2.15, 5.57 | 1.51, 1.92 | 2.53, 3.68 | 5.1, 10 | 8 misses |
| | 1.89, 3.23 | 2.43, 6.72 | 1.80, 2.57 | 2.94, 4.68 | 6.4, 13 | 8 misses |
| `3e176430` | 0.69, 0.84 | 0.75, 1.02 | 0.91, 1.16 | 1.01, 1.39 | 1.9, 2.1 | 1 miss |
| | 0.66, 0.80 | 0.68, 0.83 | 0.87, 1.09 | 0.90, 1.13 | 1.7, 2.1 | Passed |
| | 0.68, 0.81 | 0.73, 1.07 | 0.89, 1.11 | 0.98, 1.38 | 1.8, 2.2 | 1 miss |

At that rate the largest gateway is no cheaper for an order than the old one, at 670 to 690 µs against 620 to 640. Its database takes 500 against 660 to 700.

## Under faults

The workload is `scheme-full-size-faults.toml`, at 10,000 orders a second. The 19 nodes of East Africa really lost power at 32 s, and started at 47 s. The largest firm's primary was stopped at 142 s, and its asynchronous standby promoted 2 s later. The second firm's database really lost power at 167 s. No gateway lost power, since the lab's load cannot resume.

| A remittance's p50 and p99, s | Calm | A region | Liars | A gateway dies | Failover | A database loses power | Calm again |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The door goes by a batch's own time | 1.6, 11 | 1.7, 8.5 | 2.1, 11 | 2.8, 30 | 8.1, 30 | 8.8, 30 | 9.0, 30 |
| The same machines, with room for batches to grow | 1.3, 2.3 | 1.7, 3.3 | 2.2, 9.8 | 2.5, 30 | 3.1, 30 | Void | Void |
| `bfae1be6`, on the machines of the last ladder | 2.1, 4.0 | 2.6, 21 | 2.2, 5.0 | 2.7, 30 | 3.9, 30 | 4.2, 30 | 2.5, 4.7 |

In the second run that database did not listen again after its loss of power, and we had not kept its log. In the third it was back after 5 s, and every order of the last phase was done. The host withheld 5 to 22% from the median machine in that run, and ledgers fell to 4.2 a second. The region's slowest node caught up in 12, 13 and 16 s.

**The first run found a door that shed for nothing.** It named the database 475 times, whose machine was half idle, and m01 decided 4,800 requests a second of 6,500. A batch that took 100 ms longer than the quickest counted as an overload, but group commit meets more load with longer batches. Now a request may wait 400 ms more before that counts. The door then named the database 34 times, and m01 decided 6,100 to 6,700 through the faults. The host also withheld less from m01 in that run.

## What stands in the way

- **The rate: steps in series.** A ledger is read, promised and posted before the next, a turn is decided and then committed, and each step crosses threads or the network. At 15,000 a posting takes over 100 ms. So a gateway stops at 8,000 to 14,000 requests a second with a third of its cores idle, and at the lower figure when its host withholds a fifth. The largest firm needs 13,000, and 19,500 in a burst.
- **The wait: a remittance's path.** The farthest pair of firms needs [about 1.0 s](an-orders-wait.md) for distance and pace alone. Three commits in series and two waits for the engine come on top. So 1.3 s at p99 needs a shorter protocol between firms, and no tuning will reach it.
- **Recovery: refused orders go last.** They get three quarters of a bulkhead's places, which are what it ends in 3 s. So while remittances take over about 2.5 s, new ones fill that share, and one that was refused in a gateway's restart is given up after 30 s. That is the p99 of 30 above, by reading the rule. It is not mended: an equal share would make new orders wait after every overload.
- **Not the links or the nodes.** A median node used a quarter of a core.
