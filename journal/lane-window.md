# A window for each lane

The sequel to [`one-rule-for-overload.md`](one-rule-for-overload.md), which left open that a thin link fills neither of its queues.

## The problem

With links too thin for the payments, no ledger closed. Lanes went on sending, leaders listed batches that voters lacked, and the rounds failed.
All figures here are from the `congestion` example, one run each, and so do not depend on the machine. The fault lasts 20 s.

## Options

| | |
| --- | --- |
| One end-to-end rule in the place of admission control. The share is read from the ledgers, and the quota brings a node's pending bytes to that share times a slot's latency and 0.7 s | Built and dropped. It needed no reports and neither queue. But it learns of a rush only from the second ledger, and a node's own backlog is a noisy signal. At the ceiling of 3 s ledgers the least fair share was 0 to 0.64, against 0.94 to 0.97. Small lanes were still refusing 20 s after a fault, until we added slow start |
| **A window beside admission control** | Built: `replica/src/mempool/window.rs`. It acts only once a payment is later than admission control would let it be. At that ceiling every figure stayed as it was |
| Later rounds propose no batches | Tried and dropped. On `meridian.toml` at 3 Mbit/s, six ledgers closed 8 s sooner, but they were empty and only one followed |

The window is what ledgers took from the lane in the time that a payment should need, so it needs no constant for growing or shrinking. It holds batches back in a stall, but refuses only if the
backlog stands while ledgers close.

| `small.toml --rate 1000`, ledgers in each 5 s of the fault | before | after |
| --- | --- | --- |
| `--throttle 3` | 9, 0, 9, 3 | 21, 19, 18, 12 |
| `--starve 0.015` | 8, 3, 0, 1 | 11, 8, 5, 4 |

In both, the old p99 was back 10 to 15 s after the fault. The onset is still rough. A scenario that asks for 300 payments in every 4 s of the fault got 247, 1,844, 1,560, 836 and 839. It passes since [`late-batches.md`](late-batches.md).

## A wrong guess: that batches were the whole cause

On `meridian.toml` at 1 Mbit/s the window changed nothing, and no ledger closed even at 20 payments a second. Counting bytes by kind showed three more loops, all on the channel of the votes.

- After a failed round, a node told the next leaders what it held in every turn, and not once: 3,500 messages a second at a leader.
- A node that held an outline and lacked a batch asked for the whole proposal too. That had a leader send 10 Mbit/s.
- Every reminder was answered with whole proposals. With both, it was 32 Mbit/s. Now they are outlines.

**That was not enough**, and [`late-batches.md`](late-batches.md) goes on from here. With those mended, no ledger closes at 1 Mbit/s, and at 3 Mbit/s and 1,000 payments a second the first took 12 to 20 s. Switching off reminders, relays and polls did not help before the last
two were mended, and was not tried after. One statement to 136 peers takes about a quarter of a second at 1 Mbit/s, and eight slots are in flight when the links fail. `small.toml` at 0.5 Mbit/s stalls too.

## Nodes that are cut off

A stalled node that was sent a payment which it already held said `pending`, and the client waited its 5 s again. Now it says `stalled`. A node that loses its links to a blocking set polls at once.
An overdue slot no longer begins one poll after another, which brought a trusted node 350 pings a second when its links were already full.

We also timed the failure detector by the table of measured round trips, which removed five of its constants. With the busiest firm of `small.toml` cut off for 13 s, the run's p99 went from 2.47 to 2.39 s, and three
scenarios about leaders failed, so it is not in. Finding the cut sooner has little left to give. The workloads' clients never avoid a node that says "try later", and wait 0.25, 0.5, 1 and 2 s between tries. With 23% of the
traffic at the cut firm, 5% of the payments are refused twice, 1.2% three times and 0.3% four times. With 0.7 s for a ledger, that is a p99 of 2.4 s and a p99.9 of 4.4 s during the cut, even if it is found at once.
