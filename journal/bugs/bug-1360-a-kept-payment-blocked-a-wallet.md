# Bug 1360: a payment that a restart had kept blocked a wallet

**Who found it.** An independent attempt to break the mends of bugs 1086, 1340 to 1346 and 1400.

**How it showed.** A wallet that had the restart listed a survivor and a gone firm. An unanswered payment never settled, and it held the baton. It was never released.

**The cause.** The mend of bug 1086 asked for two witnesses for every ledger from before a restart.

**The fix.** One node can now prove that a ledger was kept, by the headers that link it to the restart. Beyond 100,000 ledgers, or if the node lacks those headers, it still takes witnesses.

**The test.** `tests/operating/a-wallet-pays-on-across-a-restart.test.js`, which failed before the fix.
