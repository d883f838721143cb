# Bug 608: payouts to a firm that was down stopped all others

**Who found it.** An independent test of payouts.

**How it showed.** 1,024 payouts each had a row for a firm that was down. No later payout paid anything.

**The cause.** The runner took the oldest 1,024 that had work, and one that waits for a partner has work.

**The fix.** Payouts with no delay come first. Those with one take turns of 30 s at the places that are left.

**The cost.** A join in the runner's query.

**The test.** `tests/gateway/stuck_payouts.test.js`, which failed before.
