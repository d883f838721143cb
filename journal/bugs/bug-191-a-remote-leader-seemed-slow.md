# Bug 191: a remote leader was blamed for a slot that a lane had slowed

**How it showed.** `waits_under_load networks/small.toml --lie Frame` broke the oracle of listing, with the seed 0. A node in South America advised against an honest leader in Southeast Asia.

**The cause.** A nomination counted as late after half a step, which was 169 ms. The way between those two takes 162. So whenever a liar's batch made that leader's slot slow, the leader seemed to have dawdled.

**The mend.** A nomination is allowed the way from its leader and a quarter of a step, if that is longer. `no_remote_leader_is_passed_over_for_a_slot_that_a_lane_has_slowed` fails without it.
A leader can gain that allowance by answering pings late, but then counts as remote, and still has only one step to nominate.
