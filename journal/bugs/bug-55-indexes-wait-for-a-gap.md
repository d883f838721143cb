# Bug 55: with `fetch_history_from`, the indexes might never answer

**How it showed.** A node that had replayed a few ledgers before it took a snapshot never answered from its indexes.

**The cause.** Indexes started from a snapshot only if the node lacked ledger 1. These waited for a gap that was never to be fetched.

**The fix.** Indexes with a budget start anew from the newest snapshot whenever their next ledger was skipped and is before `fetch_history_from`.

**The test.** `indexes_wait_for_no_history_that_never_comes`.

**The cost.** They then forget the ledgers before the gap, as a budget allows.
