# The lane window goes by arrivals

The sequel to [`lane-window.md`](lane-window.md). It mends [bug 148](bugs/bug-148-sudden-delay.md) in part, and the window's share of bug 146.

## The problem

The window's acknowledgement was the ledger, and its patience went by the median of the last nine slots. When slots slowed suddenly, payments counted as late, the window shrank to what
the slow ledgers had taken, and nodes refused payments on idle links.

## Options

All figures are p99s in seconds from the simulator, on `small.toml`, one for each seed. *Lag* adds 300 ms to every link for 20 s, at 1,000 payments a second. *Thin* is
[bug 80](bugs/bug-80-slow-after-a-shortage-of-bandwidth.md)'s scenario, from 15 s after a shortage, on links of 11 or 7.5 Mbit/s. Patience always includes one interval between slots.

| A batch has arrived when | Patience | Lag, and payments sent again | Thin, 11 | Thin, 7.5 |
| --- | --- | --- | --- | --- |
| A ledger takes it (as before) | Latency + 1 s | 4.6, 6.3; up to 4,794 | 2.3, 2.7, 3.9, 1.2 | 15.4, 15.0, 12.4, 9.9 |
| A quorum holds it | The same | 2.8, 2.8; none | 8.8, 9.3, 14.3, 10.1 | 15.1, 15.7, 15.8, 15.5 |
| A quorum | 1 s | | 2.5, 4.1, 1.7, 1.3 | |
| All voters | 1 s | 3.3, 3.8; up to 1,775 | 0.9, 2.5, 0.9, 0.9 | 3.5, 3.0, 3.3, 3.2 |
| All but one firm | 1 s | | 0.9, 0.9, 0.9, 2.8 | 2.8, 3.5, 3.1, 3.6 |
| All voters | Round trip + 1 s | 2.9, 2.8; none | 1.0, 8.8, 2.9, 2.1 | |
| All voters | Round trip + 0.7 s | 2.9, 2.9; none | 4.4, 1.0, 0.9, 0.9 | 10.5, 9.7, 14.9, 9.1 |
| All but one firm | Round trip + 0.6 s, at least 1 s | 2.8; none | | 6.6, 9.5, 11.1, 9.2 |
| **All but one firm** | **That, with the round trip counting up to 1.2 s** | | | 4.1, 3.6, 3.0, 3.4 |

At 6,000 a second, the lag took 10.4 s before, with about 70,000 payments sent again. It now takes 2.8 s with none.
In what was built, the bound is a second more than the least round trip to the median voter, which is about 1.2 s here. A fixed bound would starve a network whose firms are far apart.

## Wrong guesses

- **That only the acknowledgement had to change.** With the old patience, thin links did far worse. A slot's latency includes the queue that its batches stood in, so a patience that goes by it lets the queue feed itself.
- **That pings show the bare distance.** They have a connection of their own, but share the full link, and a long sample lasts for seconds after a shortage has ended.
- **That a quorum is enough.** Each lane's quickest quorum is another, and a slot needs one quorum that holds every lane's batches.
- **That a second covers the checks.** After a blackout on machines with little room, admission keeps checks queueing for 0.65 s, and acknowledgements came near the limit. In one seed of 39 new payments
  then took 9.2 s. A busy node now allows 0.7 s more, and the worst of the 39 is 2.8 s.

## The cost

Each voter sends each busy lane one small message in a slot, nearly always in the packet of a vote. `Have` names batches by hash and follows their checks, so that leaders can later go by the same word.
Slow start still goes by ledgers. It holds back only a lane that has 3,000 signatures waiting.
