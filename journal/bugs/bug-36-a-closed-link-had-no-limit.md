# Bug 36: what a closed link had sent was checked for free

## How it showed

Once a second, a member sent 3.4 MB of badly signed handoffs and closed its link. A validator closed no ledger for 1.9, 2.0, 3.8 and then 5.8 s.

## The cause

The end of a link overtakes its lane's messages in the inbox. It removed the peer's bucket, and a key with no bucket was not limited. Each new
link also had a new bucket, a new share of the inbox and a new rate of reading, and cleared its peer's name as a flooder.

## The mend

All four belong to the peer's key now, and outlast its links. Only the node's own key is exempt. A bucket is forgotten once it is full again, and
a share of the inbox once its key has left the map. What a closed link had sent is still handled, as far as its sender can pay.

## The tests

`a_closed_link_keeps_its_rate_limit` is the first case. It passed with this mend alone, before that of bug 79, which would now hide the fault from it. So
`neither_the_end_of_a_link_nor_a_new_one_lifts_a_rate_limit` and `a_new_link_brings_no_new_share_of_the_inbox` test the budgets themselves.
Each failed when a second reader let a new link bring a new budget.

## What it cost

A peer that restarts with an empty bucket waits up to 4 s for a full one. No format changed.
