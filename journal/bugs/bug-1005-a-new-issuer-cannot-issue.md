# Bug 1005: `wallet issue` refuses a new issuer

**Open in part.**

**Who found it.** An independent check of clients' requests against the promises.

**How it shows.** An issuer that holds none of its new asset is told that it needs 0.01 of it.

**The cause.** An issue must spend some output. The wallet takes it from the order's asset, since each asset has its own baton.

**The attempt.** We let an issue spend the baton of another asset. A restored journal could then choose another asset than its lost issue did, and the two would not conflict. So that was dropped.
The refusal now names `trellis wallet draft`, which works.

**The test.** `tests/wallets/an_issuer_can_draft_under_a_least_amount.test.js` has one that is expected to fail.
