# Bug 1201: reads went backward after a snapshot with memory

**Who found it.** An independent reading of the documents and the journal.

**How it showed.** A node that was put back with its memory served the ledger that it had. The console named no ledger, and so showed it.

**The cause.** A node asked its quorum for the height only at a start. See [bug 142](bug-142-a-restored-node-serves-an-earlier-ledger.md).

**The fix.** It asks again whenever its clock jumps by 3 s, and answers nothing about the ledger meanwhile. The console names the last ledger that it has shown. [Showing only the present](../showing-only-the-present.md) has the options.

**What it costs, and what is left.** A node that is paused for 3 s during a stall answers no read until the stall ends. Until a restored machine's clock is set right, only a client that names its last ledger is safe.

**The test.** `tests/operating/a-node-shows-only-the-present-chain.test.js`, which pauses the node, and `tests/console.test.js`.
