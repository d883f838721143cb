# Bug 79: floods and bad signatures stayed within the limits (mended in part)

## How it showed

One firm's badly signed relayed statements brought the p99 to 27 s on busy machines. Four firms' badly signed handoffs took 0.9 s of a validator's thread each
second. A firm whose lane was left out for bad signatures went on leading.

## The cause

A check that fails cost its sender no more than one that passes, and in a handoff a tenth of its real price. Limits were by node, and a firm may have eight.

## The mend

- After three bad statements or seals of one signer from one peer, no more of that pair are checked for 10 s. A fine on the peer would have been simpler, but honest
  nodes relay a liar's own statements unchecked, so a liar could have had its relays fined.
- A handoff is checked in groups of 256 signatures, up to the first bad group. After three, its sender's handoffs are ignored for 10 s.
- All the nodes of a firm get 1,500 tokens a second together: 1,000 in equal parts, and 500 in common.
- A peer that has overrun its limit has nothing relayed for it for 4 s.
- Nodes advise against a firm's leaders while one of its lanes is left out for bad signatures.

## A bug that this mend caused

The bucket that a large firm's nodes have in common kept no reserve. Work that third parties cause, such as a liar's subscriptions, could empty it, and leave an honest node
of a firm of eight 125 tokens for its own messages in place of 500. It now keeps the same reserve as a peer's own bucket. The test is
`third_parties_leave_a_node_of_a_large_firm_as_much_for_itself_as_any_other`, which failed before.

## The tests

The tests of `bad_signatures_cost_little`, and `payments_are_prompt_on_busy_machines_while_one_firm_floods_within_its_limits`, failed before and pass. `context/tests.rs` and
`context/rate_limits.rs` test the accounts. `nor_do_such_liars_get_more_relayed_at_the_shipped_pace` failed without the rule on relays.

`a_batch_that_was_voted_for_is_kept_until_its_slot_is_over` needs a liar that leads while its lane is left out. Its plan now has a margin at which no advice counts. Its
assertions and seeds are the same. A second reader found it as strict, since it still asserts that the liar's value is the one agreed.

## What it cost

The nodes of a firm with more than three cannot all use their whole limits at once. No format changed.

## What failed

Banning a pair at its first forgery lost a good seal that followed a bad one. Giving a firm with a bad lane the usual 1,024 ledgers without a turn kept it among
those passed over long after its lane was back. Existing tests caught both.

Refusing only a flooder's new subscriptions saved nothing, since it had subscribed before it overran its limit. They now end when it does.

## Still open

Nothing was run at full size, where a flood gave a p99 of 9 s and a collapse that outlasted it. A firm can still spend its 1,500 tokens on signatures that are good, and
handoffs are still checked on the replica's thread.

That leaves the first case as bad as it was. If the firm's nodes relay each other's statements, well signed, the p99 on the same busy machines is 27.5 s.
`payments_are_prompt_on_busy_machines_while_one_firm_floods_with_good_signatures` is expected to fail. By reading, forged batches, forged seals that contradict one that
the node holds, and forged statements of the node itself also escape the ban, and cost a token each. So a rule for each kind will not do: the limits would have to
shrink when a node's processor is short. That was not tried.
