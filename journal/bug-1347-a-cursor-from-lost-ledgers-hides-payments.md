# Bug 1347: a cursor from a ledger that was given up hides incoming payments

**Open.**

**Who found it.** An independent test of wallets across restarts and restores.

**How it showed.** After an unproved restart, `incoming` passed over a payment in a ledger of the new chain with a lower number than its cursor.

**The cause.** A cursor is a ledger's number and a place in it. It does not say of which chain.

**What is left.** To go back to the restart at every start would repeat payments, which is as wrong. A mend needs a cursor that names its chain, which changes the node's API.

**The test.** `tests/operating/a-wallet-goes-by-the-present-chain.test.js` has one that is expected to fail.
