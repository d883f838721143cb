# Bug 100: a damaged label could still keep a node from starting

**How it showed.** The outside check's `-mishaps`, with seed 193315521, flipped three bits of a node's `label`. The node then said that its folder belonged to another network, and did not start. Version 0.1.0 does the same.

**The cause.** A label without a `checksum` counted as sound. One flipped bit in that word hid it, and another changed the network's hash.

**The fix.** A label of this format that has no checksum counts as damaged. It is then written anew, unless the store's genesis is another network's.

**The test.** `damage_that_hides_the_labels_checksum_does_not_make_it_another_networks` failed before. The outside check's seed has not been run again.

**The cost.** None. A label that names another format is still believed without a checksum, since a later program may write it otherwise.

**What an attack on the fix found.** Two more kinds of damage kept a node from starting. Each has a test that failed before its mend.

- One flipped bit in the format's digit, with another in the word `checksum`, made the label pass for another program's. One that still has the digits of this format's checksum now counts as damaged
  (`damage_to_both_the_format_and_the_checksums_name_does_not_make_it_another_programs`). If those digits or the network's are hit as well, delete `label`.
- A label on a bad sector could not be read, which was an error. It now counts as damaged (`a_label_on_a_bad_sector_is_written_anew`).
