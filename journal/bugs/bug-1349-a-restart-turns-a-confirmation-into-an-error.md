# Bug 1349: a restart turns an old confirmation into an error

**Open in part.** The mend of [bug 1360](bug-1360-a-kept-payment-blocked-a-wallet.md) covers the last 100,000 ledgers before the restart.

**Who found it.** An independent test of wallets across restarts and restores.

**How it showed.** After a restart that kept a payment, its key got the error that no node remembers it, though one of two nodes had it in its index.

**The cause.** A payment from before a restart needs two witnesses, and the wallet asks them by the payment's id. A node without indexes could answer too, if it were asked for the recorded ledger.

**The test.** `tests/operating/a-wallet-goes-by-the-present-chain.test.js` has one that is expected to fail. A node that gives no headers stands in for the 100,000 ledgers.
