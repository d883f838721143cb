# Bug 29: `resume` took the wait on trust, and restored books told old events as new

**How it showed.** By reading. Books could resume while a payment of the lost ones was still under way. And a firm that does not screen got
a first `review.allowed` for a credit that it had paid out long ago.

**The cause.** The books kept no time with an alarm, and a review did not say that it came of a restore.

**The fix.** The books note when they came into doubt, and `resume` waits for a ledger that closed a payment's lifetime and 5 s later. It
also needs every firm's books to have caught up. A review of a credit that was found again has `found_again: true`.

**Tests.** `restored_books_do_not_resume_while_a_payment_of_the_lost_ones_could_still_be_applied` and
`the_review_of_a_credit_that_restored_books_find_again_says_so`. Both were seen to fail with the fix taken out.

**What it cost.** `resume` takes up to 80 s by default, and needs a running gateway.

**That left blocks and `gateway.toml` to the operator's word.** Now a *fingerprint* of 24 bytes stands for all blocks and limits, and for the
tokens, rules and partners' names (`books/fingerprint.rs`). Each gateway keeps it in a file beside `last_ledger_file`, and each payment of the
beacon carries it, encrypted. Books that meet a newer one raise an alarm, and `resume` refuses until theirs is the same. An operator who means
them to differ, as when revoking a token during the incident, says `--changed-on-purpose`. Carrying the changes themselves was set aside: a
reference has room for about three, so a bulk change would take many ledgers.

**Its tests.** `a_block_outlasts_a_restore_although_the_operator_forgets_to_set_it_again` was expected to fail, and passes unchanged. Two tests
in `predecessors.test.js` cover an image with a beacon, and a revoked token on PostgreSQL.

**What that cost.** A few small statements for each change of controls, one query twice a second, and 32 bytes on the beacon's payments.
Migration 0080. The refusal does not say which customer differs.

**An attack on that** found that each change made restored books newer than any fingerprint. An operator who began on a new machine and set one of
two blocks again could thus resume without the other, although a twin with the right fingerprint had started meanwhile. Under an alarm the version now
only counts up, and it follows the clock again from `resume` on. `a_twins_fingerprint_counts_although_blocks_were_set_again_before_it_started` failed before and passes now.

**What is left.** Each has a test in `what_a_backup_lacks_is_noticed.rs` that is expected to fail.

- With no beacon, images of all the gateways' machines put back every copy of the fingerprint. Books that lost a block and books that lost
  none are then the same bytes before the same ledger, so no check can tell them apart. A twin's file counts only if that twin is started before `resume`.
- An older `gateway.toml` beside books that have lost nothing looks like an operator's edit, and is put in force.
- A remittance whose announcement is lost is still told again as a deposit, under its old `webhook-id`. The ledger has only the announcement's
  hash, so the payee's firm cannot mend this alone. The sender's firm could announce it again if it kept the terms and was asked, which needs a new
  message between partners. That was not built. `a_remittance_that_came_since_the_backup_is_still_a_remittance` is expected to fail.
