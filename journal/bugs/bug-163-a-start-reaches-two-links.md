# Bug 163: a start reaches only two links far

**How it showed.** A drawn run left its quorum connected by a line of links, just as the node at one end restarted. That node never served, and the others needed it.

**The cause.** A starting node must hear from a quorum before it votes. Its peers pass its request on once, and the responses back. A node that is three links away is never asked.
That code is older than repair by exchange, which lets running nodes use any path.

**The fix and its tests** are those of [bug 634](bug-634-a-node-three-links-away-never-serves.md).
