# Bug 1001: a restored payout never had its rows screened

**Found by** an independent test of a recorded cluster.

**How it showed.** A backup had a payout's rows, but not the requests of their reviews. The payout stayed `running`, and showed no loss.

**The cause.** Only the same request or a `resume` put those requests back.

**The fix.** The reviewer has the payout send any row whose review has lost its request.

**What it costs.** Nothing.

**The test** is in `tests/gateway/stuck_payouts.test.js`, and names this bug.
