# Bug 325: an empty mount point became the archive

**Who found it.** An independent test of a node operator's tools.

**How it showed.** A node that has not pruned yet starts while its archive's disk is not mounted. It fills the mount point, and prunes against it.
Mounting hides those ledgers, and the node then refuses its true archive.

**The cause.** A node that had never pruned took any place without its mark for a new archive, even if `location` had not changed.

**The fix.** The file `archive-location` says where the mark was last found. Only another `location`, or the removal of `archive-identity`, begins a
new archive. A folder of 0.2.0 has no such file, so it refuses an empty place until it has found its archive once. A node with an empty data folder
has no mark, and still takes whatever place it is given.

**The cost.** One small file in the store.

**The test.** `an_empty_mount_point_never_becomes_the_archive_of_a_node_that_has_not_pruned` in the store's tests.
