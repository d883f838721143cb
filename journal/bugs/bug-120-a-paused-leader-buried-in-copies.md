# Bug 120: with ledgers 3 s apart, a leader that paused was buried in relayed copies

**How it showed.** An attack on the fix of [bug 113](bug-113-left-out-of-a-slow-ledger.md) froze one of a slot's first leaders for 1.5 to 3 s, in the simulator. For the next 20 s it received 9 times its usual traffic among 22 validators, and 21 times among 130.
Where the quorum needed it, and its link had nine times the room for that usual traffic, payments took up to 10.1 s for half a minute. Without that fix they took at most 4.7 s.

**The cause.** Every validator found the leader silent, and asked a whole blocking set to relay. A request holds for 20 s and works both ways, so each relay sent the leader one more copy of each asker's batches.

**The fix.** A validator asks only the nearest peers of two firms, as many as a reminder does (`consensus/readiness.rs`). Nothing changes below `ledger_ms = 2000`.

**The test.** `a_leader_that_pauses_before_its_slot_is_not_buried_in_copies` failed with 8 times the bytes, and passes. In the first case, the slowest payments of three seeds now take 4.2 to 5.0 s, and the next ledgers are on time.

**The cost.** Such a leader still gets three times its traffic, among 22 validators and among 130. If neither peer hears it, or both lie, bug 113 is back for that slot. The slowest payment in that bug's test takes 4.9 s, where it took 3.9.

**What held.** A leader that is down costs 130 validators about 2% more messages. A node that spoke only to a needed firm's one relay did not starve that firm of the relay's budget, in seven seeds among 22 validators.
By reading, waiting batches go along a route once in 20 s, and their subscriber pays as for any relayed batch. None of this was run on real processes.

**An attack on the fix,** by reading, found no halt, since reminders still pick their relays at random. But the two nearest peers are the same in every slot, and the likeliest to share a broken route.
So where they fail, they fail each time that this leader's turn comes. That was not run.

**Also seen.** Ledgers 3 s apart can need links far wider than their mean traffic. At 300 payments a second, 22 validators with 5 Mbit/s each fell ever further behind with no fault at all, though the mean was 0.6 Mbit/s.
That was so with the fix of bug 113 and without it. With 10 Mbit/s they kept up. It is [bug 122](bug-122-a-proposal-outlasts-its-round.md).
