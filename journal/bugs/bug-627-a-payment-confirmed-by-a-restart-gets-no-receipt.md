# Bug 627: a payment that a restart confirmed got no receipt

**Who found it.** An independent test of the node operator's tools.

**How it showed.** A payment waited through a halt. After the restart its receipt was `try_later` at every node, unless the client gave `map_after`.

**The cause.** The survivors close about a window of ledgers under the old map, in which they are no quorum. The route wanted a quorum of that map.

**The fix.** If the seals are too few under a map that a restart ended, and the client named none, the route uses the map that the restart left. The reply names it.

**What it costs, and what is left.** Such a request first waits for seals under the old map.

**The test.** `tests/operating/a-node-outlasts-its-disk-and-its-role.test.js`.
