# Bug 78: needed validators left each other's rounds

**How it showed.** Where every live validator was needed, and one had short timeouts or some began to lag, ledgers took 7 to 30 s.

**The cause.** A step that had proved too short doubled only within its slot. The next slot began with the old step, and the median latency, whose
samples count for three steps at most, took many slots to catch up.

**The fix.** When a slot is decided in its third round or later, the time that its last round took is a floor under the latency for nine slots. Every
node sees about the same last round, so their steps agree again after one slow slot. The earlier rounds do not count, so a partition leaves no long
timeouts behind. It changes only timers, on which safety does not rest.

**Tests.** `one_hasty_node_spoils_no_rounds.rs`. Seeds 36562087 and 51020368 passed with this change too, but any change gives a seed another course.

**Cost.** A liar that leads a third round can drag it out, and so about double the step for nine slots.

**An attempt that failed.** At first only a slot in its fifth round counted, since that is when the step doubles. The control of the test then failed in
one course: slots needed 3 s, rounds allowed 1.9 s, and two slots ended in their fourth round after 9 and 11 s without teaching anyone anything.

## Needed validators that begin to lag

**How it showed.** With the fix above, two of five needed validators began to delay all that they sent by 300 ms, and payments still waited up to 12.8 s.
With 500 ms they waited up to 30 s.

**The cause.** The step goes by the median round trip, which two laggards of five do not move at the three others. Those left every round too early, and
the laggards, whose own median did move, sat each one out. A hard-won slot teaches nothing until it is won.

**The second fix, which was partial.** Where the step would not even cover the round trip to the slowest peer of the node's nearest slice, it goes by that. That is worked out ten times a second
from the pings that are sent anyway. A peer that the node can do without has no say in it.

**Tests.** `payments_are_prompt_when_two_needed_validators_begin_to_lag_by_300_ms` had waits of 9.8 to 11.6 s before. It takes two pings of a peer to learn
of its lag, and rounds are lost until then, so waits of 4 s are still common. With 500 ms a payment often waited 5 to 6 s and now and then 10.

The control `nor_does_one_that_is_far_from_everyone` failed for about one random stream in eight, with this fix or without. On its links a slot takes 2.6 s, so one lost
round breaks its 5 s. In the two runs that we traced, the restarted node had to fetch a batch, and some nodes skipped a leader that the others waited for. A higher floor did not help.

**Attempts that failed.** One and a quarter to twice that round trip did no better, since failed rounds then last longer. Nor did keeping the floor for 21 slots.

## A bug that the first fix caused

A slot's third round can itself sit out a partition. Its whole time then became the floor, the step went to its most, and for nine slots a frozen leader cost 6.5 s
in place of 0.75. The floor is now at most nine of the steps with which the slot opened, which makes that 1.5 s.
The test is `an_outage_in_a_slots_third_round_leaves_no_long_timeouts_behind`.

## The remainder: rounds that were left for nothing

**The cause.** Any estimate of the step is out of date when peers begin to lag, and unknown for a peer behind a relay. But the timer ended rounds that were going well, though the next
round needed the same slow nodes. Each such round cost the slowest way once more.

**The fix.** A round that waits only for slow nodes gets up to two seconds of [overtime](../../docs/internals/pacing.md#the-pace-and-the-timeouts): for votes, until a quorum has voted or left, and for a leader without
whom there is no quorum. Such a leader is no longer skipped for an earlier failure either. These are timers, and no rule of agreement changed.

The control had two more causes. Skipping a dead leader took 850 ms through the relays, and two in a row were too much, so in a bare quorum a validator that is up now stands in for a first leader that is down.
And a validator that crashed had sent its last batch to one node alone, which cost two round trips when that node came to lead. A leader now sends up to four small, old batches of unlinked lanes ahead of its proposal.

**Tests.** `…_begin_to_lag_by_half_a_second` passes for its 20 seeds. In 60 seeds the longest wait was 4.2 s. The control and its twin passed for 60 seeds of 60, and `nor_does_either_with_other_seeds` plays 23.
`slow_peers_cost_no_round.rs` has each timer by itself. The slot of 16 s that the outside check saw on a busy machine was tried again on real processes, once with a restart and once without, on a machine with five times as many runnable threads as cores. No payment waited over 5 s.

**Cost.** Where votes were lost and no quorum is heard, a round is given up two seconds later than before. A liar that every quorum needs can make each of its turns take as much longer, but it could stop the network anyway.

**Attempts that failed.**

- Leaving a hopeless round at once let one liar that blocks a node make it leave. It now only shortens the round to one step.
- Requesting a later round than the next, to pass two dead leaders at once, is something that the simulator's oracle and the argument for progress both rule out.
- Giving a needed leader only its measured round trip left waits of up to 10 s, since the measure is old just when it matters. Giving it the full overtime always let a leader that merely dawdles have it too. So a late leader is pinged.
