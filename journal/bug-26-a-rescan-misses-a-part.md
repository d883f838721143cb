# Bug 26: a rescan missed the part of a payment that went to a new address

**How it showed.** `a_rescan_credits_both_parts_of_a_payment_to_an_old_and_a_new_address` found a balance of 11, and not 211.

**The cause.** A rescan took any entry for a payment as proof that the books had all of its outputs.

**The fix.** When a customer moves to a new seed, the books note their ledger on the address that it leaves. An output at the next address
in that ledger or an earlier one was missed, whatever else was entered, and the entry is made anew. The rescan then moves the note back, so
that a second finds nothing.

**Tests.** That test failed before and passes now. `a_second_rescan_credits_no_part_of_a_payment_again` is new.

**What it cost.** A column in migration 0070. It does not help for a change of seed that the books made before the upgrade. The corrected
entry is reported again with its whole amount, under another `webhook-id`, so a back end must go by `customer` and `cursor`.
