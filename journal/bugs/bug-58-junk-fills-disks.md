# Bug 58: nothing bounded how fast one lying firm could fill every disk

**The rate is bounded now. A firm that has nearly filled a disk gets only a trickle. That is [still open](#what-is-still-open).**

## How it showed

`max_firm_bytes` bounded a firm's bytes in one ledger, but dozens of ledgers can close in a second, and by default every node keeps them all.

## The cause

Every bound was for one ledger, or for memory. Reading the code showed four ways to the disk besides the ledgers that honest nodes lead:

- A batch goes into the log when it arrives. A liar can make its junk stale with a few empty batches, and send more, so no ledger need take any.
- A leader can have whatever it lists fetched, past every budget.
- A leader can pad its manifest with 8,192 stale entries.
- A firm can hand payments to the lane of every other validator.

## The fix

Each node keeps [three accounts for each firm](../../docs/internals/overload.md#each-firms-share-of-the-disk), which time pays off at `max_firm_bytes` a second. A firm that has overdrawn one waits.
No account decides whether a proposal is valid, so nodes need not agree on them, and a value that a quorum has voted for is always fetched. Honest lanes pace themselves, so that none of their batches is dropped.

| Instead | Why not |
| --- | --- |
| Honest leaders list only so many bytes a second of each firm | The liar still fills the ledgers that it leads |
| A rate in the charter and a bucket in the state, which decides whether a proposal is valid | It needs a new version of the protocol, and does not bound what reaches the log without a ledger |
| One account for each firm, and no vote for any proposal that overdraws it | A liar could empty its account at the followers alone, and so spoil every honest leader's round |
| A lower rate of its own, such as 1 MiB a second | One firm of a small network can send more than that honestly, and the charter would need a new field to allow it |

None of those was built. Our first try made a body wait even when its own last batch had overdrawn the account. Nodes then stored a leader's batches, and never voted for them.

## What a liar can still do

It can send as much as an honest firm may, since junk can consist of valid payments. That is 90 GB a day for each MiB of `max_firm_bytes`, and so a terabyte at the
default. Its manifests and its handoffs can each add as much at most. So the firms should set the ceiling to what the busiest of them needs, and still expel a liar. A node that
starts again gives every firm fresh credit.

## The tests

`quicker_ledgers_let_a_firm_store_no_more_junk_than_its_ceiling_in_a_second` in the simulator. In the replica: `a_liar_that_leads_every_slot_stores_only_a_ceiling_of_junk_in_a_second`,
`junk_that_no_ledger_takes_is_bounded_too`, `so_is_a_manifest_that_is_padded_with_stale_entries` and `another_firm_cannot_store_more_through_everyones_lanes_than_through_its_own`.
`a_liars_debt_holds_up_neither_an_honest_leader_nor_a_quorum`, `a_lane_waits_instead_of_sending_what_its_peers_would_drop` and the simulator's
`an_honest_firm_that_rushes_gets_its_whole_share_and_has_no_batch_dropped` guard the honest side.

An attack on the fix paused one or two of four validators for 7 s, cut one off, and delayed one by 3 s, while a firm sent 49% and 85% of the least `max_firm_bytes`.
Afterwards no payment was refused, ledgers took all that came, and no node fetched more than four batches.

## The cost

No format changed. A firm can send 95% of `max_firm_bytes` a second, which at the default is 59,000 plain payments, where quick ledgers used to allow more. The highest rate that we have measured, 192,000 a second, was 48,000 for each firm.
A firm whose own lanes have all failed can hand one validator that rate divided by the number of validators, once ten minutes' worth is used up. Among 130 validators that is 480 plain payments a second for each.
Speed was not measured. It adds a few look-ups for each batch.

## Leaving the end of the disk to the others

A liar that stayed under its ceiling still stopped every node that had no budget, if nobody acted in time. We had argued, as below, that no rule could mend that. But the argument is about a steady rate.
A node need not tell junk from payments to see whose bytes have filled its disk. So a firm that has stored eight times the room that is left now gets a 256th of its rates at that node.
Once such nodes are a blocking set, no quorum acknowledges its batches. While they are fewer, the network can do without them.

| Instead | Why not |
| --- | --- |
| A quota for each day | It holds back an honest firm although disks are empty, and only moves the day |
| Slow every firm as the room shrinks | The liar then stops everyone's payments |

Neither was built. `a_liar_that_keeps_under_its_ceiling_fills_no_disk` was expected to fail, and passes.
The cost is that an honest firm which has filled the disks is slowed too, to 240 payments a second at the default ceiling, where all nodes would have stopped a little later.

## What is still open

The trickle is 4 GB a day for each of the three accounts, so the firms must still expel the liar, though they now have days or weeks for it. `nor_does_the_trickle_that_it_is_left_with` is expected to fail. A node that starts again counts from nothing,
and lets the liar take most of what is left. What a liar hands to other firms' lanes counts against it only at the validator that takes it.

**Why no steady rate can mend it.** Junk can be valid payments among the liar's own addresses, which no node can tell from an honest firm's. Payments cost nothing, and a node must keep each that it has confirmed. So whatever rate honest firms are allowed
fills a disk of any size. A lower default would only move the day: to let one firm send the peak it must be 1.2 MB a second, which is 100 GB a day. It would also shrink that firm's share of each ledger, so we did not change it.

**What an operator can do.** The firms can keep `max_firm_bytes` low, and give only the large ones [their own ceilings](../own-ceilings.md). An archive and a budget bound the log, and the junk rules bound the unspent outputs. The archive still grows. The alert `TrellisDiskFilling` gives six hours' notice, and a liar can be expelled without its consent.
Fresh credit at a start is 2 s of the ceiling for a firm's lanes, which changes none of this.
