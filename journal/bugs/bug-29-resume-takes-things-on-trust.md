# Bug 29: `resume` took the wait on trust, and restored books told old events as new

**Ended** by [the switch to accounts](../the-switch-to-accounts.md). The rest of this entry is about the gateway before that.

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

## A remittance that was told again as a deposit

**The cause.** The announcement was lost with the books, and the ledger has only its hash.

**The fix.** The sender's firm keeps the terms that it announced. Before books in doubt post a credit that has such a reference and no announcement, they ask all partners for it (`recall.rs`).
The reference is a hash of the terms and the sender's name, so no partner can claim another's payment. The credit is then entered and told as it was the first time. One that no partner owns to is a deposit
with `may_be_remittance: true`. A new type of event was set aside, since a back end that did not know it would miss the money.

**Tests.** `a_remittance_that_came_since_the_backup_is_still_a_remittance` was expected to fail. It now has a sender's terms, and keeps its assertion. `restored books get a remittance's terms back from its sender, and say so if they cannot`,
in `restores.test.js`, runs two firms.

**What it cost.** A new request between partners, and the terms once more with each remittance that is sent, without the details. One more query for each posting that has a reference of 16 bytes. While books are in doubt,
a partner can hold up a posting for 15 s, and all partners learn which such payments went to the firm's customers. Migration 0101. None of this was measured under load.

**A reading of that** found that the hash does not show that the announcement was ever accepted. A partner could have paid one that was declined, or paid another customer, and turned that deposit into a remittance at the next restore.
An acceptance now has a *receipt*, a tag under the payee's firm's seed over the reference and the customer, and a recall counts only with it. `what_was_not_accepted_cannot_be_recalled_…` has the case. It fails with the receipt's check taken out.

**An attack on that** found that only a partner that failed was left alone. One that answered "none" after 14 s, and paid a customer a cent with such a reference in each ledger, could keep the books from ever catching up, and so from resuming.
What an empty answer takes beyond half a second now adds up, and at 15 s counts as a failure. `a_partner_that_answers_just_in_time_…` shows that for the rule alone, and fails without it. No slow partner was run.
The cost is that an honest partner that is so slow is skipped for a minute at a time, and its remittances in that time are only marked.

The outside trial `partner-recall` showed that a partner which paid first and announced afterwards got a receipt too. A receipt now also covers the books' ledger at the time, and counts only for a payment in a later one.
That costs one more query for each acceptance.

**On PostgreSQL that left a gap.** An announcement can be committed while its payment is being posted, after the posting has read the announcements. The receipt then had the ledger before. Now a posting first writes its last ledger to
a sequence, which others see before it commits, and a receipt has that ledger. So no acceptance waits for a posting. An honest sender pays after its receipt, and so in a ledger that had not closed by then.
`a receipt that is given during a posting counts for no payment of that posting`, in `restores.test.js`, holds a posting at its last table while a partner announces. It reads the receipt, and does not play the restore. It fails without the fix.

**An attack on that** found three more ways to the same wrong answer. Each has a test in `remittances_keep_their_kind.rs` that fails without its fix.

| A partner | The fix |
| --- | --- |
| Pays, announces, and has the reference paid again, by any key. The copy was recalled, and the posting then matched the first payment | A recall counts only for a payment by the announced payer, and only for that payer's first with the reference |
| Pays an announcement twice, and after the restore owns only to the second payment | The same |
| Announces the same terms again after the payee's phone number has changed hands. It got a receipt for the new holder, while the books kept the old one | That is declined |

Together they cost one statement for each posting on PostgreSQL, and an index of the credits that are marked. Migration 0131.
A second attack, by reading, tried a first payment of the wrong amount, one from before the backup, one that waits as a bulk deposit, and a posting that fails after it has set the sequence. None makes a remittance of a deposit.

**Its limits.** A refund, a remittance that 0.1.0 sent or accepted, one whose sender is down or was restored too, and one that only a rescan finds are marked, and not recalled. Nobody asks again later.

## An older `gateway.toml` beside whole books

**The fix.** An edit adds something new or takes something away, while an older file brings something back. The books keep a digest of each token, partner and set of rules that they have seen, and raise an alarm if one returns (`books/grants.rs`).
`an_older_gateway_toml_beside_whole_books_brings_back_no_revoked_token` was expected to fail, and passes unchanged.

**What it cost.** Going back to earlier rules or an earlier partner on purpose needs `resume`. So does a twin that restarts before it has the new file. A file from before the upgrade is not recognised.

**An attack on that** found that under the alarm the returned token kept its other scopes, so it could move a phone number, lift a block or set the desk's rates. It is now refused until `resume`, and a file that brings something back
withdraws nothing until then. The alarm names the time, so that `resume` accepts no later start unseen. `a_token_that_came_back_counts_only_if_…` and a test in `predecessors.test.js` failed before and pass now. A gateway that started with such a file makes one more query for each request.

It also found that a block which was set while a gateway waited for its twin made the books' fingerprint newer than that twin's, as one under an alarm once did. `a_twins_fingerprint_counts_although_a_gateway_that_was_unsure_…` failed before and passes now.

**A second reading** of the receipts, the grants and the partners' rests, in which nothing was run, found no wrong answer. An honest sender pays only after its receipt, so the ledger in that receipt is always before the payment's.
It found two small things, which are not mended, since neither breaks a promise. The guide says that the log has every request of a token, and what happens to a slow partner. A token that is refused until `resume` still has its attempts written to the audit log, bodies included, and marked as failed. And an honest partner whose empty answers take over half a second
is also left alone, for a minute, once the excess adds up to 15 s. Its lost remittances in the ledgers that are posted meanwhile are marked `may_be_remittance`, and not recalled.

## What is left, and why

With no beacon, images of all the gateways' machines put back every copy of the fingerprint. Take a history in which a customer was blocked after the images were made, and one in which nothing happened. A block moves no money, so both
leave the same bytes before the same ledger, and `resume` does the same in both. It must let the second go on, so it cannot stop the first. A twin's file counts only if that twin is started before `resume`.
Only a store outside the machines mends that, and the beacon is one. [Bug 24](bug-24-a-restored-image-pays-again.md) says why it is not required. `an_image_without_a_beacon_does_not_resume_without_a_block_that_it_lost` is expected to fail.

## The end of it

`resume` is gone. Blocks, limits, tokens and rules are records in the account's log, which no restore puts back. [Another entry](../migrating-to-accounts.md) says how an older `gateway.toml` is told from an edit.
