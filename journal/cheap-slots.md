# Cheap slots, and a steadier pace

**The problem.** [Overlapping slots](overlapping-slots.md) met its second with no margin, at 0.97 s. With all 137 nodes on one 32-core machine it was
worse than one slot at a time. A count by kind showed about 760 messages a node a slot: 490 statements, 130 seals and 100 batches. The thread that only
moved votes took 11 of a payment's 30 µs, about 21 µs for each message in or out, and over a third of the machine's time was the kernel's. So the cost is by the packet.

## Who hears what

We modelled a slot from the round trips alone, with each firm hearing only those within some steps of trust. The figures are the mean and the slowest
firm's time from proposal to decision, in ms, on `meridian.toml`.

| steps | firms heard | calm | Europe down | four top firms late | four top firms down |
| --- | --- | --- | --- | --- | --- |
| 1 | 15 | 544 / 705 | no quorum | 1,385 / 1,720 | no quorum |
| 2 | 26 | 429 / 470 | 583 / 638 | 594 / 888 | half of the firms have no quorum |
| all | 33 | 429 / 470 | 583 / 638 | 548 / 588 | 575 / 638 |

**A wrong guess.** We had thought that every node hears all 45 firms, and that a smaller audience would save over half. Two steps save a fifth, nothing on the mesh, and
strand firms just when things go badly. So nothing is dropped: those beyond two steps get the newest statement once an interval. That needs no trigger to widen it.

More came from messages that nobody waits for. A seal now leaves in the packet of the next statement. A slot that is decided ahead of its turn signs no EXTERNALIZE
unless it is still waiting an interval later. Together, a node receives 516 messages a slot, in fewer packets still.

**What failed.** At first the validators that a node merely trusts got its statements late too, since they do not need them. Seven of 800 drawn runs failed at once. Those are
the peers that expose an old disk, and a statement that was still held at a crash had reached none of them.

**Not built.** A seal without its header would save a quarter of the bytes that are not payments. It needs a buffer for seals that come before the ledger, and ten kinds of liar would have had to learn it.

## The brake

The pace had four rules and five constants, and went by the length of a turn. That includes the sync, so a disk that takes 4 ms would have ended all overlap on an idle machine.
It now goes by how late the node's ticks are, which is 0.13 to 0.2 ms on a quiet machine, 2 ms on a full one, and 6 ms on one that is falling behind. The interval is at least a factor times that.
On one machine without AVX-512, for 24 s each, at `7531b3a`, leaving out two rounds in which its host starved it (4.1 s before, 5.5 to 8.4 s after):

| factor | p99 s | ledgers | first ballots |
| --- | --- | --- | --- |
| before, by turns | 4.93, 2.91, 1.57 | 76 to 109 | 94 to 100% |
| 120 | 1.94, 3.03, 3.13 | 108 to 114 | 92 to 100% |
| **200** | 1.94, 2.20, 2.12 | 87 to 97 | 100% |
| 330 | 2.19, 2.19, 2.09 | 70 to 82 | 100% |

A node used to bound a leader's advice by its own quickest slot. One slot that seemed quick could then make it begin a whole window at once, and a slot that had begun stayed begun. We think that this
was why a share of 29% was unsteady. Advice is now bounded by the advice before it, and a slot with no proposal goes back to waiting if earlier ones turn out to be late. On separate machines
27% then gave 0.80 s and 34% gave 0.81, for 1.65 and 1.56 times the payments' bytes (three fifths of the traffic was recorded). A faster pace buys so little that we chose 40%.

A review found that one firm that always advised a second could nearly treble the interval, since honest leaders won back only an eighth at a time. They now take whole steps until they are within half of their aim.

**The first seconds.** On one machine p99 was then still 2.89, 3.21 and 4.46 s, against 2.45, 2.25 and 2.16 for one slot at a time, though the median had fallen from 1.6 s to 1.0. All the slow ledgers were in the first six seconds. A new
network began at 30 ms, and a whole window begins before any slower advice can arrive. It now begins at 250 ms, and the same comparison gave 1.96, 1.30 and 1.31 s against 2.22, 2.24 and 2.08.

## Ordinary packets

Most of our runs have 60,000-byte packets. With 1,500 bytes and no loss, p99 was 1.20 s, and the busiest firm's median was 0.95 against 0.69. Its links had windows of about 13 packets, and some were paced at 2 Mbit/s,
so a 20 KB batch that was cut just in time came too late. Cutting at 4 KB gave 1.02 s. That would be far too many batches at 100,000 a second, so a lane with 3 KB cuts at most six times in an interval.

## Failed leaders

The p99 of a 30 s phase is its worst 0.3 s, so it is set by the cost of one stall, and by how often two come in a row. These are the longest gaps between ledgers, in ms, in 60 simulated runs
in which two of 13 validators freeze. Links take 40 ms.

| | rounds wasted | median | 90% | worst |
| --- | --- | --- | --- | --- |
| A silent first leader gets a round trip and 120 ms, not 400 | 157 | 350 | 751 | 805 |
| Also, whoever was silent through the last slot does not lead | 90 | 318 | 462 | 767 |
| Also, later silent leaders get the short time too | 90 | 318 | 360 | 616 |

Suspicion looked marginal there, and was nearly dropped. But with Europe cut off on separate machines, p99 was **2.25 s with it and 5.78 s without** (one run each). Once a healthy node takes over 1.5 s, the workload's
clients shun it, and turn to the cut-off nodes, which at least answer at once. That was the unexplained 9.4 s.

Two versions of it failed existing tests. Changing the leaders of slots that had begun split them, and cost 958 ms. And after a long stall everyone is silent, so silence is counted from the slot's start.

## Penalties that bred penalties

In the calm after all faults had ended, p99 was still 1.16 s. The logs showed slots in which 95 nodes waited for one healthy leader and 42 for another, and each of those two was waiting for someone else. Nodes
that had been cut off had missed some penalties. Each such slot then gave the two camps *different* new penalties, so it never ended.

| Option | |
| --- | --- |
| Each proposal names the leaders that failed, as in Aptos | All agree, but a liar can frame whom it likes. Not built. |
| Nodes tell a leader that they pass it over, and on a blocking set's word it stands down | Converges, but needs a new message. Not built. |
| **A leader that made no proposal at all is let off once** | Such slots fall on leaders at random, so seldom twice on one. A silent liar wastes one more turn. |

The next run had 0.90 s in that calm, and passed every phase.
