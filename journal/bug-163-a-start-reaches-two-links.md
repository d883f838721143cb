# Bug 163: a start reaches only two links far (open)

**How it showed.** A drawn run left its quorum connected by a line of links, just as the node at one end restarted. That node never served, and the others needed it.

**The cause.** A starting node must hear from a quorum before it votes. Its peers pass its request on once, and the responses back. A node that is three links away is never asked.
That code is older than repair by exchange, which lets running nodes use any path.

**The test.** `a_node_starts_though_one_that_it_needs_is_three_links_away` is expected to fail, and its control with two links passes. Drawn runs now cut links down to a tree only among the nodes that have started.

**What to do.** Mend one of the broken links. No mend of the code has been tried. Requests and responses would have to travel any number of hops, once each.
