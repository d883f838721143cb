# Scenarios that held only for their own seed

Review ran the scenarios with the simulator's random stream shifted, by adding a multiple of 1,000,003 to the seed in `World::new`, and twenty failed for some shift.
These were traced. Four were bugs of the node.

## A relay passed on no batches

**How it showed.** In `a_node_keeps_up_through_a_relay_that_needs_it`, a payment had no answer for two minutes while ledgers closed.

**The cause.** A relay passes on 50 messages a second for a node that alone has asked for it. At 33 ledgers a second, that node's acceptances and seals are more than
that. They took each token as it came, and its batches got none.

**The fix.** Statements and seals stop being relayed sooner than batches and proposals do.

**The test.** `a_node_behind_a_relay_gets_its_payments_through_however_quick_the_ledgers`. **The cost.** A burst of relayed statements is a third shorter. That also
makes room under the bound of `nor_is_a_flood_multiplied_at_the_shipped_pace`, which had held only by chance.

## An expelled firm was served for 256 windows

**The cause.** A node asked for the missing seals on a change of the map only from peers that it knew to have closed that ledger. A firm that the change removes says so once.
If that was lost, its seal was never gathered, and it could go on reading ledgers.

**The fix.** A removed node is asked regardless. **The test** is `an_expelled_firm_is_served_until_…`, unchanged, which had come to fail for its own seed too.

## Honest leaders were blamed for a partition

**The cause.** Only a slot that took very long was excused. One that began behind it, shortly before a quorum was back, took a few seconds and counted against its leaders.

**The fix.** A slot that began before such a slot had closed is excused too. **The test** is `no_leader_is_blamed_for_a_slot_that_had_no_quorum`, unchanged, which failed for five shifts of ten.

## A node that got no batches waited up to two seconds for each ledger

**The cause.** History was asked for a slot only together with its batches, and those requests back off. A slot had often run up a long wait before it became the oldest.

**The fix.** Unless links are full, history is asked once as soon as such a slot is the oldest and a peer has closed it. **The test** is
`a_forwarder_that_gets_nothing_through_costs_less_than_a_round`, unchanged, which failed for six shifts of ten. **The cost.** At most one more request for a slot whose batches have failed to come three times.

## Staging

Three scenarios missed their aim by chance. [The list of changed tests](fault-tests-changed.md) has them.
