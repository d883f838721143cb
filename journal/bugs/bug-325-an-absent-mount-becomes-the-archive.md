# Bug 325: an empty mount point became the archive

**Who found it.** An independent test of a node operator's tools.

**How it showed.** A node that has not pruned yet starts while its archive's disk is not mounted. It fills the mount point, and prunes against it.
Mounting hides those ledgers, and the node then refuses its true archive.

**The cause.** A node that had never pruned took any place without its mark for a new archive.

**The fix.** Only the removal of `archive-identity` begins a new archive, whether or not the node has pruned. A first mend remembered the location,
and let a changed one begin anew: see [bug 873](bug-873-a-moved-archives-absent-mount-becomes-the-archive.md). A node with an empty data folder has no
mark, and still takes whatever place it is given.

**The cost.** One more step for an operator who wants a new, empty archive. Two older tests now take that step.

**The test.** `an_empty_mount_point_never_becomes_the_archive_of_a_node_that_has_not_pruned` in the store's tests.
