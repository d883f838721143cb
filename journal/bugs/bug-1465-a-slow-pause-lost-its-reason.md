# Bug 1465: a payout that was slow to pause lost its reason

**Who found it.** A run of the tests on an overloaded machine.

**How it showed.** A payout paused because a partner turned its rows away, and had no `delays` to say so.

**The cause,** by the code. The pause began a new job with no delays. If the payout was still `pausing` at the next renewal of its lease, those replaced the saved ones.

**The fix.** A payout that is stopping keeps the delays of its last job.

**The test.** "pauses, and says why" in `tests/gateway/stuck_payouts.test.js`. It showed this once, and does so only if a ledger is slow at that moment.
