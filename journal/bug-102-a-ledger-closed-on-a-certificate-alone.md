# Bug 102: under an override, a node can close a ledger without its own quorum's acceptance

**Still open. The fix of [bug 42](bug-42-an-override-that-nobody-named.md) caused it, and no fix has been tried yet.**

**How it showed.** In simulator seed 61005660, the one failure in 10,000 fresh seeds, a node with amnesia at ledger 20 advised an override from slot 21,342. With that override it closed ledger 22, which no node had closed,
and which no quorum of its own had accepted. It was not yet serving. `a_node_under_an_override_is_not_the_first_to_close_a_ledger_without_its_quorum` is expected to fail.

**The cause,** by reading. The slot that a node names goes by the highest ledger that any peer claims, and that run has a liar. Below the named slot, `vouched_value` closes a slot on any quorum's commit certificate.
No other value can then be decided, so within the safety margin this is no fork. But the node's safety then rests on that certificate, and not on its own quorum.

**Why the fix of bug 42 stays.** Without it such a network halts for good, or its operator guesses a slot, and a wrong guess can undo payments.

**What to try.** Close a slot in this way only if a validator that the node relies on has sealed it, and let no outsider's claim set the slot that is named.
