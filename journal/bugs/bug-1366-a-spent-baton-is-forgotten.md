# Bug 1366: a wallet forgets that a node called its baton spent

**Who found it.** An independent attempt to break the mends of bugs 1086, 1340 to 1346 and 1400.

**How it showed.** As [bug 1344](bug-1344-one-liar-called-a-paid-key-expired.md), if the honest node crashes just after its rejection.

**The cause.** The wallet keeps only the last witness's reason, and then asks about the baton anew, which only the liar answers.

**The fix.** The question about the baton waits for as many nodes as a failure needs witnesses, or for one that calls it spent.

To remember the honest node's reason was the other choice. But a rejection names only one spent input, which need not be the baton.

**The cost.** If a witness goes down at that moment, the answer waits for it or for another node.

**The test.** `tests/wallets/no_one_node_decides_an_answer.test.js`, which failed before the fix.
