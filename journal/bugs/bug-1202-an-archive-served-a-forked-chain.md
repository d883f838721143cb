# Bug 1202: an archive served a forked chain

**Who found it.** An independent reading of the documents and the journal.

**How it showed.** After its node had stopped on the proof of a fork, an archive passed its audit, and gave receipts for a chain that the firms might give up.

**The cause.** Only the vote journal recorded the fork.

**The fix.** The node leaves a note under `forks/`. While it stands, `archive receipt` refuses and the audit fails. A node takes it back when it has compared its chain with the archive, and gone past its end.

**What it costs, and what is left.** Receipts from before the split wait too, since the node does not know where the chains part. A restore is allowed, since the chain may be the kept one. A node that never meets the other chain, as when it is dead during an unproved restart, leaves no note: nothing on its machine differs from a run in which its chain was kept.

**The test.** `tests/operating/a-node-shows-only-the-present-chain.test.js`, and `a_fork_stays_noted_until_a_node_has_gone_past_the_archives_end` in `store`.
