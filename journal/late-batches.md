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
