# Bug 1346: one lie at a `resume` hid the history from then on

**Who found it.** An independent test of wallets across restarts and restores.

**How it showed.** One of three nodes said that its history reached ledger 1,000,000,000. A later backup paid a key twice, at honest nodes.

**The cause.** A node that proves a lost payment needs no second witness. But its word for the newest ledger was taken along, and no history before that was read again.

**The fix.** A proof bears out only its own ledger. A clean history that no second node bears out no longer moves the ledger from which a journal without a baton reads.

**What is left.** A node that is the only one to answer a `resume`, and proves nothing, is still believed, as in [bug 1101](bug-1101-a-restored-journal-paid-again.md).

**The test.** `tests/wallets/no_one_node_decides_an_answer.test.js`, which failed before the fix.
