# Bug 1124: an erasure cancelled payouts for a token that may not

**Found by** reading the mend of bug 414.

**How it showed.** A token with only the scope `erase` cancelled a payroll by erasing its payer.

**The cause.** The erasure cancelled them under its own scope.

**The fix.** While the customer has a payout that has not ended, an erasure also needs `pay` or `review`. Otherwise it does nothing, and names the payout.

**What it costs.** Such a token must wait, or ask a colleague.

**The test** is "is not cancelled by an erasure whose token could not cancel it", in `tests/gateway/stuck_payouts.test.js`.
