# Bug 611: an erased payer's payout ran for ever

**Who found it.** An independent test of payouts.

**How it showed.** A payer was erased before its payout had ended. The payout stayed `running`, and never paused or ended.

**The cause.** Its rows were erased too, and a job that found no rows ended in silence.

**The fix.** An erasure cancels the payer's open payouts. One that runs all the same, as after a retry of a completed one, is cancelled by its job.

**The cost.** None.

**The test.** `tests/gateway/stuck_payouts.test.js`.
