# Bug 1365: a wallet that lacks a restart believes the nodes that it left out

**Open in part.**

**Who found it.** An independent attempt to break the mends of bugs 1086, 1340 to 1346 and 1400.

**How it showed.** As [bug 1341](bug-1341-left-out-nodes-rejected-a-payment.md), in a wallet that was not given the restart.

**The cause.** Without the restart, stalled nodes count as witnesses of a failure.

**The fix.** The last witness of a failure must be a node that closes ledgers: its newest is at most 10 s old, or it has closed one since it was first asked. The second is for a wallet whose clock is fast.

To count no stalled node at all was the other choice. But then one cut-off node of two would lock a wallet at its first failure.

**The cost.** One more request for each failure. In a halt, a failure is reported only once ledgers close again, and with a fast clock after the next ledger.

**What is left.** A left-out node still counts as the other witness, beside a liar. It also passes for live if the wallet's clock is slow by more than the time since it stalled. Both end when the wallet is given the restart.

**The test.** `tests/operating/a-wallet-goes-by-the-present-chain.test.js`, which failed before the fix. It also has one for the liar, which is expected to fail.
