# Bug 1089: a gone firm's node stopped the restarted network

**Who found it.** An independent test of wallets across restarts.

**How it showed.** Two firms came back with old disks, and restarted the network without the other two. When a gone firm's node was switched on, both survivors stopped for good with "the ledger has forked".

**The cause.** That node held the survivors' own seals on ledgers that the restart had given up, and any such seals counted as the proof of a fork. It showed only now, probably
because an idle node used to lose its last seals ([bug 738](bug-738-an-archive-cannot-prove-its-last-ledger.md)).

**The fix.** A rival ledger stops no node whose own chain has enacted a restart since that ledger closed.

**What it costs.** That also holds after a proved restart, where such a ledger would show more liars than the margin. Nodes of the other chain still stop on seals that convince them.

**The test.** `tests/operating/a-node-shows-only-the-present-chain.test.js`.

**Why it hides no fork that goes on.** Close times only rise along a chain, so a ledger that closed before the restart does not descend from it. A rival chain that is still alive closes later ledgers, and those stop the node as before.
