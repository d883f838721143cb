# Bug 873: a moved archive's empty mount point became the archive

**Who found it.** An independent test of the mends to restores and tools.

**How it showed.** An archive was moved, and its new disk was not mounted at the next start. The node filled the mount point and pruned against it.

**The cause.** The first mend of bug 325 took a changed location for leave to begin a new archive.

**The fix.** A location proves nothing, so that mend was removed. Only the removal of `archive-identity` begins a new archive.

**The test.** `an_empty_mount_point_never_becomes_the_archive_of_a_node_that_has_not_pruned` in the store's tests.
