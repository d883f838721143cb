# Bug 1747: one start leaves a node's API closed

**Who found it.** An independent test of set-ups that worked in release 0.2.0.

**How it showed.** A node with `allow_hosts` and no clients ran the new program once. Its API then stayed closed after `require_tokens = false`, and under 0.2.0.

**The cause.** Such a node now requires tokens (bug 422), and a node that has required them leaves marks, so that no later slip in its configuration opens it.

**The fix.** A mark says whether the node has ever had a client. `require_tokens = false` removes those that say no. Taking `allow_hosts` out still opens nothing. Marks from before this fix count as if it had had one.

**The test** is in `tests/operating/a-node-outlasts-its-disk-and-its-role.test.js`, and failed before the fix.
