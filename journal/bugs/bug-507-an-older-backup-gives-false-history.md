# Bug 507: a backup from before the upgrade gave a false history

**Who found it.** An independent test of a gateway's operation.

**How it showed.** The old gateway had gone on after the backup. The restored books showed its payments as `unknown_spend`, had no history for later customers, sent one webhook id with two types, and never reconciled.

**The cause.** The history between the backup and the base was worked out from books that knew neither the later payments nor the later customers.

**The fix.** The base has both, so it is read first (`upgrade/hindsight.rs`).

**What it costs.** The base is read once more, into memory. A later customer's money from the genesis still gets no entry, so `reconcile` shows that difference.

**The test** is "a backup after which the old gateway went on gets the true history" in `tests/releases/checked.test.js`.
