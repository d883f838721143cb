# Bug 76: requests, handoffs and reads of history escaped their budgets

## How it showed

All of these were found by reading.

## The cause

1. A body left the budget for uploads once it was read, though an edit or a queued payment kept it. A binary submission was not charged to its client's half.
2. Two clients could take a half each of every budget, and leave a third nothing.
3. The handoffs of a firm's own nodes were free, so one leaked watcher's key could fill its validators' threads.
4. One thread served all history, and waited for as long as the archive hung.

## The mend

1. A body, and every payment that is decoded from it, holds both budgets until it is dropped.
2. Among three clients or more, the last quarter of the requests, the bodies, the long replies and the queue of payments is kept for those who hold no more than an equal part of it.
3. Each such node may hand over 16,000 plain payments a second, and its bad signatures are treated as in [bug 79](bug-79-floods-and-forgeries.md).
4. What may need the archive goes to a second thread.

## The tests

`a_body_counts_against_its_clients_half_for_as_long_as_any_of_it_is_kept`, `clients_that_take_all_they_can_leave_the_last_one_its_part`,
`the_handoffs_of_our_own_firm_have_a_limit_too` and `a_request_that_waits_for_the_archive_holds_up_none_that_does_not`.
The queue of payments came later, with `clients_that_queue_all_they_can_leave_the_last_one_its_part_even_for_retries`. That test, and the one of handoffs, failed when their
rules were taken out.

## What it cost

One more thread. A payment in JSON is parsed twice. A watcher that takes over 16,000 payments a second for one validator has the rest dropped there, and sends them again.
Retries within a client's kept part are no longer refused when the queue is half full.

## Old ledgers on the thread that votes

At first a member could still have old seals read on the replica's thread, 300 times a second for a firm. Six more messages did the same with headers and certificates:
`WantSeal`, `Waiting`, `WantCertificates`, `WantCommits`, `WantSnapshots`, and `Closed` with an old tip.

The router now puts off any of these that names a ledger over 256 behind the tip. A thread of its own, the `recaller`, reads the records, with peers taking turns, and
the message comes back with them (`replica/src/recall.rs`). It is then handled as before, so the replica still does all signing and sending.

`a_peer_cannot_have_old_seals_read_on_the_replicas_thread` failed before, and passes. The tests of `old_ledgers_are_read_elsewhere.rs` go through the router, and also want the answers.

It cost one more thread, and a turn's delay for those answers. Of one peer's requests, 64 may wait, and any more are lost.

The last 256 ledgers are still read in place, since they were just written and the system has them in memory. A `WantCommits` about an earlier map has that map worked out there,
from a list in memory. A receipt that one of the node's own clients asks for also reads seals there, within that client's budget.

## What an attack on that mend found

- `WantCommits` still had up to 16 values read on the replica's thread, and `WantLaterEdits` up to 63 edits. Both are now recalled.
- `Closed` costs no token, and its recall came before the charge for comparing tips. So a peer could have four times as many old headers read as before. The recall now costs one.

The three new tests in `old_ledgers_are_read_elsewhere.rs` failed without these rules, and the three older ones fail if nothing is recalled.
