# Bug 545: a node outlived a fork

**Who found it.** An independent test of nodes under faults.

**How it showed.** Three firms ran their keys twice, and the ledger forked. A watcher that was paused while the others found the fork and stopped went on answering reads from its own chain.

**The cause.** A node that had once heard a quorum served for good. And a node that had stopped handed the proof to nobody, after its [last words](bug-197-a-watcher-outlives-a-fork.md).

**The fix.** A node that was paused answers nothing until it has heard a quorum again. And each start that a fork refuses first links with its peers for 3 s, and shows them the seals of both chains. [Showing only the present](../showing-only-the-present.md) has the options.

**What it costs, and what is left.** Before they recover, the firms must end the restarts of stopped nodes. A node still answers reads from its own chain if it was only cut off, and meets no stopped node that is restarted within the hour, or if no stopped node holds rival seals as early as its tip.

**Weighed for what is left, and not built.** After the hour, a stopped node could still tell peers whose last ledger is as old as the fork. But a node that is replaying the chain which the firms kept looks the same, and would be stopped for good.
And a node that meets no stopped one hears just what it hears in a plain stall, in which reads are promised.

**The test.** `tests/operating/a-node-shows-only-the-present-chain.test.js`. Its case of a node that meets no stopped one is expected to fail.
The fault is no race. Only a machine that stands still for 3 s can hide it, since the node then refuses reads for that reason. The test sees that in the node's log, and stages the stall again.
