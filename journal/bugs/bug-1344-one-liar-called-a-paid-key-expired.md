# Bug 1344: one liar made a restored journal call a paid key expired

**Who found it.** An independent test of wallets across restarts and restores.

**How it showed.** Of two nodes, the honest one said that the baton was spent, and the liar said `expired`. The wallet recorded `expired`, which tells its user to pay again.

**The cause.** The two agreed that the payment had failed. But the wallet then asked only one node whether its baton was spent, and that was the liar.

**The fix.** It asks as many nodes as a failure needs witnesses. If any says that the baton is spent, all must show a clean history.

**The test.** `tests/wallets/no_one_node_decides_an_answer.test.js`, which failed before the fix.
