# Bug 74: an abandoned restart, or an issuer's old motion, could become valid again

**How it showed.** By reading. A plan named the map and the firms' last decision. A firm's own edit is no decision, so two edits that changed the map and
changed it back revived a plan that was still installed. Likewise, a motion that names an issuer's keys holds again if the issuer returns to them.

**The cause.** Both were bound to a state, and states recur.

**The fix, for restarts.** A plan now follows the *occasion*: a hash of the last decision and of every firm's token bucket. A bucket moves forward whenever an
edit of its firm is scheduled, and never back, so the state already had a count of changes, and neither it nor any format had to change. An edit that is
only pending moves nothing, so no firm can void a plan without a quorum's endorsements. Ledgers still take a plan that names the last decision alone,
so old history replays.

**Not mended, for issuers.** Nothing in the state counts an asset's changes of issuer. The occasion will not do, since any firm's edit would then void
a motion whose signatures take days to gather, and a count for each asset changes the rulebook's hash in every header. That was not tried. Until it is, such a
motion holds until it expires, its sponsor makes another edit, or the firms decide anything. An issuer should not return to exactly the keys that it had.

**The tests.** `an_abandoned_restart_stays_void_though_edits_restore_its_map`, and the vectors' `occasion`.
`a_motion_that_was_kept_back_stays_void_though_the_issuer_returns_to_its_old_keys` is expected to fail.

**The cost.** Version 0.1.0 ignores the new plans, and cannot replay a ledger that takes one. If an edit is scheduled in a slot that was open at the halt, the
survivors must now plan once more, where the restart used to overtake it.
