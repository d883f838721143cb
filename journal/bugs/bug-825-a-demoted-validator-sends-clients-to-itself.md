# Bug 825: a demoted validator sent clients to itself

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** A validator that an edit had made a watcher answered `no_index` until a restart, and named itself as the node to ask.

**The cause.** The API read the node's role once.

**The fix.** A node without indexes starts them as soon as its role calls for them.

**The test.** `tests/operating/a-node-outlasts-its-disk-and-its-role.test.js`.
