# Bug 105: a network that was restored from one archive halted

**How it showed.** In the outside check, on a very busy machine, all 15 nodes were stopped cleanly at ledger 331, and restored from the archive of a watcher, which went as far as any.
They then stayed in the phase `externalize` of slot 332. Restoring one validator again, from its own archive, ended the halt at once.

**The cause.** That slot had been decided, and the watcher had not yet received all of its body. A node that stops archives the bodies of its open slots, but a restore read those only in the archive that it was given.

**The fix.** A restore also reads them in the node's own archive. The validators that voted for a value held its body, so one of them brings it back. If that archive cannot be read, the restore warns and goes on.

**The test.** `a_restore_from_another_archive_keeps_the_open_slots_of_the_nodes_own` failed before, and passes. The run that showed it was a race, which its seed does not repeat.

**The cost.** One more listing for each restore. With `--all-history` a restore still leaves the node's own archive alone, so the guide says to restore once more from the others.
