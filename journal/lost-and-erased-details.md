# Lost and erased details

**The problem.** One `None` meant that details were erased, that a restore had lost them, or that there were none. Lost details are put back on purpose, so erased ones came back too (bug 411). And lost ones passed for none (bugs 503 and 511).

A read now gives `Kept::Present`, `Lost` or `Erased`, which has no default.

## How a write knows of an erasure

| Option | Outcome |
| --- | --- |
| A flag on the customer | An id may get new details after an erasure |
| Each write names the ledger of its order | Most callers write before they look at the key, and a review or a payout records no ledger |
| Note each erased hash | Chosen. Whatever puts details back has the same hash, so no caller has to know |

Hashes miss two cases. A remittance may read a name before the erasure, and write it afterward with a new salt. So a row has the ledger at which it was read. And a restore may lose a row before its erasure is posted again.
So an erasure also notes the hashes in the customer's entries, payouts, refusals and orders' reviews, and a save ends at each ledger with an erasure. A trigger applies both rules, under a lock that it shares with erasures.

One case is left: a credit that is under way at an erasure, and then a restore from before its offer. Its sender gives the details back. A second erasure removes them.

It costs a row for each erased hash, three look-ups in small tables for each new row of details, and a pass over the reviews of orders in the save of an erasure. We did not time those.

## Whether a lost contact had a phone number

A `PUT` of only a name must leave a lost number lost. But for a customer who never had one, it must end the loss, since an import cannot say `null`. The ledger has only a hash, and a record has no room for more.

| Option | Outcome |
| --- | --- |
| Demand both fields | It breaks back ends that send their first request again, and imports |
| A salt that follows from the contact | Exact, but whoever has the seed could find an erased number by trying them all |
| Draw the salt until ten bits of the hash say which field is absent | Chosen. It tells nothing else, and takes 1,024 hashes on average. One in 1,024 hashes from 0.2.0 says so by chance, and is treated as before |
