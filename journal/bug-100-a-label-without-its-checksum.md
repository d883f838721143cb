# Bug 100: a damaged label could still keep a node from starting

**How it showed.** The outside check's `-mishaps`, with seed 193315521, flipped three bits of a node's `label`. The node then said that its folder belonged to another network, and did not start. Version 0.1.0 does the same.

**The cause.** A label without a `checksum` counted as sound. One flipped bit in that word hid it, and another changed the network's hash.

**The fix.** A label of this format that has no checksum counts as damaged. It is then written anew, unless the store's genesis is another network's.

**The test.** `damage_that_hides_the_labels_checksum_does_not_make_it_another_networks` failed before. The outside check's seed has not been run again, and nobody else has tried to break the fix.

**The cost.** None. A label that names another format is still believed without a checksum, since a later program may write it otherwise. If damage does both, delete `label`.
