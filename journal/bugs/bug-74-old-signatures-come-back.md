# Bug 74: an abandoned restart, or an issuer's old motion, could become valid again

**How it showed.** By reading. A plan named the map and the firms' last decision. A firm's own edit is no decision, so two edits that changed the map and
changed it back revived a plan that was still installed. Likewise, a motion that names an issuer's keys holds again if the issuer returns to them.

**The cause.** Both were bound to a state, and states recur.

**The fix, for restarts.** A plan now follows the *occasion*: a hash of the last decision and of every firm's token bucket. A bucket moves forward whenever an
edit of its firm is scheduled, and never back, so the state already had a count of changes, and neither it nor any format had to change. An edit that is
only pending moves nothing, so no firm can void a plan without a quorum's endorsements. Ledgers still take a plan that names the last decision alone,
so old history replays.

**The fix, for issuers.** Nothing in the state recorded a change of issuer, so this part stayed open at first. Now the state keeps, for each asset, the id of
the last motion since the last decision by which its issuer replaced its own keys. A motion gives as `follows` its *precedent*, a hash of the last decision and of that id.
An id never recurs, so neither does a precedent. Other motions leave the id out, so a thief of an issuer's keys can still void nothing.

Only a motion that gives its precedent leaves such a record, which is why old history replays with no new version of the protocol. A motion in the old form is void
once its asset has a record. Two of those in a row would leave none, so validators no longer endorse them.

| Instead | Why not |
| --- | --- |
| Name the occasion | Any firm's edit would void a motion whose signatures take days to gather |
| Count each asset's changes in the rulebook | It changes the rulebook's encoding, which every wallet hashes |
| A new version of the protocol | Networks would have the bug until they voted |

None of those was built.

**The tests.** For restarts, `an_abandoned_restart_stays_void_though_edits_restore_its_map` and the vectors' `occasion`. For issuers,
`a_motion_that_was_kept_back_stays_void_though_the_issuer_returns_to_its_old_keys`, the two tests after it,
`an_issuers_motion_is_endorsed_only_if_it_gives_its_precedent`, and the vectors' `precedents`, which the outside check replays.

**The cost.** Version 0.1.0 ignores the new plans and motions, and cannot replay a ledger that takes one, nor read a state that has such a record. If an edit is scheduled in a slot that was open at the halt, the
survivors must now plan once more, where the restart used to overtake it. An issuer's motion that was drafted with 0.1.0, or through a node of that version, must be drafted again.
So must one drafted with `--unproved-serial`, if its issuer has replaced its keys since the last decision.

**What an attack on the fix found.** Validators looked at a motion's form only if it was pending when its check ended. A signer could leave its key during the check, return to it, and revive
the motion, which was then endorsed in the old form. They now look at lapsed motions too. `nor_is_one_without_it_that_lapses_during_its_check_and_comes_back` failed before that.
