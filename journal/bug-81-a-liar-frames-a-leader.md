# Bug 81: one liar got honest leaders passed over

**How it showed.** A liar gave batches to one leader alone, or to everyone but the leader, or sent one firm a false outline. Slots were slow, and honest nodes advised against honest leaders.

**The causes, and the fixes.**

1. A failed round counted against its leader whatever had held it up, and a slow one was excused only at a node that had itself waited for a batch. Now such a node tells the voters, in the new message `HeldUp`. A leader that loses a round that way
   leaves the firm out, and a failed round is excused only as often as that allows. [The rules](../docs/internals/pacing.md#whose-fault-a-slow-slot-is) are in the book.
2. On a resting network, a batch for everyone but the leader made the slot due at the others. They woke the leader only after a delay, so on long links its round failed. They now wake it at once, unless they hold batches that every node should have.
3. A request for an outline's batches named its proposal by the hash of the manifest. If two proposals listed the same, such as nothing, peers sent the wrong one, and the victim of a false outline stalled until it asked for history. The salt is now the value's hash.
4. A leader that had blamed itself skipped its own turns, while the others waited for it.

**Tests.** These were expected to fail, and now pass with their seeds and bounds: `no_honest_leader_is_passed_over_for_batches_that_a_liar_gave_to_it_alone`, `a_lane_that_only_honest_followers_get_has_no_honest_leader_passed_over` and
`a_false_outline_costs_as_little_with_other_seeds`. Two new ones in `no_liar_can_frame_a_leader.rs` were seen to fail without the fixes. `a_leader_is_excused_no_more_often_…` bounds what a lying leader gains.

**Cost.** The wire has one more message, which a voter sends up to three times in a slot in which it waited 40 ms for a batch. Outlines have another salt. On a lightly loaded network each node may send the leader a `Due` in each slot.
A lying leader can pretend to be a victim, and so waste one window's turns in every 64 windows, and two more at first. An accomplice buys it as much again. An honest lane whose batches fail to reach a blocking set is left out by that leader for four windows.

**What it rests on.** A leader learns of the lane only from a blocking set, or liars could have honest lanes left out. If the liar keeps its batches from fewer, withholds its own votes too, and the batches cannot be fetched within the round, the leader
does not learn, and runs out of excuses. No test stages that, and nothing was tried on full links.

**Attempts that failed.** Excusing the leader made things worse until it also excused itself: 4.2 s for a slot in the scenario of [bug 82](bug-82-lying-leaders-cost-too-much.md). A bound on a firm's batches in a proposal passes the first test, but does nothing against a few large ones.

## Still open: batches that only some voters get

**How it shows.** A silent liar gives each batch to three of six honest nodes, and fetches go unanswered. Within 30 windows every honest node advises against five honest firms or more. The test
`no_honest_leader_is_passed_over_though_a_silent_liar_gives_each_batch_to_half_of_the_others` is expected to fail. Where fetches are answered, batches that were kept from one, two or three nodes framed nobody.

**The cause, by reading.** `HeldUp` is sent only once the batch has come, and the excuse for a batch that never came is granted only by those who lacked it. The voters who held it see just a failed round. Some leaders also blamed themselves, which was not traced.

**What to try.** Those who lack a body as its round ends could tell all voters, and a blocking set of them would earn the leader the series of excuses that it can already get from each. That was not tried.
It would not cover batches that are kept from fewer than a blocking set.
