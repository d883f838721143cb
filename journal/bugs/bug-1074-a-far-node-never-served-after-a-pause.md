# Bug 1074: a node three links away never served again after a pause

**Who found it.** An independent attempt to break the mend of [bug 634](bug-634-a-node-three-links-away-never-serves.md). No release had the bug.

**How it showed.** Such a node was stopped for 4 s. It then voted and kept level, but answered no client.

**The cause.** After a jump of its clock a node asks a quorum afresh. It asked beyond the first relay only until it had first heard one.

**The fix.** It does so after such a jump too.

**What it costs, and what is left.** Nothing.

**The test.** `a_node_that_doubts_its_memory_asks_over_any_number_of_links`, in `replica`.
