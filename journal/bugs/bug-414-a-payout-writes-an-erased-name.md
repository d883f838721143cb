# Bug 414: an erased payer's payout wrote its name back

**Found by** an independent test of payouts.

**How it showed.** Hundreds more rows were paid after the erasure, each with the payer's name.

**The cause.** The job had the rows in memory, and each row is a new order with new details.

**The fix.** An erasure first cancels the customer's payouts, and waits until no row is under way.

**What it costs.** The erasure gets `try_later` while a row is pending.

**The test** is "are not written by the rows of a payout, which is cancelled", in `tests/gateway/lost_or_erased.test.js`.
