# Bug 111: with ledgers 3 s apart, payments took over 5 s while two firms failed or returned

**[Repair by exchange](../repair-by-exchange.md) ended the search for a relay where slots overlap.** With one slot at a time, a needed firm with a single link still takes a payment just over 5 s.

**[One pace](../one-pace.md) removed spaced ledgers, and the five fixes below with them.** The tests of crashes and of lying leaders pass without.

**How it showed.** In [the outside check](../outside-check.md), on seven firms that need five, up to 2% of payments took 5.1 to 5.9 s while two firms were down, frozen or returning. That broke L2 and L9.
In the simulator, with six such faults in a run, 11 seeds of 100 had a payment of over 5 s, and the slowest took 6.5 s.

A payment that just misses a proposal waits 3.2 s for the next, and a slot of a bare quorum takes 0.7 s. That leaves 1.1 s, and a failed round takes 0.5 to 0.8 s.

**The causes, and the fixes.** The first four were traced in the simulator, and the fifth was read from the spans in a real node's log.

1. **Leaders that could not lead were waited for,** up to three in a row. One that has frozen since the last slot still counts as up, and so does one that is linked again but starting, or fenced. One that had just replayed led without the batches that it had declined meanwhile, which
   cost their payments a whole ledger. Voters now ping the first leaders before the slot, and skip those that do not answer, or that said nothing in the last slot (`consensus/readiness.rs`).
2. **A node that came back kept a wrong schedule.** No slot may start sooner than half an interval after the one before, so each slot that it caught up with put it 1.5 s later. For several ledgers it led late, and cut its batches for the wrong moment.
   It now goes by the winning proposal alone, and by its close time if a blocking set had closed the slot before that came.
3. **Nodes differed over a stand-in.** Each chose it as the slot opened, over 2 s before it was due, from who was down just then. That cost two rounds. Between spaced ledgers there is now no stand-in, since there is time to skip.
4. **Lanes cut only for the first two leaders.** While a later one took over, payments stayed in the queue for up to a second, missed it, and then waited 3 s more. A lane now cuts every 100 ms while leaders are changing.
5. **A paced lane saved up.** After a late payment a lane sends at most 100 ms' worth at once, so its last cut for a proposal left most of a second's payments behind. It too now cuts every 100 ms. No test shows this one alone.

The first three fixes apply from `ledger_ms = 2000`, and the last two from 1000. Nothing changes for a network with overlapping slots.

**The test.** `payments_take_under_five_seconds_while_two_firms_fail_and_return` runs seven seeds, each of which failed before. Of 200 seeds, none has a payment of over 4.7 s. The outside check's scenario, `crashes_at_3_s_ledgers` with the seed 27183,
held in one run on real processes, at a load of 158 on 32 cores. Its slowest payment took 4.7 s.

**The cost.** No format changes. A voter sends up to twelve pings for each spaced ledger. A leader that leaves a ping unanswered for a step, or that missed the last slot, loses that turn, but is not blamed. A slot that has lost a round has a few more batches.

**Attempts that failed.** Capping the schedule at the present still left a returning node up to 0.6 s late. Sparing every leader that had been heard through a relay also spared one that died in mid-slot, since its last vote was relayed: that took 5.06 s.

**What is left.** Two leaders that freeze in the last step before their slot still cost one failed round and one skip.

## Still open: lying leaders in a row, and the search for a relay

Someone who had not written the fixes staged these in the simulator, on the same seven firms. Crashes, freezes and returns stay mended.

- **Two leaders in a row that answer pings and show no proposal** cost a step each. The slowest payment of 20 seeds took 4.7 s, with clients at one firm. `…_keep_their_proposals_back` keeps two of those seeds.
- **Two that list a batch which they never supply** cost up to two steps each. In 3 of 27 such slots a payment took 5.01 to 5.07 s. `…_withhold_a_batch` is expected to fail.
- **A needed firm that silently loses all its links but one,** while two firms are down, made payments take 7.7 to 17.3 s in each of 18 seeds. In the two that were traced, that lasted only for the first few ledgers, and
  relayed leaders then kept their turns. `…_looks_for_a_relay` is expected to fail. With the first three fixes switched off it was 6.2 to 17.9 s, so they are not the cause.
  If only one link between the five was cut, and both ends saw that, one seed of 18 had a payment of over 5 s, with and without them.

No mend was tried for the liars, whose round can be cut short only by a shorter step.

**The search for a relay is now shorter, but not short enough.** With the fix of bug 113, a node also asks for relays before the slot is due if the voters that leave its pings unanswered block it. Over 60 seeds the slowest payment fell from 20.7 to 11.3 s,
but 55 seeds still have one of over 5 s, where all had. In the run that was traced, relays now came in time for the first slot. But the node had already found that no slice answers, and refused its clients as stalled until a relayed slot had closed. They then backed off.
No ping goes through a relay, so mending that would take a new message. A cut that comes after the last ping is still found only when the slot is 2 s overdue, and a slot through a relay takes 1.1 to 1.4 s of the 1.8 s that it has.

**It also takes over 5 s at `ledger_ms = 0`,** so that setting is no way around it. [The outside check](../outside-check.md) found this on real processes, with two firms down and a needed one that silently lost two links. The slowest payments of four runs took 4.4 to 6.0 s.
In the simulator, 26 seeds of 28 have a payment of over 5 s, and the slowest takes 8.5 s. `…_looks_for_a_relay_at_full_pace` is expected to fail. No mend was tried, and the runs were not traced.

A leader that wins its round, but leaves payments out, is [bug 113](bug-113-left-out-of-a-slow-ledger.md).
