# Bug 634: a node three links away never served

**Who found it.** An independent test of nodes under faults. The simulator had shown it as [bug 163](bug-163-a-start-reaches-two-links.md).

**How it showed.** A node that could reach a needed peer only through two others followed the ledgers after a start, but never served.

**The cause.** The handshake of a start was passed on only once.

**The fix.** A request already lists the nodes to pass it to. The requester now adds every node that is not its neighbour. Each relay strikes off itself and its own neighbours, and hands the rest to those of them that were on the list. A neighbour is a peer that has answered a ping in the last 10 s.
The list shrinks at every step, so the request ends by itself, and every node on a shortest path is still on the list when its turn comes. Each relay remembers for 6 s who asked, and returns responses that way.
A flood was rejected: after a blackout of 130 nodes it would be two million messages a second. A count of hops or a trail would have changed the wire.

**What it costs, and what is left.** Nothing where links work, since the first relay then strikes off all that are up. No message changed. A relay of an older release still passes on only its own neighbour's request.

**The test.** `a_node_starts_though_one_that_it_needs_is_three_links_away` and `nodes_start_over_drawn_paths_where_every_node_is_needed`, in `sim`.
