# Bug 1024: a motion before a restart stranded new nodes

**Who found it.** An independent test of nodes and restarts.

**How it showed.** The firms passed a motion, and the network later halted and was restarted. A node with an empty disk and the restart's file never caught up.

**The cause.** A restart is under way only from the decision that it follows. For a node before that motion, the survivors' seals therefore proved nothing, and peers held no other proof of the ledgers in between.

**The fix.** A header that brings in the very map of an installed restart is also proved by that restart's survivors, in a replay and on the way to a snapshot. They must be of more firms than the safety margin, so that a void plan gives liars nothing. No rule of voting changed.

**What it costs, and what is left.** Survivors that are no more than the margin of the node's own last ledger still prove nothing to it.

**The test.** `a_motion_before_the_halt_strands_no_node_with_an_empty_disk`, in `sim`. It has only the replay.
