# Bug 1364: a restored journal pays again if the wallet lacks the restart

**Open in part.**

**Who found it.** An independent attempt to break the mends of bugs 1086, 1340 to 1346 and 1400.

**How it showed.** As [bug 1340](bug-1340-a-backup-from-lost-ledgers-paid-again.md), in a wallet that was not given the restart.

**The cause.** A journal reads its history again only at restarts that the wallet was given.

**The fix.** Where only the history guards a payment, the wallet also reads each node's changes of the trust map. A restart that more firms have sealed than may lie counts, whether or not the
wallet was given it. That can only make it read further back. It does the same before it reports the failure of a payment whose baton does not exist, since a restart may have given that output up.

A node's bare word was not enough: one liar could then make a wallet ask for a `resume` at will.

**The cost.** One more request to each node for a payment without a baton, and a reading of all changes of the map the first time, or after the map has changed.

**What is left.** A restart by no more survivors than may lie still has to be given to the wallet.

**The test.** `tests/operating/a-wallet-goes-by-the-present-chain.test.js`, which failed before the fix. It also has one for what is left, which is expected to fail.
