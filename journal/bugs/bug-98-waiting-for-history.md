# Bug 98: a node that got no batches waited up to two seconds for each ledger

**How it showed.** The test below failed when [its random stream was shifted](../checks/scenarios-that-held-for-one-seed.md), or other fixes changed its course.

**The cause.** History was asked for a slot only together with its batches, and those requests back off. A slot had often run up a long wait before it became the oldest.

**The fix.** Unless links are full, history is asked once as soon as such a slot is the oldest and a peer has closed it. **The test** is
`a_forwarder_that_gets_nothing_through_costs_less_than_a_round`, unchanged, which failed for six shifts of ten. **The cost.** At most one more request for a slot whose batches have failed to come three times.
