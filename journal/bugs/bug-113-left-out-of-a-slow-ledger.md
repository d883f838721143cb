# Bug 113: with ledgers 3 s apart, a payment that one leader leaves out takes over 5 s

**Ended by [one pace](../one-pace.md):** the next slot begins at once, so a turn that a liar wastes costs a fraction of a second. The test with a lying leader passes. What follows describes spaced ledgers.

**How it shows.** In the simulator, seven firms that need five close a ledger every 3 s. Clients pay at five honest firms that have all their links to each other. That they wait over 5 s breaks L2.

- One liar leads on time, and lists no lane but its own. Payments took 6.4 to 9.5 s in 3 seeds of 8.
- Nobody lies, but each of the two other firms has silently lost its links to some of the five. Payments took 6.5 to 10.7 s in 6 seeds of 18.

**The cause.** A payment that misses a ledger waits `ledger_ms` for the next. In the second case, a leader lacks the batches of the lanes that cannot reach it, but wins its round with the votes of the firms that can.
No slot is overdue, so nobody asks for a relay. In the run that was traced, the same leader won four of six slots in this way, and was not passed over.
A leader is blamed only if it left out more than it took, not counting as many firms as may lie.

The fixes of [bug 111](bug-111-slow-ledgers-and-failing-firms.md) did not cause it. With their first three switched off, the second case failed in 6 seeds of 18 too.

**The fix of the second case.** It applies from `ledger_ms = 2000`, and touches no rule of agreement (`consensus/readiness.rs`).

- Before each slot, every validator now pings all the voters. If one of the first four leaders does not answer, it asks the nearest peers of two firms to relay, a step before the slot is due.
  At first it asked a whole blocking set, which was [bug 120](bug-120-a-paused-leader-buried-in-copies.md).
- A relay that begins also passes on the batches that are already waiting, in both directions.
- A leader that is simply down causes the same requests. So a subscriber has a share of a relay's budget only while something is relayed for it.

**The tests.** `payments_take_under_five_seconds_beside_leaders_that_some_lanes_cannot_reach` has lost its mark. Of its 60 seeds, 30 had a payment of over 5 s, and now the slowest takes 4.9 s.
`…_at_a_firm_that_has_no_vote_and_cannot_reach_two_leaders` does the same for a firm outside the top tier. It has not been run on real processes, and among more than nine nodes only its traffic was measured.

**The cost.** For each spaced ledger, a validator sends three pings to each voter, where only voters sent twelve in all. While a leader is silent, several relays carry the same messages, for 20 s. No format changed.

**An attempt that failed.** Asking only for the silent leaders that come before the first one that answers left 3 seeds of 60 over 5 s.

## Still open: a leader that lies

`payments_take_under_five_seconds_beside_a_leader_that_leaves_them_out` is expected to fail. No rule of blame mends it, since a liar's first turn already costs 3 s.

Voters could refuse a proposal that lacks batches which they have held for a second. We did not build that, since it would stop only a crude liar. A liar can show a batch to the voters and not to an honest leader, so a voter could go only by its own firm's batches,
or by those of more firms than may lie. A leader that leaves out one firm would still win its round. The other way is to begin the next slot at once, and `ledger_ms` would then no longer be the least time between ledgers.

**What to do meanwhile.** Leave `ledger_ms` at 0, where a turn that is lost costs a fraction of a second.
