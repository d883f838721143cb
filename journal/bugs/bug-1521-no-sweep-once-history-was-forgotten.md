# Bug 1521: `import --sweep` credited nothing once nodes had forgotten old history

**Found by** an independent test of upgrades. The fix of [bug 330](bug-330-forgotten-keys-pay-after-the-upgrade.md) brought it in, and no release had it.

**How it showed.** All of a firm's nodes had a budget for their indexes, and had outgrown it. `import --sweep` failed each time, and the money stayed at the customers' addresses. Release 0.2.0 credited it.

**The cause.** The command first reads each address's history from its beginning, for payments that lost books had made. It did so even for a seed that `init` had drawn, and took `no_index` for a passing fault.

**The fix.** A new seed needs no such check. For an older one, the command goes on if every listed node answers `no_index`. It still fails while any is silent, since that one may have the history.

**What it costs.** With such nodes, a sweep shows no forgotten payment, just as creating the customer does not. That is part of what is left of bug 330. A customer whom the import creates is still checked once a node with all history is listed.
A key prefix in place of the check would have stopped the back end of every such firm, though few have lost books from before accounts.

**The test** is in `tests/gateway/a_used_seed.test.js`, names this bug, and failed before the fix.
