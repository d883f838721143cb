# Bug 109: a leader could push its decided proposal out, and so stop a restart

**Mended.** The fix of [bug 92](bug-92-fewer-retired-keys-mislead.md) caused it, and it was in no release.

**How it showed.** The last slot of the window was decided before a halt. The survivors installed a restart and started again. That slot's leader then sent them another proposal for it, and they never got past the slot.
An upgrade from 0.1.0 while an edit of the map is pending holds the last slot back in the same way. That case was found by reading.

**The cause.** With a restart installed, the last slot opens only once it is the first. So its proposal from the log waited among the early ones, of which a node keeps just the newest for each leader and slot.

**The fix.** Such proposals now wait in a list of their own, `logged`, which no peer can touch.

**The test.** `a_leader_cannot_push_out_its_decided_proposal_by_sending_another` failed before.

**The cost.** None.

**Another victim.** A restore gives a node the proposals of the ledgers that it could not prove, and of the slots that were open ([bug 105](bug-105-a-restore-lacked-a-decided-body.md)). Those past its window still waited among
the early ones, so their leader could push them out on every node. They now wait in `logged` too. `a_leader_cannot_push_out_a_proposal_that_the_log_holds_for_a_slot_past_the_window` failed before.
A restart that follows such a restore now waits until the last of those slots has opened, which is eight windows at most.
A reader found no fault in this, by reading alone: only the node's own log fills the list, and every slot in it opens as ledgers close or are replayed.
