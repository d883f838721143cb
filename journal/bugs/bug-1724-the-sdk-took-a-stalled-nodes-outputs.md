# Bug 1724: the SDK took a stalled node's outputs

**Who found it.** An independent comparison of the clients with those of release 0.2.0. That has the cause too, but needs the sound nodes to be further away.

**How it showed.** A wallet's nearest node was cut off, and its sound ones were 20 to 50 ms away. With no baton in the journal, a funded order got `insufficient` if the money had arrived after the cut. If the stalled node listed an output that had since been spent, the order ended `rejected`. Nothing was paid twice.

**The cause.** Reading a key's history takes several round trips, so it was late and went to the next node too. The near, stalled one answered first. Among equally clean histories the first counted, and its list of outputs gave the baton.

**The fix.** The list comes from a node with a later ledger and a clean history, if the first node lists nothing or is stalled. A later ledger alone is not enough to replace a list, since a liar could then always choose the baton.

**The second fix.** An empty key still ended `rejected`, and a slow clock hid the stall. A node now also counts as stalled if another shows seals for a ledger that closed 10 s after its last, which no liar can do.
Its list then gives way to an empty one, if no other node lists anything. And its clean history gives way to as many later, partial ones as a failure needs witnesses, as in `trellis wallet` ([bug 1721](bug-1721-a-left-out-node-hid-an-old-restart.md)). That last case was not staged.

**The third fix.** An independent test found that a second stalled node, such as the same firm's watcher, counted as one that lists something, so an empty key ended `rejected` again.
Nodes with no later ledger are now passed over, if as many have a later one as a failure needs witnesses. With fewer, one liar could call a key empty whenever the network stalls.

**The tests** are in `tests/wallets/a_wallet_moves_on_from_a_stalled_node.test.js` and `two_stalled_nodes_hide_no_empty_key.test.js`, and all failed before their fixes.
