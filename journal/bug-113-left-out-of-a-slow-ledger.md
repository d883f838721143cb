# Bug 113: with ledgers 3 s apart, a payment that one leader leaves out takes over 5 s

**Still open.**

**How it shows.** In the simulator, seven firms that need five close a ledger every 3 s. Clients pay at five honest firms that have all their links to each other. That they wait over 5 s breaks L2.

- One liar leads on time, and lists no lane but its own. Payments took 6.4 to 9.5 s in 3 seeds of 8.
- Nobody lies, but each of the two other firms has silently lost its links to some of the five. Payments took 6.5 to 10.7 s in 6 seeds of 18.

**The cause.** A payment that misses a ledger waits `ledger_ms` for the next. In the second case, a leader lacks the batches of the lanes that cannot reach it, but wins its round with the votes of the firms that can.
No slot is overdue, so nobody asks for a relay. In the run that was traced, the same leader won four of six slots in this way, and was not passed over.
A leader is blamed only if it left out more than it took, not counting as many firms as may lie.

The fixes of [bug 111](bug-111-slow-ledgers-and-failing-firms.md) did not cause it. With their first three switched off, the second case failed in 6 seeds of 18 too.

**The tests.** `payments_take_under_five_seconds_beside_a_leader_that_leaves_them_out` and `…_beside_leaders_that_some_lanes_cannot_reach` are expected to fail.

**What might mend it.** Nothing was tried. A lane could send its batches through a peer when a coming leader leaves its ping unanswered, which would mend the second case. No rule of blame mends the first,
since a liar's first turn already costs 3 s. Either voters must refuse a proposal that lacks what they hold, or the next slot must begin at once, and `ledger_ms` would then no longer be the least time between ledgers.

**What to do meanwhile.** Leave `ledger_ms` at 0, where a turn that is lost costs a fraction of a second.
