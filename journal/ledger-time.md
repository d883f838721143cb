# Close times that are ahead run slow

**The problem.** Three of four clocks were a day ahead for two ledgers. Afterwards no ledger closed for a simulated hour, and none would have for
the day: a close time had to be after the tip's, and within a second of the voter's clock. Nothing mentioned the clock.

| Option | |
| --- | --- |
| Let close times go back | An expired payment could then be confirmed, after its wallet had paid again |
| Cap each ledger's step | At ten ledgers a second any cap that lets time catch up after a stall also lets it run away |
| Always allow the tip's time plus 1 ms | Ledgers close, but time stands still for the day. Nothing expires, and a node keeps every id: 500 million at 6,000 a second |
| Allow a second past the tip's time | Each lying leader adds a second, for good |
| **Run on from the tip by the steady clock, at seven eighths of its rate** | Kept. Lifetimes and memory are 14% longer while it lasts |

Only the last was built; the others fail by argument. A faster slew would end sooner, but half speed doubles the ids held, and makes admission
control, which times ledgers by their close times, think them twice as frequent.

**Two holes in the first design.** Counting from the arrival of the tip's proposal let a liar gain time by sending it early, so the count now
starts no sooner than we would have voted for it. And a slot that was locked on a far-future value when the clocks were mended could never finish
after a restart, since each node checked the time anew. A value that is confirmed as prepared now skips that check.

**A third was found by a drawn run** (seed 1918, at the time). Every leader had proposed while the clocks were ahead, nothing was prepared, and a
leader kept to its one proposal for the whole slot. Now it replaces one that its own clock would refuse, and such a pair is no equivocation.

**Naming the clock.** Close times cannot tell whose clock is wrong, and pings go only to leaders, which a wrong clock soon stops being. So each node
tells its peers the time every five seconds. When most are wrong together the median is too, so `trellis status` also compares the last close
time with the clock of the machine that it runs on.

With the limit by the tip's time taken out, 10 of 150 drawn runs fail.

The review's test ran for an hour after the mending, which with ledgers closing exceeds the simulator's bound on messages. It now allows 30 s.
