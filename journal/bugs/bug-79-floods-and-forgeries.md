# Bug 79: floods and bad signatures stayed within the limits

**Ended by [one scheduler](../one-scheduler.md),** which replaced most of the rules below. Both tests that were expected to fail now pass.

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

## Good signatures, and the other forgeries

That left the first case as bad as it was, if the firm's nodes relayed each other's statements, well signed: the p99 was 27.5 s. Forged batches, forged seals that contradict
true ones, forged statements of the node itself and forged responses to a start each gave 18 s, which is as much as their tests can show.

A busy node needs its honest relays most, so their limits do not shrink. Instead it bounds what honest nodes hardly cause.

- **Checks that fail.** The rule of three now also covers batches, proposals, certificates, evidence and proofs of a fork. What the node has asked for is exempt, since a
  liar could otherwise have every honest holder of its batches banned. A proof of a fork is checked only if its supposed signers would be enough.
- **Checks that pass.** A node is *busy* while its turns begin 1 ms late on average. It then checks five of one signer's relayed statements and batches in a slot, or ten in a second. They count against
  the signer, who alone can make fresh ones, and only once they are found good. It takes no relayed batch unasked from a lane that it hears itself.
- **Checks that only a start needs,** of its own statements and of responses, cost 15 more tokens on a busy node that has started.

`payments_are_prompt_on_busy_machines_while_one_firm_floods_with_good_signatures` now gives 1.8 to 2.3 s for three seeds, and five tests `payments_are_prompt_on_busy_machines_beside_…`
of those other floods gave 1.4 to 1.9 s. Each failed without its rule. The ban on forwarded batches has no test of its own. A flood of forged forwarded batches did no harm before either. One of a firm's own empty batches does none now, and has a test.

It costs a busy node behind a relay some fetches, if a lane cuts more than two batches in a slot. No format changed.

With eight checks in a slot the p99 was 3.2 to 4.2 s. An allowance alone left the flood of well-signed batches at 5.1 s, probably since each node took different ones.

## At full size

Before this second mend, one run each on one machine: six outer validators that flood, and then ten that rebuild, gave 3.0 s at worst. `peak-liars.toml` gave 5.9 s under bad payments and 5.6 s under the flood, much of
it by [bug 104](bug-104-a-lost-handoff-was-noticed-late.md). `peak-rebuilds.toml` gave 9.0 s in its last phase, in which a firm floods, five validators rebuild and three firms are cut off. There many nodes' turns took over 0.75 s,
and two of the firms that were cut off had been leading.

At `eb416b00`, again one run each, `peak-rebuilds.toml` gave 2.5 s at worst, and the flood with rebuilds 1.9 s. `peak-liars.toml` gave 1.9, 2.2 and 2.0 s, and then **6.6 s** under [its flood](#the-labs-flood).

## What an attack on that mend found

**A new bug: a liar could silence an honest signer.** A node that has just started has heard none of a signer's old statements, so each that a liar replayed was newer than the last, and used up the
signer's allowance. If the node was busy, and heard that signer only through relays, its votes in the open slots were dropped. Statements in other slots now leave 20 checks for those in the open ones, as batches do.
`a_liar_that_replays_old_statements_keeps_none_in_an_open_slot_from_a_busy_node` failed before.

**Small handoffs.** A firm could hand over well-signed payments that no ledger would take, a few signatures at a time. A fine for each would have struck the repeats of honest nodes too. Instead a busy node
judges another firm's payments first, and checks the signatures only of those that it could take on. It costs a busy node a second judgement of those.
`payments_are_prompt_on_busy_machines_beside_small_handoffs_that_are_well_signed` was expected to fail, and passes.
`a_busy_node_checks_only_those_of_another_firms_payments_that_it_could_take_on` failed before.

**Outlines.** A forged one was checked each time. The rule of three now covers them. That and the bans on proposals and certificates have tests now, which were not run without their rules.

Floods of `WantSeal` and of `RecoveryRequest`, each of which costs a signature, kept the p99 within 5 s. With every node made to count as busy, 200 of the simulator's
scenarios, and the 25 named for relays and lockstep, found nothing that failed for that reason.

## A flood of statements kept its relays

**How it showed.** `nor_is_a_flood_multiplied_at_the_shipped_pace` allows 30,000 more messages than in a calm run, and three seeds gave 29,937, 30,829 and 29,677.

**The cause.** They were relayed copies: some 23,700 statements, 5,500 seals and 900 proposals, for the liar's one subscription at each node. A peer that floods is meant to lose its subscription, but its own statements cost it nothing.

**The fix.** A peer's own new statements cost one token each from a slot's 17th round on. They are taken whether or not it can pay. Honest nodes that come to such rounds take seconds over each.
The same seeds now give 10,030, 10,640 and 9,804, and the test is unchanged.

## True seals on old ledgers

A forged tip makes a node collect the seals on that ledger, and a firm could then spend all its tokens on true ones, ledger after ledger. The p99 was 18.7 s.

Each peer now has a second bucket, of 25 tokens a second and 75 for a firm, for work that no slot waits for. On a busy node it pays for a tip that differs on an old ledger, and for each check of a seal on one,
unless catching up needs that ledger. A surcharge on the usual bucket would have let a client that asks for old receipts use up the tokens of honest relays.
`payments_are_prompt_on_busy_machines_beside_true_seals_on_old_ledgers` has lost its mark.

A busy node may now take longer over an old receipt or the proof of an old fork, if it needs more than 100 seals from one peer. A signer's own seal needs no check, and is not limited.

## The lab's flood

**What it cost.** We simulated `meridian.toml` with four top-tier firms that flood, on machines of 0.23 cores, and counted messages. The three nodes that we asked did not count a single liar as flooding. Each honest node sent the liars some
800 relayed statements and seals a second, mostly in packets of their own, and 50 replies from its history. That explains most of the 17 ms a second that the flood cost it, on top of 79 and with fewer ledgers.

**The causes.**

1. A `Waiting` about a slot that its sender has passed counted as a third party's work, since relays ask so for late seals. Such work is dropped before it can overrun the limit. The liars claim to have passed every slot,
   so they never overran it, and kept their subscriptions at every node.
2. A peer that did overrun its limit was still served up to that limit, and a request for history costs one token.
3. The budget for relays bounds copies, but what costs is packets. Twelve subscribers have twelve times as many.
4. Each hash in a request for batches cost a search of the last ledgers.

**The mends.**

1. A request for relays is always its sender's own. One that repeats itself within a second, in the same slots, costs three times as much.
2. A peer that floods pays 15 tokens of the small bucket for each request for data. An honest node that overruns its limit once loses 4 s of answers, in which its usual bucket fills. Reminders, pings and a start's questions are answered as before.
3. A busy node holds copies of statements and seals for 10 ms for each subscriber but one, and 100 ms at most.
4. One search serves for a whole request.

The three tests of `a_flood_gets_few_answers.rs` show the first two, and failed before. And `a_busy_node_relays_for_several_subscribers_in_few_packets` shows the third. The fourth has no test. No format changed.

**That was not enough.** One run at full size still gave 5.9 s, on a machine of which other work took four cores. The liars' nodes had still been sent much. Some had stopped voting, so their flood had
probably sunk below the limit. And their statements for impossible slots had been taken, dropped and taken again at every ledger, which cost each node a write of its journal each time, and all nodes 42,000 warnings.

So once a node has dropped such a statement, it takes no other of that key for 10 s, and a peer that sends one of its own meanwhile counts as flooding.
`a_peer_that_goes_on_signing_for_impossible_slots_floods_until_it_has_stopped` shows that. This catches only a liar as careless as the lab's. A careful one is held by the other rules, to its rate limit and the budget for relays.

**Measured** on 42 real nodes, of which 12 flood, with ledgers 400 ms apart and 300 payments a second. These are the ms of processor time a second that the flood added to the mean node's 47 to 64. The machine was loaded with other work, so they are rough.

| | An honest node | A liar |
| --- | --- | --- |
| `eb416b00`, four runs | 24, 40, 21, 16 | 45, 68, 44, 34 |
| With all these mends, two runs | 8, 20 | 10, 18 |

These are all the runs of `peak-liars.toml` since, at full size and 0.45 of its length. None had the machine to itself.

| Build | Seed | Cores that other work took | p99 by phase |
| --- | --- | --- | --- |
| Without the rule on impossible slots | 31337 | About 4 | 2.0, 1.4, 1.7, **5.9** |
| With it | 31338 | About 11 | 2.1, 1.6, **6.5**, **20.6** |
| With it | 31339 | About 4 | 2.1, 3.1, 3.7, 3.9 |

## What an attack on these mends found

**A slightly more careful liar was still dropped anew at every ledger.** Which slots are possible depends on the age of the tip, so a slot that is possible just before a ledger closes is impossible just after.
A liar that signed for those cost the same write and the same warning each time. For the 10 s, a key now gets no allowance for time, so it is dropped once in 10 s at most. It counts as flooding only for a slot that is impossible,
since the key may have leaked. `a_liar_that_signs_only_for_slots_that_are_just_possible_is_not_dropped_anew_at_every_ledger` counted 20 drops in 20 ledgers before.

**A node's clock alone could make it refuse true statements.** To drop one takes both the clock and the peers' silence about later ledgers, but the new rule asked only the clock. A laggard with a slow clock that had once dropped
an honest peer's statement refused that peer's next for 10 s, and took it for a flooder, even after it had learnt that it lags. To safety that is a lost message. The rule now asks both.
`a_node_with_a_slow_clock_takes_an_honest_peer_for_a_forger_only_until_it_knows_that_it_lags` failed before.

**What held.** A relay cannot have an honest key counted as a forger, since only statements that are checked, or that came on their signer's link, are held. In 92 of the simulator's scenarios of laggards, partitions, blackouts and wrong clocks, no
node counted as flooding. Nodes in lockstep, 600 or 1,500 ledgers behind and among up to 84, got level as fast as without these mends, and so did one with a single link among 40. In one of six runs of lockstep through a relay, an honest node did count as flooding for a few seconds, and the laggards still got level.
Those runs found [bug 112](bug-112-a-relays-reminders-hid-its-requests.md). The four tests of `a_flood_gets_few_answers.rs`, that of old seals and that of packets each fail with their mend taken out.

**What the runs at full size do not show.** The one that passed had the rule on impossible slots, which a liar avoids by not signing for them. It then keeps its relays if it stays within its rate limit.
The nearest measure of such a liar is the run without that rule, which failed, though it also paid for the writes of the journal.

**A second reading** of the two new rules, in which nothing was run, found no halt. A refusal does not renew the 10 s, touches only statements over eight windows past the tip, and ends once the node knows that it lags.
Each such statement now also costs the question whether the node is left behind. The runs at full size above were made before that.

## Why the runs at full size still failed

We traced runs of `peak-liars.toml` by each thread's processor time, by profiles, and by the nodes' traces of slow payments. When calm, the 137 nodes and their clients take about 26 of the machine's 32 cores,
so a few more decide a run. The disk's writes took 0.2 ms but for a few seconds, and were not the cause. There were four causes in honest nodes.

1. **Bad signatures spoiled everyone's groups.** A lane that is left out is still spot-checked, and those few batches went into the same groups as all others. Nearly every group then failed, was checked again in
   parts, and some parts one by one. Checks took 8 to 15 cores in place of 4, which was an overload, and its backlog lasted into the flood.
2. **The bad batches that had been put off were checked after all.** When a liar's lanes came back, about 15 s after it had stopped, leaders listed all that they had sent meanwhile. That took up to 4 cores for 8 s in the middle of the
   next phase, stalled ledgers for 3 s, and put the lanes out again.
3. **Packers held handoffs back.** While a busy firm's lanes are out, its payments go to a few validators nearby, whose windows go by their own small traffic. After one slow slot they waited there for 2 to 6 s. Their sender
   took them for lost, and handed them to the next firm, where the same happened.
4. **A flooder's reminders were read from the disk.** One that names an old slot has a window of ledgers read, and did not count as a request for data. That took 1.7 cores once there were over 256 ledgers.

**The mends,** in the same order. Each test failed with its mend taken out.

| Mend | Test |
| --- | --- |
| For an hour after a bad signature, the checker puts that lane's batches in a group of their own | `a_lane_with_bad_signatures_spoils_only_one_group_of_the_others` |
| A leader never lists a batch that came while its lane was out for bad signatures | `what_a_lane_sent_while_it_was_out_for_bad_signatures_is_not_listed_once_it_is_back` |
| A busy packer widens its window by twice what it takes on for another firm | `a_busy_packer_does_not_hold_another_firms_payments_to_the_window_of_its_own_few` |
| A peer that floods pays for reminders and requests for certificates about old slots as for other data | `a_peer_that_floods_has_only_a_trickle_of_its_reminders_about_old_slots_read` |

**The cost.** Another firm's valid payments can widen the window of a packer that is both busy and on a thin link, as far as that firm's rate limit goes. A laggard that is over 256 ledgers behind and overruns its limit has
under two reminders a second answered for 4 s. No format changed.

**The runs.** These are all that were made, on `meridian.toml` at 6,000 payments a second, with a tenth of the wallets and 0.45 of the length. Only the first had the machine to itself, and the count of other work leaves out other runs of the lab. Such work probably does more harm than its cores suggest, since the
scheduler gives each other terminal as much weight as the whole lab. A monitor of ours ran beside the second and third, and a profiler beside the third and all later ones.

| Build | Seed | Cores that other work took, mean | p99 by phase, s |
| --- | --- | --- | --- |
| `bba411b8` | Not kept | None | 1.9, 3.6, **5.4**, **18.2** |
| `bba411b8` | 401 | 1.0 | **7.3**, 2.2, **13.9**, **15.6** |
| `bba411b8` | 402 | 4.9 | **7.9**, 3.6, **11.8**, **8.7** |
| With the first mend | 411 | 4.6 | 3.5, 1.7, 4.9, **8.2** |
| With the first three | 413 | 6.3 | 2.6, 2.4, 3.9, 4.7 |
| With all four | 415 | 5.4 | 2.8, 4.2, 2.2, 2.7 |
| With all four | 417 | 3.3 | 1.8, 1.6, 2.8, 4.1 |

The first phase of 401 and 402 is not explained. Other work took 3 and 8 cores as it began, and many rounds failed. None of these mends is aimed at it.

**What is left in them.** The first bad signatures of a lane still spoil the groups that are under way, and a flood's first seconds still get their relays. Either can stall ledgers for 2 or 3 s, and every lane's window then
needs a few seconds to open again. From about a minute on, this virtual machine also spends 1 to 4 cores on fresh pages for the logs' cache.

**A calm network.** Three pairs of runs of `peak.toml` at 0.075 of its length gave a p99 of 2.2, 1.4 and 1.9 s at `eb416b00`, and 2.0, 2.5 and 2.9 s at `bba411b8`. But the calm first phase of `peak-blackout.toml` at `bba411b8` gave 1.1 and 1.5 s,
and 1.1 s is the best that `eb416b00` had given. We found no regression, though we did not run the two side by side again.

**An attack on those four mends** found no lost payment and no halt, but measured the first cost. In the simulator, on links of 4 Mbit/s, a liar handed 500 valid payments a second to a validator with 0.03 of a core.
About 6,000 piled up there, where 1,900 did without the widening, and the network's p99 was over 5 s for 16 s, where it was for 4 s. The median did not change. That is one seed.
`payments_are_prompt_beside_handoffs_to_a_packer_that_is_short_of_processors_and_bandwidth` stages such a case, and is expected to fail. With three seeds its p99 was 5.9 to 6.5 s, and 3,500 to 4,400 payments piled up.
Without the widening only 600 to 1,400 did, but the p99 was still 5.7 to 5.8 s, so undoing it would not pass that test. With no handoffs the p99 is 1.5 s.
The mend stays, since that takes a node that is short of both, and the runs at full size were better with it.

The rest was only read. Nobody can have an honest lane taken for a forger's, since a batch is checked only once its author's link or signature vouches for it. A batch that a leader will not list is still voted for and served,
and later batches do not need it. A laggard fetches history with other messages than reminders.

## Still open

A node must read a message before it can find it useless, and a link lets through 2,000 a second, or 64 MB on the lanes' channel. Nearly all that is left of the lab's flood is that. In one run, 1,900 useless messages a second of under 1 KB from each of a firm's nodes kept the p99 of the tests' small
machines within 5 s. But 30 MB a second from one firm do not. `payments_are_prompt_on_busy_machines_beside_ten_megabytes_a_second_of_useless_handoffs` is expected to fail.

Reading more slowly from a peer that floods was not tried. It would not pass that test, whose liars need not overrun their limit. Reading more slowly after any useless message would let a liar hold up the honest nodes that forward its batches.
And a firm may send `max_firm_bytes` a second in its own lanes, so no rule on links can help a machine that is too small for that.

By reading, a firm can also still spend its tokens on forged answers to our own requests, on forged words that a restart is installed, on sound handoffs that an overloaded node then refuses, and on
the true statements of honest nodes that do not reach us otherwise. One subscription in 20 s still gets it the budget for relays, and in a large network the copies of its own messages then take a packet each.
With one slot at a time there are no ticks, so a node never counts as busy.

## On a quiet machine

With all these mends and the machine to itself, `peak-liars.toml` gave 1.3, 1.9, 1.5 and 2.8 s at `768c0c41` (seed 501), and 1.1, 1.4, 1.4, 2.1 s at `5e851aa2` (seed 705).
At the first of those commits, `peak-rebuilds.toml` gave 1.4 s at worst (seed 503), and so did `peak-flood-rebuilds.toml` (seed 504).
