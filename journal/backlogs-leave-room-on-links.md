# Backlogs leave room on links, and a node that is behind sends its clients on

**The problem.** `payments_are_prompt_fifteen_seconds_after_a_shortage_on_links_that_are_two_thirds_full` passed by luck. Of seeds 1 to 40, five had a p99 over 5 s.

**The cause.** After the shortage 43,000 retries wait. Lanes let them in until their own payments are late, which was at about 3,300 a second: all that the links carry. A lane hears only whether nearly all voters have its batch.
So one or two nodes fell behind, unnoticed, and had no room in which to catch up until the backlog was gone. Their clients waited out their own timeout.

| Seeds 1 to 40 | Over 5 s | Median p99, ms | Worst |
| --- | --- | --- | --- |
| Before | 5 | 2,404 | 11,309 |
| A node that is behind sends its clients on, alone | 7 | 2,272 | 10,574 |
| **With that, backlogs go by the network's links, and nobody begins to trail while all are slow** | 0 | 1,576 | 2,431 |

Sending clients on was the first guess, and made it worse. A payment that was sent on comes to the next node as a retry, and waits in the backlog. The last row's two changes were not measured apart.

**The decision.**

- For 3 s after [batches were late](late-batches.md), a backlog gets what it would on a busy machine: two thirds of the new payments' bytes.
- For 15 s after that sign, it gets an eighth while any validator is half a window behind. A liar can pretend to lag, but liars alone cannot make batches seem late.
- Neither holds on a node that is short of processor time, since that makes batches late too. Without this exception, the backlog of a blackout outlasted `new_payments_do_not_wait_for_such_a_backlog_whatever_the_seed`.
- A node does not begin to trail while the last window of ledgers has taken over a second each. It would go by a rate that it measured in everyone's shortage.
- A node whose tip is 3 s old, with a blocking set 1.5 s of ledgers ahead, answers `not_in_sync` to new payments and to those that wait. It used to take payments until it was 36 ledgers behind, and never told those that waited.

**The price.** On full links a backlog drains more slowly.

**What is left.** A node that fetched history over links that stayed full made no progress for up to 25 s. Why was not traced.
