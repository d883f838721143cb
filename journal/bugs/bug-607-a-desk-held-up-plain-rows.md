# Bug 607: a desk that was down held up rows that did not need it

**Who found it.** An independent test of payouts.

**How it showed.** 300 rows that needed the desk came before 10 that did not. The 10 were not paid, and the delay named the payer's own firm.

**The cause.** Lanes went by the payee's firm alone, and a lane in trouble sends one row at a time.

**The fix.** A firm's rows with exchange have a lane of their own, which starts only when such a row is met. Its delay has `exchange: true`.

**The cost.** The rows of such a payout are read once more. Both lanes share the firm's window, so a desk that hangs can still delay plain rows by some 10 s at a time.

**The test.** `tests/gateway/stuck_payouts.test.js`, which failed before.
