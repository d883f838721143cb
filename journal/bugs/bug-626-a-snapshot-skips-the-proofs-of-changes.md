# Bug 626: a snapshot skipped the proofs of changes

**Who found it.** An independent test of a node operator's tools.

**How it showed.** A firm changed its quorum set, and changed it back. A node then started from a snapshot. Its archive gave no receipt for a skipped ledger, and restored no other node past the first edit.

**The cause.** The node asked for the proofs of changes only if the snapshot's map differed from its own.

**The fix.** The snapshot's state lists every change. If one is later than the node has followed, it drops the fetch before it stores anything, proves the changes, and begins again. Always asking first was rejected, since a liar can answer that there were none.

**What it costs, and what is left.** In that case the snapshot's state is fetched twice. A node that skipped such proofs before this fix still lacks them, until it starts from an empty folder.

**The test.** `tests/operating/a-snapshot-hides-no-change.test.js`.
