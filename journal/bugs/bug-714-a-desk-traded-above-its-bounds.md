# Bug 714: a desk traded above its bounds

**Found by** an independent test of payouts, merchants and the treasury.

**How it showed.** It took twice `approval_above`, and gave its own firm's customer 90% of its money.

**Cause.** Only what it gave was compared with the threshold, and the bound of a half was a part of partners' shares.

**Fix.** The gate checks both sides, and the half, for every trade.

**Cost.** A firm's own customers can no longer take more than half of its desk in one trade.

**Test.** That of [bug 527](bug-527-a-short-desk-was-blamed-on-the-payer.md).
