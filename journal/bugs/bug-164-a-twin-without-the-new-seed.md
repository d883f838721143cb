# Bug 164: a twin without the new seed skipped its firm's own records

**Mended** before any release had it.

**The problem.** In the first campaign on accounts, a firm changed its seed under load. Its books then had 52 alarms, and nine remittances were booked to the suspense
customer in place of their senders and payees. Keys whose records were skipped had no answer, so they could have paid again.

**The cause.** Posting stopped for a missing seed only at the ledger that replaced the account's key. Two gateways share a database, and whichever has a ledger first posts it.
One had read the new seed and posted that ledger. The other never met it, could not open the appends after it, and took them for a thief's.
Every test of a change of seed had one gateway for each database.

**The mend.** Posting a ledger needs the seed of every key that the account has during it, the one in force included. The twin then stops, reads the next seed's file, and goes on.
The test is in `stolen_keys_stop_no_posting`, and fails without that rule.
