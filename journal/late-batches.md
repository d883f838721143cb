# Late batches are not lost

The sequel to [`lane-window.md`](lane-window.md), after which `meridian.toml` still closed no ledger on thin links.

## The problem

Real processes at 6,000 payments a second, left with 5 Mbit/s each, closed no ledger for 29.6 s of 30. We counted the bytes that each simulated node *sent*, by kind, at 2,000 a second and 3 Mbit/s.

- A node that lacked more than 32 batches of an outline asked the leader for the whole proposal. On full links every node does, so a leader was asked for 22 Mbit/s of proposals, on the channel of its votes.
- Every reminder was answered with the leader's outlines again, which came to another 1 to 3 Mbit/s.
- Rounds timed out while their batches were still queueing. Each later round then cost its leader a certificate and an outline for every node, in eight slots at once.
- Each turn searched the whole pool again for each body that was wanted. In a stall that was over half of the simulator's time.

The first three take *late* for *lost*, which is the mistake of [`congestion-collapse.md`](congestion-collapse.md) again.

## Options

These are single runs of 50 validators at 2,000 payments a second and 2 Mbit/s, so they are leads and not rankings.

| | the longest time without a ledger |
| --- | --- |
| No early requests for whole proposals, and no outlines in reminders | 12 to 15 s |
| And empty proposals from the fifth round on | 9 to 12 s, but the ledgers were empty. Dropped |
| **And waits that follow the batches' one-way delay** | 3 to 9 s. Built: `replica/src/availability/transit.rs` |
| And lanes that stop while that delay is over 100 ms, as LEDBAT's senders do | No clear gain, and a delay that is no queue would throttle a healthy network. Dropped |
| And only the oldest slots may give up a round | No clear gain. Dropped |

A batch's number is the time at which it was cut, so its delay costs no message to measure. A node goes by the delay that a blocking set of lanes shows, and forgets it half a second after the last late batch,
or what a partition had held back would slow the recovery from it. Besides that, certificates for a later round now go to the voters alone, and a body is looked up again only when the pool has changed.

A blocking set of lanes is not enough where batches are forwarded. One forwarder brings the batches of every lane, and by holding them back it could make its group wait four times as long before fetching
them, and so hold the next ones longer. Now there must also be more late pairs of an author and a forwarder, with no firm in common, than firms may lie. The runs above were not repeated with that rule.

The scenario for thin links, which got 247 payments in its first four seconds where it asks for 300, passes unchanged.

**The lab's check could hardly fail.** It compared the p99 after a fault with that of the whole first phase. But a fault catches the payments of the second before it, which are over 1% of them. One run had a "calm" p99 of 35 s, and so was
"back" at once. It now takes the median over that phase's stretches of 5 s.

## Results

Real processes, `meridian.toml` on a quiet 32-core machine, one run each. That machine confirmed only 5,600 a second at most, so these are at `--rate 0.5`, and the 29.6 s above is not like for like.

| | longest time without a ledger | confirmed a second in the fault | p99 back after | messages over calm, at the worst node |
| --- | --- | --- | --- | --- |
| `peak-starved.toml` | 4.4 s | 540 | 15 s | 1.28 times |
| `peak-throttled.toml` | 7.6 s | 546 | 15 s | 1.25 times |

At the full rate, before this change, the p99 was still 3.3 s and 5.5 s when the runs ended, 35 s after the fault. Refused clients keep trying, so the old p99 cannot return before spare capacity has worked off their backlog.

In the simulator, with a fault of 30 s. Each cell has the median and the worst.

| | seeds | longest time without a ledger | p99 back after | messages at the worst node |
| --- | --- | --- | --- | --- |
| `small.toml --rate 3000 --throttle 2.5` | 10 | 3 s; 7 s | 4 s; 9 s | 1.3; 1.46 |
| `small.toml --rate 3000 --cores 0.3 --starve 0.03` | 10 | 4 s; 5 s | 12 s; **over 18 s** in two | 1.0; 1.1 |
| `meridian.toml --rate 1000 --cores 0.3 --starve 0.03` | 2 | 2 s | 6 s | 1.12 |
| `meridian.toml --rate 1000 --throttle 3` | 2 | **16 s; 17 s** | 4 s | 1.77; **2.82** |

**The last row is still open.** There the votes alone fill the top firms' links: an overdue slot sends everything to everyone, and reminders have it repeated every 2 s. In the run that we read, relayed statements made
most of the growth in messages, just after the links came back.
