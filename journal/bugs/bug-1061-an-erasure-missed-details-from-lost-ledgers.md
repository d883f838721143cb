# Bug 1061: an erasure missed details from ledgers that were given up

**Found by** an independent test of [the spare copy](../the-spare-copy.md). No release had the copy.

**How it showed.** After a restart of the network, a firm restored a backup. An erasure was answered, and left a name. After a rebuild, it left the customer's side of a remittance (bug 1070).

**The cause.** Those rows had the lost chain's ledger numbers, and so seemed later than the erasure.

**The fix.** Before it records an erasure, the gateway dates all that it has of the customer no later than the present ledger. That costs three statements.

**The test** is in `tests/gateway/erasures_outlast_a_restore.test.js`, and names this bug.
