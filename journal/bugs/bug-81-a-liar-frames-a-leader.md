# Bug 81: one liar got honest leaders passed over

**How it showed.** A liar gave batches to one leader alone, or to everyone but the leader, or sent one firm a false outline. Slots were slow, and honest nodes advised against honest leaders.

**The causes, and the fixes.**

1. A failed round counted against its leader whatever had held it up, and a slow one was excused only at a node that had itself waited for a batch. Now such a node tells the voters, in the new message `HeldUp`. A leader that loses a round that way
   leaves the firm out, and a failed round is excused only as often as that allows. [The rules](../../docs/internals/pacing.md#whose-fault-a-slow-slot-is) are in the book.
2. On a resting network, a batch for everyone but the leader made the slot due at the others. They woke the leader only after a delay, so on long links its round failed. They now wake it at once, unless they hold batches that every node should have.
3. A request for an outline's batches named its proposal by the hash of the manifest. If two proposals listed the same, such as nothing, peers sent the wrong one, and the victim of a false outline stalled until it asked for history. The salt is now the value's hash.
4. A leader that had blamed itself skipped its own turns, while the others waited for it.

**Tests.** These were expected to fail, and now pass with their seeds and bounds: `no_honest_leader_is_passed_over_for_batches_that_a_liar_gave_to_it_alone`, `a_lane_that_only_honest_followers_get_has_no_honest_leader_passed_over` and
`a_false_outline_costs_as_little_with_other_seeds`. Two new ones in `no_liar_can_frame_a_leader.rs` were seen to fail without the fixes. `a_leader_is_excused_no_more_often_…` bounds what a lying leader gains.

**Cost.** The wire has one more message, which a voter sends up to three times in a slot in which it waited 40 ms for a batch. Outlines have another salt. On a lightly loaded network each node may send the leader a `Due` in each slot.
A lying leader can pretend to be a victim, and so waste one window's turns in every 64 windows, and two more at first. An accomplice buys it as much again. An honest lane whose batches fail to reach a blocking set is left out by that leader for four windows.

**Attempts that failed.** Excusing the leader made things worse until it also excused itself: 4.2 s for a slot in the scenario of [bug 82](bug-82-lying-leaders-cost-too-much.md). A bound on a firm's batches in a proposal passes the first test, but does nothing against a few large ones.

## Batches that only some voters get

**How it showed.** A silent liar gave each batch to three of six honest nodes, and fetches went unanswered. Within 30 windows every honest node advised against five honest firms or more.
With each batch at four or five of the six, no slot closed for two minutes, since every leader listed what two others lacked.

**The causes, and the fixes.**

1. Only those who lacked the batches excused the round. They now tell all voters as it ends, by a `HeldUp` that names the leader's own lane. One witness earns the leader the series of excuses that it could always get by listing a batch that does not exist.
2. A leader learned only from a blocking set, but a round fails for fewer if the liar does not vote. The witnesses now count together with the accused firm, if they are more than may lie.
3. Each batch was judged alone, so the liar could keep each from another node. A firm's batches in a proposal now count together, also for the leaders of later rounds.
4. A leader looked the batches up in its pool when the slot closed, and an earlier slot might have taken them by then. It now notes the firm when the reports come, and witnesses name the lane to it at once.
5. Failed rounds hold later slots back, at some nodes longer than at others, and the leaders of those seemed late. No other firm's leader is blamed in the slots that were open with an excused one.

**Tests.** `no_honest_leader_is_passed_over_though_a_silent_liar_gives_each_batch_to_half_of_the_others` was expected to fail, and passes unchanged. `…_keeps_each_batch_from_only_two` is new, and its scenario stalled without the second fix.
Of 200 seeds, 40 for each number of holders from one to five, 199 framed nobody. The other is the case below.

**Cost.** No format changes. A voter that lacks a body as its round ends sends the voters one small message, and the leader up to three more. One liar and one honest node that is short of a firm's batches can have a leader that
lost its slot leave that firm out for four windows, where it took a blocking set. A lying leader goes unblamed for a window after another firm's excused round.

**Attempts that failed.** The first fix alone left a leader framed in 2 of the 12 runs that did not stall. Excusing only the slots that were due before the excused one closed was too little, since a slot's due time moves.

## Still open: a node that the liar keeps behind

**How it shows.** The liar gives its batches to all but one node, whose fetches go unanswered. The others decide without that node. It gets each ledger only from their history, over a second late, and so opens its own slots late and misses its turns.
The others advise against it, and it against them. `a_node_that_cannot_fetch_the_batches_that_a_liar_keeps_from_it_alone_keeps_its_turns` is expected to fail. Its twin, in which fetches are answered, passes.

**Why no rule of blame can keep its turns.** Take two runs. In one, firm A keeps its batches from the honest V, and V's requests are lost. In the other, A is honest, and V lies: it drops A's batches and the answers to its requests, and otherwise follows the protocol.
Every third node gets the same messages in both. If they excuse V for ever, a liar wastes all its turns unpunished. If they leave A out on V's word, one liar can shut an honest firm out. So they must pass V over in both, which also keeps slots quick, since V is late.
Only getting the batches to V helps, and that is what its fetches are for. V loses no payment and no vote by it. Nothing was tried on full links.

## Still open: witnesses that could all be lying

**How it shows.** The scenarios above have a safety margin of 0, at which the word of any firm counts as honest. Someone who had not written the fixes ran them at 1 and 2. At 2, a silent liar that keeps its batches from
*the same* two of six honest firms, whose fetches go unanswered, gets the other four passed over. `no_honest_leader_is_passed_over_though_those_that_lack_a_liars_batches_could_all_be_lying` is expected to fail.
With one seed each, nobody was framed at a margin of 1, nor if the two changed, nor if fetches were answered. Ledgers went on in every case, and 360 of them took about 11 s longer.

**The cause.** `can_fail_a_round` wants more witnesses than may lie, so the leaders never leave the liar out, and use up their excuses. No mend was tried, since on the word of fewer, liars could spoil a round and have an honest firm left out for it.

## Attacks that did not work

- **Having an honest lane left out.** Among ten firms with a margin of 2, two liars told every leader that they held nothing, and one spoiled rounds with batches of its own. One honest node could neither get nor fetch
  the busy firm's batches. No confirmed payment took over a second, in the runs with such reports, and only the liar and that node were passed over.
- **Hiding behind another's hold-up** was weighed only by reading. With one slot at a time, `follows_a_hold_up` never holds. With overlapping slots, an accomplice that spoils an honest leader's round covers a liar's
  turns for up to two windows, and can do so to each leader once or twice in 64 windows. Where there are many leaders, that may cover most of its turns. Each costs one failed round, which is far from 5 s.

## The end of it

[Acknowledged batches](../acknowledged-batches.md) removed the cause, and all of the rules above with it. Both tests that were expected to fail now pass.
A node that can fetch from nobody can still fall behind, and miss its turns, when a quorum holds a batch that it lacks.
