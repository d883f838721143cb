# Bug 40: a motion that changed nothing did not end an installed restart

**How it showed.** Three of six survivors had installed a plan when the lost firms came back. The firms abandoned it as the guide says, by a motion
that changes nothing. Those three nodes went on needing every survivor, so when one went down, nine healthy firms of ten closed no ledger.

**The cause.** A node worked its membership out again only when the map or the rulebook had changed. Whether a plan counts also depends on the firms'
last decision, which such a motion changes alone.

**The fix.** `Chain::append` also compares the last decision, as part of [the occasion](bug-74-old-signatures-come-back.md). Working the membership out after every ledger while a plan is installed would do too,
but it checks the plan's signatures, and a node that replays a long history would pay that for each ledger.

**The test.** `a_motion_that_changes_nothing_voids_an_installed_restart`, in `crates/sim/tests/sim/decisions_hold_against_one_firm.rs`.

**The cost.** None.
