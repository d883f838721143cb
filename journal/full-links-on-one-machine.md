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

## With one copy of each append

The same command ran three times for each of two builds, in turn, on a virtual machine with 32 EPYC cores (family 25) that ran nothing else. *Before* is `d9ba216e`, which is `c65f484a` with the cap.
*After* is `7a79deb4`, with [one copy of each append](one-copy-of-an-append.md) and that day's other changes. The later lab drove both, by `--node-program` and `--gateway-program`.
Cells are the median and the range. A wait of 30 s is an order that was given up. No run had a violation.

The host withheld 9 to 19% of the machine in the first run before, and at most 1% in the others. That run is the worst end of most ranges before.

| Real rate | Build | Remittance p50, s | Its p99 | Half, 90% had a ledger, ms | The last | Median outer node, Mbit/s in, out | The most that one sent | Bytes in for an order |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 | Before | 1.49 (1.47 to 4.73) | 1.96 (1.87 to 6.50) | 580, 616 | 653 (642 to 5,573) | 15, 15 | 22 (20 to 22) | 1,926 (1,723 to 1,928) |
| | After | 1.33 (1.32 to 1.38) | 1.74 (1.69 to 1.78) | 527, 560 | 577 (573 to 584) | 8, 7 | 10 (10 to 11) | 1,023 (1,003 to 1,030) |
| 2,000 | Before | 2.67 (2.56 to 6.88) | 4.00 (3.78 to 30) | 702, 756 | 801 (795 to 12,422) | 28, 27 | 36 (31 to 38) | 1,801 (1,311 to 1,813) |
| | After | 1.64 (1.62 to 1.76) | 2.25 (2.25 to 2.72) | 581, 625 | 651 (642 to 657) | 13, 12 | 17 (17 to 18) | 816 (805 to 838) |
| 3,000 | Before | 6.39 (5.90 to 30) | **30** in all | 807, 854 | **7,676** (1,977 to 32,871) | 34, 34 | 40 (40 to 43) | Fell behind |
| | After | 2.09 (2.06 to 2.55) | **3.12** (2.88 to 3.99) | 635, 677 | **720** (717 to 720) | 17, 17 | 26 (24 to 27) | 737 (719 to 765) |
| 4,000 | Before | 26 (25 to 30) | **30** in all | 854, 1,807 | **34,909** (26,235 to 46,925) | 36, 35 | 40 (40 to 45) | Fell behind |
| | After | 2.94 (2.85 to 3.50) | **4.05** (4.05 to 5.38) | 719, 783 | **807** (804 to 845) | 22, 21 | 33 (31 to 37) | 689 (659 to 695) |

So the busiest sender has 8 to 22% of its link to spare at the step that stands for 10,000 a second. **Twice that rate would not fit.**
The runs before refine the finding above: the way out fills first, but at 3,000 and 4,000 the node that was most often last waited for the way *in*, in every run.

**Where the time goes now,** at 4,000 a second, in medians:

- Distance allows 0.46 s. A ledger takes 0.72 s to reach half the nodes, and a remittance 2.94 s, so most of the wait is outside agreement. Bytes wait 1 ms to come in, and 16 ms to go out.
- Ledgers fall from 3.0 a second at 1,000 to 1.1, on a machine that is 18% idle. That is probably 137 nodes sharing it: at full size there were 4.2 at 10,000.
- A refusal takes 4.83 s, with a p99 of 6.33 (6.01 to 8.44). A payment within a firm has a p99 of 5.66 s (5.60 to 8.30), and a payout's row 8.20 (8.09 to 8.59).
- An outer node spends 19 µs on an order. The largest firm spends 1,014 µs in its gateway and 1,258 in PostgreSQL on each of its own. **The gateway got no cheaper:** at 2,000 a second it took 1,745 µs (1,598 to 1,751), against 1,565 (1,540 to 1,623) before.
