# Bug 1341: nodes that a restart left out rejected a payment that was made

**Who found it.** An independent test of wallets across restarts and restores.

**How it showed.** A wallet that had the restart still listed two such nodes. A hedge reached them, and it said `rejected` while the survivors confirmed the payment.

**The cause.** Any two nodes counted as witnesses. These were honest, but on their chain the input was spent.

**The fix.** A wallet with a restart first asks all its nodes whether that has taken effect. If one proves so, only nodes that show the restart count as witnesses, or have their history read.

**The cost.** Each run of a wallet that has a restart reads each node's changes of the trust map once. While a plan has not taken effect, a node that hangs delays the first payment by up to 10 s.

**The test.** `tests/operating/a-wallet-goes-by-the-present-chain.test.js`, which failed before the fix.
