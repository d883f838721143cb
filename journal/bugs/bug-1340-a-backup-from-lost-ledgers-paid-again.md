# Bug 1340: a backup from ledgers that were given up paid a key again

**Who found it.** An independent test of wallets across restarts and restores.

**How it showed.** A journal without a baton was backed up at ledger 67, which a restart gave up. The key paid in ledger 22 of the new chain, the backup was restored, and it paid again.

**The cause.** A journal notes up to which ledger it has read the history, as a bare number. A restart uses numbers again.

**The fix.** The journal also notes the restarts that it has seen. At a new one, it reads the history again from 64 ledgers before the one that enacted it, since the survivors close some ledgers before that.

**The cost.** Payments that a `resume` had accepted since then need another.

A wallet that was not given the restart did not read again, which was [bug 1364](bug-1364-a-wallet-without-the-restart-pays-again.md).

**The test.** `tests/operating/a-wallet-goes-by-the-present-chain.test.js`, which failed before the fix.
