# Bug 1724: the SDK took a stalled node's outputs

**Who found it.** An independent comparison of the clients with those of release 0.2.0. That has the cause too, but needs the sound nodes to be further away.

**How it showed.** A wallet's nearest node was cut off, and its sound ones were 20 to 50 ms away. With no baton in the journal, a funded order got `insufficient` if the money had arrived after the cut. If the stalled node listed an output that had since been spent, the order ended `rejected`. Nothing was paid twice.

**The cause.** Reading a key's history takes several round trips, so it was late and went to the next node too. The near, stalled one answered first. Among equally clean histories the first counted, and its list of outputs gave the baton.

**The fix.** The list comes from a node with a later ledger and a clean history, if the first node lists nothing or is stalled. A later ledger alone is not enough to replace a list, since a liar could then always choose the baton.

**What is left,** by reading. If the key is truly empty and the stalled node lists a spent output, the order can still end `rejected` in place of `insufficient`. A slow clock hides the stall, as in [bug 1681](bug-1681-a-slow-clock-hides-a-stall.md).

**The tests** are in `tests/wallets/a_wallet_moves_on_from_a_stalled_node.test.js`, and both failed before the fix.
