# When to cut a batch

Each batch is a message to every node. But a payment that misses a proposal waits a whole ledger, so whatever a lane holds back just then
is added to the p99. The timer-only variants are in `f702138` (`--tune cut_margin_ms=none`).

`meridian.toml` at peak, 3-second ledgers, 30 s on one 32-core machine that had other work too, one run each:

| | p50 s | p99 s | messages a ledger | CPU µs a payment |
| --- | --- | --- | --- | --- |
| every 250 ms | 2.56 | 4.10 | 1,962 | 20.0 |
| every second | 2.89 | 4.59 | 993 | 17.6 |
| every second, and just in time for the leader | 2.47 | 4.26 | 1,071 | 16.6 |

Just in time has the best median at half the messages of the fast timer. On separate machines its p99 is 3.79 s, where distance alone
gives 3.63. It went wrong in three ways before it got there.

**Clocks.** The first version aimed by half the round trip, with 30 ms to spare, and gave 3.90 s. An hour later the same machines gave
**4.53 s** over ten minutes, though every slot was as quick as before. The number of batches in a ledger swung between 290 and 510 where it
had been a steady 400: whenever a leader's clock ran ahead, every lane's last cut missed it together. A ping now returns how much later it
arrived *by the leader's clock*, which is delay and skew in one number. The count was steady again, and p99 3.79 s.

**A busy machine.** In the table its p99 is worse than the fast timer's, because a thread that is held up for 30 ms misses the leader with
up to a second's payments. A lane now also cuts 200 ms before its last call, which bounds that loss for one more message a ledger. With it, and the
machine quieter, p99 was 3.88 s.

**Short ledgers.** When a slot ends about when the next is due, nobody knows when the next proposal will be made. We tried cutting on
accepting the commit, one message before the end: p99 was 1.99 s at 700 ms ledgers, on separate machines. A plain 80 ms timer with ledgers
back to back gave 1.61 s, for 1,361 messages a ledger against 880. So with ledgers under a second a lane cuts every 50 ms, which gave **1.48 s**, and the clever rule
(in `d3c8ef1`) is gone.
