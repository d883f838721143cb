# Bug 888: a slow desk never traded a freezable asset

**Who found it.** An independent test of the fix for [bug 314](bug-314-a-frozen-customer-paid.md), which caused it.

**How it showed.** With 1 s to its node each way, a desk never gave a freezable asset. Each try got `partner_unavailable`.

**The cause.** Posting a ledger takes such a desk about three round trips, so its witness took longer than the 6 s that an offer waits. Each new offer then needed a witness of its own.

**The fix.** An offer that runs out before its authorization has left passes its stamp to the next offer of the same sums from the same firm. See `intake/late_trades.rs`. The transfer's id would not do, since each try has a new one.

A back end's request gets no such help. It would be refused by books that lack a deposit which was confirmed between two tries.

**The cost.** At such a desk, a remittance takes two tries.

**The test.** `tests/gateway/the_present.test.js`, which failed before.
