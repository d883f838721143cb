# Bug 26: a rescan missed the part of a payment that went to a new address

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

## What is still open

If 0.1.0 reported such a payment whole, and books from before it are restored under this version, its parts come under new ids. `nor_do_restored_books_report_again_such_a_payment_that_version_0_1_0_reported` is expected to fail.

| Idea, none of which was built | Why it fails |
| --- | --- |
| Report it whole whenever the books see all of it | That is what 0.1.0 did. Books that lack the seed then report 10 and 200 after the 210 |
| Report it whole until books of 0.1.0 first resume | The lost books may have been upgraded after the backup, and have reported parts. The restored ones do not know at which ledger |

A second case was found by reading, and has no test. `review.allowed` has one id for a whole credit, so that restored books give the same. If the first part is allowed before the books have the seed, and the lost books never allowed it,
a back end takes the event for the corrected credit for a copy. The balance and the history are right.
