# Bug 37: one liar kept a returning node behind

**How it showed.** A validator was down for 20 s while a liar voted and kept its seals. Back again, it was told by the liar that the liar was far ahead.
It fell further behind for as long as the liar liked, and when the liar stopped voting no ledger closed for eight minutes.

**The cause.** The honest peers' seals were no quorum, so the node needed lockstep. It declined that for as long as the peers that *claimed* to have come
that far *could* have proved the run, and a claim is unchecked.

**The fix.** A claim counts only for the first of the run's two seconds. Since [bug 38](bug-38-a-withheld-seal.md), the node can usually replay such a run as well.

**The tests.** `a_laggard_comes_level_…` and `one_liar_cannot_halt_the_network_…`, in `withheld_seals_strand_nobody.rs`. Eight in a hundred drawn runs now give
`Lie::HoardSeals` to all their liars. That is the last draw of a plan, so other runs keep theirs.

**The cost.** Where seals are merely slow, a node spends a moment in lockstep, and goes over to a replay when they come.
