# Bug 89: a network of 0.1.0 cannot be upgraded node by node

**Still open. It is the price of other fixes, and we chose to pay it.**

**How it showed.** In the outside check's trial `upgrade`, the first node that was upgraded from 0.1.0 linked with nobody. The documents promise that nodes can be upgraded one at a time.

**The cause.** We raised the wire's version from 11 to 12. The fixes of bugs 38, 39, 43 and 45 add messages that 0.1.0 cannot decode. Those of 71, 72 and 74 change what a ledger does
with an edit. If old and new nodes linked, one lying firm could send a notice that the new ones order and the old ones cannot read, or an edit that they apply differently.

**What we weighed.** The usual way is to keep the old rules until the firms vote for a new version of the protocol. That keeps bugs 71, 72 and 74 until such a vote, and a firm that bug 72 has
locked out cannot take part in it. Above all, one watcher's key can still fork the old validators of a mixed network (bug 1), so we do not want such a network to run. That way was not built.

**What to do.** Stop all nodes, and start the new program on the same folders: see [the guide](../../docs/operating/upgrades.md#upgrading-all-nodes-together). The trial `upgrade-together` does so, and loses nothing.

**Test.** `a_node_links_with_the_release_before_it` is expected to fail.

**Cost.** The network is down from when its quorum stops until a quorum has started again, once.
