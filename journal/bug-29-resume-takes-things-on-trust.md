# Bug 29: `resume` took the wait on trust, and restored books told old events as new

**How it showed.** By reading. Books could resume while a payment of the lost ones was still under way. And a firm that does not screen got
a first `review.allowed` for a credit that it had paid out long ago.

**The cause.** The books kept no time with an alarm, and a review did not say that it came of a restore.

**The fix.** The books note when they came into doubt, and `resume` waits for a ledger that closed a payment's lifetime and 5 s later. It
also needs every firm's books to have caught up. A review of a credit that was found again has `found_again: true`.

**Tests.** `restored_books_do_not_resume_while_a_payment_of_the_lost_ones_could_still_be_applied` and
`the_review_of_a_credit_that_restored_books_find_again_says_so`. Both were seen to fail with the fix taken out.

**What it cost.** `resume` takes up to 80 s by default, and needs a running gateway.

**What is left.** That blocks were set again, and that `gateway.toml` is the newest, are still the operator's word: nothing outside the
backup holds them. `a_block_outlasts_a_restore_although_the_operator_forgets_to_set_it_again` is expected to fail. Keeping the changes
themselves in the beacon's payments was not tried. A remittance whose announcement is lost is still told again as a deposit, under its old
`webhook-id`.
