# Bug 1643: on nodes that forget, a sweep fails while one listed node is down (open)

**Found by** an independent test of the fix of [bug 1521](bug-1521-no-sweep-once-history-was-forgotten.md). It is what is left of that bug.

**How it showed.** A gateway with a seed from 0.2.0 listed two nodes whose indexes had outgrown their budget, and one was down. `import --sweep` credited nothing, in two runs of two, and its error named only the live node's indexes.
Release 0.2.0 credited the money. So does this one, once the node is back.

**The cause.** `no_node_keeps_history` in `forgotten_keys.rs` needs `no_index` from every listed node.

**Why it is open.** No fix was tried. The silent node may have the history that shows a forgotten payment, and going on without it would widen [bug 330](bug-330-forgotten-keys-pay-after-the-upgrade.md). The error should at least name that node.
[The gateway's documents](../../docs/gateway/payments.md#importing-customers) say what to do.

**The test** is in `tests/gateway/a_used_seed.test.js`, names this bug, and is expected to fail.
