# Bug 501: a daily limit was spent twice after midnight

**Who found it.** An independent test of a gateway's books.

**How it showed.** With a limit of 100, a customer's history had two payments of 100 at 00:00:01.

**The cause.** A payment counts toward the day of the ledger that it was decided from. The first was decided from yesterday's last ledger, and made in today's first.

**The fix.** An append that uses a daily limit expires with that day, so no later ledger takes it, and its requests are decided again. Waiting while the gateway's clock shows a later day would have missed an append that is signed just before midnight. Counting by the ledger that posts it would have changed what old records mean.

**The cost.** At midnight, the appends in flight that use a limit are signed again.

**The test.** `no_payment_is_made_on_one_day_out_of_the_limit_of_the_day_before` and `every_answer_was_true.rs`. Both fail without the rule.
