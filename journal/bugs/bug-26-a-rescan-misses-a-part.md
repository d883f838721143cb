# Bug 26: a rescan missed the part of a payment that went to a new address

**Ended** by [the switch to accounts](../the-switch-to-accounts.md). The rest of this entry is about the gateway before that.

**How it showed.** `a_rescan_credits_both_parts_of_a_payment_to_an_old_and_a_new_address` found a balance of 11, and not 211.

**The cause.** A rescan took any entry for a payment as proof that the books had all of its outputs.

**The fix.** When a customer moves to a new seed, the books note their ledger on the address that it leaves. An output at the next address
in that ledger or an earlier one was missed, whatever else was entered, and the entry is made anew. The rescan then moves the note back, so
that a second finds nothing.

**Tests.** That test failed before and passes now. `a_second_rescan_credits_no_part_of_a_payment_again` is new.

**What it cost.** A column in migration 0070. It does not help for a change of seed that the books made before the upgrade.
That breaks no promise of this version: only books that 0.1.0 had already put wrong are left so, and reconciliation shows it.

## The part was then reported twice

The corrected entry was reported again with its whole amount, under another `webhook-id`. The guide tells a back end to go by that id, even after a restore, so it heard of 10 and of 210, where 210 had come.

**The fix.** A payment to several addresses of one customer is reported once for each address, with that part's amount. The first part has the id that books without the later seeds give it, and the others have their seed in theirs.
So all books give the same events. The history still has one entry. Leaving the amount out of the id was set aside: a back end that had heard only of the 10 would have dropped the correction as a copy.

**The test.** `a_payment_to_an_old_and_a_new_address_is_reported_once_by_books_that_learn_the_seed_late` failed before, and passes.

**What it cost.** Such events share a `cursor`.

**An attack on that** paid three addresses at once, the third in another asset. The rescan made both entries anew, and reported the one to which it added nothing whole, after its parts: 3,420 for 3,210. Such an entry is no longer reported.
`a_rescan_for_a_third_address_reports_the_parts_at_the_other_two_no_second_time` failed before, and passes.

## `review.allowed` had one id for all parts

If the first part was allowed before the books had the seed, a back end took the event for the corrected credit for a copy, and never paid out the rest.

**The fix.** A review keeps the parts of its credit, and allowing it gives one event for each, with that part's amount. The first has the id of a whole credit. The others have their seed in the id, and in the new field `part`
of the entry, so that a back end can pair them with the `….received` events (`posting/parts.rs`). A rescan adds to the parts that the review had.

Writing that showed that a rescan also made anew an entry in another asset, to which it added nothing. That put a review which had been allowed back to `held`. Such an entry is now left as it is.

**Tests.** `each_part_is_received_and_allowed_once_whenever_the_books_learn_its_seed` plays twelve histories with three addresses. It and `a_rescan_leaves_alone_the_credit_to_which_it_adds_nothing` fail without the fix.

## Version 0.1.0 had reported it whole

Books from a backup of that version then reported the parts under new ids. They cannot go by the ledger at which the firm upgraded, since that was lost with the later books, and no header names a version.

**The fix.** They go by the seeds, which they must have in order to see the parts at all. `trellis key new` and `trellis gateway init` now *stamp* a seed: its last 4 bytes are a hash of the other 28.
The addresses under all seeds before the first stamped one count as one part, which has the amount and the id that 0.1.0 gave it. So both versions tell the same of any payment that both can see, and it does not matter which of them posted it.
The stamp is in the seed itself, and so outlasts any copy and any wrapping. The table `seeds` repeats it, for a twin that lacks the file.

**Tests.** `nor_do_restored_books_report_again_such_a_payment_that_version_0_1_0_reported` was expected to fail. Its seed is now an unstamped one, as in 0.1.0, and it passes. `both_versions_tell_…` adds the reviews, and lost books that
were upgraded after the backup. Both fail without the fix. `a_stamped_seed_and_any_after_it_have_parts_of_their_own` mixes the two kinds.

**What it cost.** Keys from those two commands have 224 random bits, and not 256. Breaking Ed25519 takes about 2^128 steps either way. Migration 0130, and one more query for a posting that pays an address under a later seed.
A firm from 0.1.0 must make its next seed with this version's `trellis key new`, once all its gateways are upgraded. Under unstamped seeds, the first mend above no longer helps books that lack the file. That is the case below.
Nor does the stamp help if a gateway of 0.1.0 was given a stamped seed, or for what an unreleased build between the two mends told in parts.

## Books that lacked an unstamped seed told too much

Books are restored from before a change to an unstamped seed, and a gateway starts without that seed's file, against the first step of the guide. A payment gave 10 to the old address and 200 to the new one, and the lost books reported 210.
The restored ones reported 10, and their rescan 200. We had argued that they must report the 10, since to them it is an ordinary deposit. An attack on that argument found that they need not report it *yet*.

**The fix.** Books in doubt, whose first seed has no stamp, withhold the `….received` of a credit if its payment gave more of that asset to anyone but its signers. They send it when they resume, or within a minute of
becoming sure without an alarm. A change of seed is followed by sweeps, and books that have seen one of those do not resume until they have the seed and have rescanned. That rescan replaces the withheld event with one for the whole credit.
No credit is allowed under an alarm, so the one `review.allowed` is for the whole credit too.

**Tests.** `books_that_find_a_seed_of_version_0_1_0_before_they_resume_report_nothing_twice` plays eight histories. It and the two tests `a_withheld_event_…` fail without the fix. A run by hand, with real processes on PostgreSQL, a real sweep and `resume`, also gave one event of 210.

**What it cost.** At a firm from 0.1.0, the webhook of such a deposit, as of one in another firm's payroll, waits for as long as an alarm stands. The balance and the history do not wait, and no remittance or transfer has that shape.

**What held,** by reading: a rescan's parts for a credit that had no review, a twin that lacks a seed's file, and the ids of credits to one address, which are those of 0.1.0.

**An attack on that** found that a posting asked only at its start whether the books were in doubt. Books on a restored machine, which caught up on the payment and on the sweep that raised their first alarm in one posting,
still told of 10 and then of 200. The posting now decides when it writes. `nor_do_books_that_learn_of_their_restore_from_a_sweep_in_the_same_posting` failed before, and passes.
By reading, no event is lost or withheld for ever: a rescan writes back those that it does not replace, in the same transaction, and every gateway releases them within a minute once there is no doubt, however the alarms went.

## What is left, and why

The same books *resume* without the file, or nothing has told them that they were restored by the time they post the payment (bug 24). To resume so, they must have seen no sweep to that seed, or be told `--stolen` falsely.

- **They must then report the 10.** They see the same bytes as books whose firm never changed its seed, and whose customer got 10 in a payment that gave 200 to a stranger. Those must report it in the end.
- **They cannot use the id of the 210.** That id is a hash over 210, and the ordinary deposit needs the id over 10 that 0.1.0 gave it, or every restore would repeat every deposit.
- **So the back end has then heard of 220,** and no further event with a positive amount makes that right.
- **For `review.allowed`, no event at all does.** 0.1.0 left the amount out of that id. A back end holds it with 210 if the lost books allowed the credit, and with 10 if they did not. It has the same ids in both histories, and the books
  are the same too, so whatever they send adds the same to both sums. The books choose to add nothing, so that no cash is paid twice.

A retraction, with a negative amount, would mend the sum of the `….received` events alone. It was not built: a back end that does not expect one would pay out on the event that it retracts, and the reviews would stay wrong.
`books_that_lacked_a_seed_of_version_0_1_0_report_nothing_twice` is expected to fail. The balance and the history are right.
