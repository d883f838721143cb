# Bug 81: one liar gets honest leaders passed over

**Still open. No fix has been tried in the project yet.**

**How it shows.** A liar gives batches to one leader alone, or to everyone but the leader. The slot is slow, and honest nodes advise against its leader.
These are expected to fail: `no_honest_leader_is_passed_over_for_batches_that_a_liar_gave_to_it_alone`,
`a_lane_that_only_honest_followers_get_has_no_honest_leader_passed_over` and `a_false_outline_costs_as_little_with_other_seeds`.

**The cause.** A failed round counts against its leader whatever held it up, and the excuse for a slow slot looks only at the batches of the proposal that won.

**What to try.** Excuse a round that waited for another firm's batches, and have the leader learn from the requests that it served which lane to leave out. Without
the second part the liar can do it again, or two liars can cover for each other. A bound on a firm's batches in a proposal passes the first test, but does nothing against a few large
batches, and by reading a bound of 64 is too low for a firm of eight validators with ledgers a second apart.
