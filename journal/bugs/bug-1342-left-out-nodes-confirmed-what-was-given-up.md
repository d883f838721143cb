# Bug 1342: nodes that a restart left out confirmed a payment that it gave up

**Who found it.** An independent test of wallets across restarts and restores.

**How it showed.** With two such nodes listed, `send` said `confirmed`, `receipt` said `valid`, and `pay` recorded `confirmed` for good. The payee had nothing.

**The cause.** That of [bug 1341](bug-1341-left-out-nodes-rejected-a-payment.md). Also, a draft needed only a receipt, and the seals on a ledger that was given up stay valid.

**The fix.** Receipts too are taken only from nodes that show the restart. A draft counts as a payment that may be older than it, as in [bug 1086](bug-1086-to-1094-ways-round-the-wallets-mends.md).

**The test.** `tests/operating/a-wallet-goes-by-the-present-chain.test.js` has the witnesses.
