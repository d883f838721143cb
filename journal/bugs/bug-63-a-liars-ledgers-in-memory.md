# Bug 63: a lying node made a gateway hold 1.6 GB

**How it showed.** A node made up ledgers of 8 MiB with payments of 14 bytes. The gateway grew by 1,645 MiB, against a budget of 192.

**The cause.** Each payment was expanded to about 128 bytes before any proof, and a ledger was never charged more than it had reserved.

**The fix.** A body stays as the bytes that came, and is charged exactly those, until its header is proved. It is then decoded on a blocking
thread, and expanded only if it matches that header. Each node is read in a task of its own, so a liar's work holds up no other.

**The test.** `tests/gateway/lies_cost_little.test.js` failed before and passes now. The gateway grew by 244 and 250 MiB in two runs.

**What it cost.** See [bug 34](bug-34-a-gateway-after-its-nodes-absence.md), which changed the same code.

**Attempts that failed.** None.
