# Bug 1362: a minority's restart confirmed a payment for a wallet that lacked it

**Who found it.** An independent attempt to break the mends of bugs 1086, 1340 to 1346 and 1400.

**How it showed.** Two of seven firms restarted, while five went on. A wallet listed a node of each, and the five's paused for 3 s. It said `confirmed`, by the two's chain. It was never released.

**The cause.** The mend of [bug 1400](bug-1400-a-halt-used-up-a-payments-patience.md) let the seals of any two survivors stand in for the wallet's other nodes.

**The fix.** They do so only if the other firms have no quorum without them. Otherwise the wallet waits for a second node, or until it is given the restart. An only node's chain is still taken for the network.

**The cost.** A wallet that lacks such a restart, and lists one survivor and one firm that is gone, gets no final answer until it is given the restart or a second survivor.

**The test.** `tests/operating/a-wallet-pays-on-across-a-restart.test.js`, which failed before the fix.
