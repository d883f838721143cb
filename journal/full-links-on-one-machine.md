# Full links on one machine

**The problem.** [At full size](where-the-time-goes.md), `c65f484a` collapses at 7,500 orders a second, when the outer nodes' links of 100 Mbit/s fill. No run on one machine had shown that.
`--upload` let votes pass, and left alone what a node receives and what it serves to clients. That run also could not say which direction filled first.

## The options

| Option | |
| --- | --- |
| The kernel's shaping on loopback | It has real packets and losses. But it needs root, and a namespace or a group for each node, since ports do not tell whose an outgoing connection is. Not built |
| A relay in front of each node | It doubles the kernel's work on a machine that 137 nodes already fill. Not built |
| **A token bucket for each direction, under every socket of the node** | It needs no rights, and counts how long bytes wait in each direction. Kept, as `--link` |

It loses nothing, so it is kinder than a router with a short queue. It also leaves out TCP's acknowledgements.

Two first guesses were wrong. A fixed turn of 16 KiB holds a link of 1 Mbit/s for 131 ms, so turns now last at most 4 ms. And the table took the larger of the link's counter and the node's own,
which counts a message whole when it begins. So it showed 56 Mbit/s coming in under a cap of 40, and the test of the cap failed.

## The collapse

These are the node and the gateway of `c65f484a`, with only the cap added, on 32 EPYC cores that ran nothing else, with all data in memory. Each figure is from one run, with 40,000 customers and steps of 10 s.
No run that ended broke a promise. The runs without a cap had one of 10,000 Mbit/s, so that the same bytes were counted.

**At full rate, one machine cannot show it.** On `meridian.toml`, the run had not ended after 185 s, with the cap or without. On `small.toml` nothing collapses up to 10,000 a second:
with the cap, a remittance's p99 is then 4.0 s, against 2.3 s without. Its median outer node receives 82 Mbit/s there, but sends only 1.

**So rate and cap were scaled down together, to 0.4.**

```sh
trellis-lab run --network networks/meridian.toml --workload workloads/scheme-rising.toml \
    --wallets 0.2 --time 0.5 --rate 0.4 --link outer=40 --out /dev/shm/rising
```

| Step, and real rate | Cap | Remittance, p50 / p99, s | Half, 90%, the last had a ledger, ms | Median outer node: Mbit/s in, out | Its wait at the link, in, out, ms | The most that one sent |
| --- | --- | --- | --- | --- | --- | --- |
| 2,500: 1,000 | 40 | 1.6 / 2.2 | 595, 633, 667 | 15, 15 | 0, 9 | 20 |
| 5,000: 2,000 | 40 | 3.1 / 5.2 | 761, 811, 877 | 29, 28 | 3, 18 | 39 |
| 7,500: 3,000 | 40 | **7.5 / 30, and 29% not done** | 808, 920, **6,188** | 34, 33 | 8, 21 | 41 |
| 10,000: 4,000 | 40 | **30 / 30, and 62% not done** | 831, 1,433, **42,124** | 33, 33 | 6, 21 | 41 |
| 2,500: 1,000 | None | 1.4 / 1.7 | 539, 578, 597 | 14, 13 | | 19 |
| 5,000: 2,000 | None | 1.9 / 2.5 | 597, 652, 685 | 25, 25 | | 32 |
| 7,500: 3,000 | None | 2.3 / 2.8 | 674, 746, 804 | 33, 34 | | 45 |
| 10,000: 4,000 | None | 2.5 / 3.1 | 710, 827, 882 | 41, 40 | | 54 |

It collapses at the same step as at full size, and only with the cap. It is not the same run: the crowded machine closed only 1.1 to 2.5 ledgers a second, so bytes came in larger bursts, and orders that were due in one step also met the next.

**The way out fills first.** The median node sends about what it receives, but sending is uneven, and comes in bursts. At the step before the collapse, the busiest sender was at 39 of its 40 Mbit/s,
and the median node's bytes waited six times as long to leave as to arrive. Without the cap, the step of 7,500 needs up to 45 out, and only 37 in.
The way in comes second: the nodes that then fell behind waited longer for that direction.
