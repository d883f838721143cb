# Bugs found by the simulator, and by reading beside it

Each has a named test in `crates/sim/tests/sim`. A seed repeats its failure only on the commit before the fix.

| What it was | Found by | Test |
| --- | --- | --- |
| A validator that is its own quorum, with ledgers back to back, closed ledgers for ever within one turn. It synced and sent nothing, and its memory grew. A slot is now due no sooner than 10 ms after the last. | Seeds 41, 46 and 78 hung, in the first hundred ever run | `a_validator_that_is_its_own_quorum_ends_its_turns_with_ledgers_back_to_back` |
| A node asked for a missing proposal those who had voted for it, including ones that it heard only through a relay, over links that looked up but carried nothing. Slots took up to 8 s. It now asks those that it hears. | Seed 79: no fresh payment within the bound | None of its own: the next fix made the case rare |
| Relays carried statements and seals, but no batches or proposals, and only toward the node that asked. A validator with few links voted well, while its lane starved. | Seeds 627 and 1040 | `the_lane_of_a_validator_with_one_link_left_reaches_the_next_few_ledgers` |
| Nodes that need each other, and fell more than three ledgers behind together, never came back. No seals could prove history to any of them, and the bodies that they needed to go slot by slot had left their peers' memory. They now fetch a slot's body from history, and ask for its seals at once. | Seed 2018: three of eight nodes stayed at ledger 10 while the rest reached 420 | `nodes_that_need_each_other_catch_up_together` |
| A node refused payments when three ledgers behind, however fresh its tip. Where ledgers come faster than a round trip, a distant node refused them for ever. | Seed 3863 | `a_watcher_that_is_several_ledgers_of_distance_away_still_takes_payments` |
| Relaying was free for the source and cost the relay its credit with each receiver. Once relays went both ways, a liar could have had every honest node pass its flood to every other, until they dropped each other's batches. The source now pays. | Reading the fix for the starved lane | `a_flood_is_not_multiplied_by_the_relays_that_its_sender_asks_for` |
| A relay could pass on only the seals that it held, and it takes none for ledgers far behind its tip. Two lagging nodes that needed each other, and had no link, waited for ever. The relay now asks for the seal. | Seed 3735 | `nodes_that_need_each_other_catch_up_together_also_through_relays` |
| Two lagging nodes needed each other, but those ahead could not block one of them, so it asked for each slot's seals only once the slot was overdue. The pair closed a ledger every 2 s while the rest closed one a second. Any quorum that is ahead now makes it ask at once. | Seed 4965 | `a_node_that_those_ahead_cannot_block_does_not_hold_back_one_that_needs_it` |
| Replay takes results on trust, and a node counted its own seal toward the proof. With a slice of itself and liars, it would have applied results that no honest node had checked. The other sealers must now be a quorum without it. | Reading | `a_node_does_not_complete_a_quorum_of_forgers_with_its_own_seal` |
| A node that was a ledger or two behind asked for the decided body only from its peers' memory. If they had restarted, it was in their history alone, and with too few seals left to prove history the node waited for ever. It now asks history too. | 56 of the 63 stalls in 54,800 seeds ended with a node in this state; 100817 is one | `a_decided_body_is_found_though_all_who_hold_it_have_restarted` |
| A node that heard some of those ahead only through a relay never asked for history, since its links showed no blocking set ahead and each slot did finish. It went slot by slot, more slowly than the others. It now counts relayed statements, and asks at once for every slot that it has missed. | Seeds 114224, 119227, 120523, 124414 and 145426 | `a_node_with_one_link_left_gets_level_with_ledgers_that_close_faster_than_it_can_ask_for_each` |
| A relay passed on held seals only for ledgers that it had closed. When it was itself waiting for the asker to accept a commit, the asker never saw the seal that would have made it do so. | Seed 121504 | `a_relay_passes_on_the_seal_of_one_who_has_left_the_slot_that_it_is_still_in` |
| One peer gave 64 ledgers a round trip, which is fewer than can close in a long one. It now gives 256. | Seed 152672 | `a_distant_watcher_with_one_peer_fetches_history_faster_than_it_grows` |
| A watcher gave up on a validator whose handoff took more than two ledgers, even on its only one, and then turned everyone away for six. On slow links it confirmed nothing. The last validator now gets six. | Seeds 8315 and 10001 | `a_watcher_does_not_give_up_on_its_only_validator_for_being_far_away` |
| A lane learns two ledgers late that it is back in. Its watcher knew at once, and what it handed over was dropped without a word. Handoffs are now taken regardless. | An older test, once bans became short | `a_watchers_payments_are_not_lost_in_a_lane_that_has_yet_to_learn_that_it_is_back` |
| A validator that became a watcher stopped testifying, and stopped sealing the ledgers of its time as a validator. A node that was still at the old map, and needed it there, could neither start nor get past that map, for good. Watchers now testify, and seal when asked; it counts only under a map in which they are validators. | Seeds 1074563, 1081875 and 1084248 | `a_validator_that_became_a_watcher_still_testifies_and_seals_for_those_who_needed_it` |
| Relays carried nothing for such a watcher, since under their own map it is no validator. | Reading the fix above | `what_such_a_watcher_says_is_relayed` |
| Nodes that need each other spent all their credit on asking for each missed slot, and caught up more slowly than ledgers closed back to back. They now go in [lockstep](../lockstep.md). | Seed 1064293, which passed the limit on messages | `nodes_that_need_each_other_get_level_with_ledgers_back_to_back` |
| Lockstep kept a partly cut-off node's slots from ever being overdue, so it never asked for relays, and lagged by a second and a half for good. | Draws bent toward edits and ledgers back to back: 1 of 12,000 | `a_node_in_lockstep_still_asks_for_relays` |
| A firm that was its own quorum closed ledgers faster than firms that need each other can exchange one statement. Those ahead now [make way](../lockstep.md#those-ahead-make-way). | The same draws: 2 of 12,000 | `a_quorum_that_is_close_together_does_not_outrun_firms_that_need_each_other` |
| A node whose only relay needed it had no peer ahead, so it never took itself for left behind, and waited 2 s in every slot. Those ahead did not make way, since they could not see it lag. | The same draws again: 2 of 12,000 | `a_node_keeps_up_through_a_relay_that_needs_it` |
| A watcher took its only validator for absent when that trailed by two ledgers, even of 67 ms each, and turned every client away for good. It now makes do with one that is up to 2 s behind. | Draws bent toward ledgers back to back and cut links: 1 of 20,000 | `a_watcher_makes_do_with_a_validator_that_trails_it_by_a_few_short_ledgers` |
| A node proved a liar's true headers, and from then on said nothing in its slot. Its only honest peer was no further, so no body ever came. A replay that starves now falls back on lockstep, whose bodies are relayed. | Draws bent toward the lopsided graph and cut links | `a_node_that_has_proved_headers_does_not_wait_for_bodies_that_only_a_liar_could_send` |
| After a restart a leader stood by its earlier proposal, also when a torn write had kept that and lost its batch. A validator with no other leader never proposed again. | Seed 8007611 | `a_leader_does_not_stand_by_a_proposal_whose_batch_was_torn_off` |
| A watcher never handed a payment to its only validator twice. One lost handoff cost six ledgers of waiting, and six of turning every client away. It now tries three times. | No failure: the slowest recoveries, up to 69 s of the 120 allowed (seed 2008901) | `a_watcher_hands_a_lost_payment_to_its_only_validator_again` |

## Once the simulator went by the gate

All but the last four were hidden by cases that it used to write off. These seeds came from draws that were still being built, so no commit repeats them.

| What it was | Found by | Test |
| --- | --- | --- |
| Peers relayed a node's last statement only if its link was silent. A node that has lost its disk answers on its link, and says nothing in the slot. What it had accepted was all that some others lacked, and they waited for ever. A node now also asks for the statements of those who no longer repeat them. | 1 seed of 4,000 | `the_last_statement_of_a_linked_node_that_lost_its_disk_is_relayed` |
| An override of amnesia began the slot afresh. Peers ignore a statement that is behind one that they hold, so the override did nothing if the node had already voted in the stuck slot. It now goes on from the newest statement that peers have shown it. | 3 of the first 12 failures that were read | `a_node_whose_amnesia_is_overridden_goes_on_from_what_its_peers_remember_of_it` |
| One liar's claim to be ahead kept a node from naming the slot to override. A blocking set that has accepted nothing in the slot now outweighs it. | 3 seeds of 2,000 | `a_liar_that_claims_to_be_ahead_does_not_keep_a_needed_node_from_naming_its_override` |
| With two of three, one node closed a slot with the help of a second, which then died. The third was not blocked by the first alone, and tried its own value for ever. A leader that has closed the slot now names its value. | 1 seed of 3,000 | `two_of_three_go_on_when_the_third_dies_having_closed_a_ledger_with_only_one_of_them` |
| A liar that satisfied the quorum set of a node that everyone needs claimed to have externalized a value with no body. That node believed it, everyone followed, and the slot could never close. Such a node now counts no quorum that lacks its own word. | 3 seeds of 2,000 | `a_liar_that_alone_satisfies_a_needed_node_cannot_make_it_decide_a_made_up_value` |
| Two prepared ballots imply that all below them are prepared, whatever the value. One honest node's implication and one liar's claim made a blocking set, so everyone accepted, and then confirmed, a value with no body. Every later leader named it, and nobody could vote to commit it. An implication now counts only for a value whose body the node holds. | 1 seed of 3,000 | `a_value_that_nobody_holds_is_never_accepted_by_implication`, in `scp` |
| With several slots open, a relay that had closed a slot dropped any statement for it that was not its node's newest. Two nodes with no link, each lacking the other's acceptance, stayed one window behind for ever. A waiting node now repeats its statements to such a relay, which passes them on. | 9 seeds of 3,000 | `relays_that_are_a_window_ahead_still_pass_on_statements_of_the_slots_that_they_have_closed` |
| With many slow slots open, the oldest is always seconds past its due time. A node that heard part of its slice only through relays took that for a stall, and refused every payment while ledgers kept closing. Lateness now counts from the last ledger too, and relayed statements count as heard. | 1 seed of 2,000 | `a_node_whose_overlapping_slots_are_slow_but_keep_closing_takes_payments` |
| A liar's statement for the highest slot number was taken for news and then not kept, as a sum saturated. Relays passed it round and round, which used up what they may send for a node, and that node never heard its quorum. | Seed 301307 just before `8ef7da0` | `a_statement_for_the_highest_slot_number_is_kept_like_any_other`, in `replica` |

## With overlapping slots, ticks and a detector that never stands down

| What it was | Found by | Test |
| --- | --- | --- |
| A wiped node passed over its only live peer, for headers that no seals could prove. So it asked only dead peers for the genesis, and never got far enough to name its override. That fault now counts only when headers are wanted. | 1109197 at `9ba9e5d` | `a_peer_whose_headers_cannot_be_proved_is_still_asked_for_the_genesis` |
| An override ended a node's amnesia in a slot that the others then closed. The later slot that its operator gave next vouched for nothing, as that took amnesia. | 1109333 at `9ba9e5d` | `a_later_slot_can_be_given_to_a_node_whose_first_override_was_too_early` |
| A lock rested on votes that overridden nodes had forgotten. `03fa209` mended that, for [another seed](../proving-history.md). | 1109770 and 1120537 at `9ba9e5d` | In `restart_and_roles`, in `scp` |
| At most half the validators are passed over as leaders. With half of them lying, honest leaders' penalties for spoiled rounds grew longest, so the liars' were lifted, and eleven ledgers in a row were their empty ones. Equivocators are now let off last. | 1 seed, on a draft of piggybacking | `an_equivocator_is_not_let_off_to_make_room_for_leaders_whose_turns_it_spoiled` |
| On links too slow for the first ballot, every slot crept up to a long enough timeout, 100 ms a round. The second ballot now gets five times the delay to the nearest quorum. With default timeouts, 600 ms links and one of them cut, a slot takes 7 s where it took 17. Learning from how long slots take was rejected, since liars can lengthen those. | 3014767, 3015602, 3015715 and 3015882 at `c9732c0` | `ballots_soon_get_the_time_that_slow_links_need` |
| Behind cut links, nodes differed about leaders and each slot took nine seconds. In each they called themselves stalled after six, so no client ever saw its payment confirmed. They now allow twice the slowest recent slot. | 4204990 and 4600296 at `d6dba67` | `a_node_whose_every_slot_is_slow_lets_its_clients_wait` |
| A survivor was locked through a node that died unheard. As leader it waited for other locks to show, and the rest, who knew of no prepared ballot, never waited for it. After the first leaders, everyone now does. Seeds 304950 and 305107 before `8ef7da0` looked the same, but were not run again. | 3021433 at `c9732c0` | `after_the_first_leaders_one_that_waits_is_followed_though_we_know_of_no_lock`, in `scp` |
| With two of three, each survivor was locked on another value, and the statement that would have released the earlier lock had died with the third. Journaling the statements behind each lock would not survive a second lost disk. So the later lock is [believed](../../docs/internals/progress.md) where its holders could fork the network anyway. | 4803741 at `d6dba67` | `a_lone_survivors_later_lock_releases_ours_only_where_it_could_fork_the_network_anyway`, in `scp` |
| A quorum closed a slot under wrong clocks, and neither blocked nor satisfied a node that everyone later needed. That node held the value for too early, for good. | 3200875 at `ef770e2` | `a_value_is_backed_by_a_quorum_that_is_not_ours`, in `scp` |
| Two restarted laggards needed each other, and a node that had sealed the ledgers they missed and then left. Without its response to their handshakes neither could vote. Its seal now stands in for that, in the slot that it closed. | 3300733 at `e5ac4e4` | `restarted_nodes_that_need_each_other_get_as_far_as_a_departed_node_has_sealed` |
| A liar made a node accept a made-up value. Its firm edited the liar out, but only the old quorum set could outweigh that acceptance. | 4901883 at `d6dba67` | `a_firm_that_edits_out_a_liar_gets_past_the_value_that_the_liar_made_it_accept` |
| A liar that completed a node's quorum asked for every round, and spoiled each. The node gave up and entered the next without end, **within one turn**. It now cuts one round short at a time. | 70041719 and 70407936 hung, at `cabd869` | `a_liar_that_spoils_every_round_at_once_cannot_keep_the_rules_running`, in `scp` |
| Two more stalls of lone survivors: the later lock was an EXTERNALIZE, or the lock was an early vote for a value from under wrong clocks. | 70244276 and 70128670 at `cabd869` | `a_lone_survivor_that_has_externalized_releases_our_lock_too`, `a_lone_survivors_nomination_vouches_for_the_value_of_its_early_vote`, in `scp` |
| After a restart, peers forgot who had just left the map, and refused a retired key the body of its last ledger. Its successor needed its seal on that. They now read the old map back, which costs a pass over the headers since the last snapshot. | 70363443 at `cabd869` | `a_retired_validator_can_fetch_its_last_ledger_from_peers_that_have_restarted` |
| Liars that blocked everyone had the largest number decided as a close time, and the next could not rise. No node now takes a body with a time in the upper half of the range. Such liars can still stall the slot, as with any made-up value. | 70486243 at `cabd869` | None of its own |
| A statement that was held to share a packet left after a newer one, or ahead of an older one of the same turn. Peers ignore the older, so it did no harm. | 4904761, and 103 on `meridian.toml`, at `d6dba67`; 3303609 at `e5ac4e4`; 13 seeds at `cabd869` | `a_held_statement_never_leaves_after_a_newer_one_that_went_to_everyone_at_once`, in `replica` |

## A second reading, by someone who wrote none of it

It covered overlapping slots, the early vote, the fence, snapshots, motions and restarts. It found no fork, lost payment or wrong final answer.

| What it was | Test |
| --- | --- |
| During a restart any one survivor blocks the rest. One that lied could bind them to a value with no body, have one confirmed as prepared, or bind each half to a different value. The votes were in their journals, so no second plan could end the halt. It could also put the close time a year ahead. Nodes now doubt blocking sets until the restart is in force. | `a_second_plan_gets_past_whatever_a_lying_survivor_said_under_the_first` |
| A second plan got the serial of the first, and operators were told to delete the first. A slot that was locked on a batch which carried it could then never close. A second plan now outranks the first, which stays installed. | The same test, and `drawn_restarts_with_a_survivor_to_spare_get_past_a_liar`, keep both plans; the deletion itself has none |
| A node judged whether an installed restart counts by the margin at its start. One that replayed from before the margin was lowered stopped short of the restart, until its process was started again. | `an_empty_disk_crosses_a_restart_that_followed_a_lowering_of_the_margin` |
| A leader could send its outline again with other short ids, and each time got 32 more batches past every budget of the pool. It now gets one outline in a slot. | `a_leader_cannot_go_on_adding_batches_to_its_outline`, in `replica` |
| A poll of the trusted peers that had been answered ran on to its timeout, of up to 3 s, and noticed no cut meanwhile. The outside check saw a wait of 4.5 s at a validator that was unheard twice in a row. Such a poll now ends at once. | `a_cut_that_follows_an_answered_poll_is_found_within_three_seconds`, in `replica` |

## With certified ballots

The scenarios are in `recovery_is_not_held_up`. Each failed before its mend.

| What it was | Found by | Test |
| --- | --- | --- |
| On a thin link, answers took longer than their timeouts, and a node with one peer asked again at once, since it had nobody else. The link filled with copies. Each single ledger that an open slot had asked for also cancelled a request for hundreds, which was sent again: 13 times in half a second. At 1 Mbit/s, a watcher that had been away for 10 s was 7,600 ledgers behind five minutes later. A peer that is asked during its penalty now has until that ends, and a single ledger leaves a longer request open. That watcher is back in 35 s. | Seed 31102085 at `0df8e56`, which [still fails](#still-open) | `a_watcher_on_a_thin_link_catches_up_instead_of_asking_again_and_again` |
| A node with amnesia needed a liar's height, and the liar inflated it, but kept voting. No slot was stuck, so the node never asked for an override. Restarted nodes that needed one of the two never served. The node now also asks when the handshake has lacked only its own word for ten seconds. The liar now keeps to its story, or asking again would have hidden this. | Seed 2012 at `49bc788` | `a_node_asks_for_an_override_though_a_liar_keeps_the_ledgers_closing` |
| That height stood for ever, also once the lying had stopped. A height that no tip is near is now asked for again, and the lowest sure one counts. The liar could have given that at first, so the fence is as safe. | Reading the last | `an_inflated_height_holds_a_node_up_only_while_it_is_repeated`, in `replica` |

## Alarms that were the simulator's own fault

- With ledger time far ahead of the clocks, its fresh payment expired a whole lifetime after the newest ledger. A watcher that was always one ledger behind
  found it too early (seeds 304671, 1177755 and 4003104). The expiry is now reckoned from the asked node's own last ledger.
- It took an old disk for exposed when a peer showed a forgotten statement that the node had since signed again, bit for bit (a `Consistency` alarm).
  The node's journal held that statement, so it was no news to it.
- It looked in a journal for a vote that was 35 slots old. The node was its own quorum and had no links, so the simulator had seen none of its later
  votes (seed 1009886, a `Durability` alarm). Only slots that are `MAX_WINDOW` behind the journal's newest are now let go.
- Its fresh payments lived for half the charter's lifetime, 2.5 s at the least, and were resent at the moment at which the last
  one expired. With 3-second slots every try missed (seed 273). They now get the whole lifetime, and a drawn pause.
- It demanded that every intact validator show the stage `voting`. One that nobody needs, and that is many ledgers of distance
  from a validator that is its own quorum, is always catching up (seed 20696). Where two ledgers or more close within a round
  trip, it now only has to be free to vote, and at most six round trips behind. It must still serve new ledgers and confirm payments.
- It charged a new process for the syncs of all the failed starts before it. After 638 of those on a full disk, the first turn
  took two minutes (seed 10244).
- It took an old disk for exposed when a peer showed a statement from under that disk's own fence (seed 326619, a `Consistency`
  alarm). The node had been put back twice, and had got over the first time. No peer held what it had said since, so nothing
  could tell it of the second. That is the old disk that `docs/safety.md` counts as a liar.
- One liar added to the close time of a proposal that it relayed, which another liar had set to the largest number (seed 8003272 at
  `09121d3`, a panic in the liar's own code).
- Once an edit had left nobody intertwined, its books stood still, so it never saw the run reach its planned height. Healthy nodes closed 1,143
  ledgers, and a flooder's own messages, 77% of all, passed the limit (seed 20059413 at `0583d8a`). Such a run now ends at its planned height
  too. Someone else read the trace and the change: as strict for every promise, though those runs had drawn faults for longer by accident.
  One stuck machine can still keep such a run going.
- A node closed a ledger that changed the map, and under the new map was misled and halted, all in one turn. A halt lets out no effects, so the
  oracles judged it under the old map. They now read such a ledger from its log first. Two runs, both with more liars than the margin.
- Its first model of recovery let a node count itself beside any sealers, and protected one that needs only its own firm besides a whole quorum
  of liars. `docs/safety.md` promises neither.
- Its limit on messages counted the flooders' own, 60% of all, and had not grown when long runs went from 60 ledgers to 240 (seed 1000362 at `9ba9e5d`). Honest links carried
  20 messages a second. Honest senders now have the limit to themselves, for each 60 planned ledgers.
- It demanded skipped ledgers of a node that was expelled while it fetched them (seed 4205399 at `d6dba67`). A change of map now starts the healing over there too.
- It counted on the override of a node's amnesia to get another past an old map, and then did not give it (seed 70321262 at `cabd869`).
  The first mend gave overrides that nobody needed, and was taken back, so seed 31070247 at `0df8e56` met it again. A validator closed the ledger that expelled it, and lost
  its disk, and no peer had kept its acceptance or its seal. A node whose every slice holds that validator cannot close the ledger, since nothing shows that a quorum of its own accepted.
  The expelled node did name its slot. It now gets that override, but only if the model says that others need it
  (`an_expelled_validator_with_amnesia_still_votes_others_past_its_last_ledger`). The simulator leaves it its links, though real peers that are past the change would shut it out.
- Its `Quorum` oracle did not know that a firm's newer set proves history (seeds 4900696 and 5001098 at `d6dba67`).

## A lone survivor that was a liar

Believing the last survivor of a quorum was itself wrong at first. Any quorum among the dropped-out nodes and the claimants would do, so a liar whose own set needs nobody passed for one, and could
bind a node to its value for good. The model check of the lopsided pair found it. The quorum must now hold a node that has dropped out.

## Still open

Seed 31102085 at `0df8e56` still fails with the mend above, though its watcher now reaches ledger 1,387 of 3,108 instead of 243. One validator closes 25 ledgers a second, and the link has 400 kbit/s. Live votes, which are of no use
to a node so far behind, take at least half of that. The rest carries about 12 ledgers of history a second. At 33 a second, a watcher needs about 800 kbit/s to come back. Sending no votes to a peer that is far behind has [since been built](../waste-on-thin-links.md).

In seed 91119265 at `435d607`, the network closes no ledger after the healing: four nodes of five are up and voting, and slot 8 is still being prepared in round 34. It was the one failure in 158,600 fresh seeds there, and has not been looked into.

## The campaign of 301,500 seeds

No run forked, lost a confirmed payment or gave a wrong answer. The slot's fuzzer also ran 100 million schedules at `18c1647`, from seed 200000000, with no fork and no wedge. But the campaign is **not clean**.

At `18c1647`, 14 of 109,500 seeds failed. Three were halts from [an order of leaders](../leaders-from-the-ledger.md#the-first-wasted-turns) that depended on each node's view, and three were the
oracle's own mistake. Both are mended in `13aff14`. At that commit, 14 of 192,000 seeds from 34000000 still made too little progress. They are sorted here by how the runs ended, and none has been traced.

| Seeds | How they ended |
| --- | --- |
| 34072512, 34046909 | No liar and no shortage. One node is ledgers behind, and the rest cannot go on without it. These look like true halts. Suspect first the rule that seals must contain a quorum |
| 34058089, 34066941 | With liars, a restarted node stays in its handshake while ledgers close |
| 34002861, 34004035, 34009145, 34034059, 34132727, 34146623 | On links of 400 or 800 kbit/s, a node is catching up but does not gain |
| 34023704, 34116857, 34029714 | A liar stuffs thin links, or small processors, with the largest batches |
| 34174837 | Two adaptive liars of seven, with ledgers closing slowly |

**The two halts had one cause: a node held a ledger, but no longer its proof.** In 34072512 the survivor decided and closed slot 6 in one turn, and its disk filled after the ledger was written and before the
vote journal was. In 34046909 it heard no seals for 24 ledgers, and the journal had dropped the certificate that the other node needed. Our guess, the rule on seals, was wrong for both. We could have synced the journal
before each ledger, and searched harder for old seals, which is a rule for each. Instead the commit certificate is now part of the ledger's record in the log, at about 2 KB a ledger on `meridian.toml`.
That also removes an assumption from the argument for progress.

The guess was right for 34058089. A watcher held a commit certificate and the seals of four honest firms, but those were no quorum without a liar that had left. The rule asked for a quorum's seals only to keep out
a restart's survivors, and a certificate of the old quorums does that as well. In 34066941 a node needed an override but never asked for one: its wait began anew whenever it fell four ledgers behind, and they closed every 30 ms.

In 34174837 the liars were simply down. Two restarted nodes counted each firm that they had never measured as 0 ms away, so their timeouts were far too short, and they left each round before the others' votes came.
Only firms that answer now count. In a scenario of the same shape, five ledgers took 96 s before and take 14.5 s.

The longer record changed the course of every simulated run, and eight scenarios failed. One showed a real weakness. With one broken link among three firms, neither end heard a quorum vote under the other's lead,
so each waited two seconds for a relay, and lost its turns: in all of 16 seeds somebody was passed over. A node now asks for relays as soon as the voters that it is linked to hold no quorum without it, and nobody is.

Seed 1972 was of the fourth kind. Nodes that were behind asked for the same large ledger every 2 s, though each copy took several times that, and the copies filled their peers' uplinks for minutes. They now ask
an eighth as often once their waits have stopped growing (`51c7bf5`). That seed passes, but any change makes a seed another run, and others of its kind still failed with a first form of this mend. Our first form also
skipped some early requests, and failed two scenarios. A node cannot tell whether an answer is still on its way, so the sender now queues no second copy instead.
[`waste-on-thin-links.md`](../waste-on-thin-links.md) has that, and what became of the seeds of the third and fourth rows.

## The campaign of 336,200 seeds

No run forked, lost a confirmed payment or gave a wrong answer. But the campaign is **not clean**, and it spans two commits. In the simulator they differ only in the order in which a lane packs lost payments again.

| Commit | Seeds | Failed |
| --- | --- | --- |
| `90190b1f` | 59,200 from 36200000, and 83,100 from 36500000 | 36539149, 36562087 |
| `cf37d7d6` | 193,900 from 37000000 | 37082285, 37101585, 37135086, 37137363 |
| `cf37d7d6` | 200 from 38000000 on `meridian.toml`: 8,078 ledgers, 4,194 faults | None |

None of the six is mended, and neither the simulator nor its oracles were changed.

- **A watcher on a link of 400 kbit/s does not gain on a lone validator,** which closes up to 33 empty ledgers a second (36539149, 37082285, 37101585, 37137363). Only the first was traced. It is
  [the known case](../waste-on-thin-links.md#still-open), in which the simulator takes each message through the uplink and then the downlink. The node could do better too: it fetches each header twice, alone and with its body.
- **Ledgers close only every 17 to 30 s,** and payments expire first (36562087). Two of seven validators are down, so all the rest are needed, and one of those reaches two others only through relays. Its timeouts are much shorter
  than theirs, so it leaves each round early until they have doubled. The run's margin on timeouts is 1 ms, and not the shipped one. Doubling by the round would help, but [liars can raise that](../after-a-shortage.md).
- **An honest validator gave two statements the same serial number** (37135086). Two flipped bits struck the same sector in both copies of its journal's last write, which then looked torn. By the trace, no peer had received the lost statement.
  The two do not contradict each other, but they could have. [The safety argument](../../docs/safety.md) counts such a node as a liar. The oracle excuses it only when a blank stretch has taken both copies.

Shortly before, 77,000 seeds on the nodes of `16b38c0` had three failures of progress. Two were that watcher (35448701, 35470335). In 35439353 a node with amnesia needed the documented override, which the simulator's operator did not give.

A seed takes about 0.45 core-seconds with a profile-guided build, so the million that a release calls for take four hours on 32 cores. They have not been run.
