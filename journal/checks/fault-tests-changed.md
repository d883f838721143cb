# Fault tests that were changed

A fault test may be changed only for one as strict, and somebody who did not make the change must check that. This is the list.
The *shipped settings* are `ledger_ms = 0`, a window of 12 slots, the default timeouts and rests, and turns by the tick. Scenarios used to
start from 500 ms ledgers, one at a time. Three things follow from the change. An idle network rests, so a scenario that needs many empty
ledgers uses `never_resting` (on real processes, `ledger_ms = 1`), which changes nothing else. The node counts many limits in windows, so some
counts of ledgers became counts of windows. And a ledger no longer stands for a length of time, so some became times.

| Test | How it was changed | Why it is as strict | Checked by |
| --- | --- | --- | --- |
| Every scenario (`Plan::calm`) | It starts from the shipped settings. `play_at_both_paces` also plays the old ones. | No assertion changed, except in the rows below. | A reader who did not write it: as strict, but for the rows below. Only drawn runs still take a turn for each message. |
| Scenarios that use `overlapping` | Payments come every 20 ms at most. Without payments, the network does not rest. | Several slots stay open, as they did when nothing rested. | A reader who did not write it: as strict. |
| Drawn runs | Even seeds have the shipped settings, but may spread batches in a small network. Odd ones draw as before. | The faults and oracles are the same. Each seed is now another run. | A reader who did not write it: as strict in its oracles. Other windows and timeouts get half the runs that they had. |
| Drawn runs: liars (`1cc87c3`) | Liars go on through an override, and those that can block are drawn in 12% of runs again, not 8%. | It is the earlier form. The seed that failed, 851, is now another run, so its stall is not shown to be mended. | A reader who did not write it: the earlier form. The stall of seed 851 is still unexplained. |
| Drawn runs: messages (`a0763e3`) | One limit on all messages again, the liars' included, however long the run. | It is the earlier form. | A reader who did not write it: as strict. |
| Drawn runs: overrides (`94635bc`) | Only validators that must make progress get an override. | It is the earlier form. | A reader who did not write it: as strict. |
| `drawn_runs_hold` (`efc8eba`) | A disaster excuses a run from progress only if a disk was in fact lost in it. | The earlier form fails on seed 194, where a disaster leaves no quorum. It excused other losses of a disk as soon as the plan allowed for them. | A reader who did not write it: looser than the first form, which was wrong, since a disaster does lose disks. This is the narrowest right form that was found. |
| `halted_networks_restart` (`55637be`) | No extra payment is sent after the restart. Windows of 5 became 12. | It is the earlier form. | A reader who did not write it: as strict. |
| `an_equivocating_leader_is_outlived_and_caught` (`55637be`) | It gets no twenty extra ledgers. | It is the earlier form. | A reader who did not write it: it was the earlier form, and has been changed again (below). |
| `a_relay_passes_on_the_seal_…` (`ef3a36a`) | It plays both the earlier staging and the later one. | Progress is demanded of both. The earlier one no longer asserts that node 1 is stuck first, since a relay now frees it. | A reader who did not write it: as strict. |
| `nearly_all_plans_start_with_a_quorum_intact` | With more blocking liars 94.1% do, not 95%. It now wants its 3,800 among 4,100 plans, and both campaigns are a fortieth longer. | The campaigns have no fewer runs that demand progress. The share itself is lower. | A reader who did not write it: as strict in what it guards: 3,800 in 4,100 of 2,050 runs is the same 1,900. Both campaigns did grow. |
| `a_restarted_node_closes_a_ledger_…` | It waits for that ledger or a later one. | The node closes two in one turn. | A reader who did not write it: as strict. The node can close no later ledger without that one. |
| `a_node_that_lacks_a_batch_of_an_outline_…` | The node is deaf five times, not once. | No whole proposal may be sent in any of the five. A request for a batch is needed in only one. | A reader who did not write it: as strict. The ban is held five times, and the request only shows that the case arose. |
| `a_batch_that_was_voted_for_is_kept_…` | The power cut waits until the slot before has votes. | The assertions are the same. Otherwise that slot could take the batch. | A reader who did not write it: as strict. |
| `answers_stay_true` (two) | No rests. One waits a second after each ledger. | They last as long as before. | A reader who did not write it: as strict. |
| `cut_off_nodes_send_clients_away` (two on relays), `a_watcher_hands_a_lost_payment_…` | Eight ledgers became 24 s, and six became 6 s. | Those ledgers took that long. | A reader who did not write it: as strict. |
| `left_out_lanes_say_so`, `a_lane_that_lies_by_turns_…`, `a_lane_stays_out_…` | No rests, and every count of ledgers is now one of windows. | The node counts these in windows, and a window was one ledger. | A reader who did not write it: looser. A payment had 24 ledgers, and now has 13. The spells of `a_lane_that_lies_by_turns_…` were exact, and may be 11 ledgers longer. The exact form fails, with 29 for 24. |
| `an_expelled_firm_is_served_…`, `of_two_edits_safe_only_alone_…` | 20 and 12 ledgers became as many windows. | The same. | A reader who did not write it: as strict. |
| `every_node_in_turn_loses_its_disk`, `the_statements_of_retired_keys_…`, `an_edit_changes_whom_…`, `a_liar_cannot_pass_its_own_unsafe_edit_…` | They wait about a window longer. | A fence, or a change of the map, is a window ahead. | A reader who did not write it: as strict. |
| `empty_batches_cannot_crowd_a_manifest` | It watches two windows, not one ledger. | The bound holds for more proposals. | A reader who did not write it: as strict. |
| `firms_that_flood_edits_…` | Each round lasts 500 ms, and must close a ledger. | It had 700 ms to do so. | A reader who did not write it: as strict. |
| `snapshots_skip_only_time`, `a_node_that_has_proved_headers_…` | The node misses ten windows. In one it hears no headers until it has a snapshot, and rests last 500 ms. | It must be that far behind to take the path under test. | A reader who did not write it: as strict. One of them does not have the shipped rests. |
| `once_the_faults_are_over_…` | Ten windows may take a fifth longer than before the faults. | Twenty ledgers could take a fifth longer than the charter's pace. | A reader who did not write it: as strict. |
| `laggards_come_back`, `partitions_only_cost_time`, `known_forks_stop_a_node`, others on quick ledgers | Their own `ledger_ms` is gone, and they do not rest. | The assertions are the same. | A reader who did not write it: as strict, but the first test of `known_forks_stop_a_node` still has 500 ms ledgers, one at a time. |
| Real processes: the lab's faults and runs, the devnet's tests | They run the shipped settings. | The assertions are the same. | A reader who did not write it: as strict. |
| Real processes: members, disasters, the API | `ledger_ms` went from 200 or 100 to 1. | The assertions are the same, with the shipped window. | A reader who did not write it: as strict, but none of these rests, so no change of members or disaster meets a resting network on real processes. |
| The two tests of upgrades on real processes | The newer program is a stand-in (`one-protocol.md`). | The outdated program is now the shipped one itself. | A reader who did not write it: looser. The next version changes no rule, so they cannot show a rule that applies too early. |
| `nothing_that_an_older_program_cannot_read_…`, `no_ledger_carries_these_rules_…` | Deleted. | The versions that they were about are gone. | A reader who did not write it: looser. Nothing would notice if a later version sent its new messages too early. |
| `a_firm_that_is_cut_off_or_unheard_says_so_…` | After the cut, its new payments avoid the inputs of its own payment that is still pending. | Refusing such a rival is the right answer. The assertions are the same. | A reader who did not write it: as strict. |
| `left_out_lanes_say_so` | If a node has not had its turn 10 ms after a payment, the test waits for that turn. | It still judges the node's first answer. One turn in 176 came later. | A reader who did not write it: it was looser, since the answer could take two minutes. It must now come within 20 ms, where it once had 10. |
| The gateway's two `a_sender_does_not_sign_away_…` | The gateway used to refuse a desk's list of inputs. It now signs, and the tests assert that the ledger's own rule refuses the payment. | As strict about theft, and it also covers outputs that the books lack and a desk that claims the sender's address. The sender's money is now held until the expiry, which a silent desk could always cause. | a reader who did not write it |
| `a_desk_signs_only_the_quoted_trade`, `a_quote_and_an_output_each_serve_one_trade` | They take a lease first. | As strict. All eight cheats remain, with a ninth, and the honest trade is still signed, so no refusal comes of a missing lease. An extra input outside the desk's span is in `a_desk_does_not_sign_away_…`. | a reader who did not write it |
| `an_output_too_large_for_sql_…` | Replaced by `the_largest_amount_is_credited_…`. | It demands more, an exact credit, but had no single output of 2⁶⁴ − 1. That is back. | a reader who did not write it |
| The gateway's `faults.test.js` and `check.js`, without restores | Nodes and a partner lie too. Remittances through the lying desk do not count toward the 90% that must go through. | As strict. No excuse applies without a restore, the 90% is of the same remittances as before, and outputs are compared too. | a reader who did not write it |
| `check.js` within a restore's window | Forgotten payments were excused from some checks. | It was looser than a restore needs, and is now strict. It took the books' word for the other firm, let a payment's event come under two ids, excused lost events outside the window, and never checked a deposit's event against the ledger, which hid a trade's price reported as a deposit. | a reader who did not write it |
| The gateway's webhook receiver during restores | A remittance may be told again as a deposit, under the same id. | It was looser, since the excuse never ended. It now covers only the ledgers that the lost books had posted. The guide states this exception. | a reader who did not write it |
| The gateway's `api.test.js` | 401 and 403 have `retry: true`. The amount that is too large has 18 digits, not 17. `ledger_ms = 0` is left to the default. | As strict. The first is the new promise, and `unpaid` is asserted too. Seventeen digits now fit. | a reader who did not write it |
| The gateway's `operating.test.js` | After a restore it resumes before reconciliation must pass. | Stricter. Reconciliation must first fail, and the balances are asserted as before. | a reader who did not write it |
| `a_rescan_posts_what_was_missed_…` | If the books knew the customer when it spent, it expects two alarms, not one. | The change of the missed output now raises one too. The other assertions are the same. | A reader who did not write it: as strict. The count is still exact, and a new test demands the added alarm's effect. |
| `a_blackout_at_any_point_of_an_upgrade_…` | Its window went from 5 to 12, but its cuts still ended after 12 ledgers, before the upgrade. They now go on to 19. | They reach as far past the window as they did. | The reader found this and made the change. A second reader: as strict. The last cut is six ledgers past the window in both forms, though nothing asserts that it follows the upgrade. |
| Drawn runs: hardware | A quarter have processors and links that fill, and lose no single messages. | It is not: lost messages are drawn in a quarter fewer runs, and the campaigns are no longer for it. | A reader who did not write it: looser in coverage, and wider. |
| `drawn_amendments_keep_every_promise`, `as_many_as_the_network_can_bear_…` | The first no longer picks a version. In the second, even seeds have one slot at a time, as before. | The assertions are the same. | A reader who did not write it: as strict. |
| The halt `RestartNotInstalled` | The simulator allows it for a node that lacks the restart. | It first allowed it for any plan that anyone had installed, which hid a defect. A ledger must now have taken the restart. | The reader found this and made the change. A second reader: stricter. It no longer asks that somebody installed the restart, but the oracle on maps still demands that of any that comes into force. |
| The new tests of restarts with an outer firm or a low margin | They had windows of 5 and 1, and now have the shipped one. | The assertions are the same. | A second reader: as strict at the shipped window. Neither is played with a smaller one any more. |
| `trust_edits_under_load` | A second run has the shipped settings, and gives an edit 5 s. | Five ledgers lasted that long. A count is no measure where eleven slots are already open. The first run keeps its five ledgers. | A second reader: stricter, since the first run is unchanged. The second stops its clock at the ledger's close time, which is a slot before any node applies it. |
| `left_out_lanes_say_so` (`4468817`) | The first reader bounded the wait for an answer at 20 ms, and a payment at a window and one ledger. | Both bounds are lower than those that they replace. | A second reader: stricter than the form before. The ledgers are now those of the first form, and its 10 ms are still doubled. |
| The gateway's `check.js`, `restore.js` and `the_largest_amount_…` (`b5da3d0`) | The first reader made the changes of the rows above. | Each narrows an excuse, or adds a check. | A second reader: stricter. The new check of credits is seen to fail on a doctored record, but the narrower excuses are not. |
| `a_moved_archive_loses_nothing` (new) | It has `ledger_ms = 20`, and one payment at a time. | Its window is the shipped one, and it finds every confirmed payment again. | A reader who did not write it: sound, but the load is slight, and no node restarts while the archive is away. Only the store's own tests do that. |
| `starved_and_throttled_nodes_…`, `peak-starved.toml`, `peak-throttled.toml` (new) | Neither fault counts as an outage. | No earlier bound changed. | A reader who did not write it: sound. The test excuses its stall, and bounds neither messages nor the return of the p99. The workloads do, but `scripts/test` does not run them. |
| `p99_back_s` in the lab's workloads, and `collapses_are_seen` | Calm is the median of the first phase's p99s over each 5 s, and not its p99 as a whole. In the unit test, the fault now also catches the last calm second. | It is stricter. The old figure included payments that the fault had caught, so nearly any wait counted as back. | A reader who did not write it: stricter where a fault catches the calm's last second, but a median of p99s can also exceed the p99 of the whole. The reader made it the lower of the two. |
| Every run of the lab whose load shares cores with nodes | The load's threads are at most half of the cores. | It sends the same payments and retries, and a load that falls behind is still reported. With 24 cores or more, or with `--cores`, nothing changes. | A reader who did not write it: looser. The load had kept a stall going with its retries, and now has half the processors for them. Its lateness is only reported, and fails no run. |
| `every_payment_is_confirmed_after_a_shortage_…` (`71a68ea`) | The simulator's clients came to avoid a silent machine for 10 s, and to heed only the first "try later" of each try. | No assertion changed. | A reader who did not write it: it was looser, since clients kept away from the slowest machines. The reader turned that off for this test. Heeding one answer only brings retries sooner. |
| Every scenario, when headers were split into volumes (`6b23d0a`) | Simulated nodes keep the shipped size of a volume, and the store syncs its open index files even if they are unchanged. | Each scenario takes the course that it took before. | A reader who did not write it: as strict as before, but this was done because three scenarios failed on the other course. One of them fails on 6 of 120 seeds, and the other two are unexplained. |

## With the certified ballots

| Test | How it was changed | Why it is as strict | Checked by |
| --- | --- | --- | --- |
| The unit scenarios, the small network and the model check of `crates/scp` | Deleted with the rules that they tested. | They spoke of statements that no longer exist. The proof and the fuzzer for one slot take their place, and the known halts are scenarios on whole nodes (below). Until those two are in `scripts/test`, this is not as strict. | A reader who did not write it: the proof, the fuzzer and a scenario for each rule are now run. They were not compared with the deleted tests one by one. |
| The oracle on votes | A node's statements in a slot must differ in position. They once had to leave in that order, and to repeat an acceptance. | Statements are now of four kinds, each sent by itself, and `contradicts` covers two acceptances. The order is no longer checked. | A reader who did not write it: looser by itself, and the earlier form is wrong, since statements do leave in another order. `Votes::sign` and `steps.rs` make up for it, by judging each as it is signed. |
| Drawn runs: timeouts | They draw a margin of 1 to 700 ms, not four fixed timeouts and a number of led rounds. | Those settings are gone. Timeouts that are too short are still drawn. Each seed is now another run. | A reader who did not write it: as strict as the settings allow. It is only a margin on a measured time, so rounds are cut short less often. |
| Scenarios that name statements, or `Topic::AcceptedPrepares` | They name the nearest new statement, and `Topic::PrepareVotes`. Deafness covers certificates too. | The assertions are the same. | A reader who did not write it: as strict. |
| `a_value_is_wanted_and_gets_no_prepare_vote_…` | The vote that waits for the body is the one to prepare. | A vote to commit needs a quorum of those. It is an earlier vote that is withheld. | A reader who did not write it: as strict. |
| Scenarios that chose a slot by its leaders | They ask a node who leads, and no longer copy the draw. `central_validators_lead` has the shipped tuning. | The assertions are the same. | A reader who did not write it: as strict. |
| `one_liar_that_watches_the_timers_…` | The liar is the adversary, for 30 slots and 12 seeds, since the attack on counters has nothing left to act on. It has a control. | A slot may last 4 s, and once could last half an hour. | A reader who did not write it: stricter in its bound. Its control is weak: one run of 18 must carry a value over, and one of six in each network must be 400 ms slower. |
| `the_same_liars_halt_scp_as_published` | It is `the_same_liars_do_slow_slots_down_…`. | There is no such mode to halt. It shows that the liars double a slot's time and cause locks that must be carried over. | A reader who did not write it: looser. It shows that the liars have an effect, but not that the test would see a halt. |
| `a_liar_cannot_split_the_benches_…` | The liar shows half of the nodes two nominations and false distances, for 36 slots. All must name the same eight leaders. | It asks for the agreement that the shared penalty was a means to. | A reader who did not write it: as strict. |
| `all_pass_over_an_equivocator_…` | The penalty is for the wasted turn. The liar must then lead no first round. | The time allowed is the same, and the last assertion is new. An equivocation that costs no time now goes unpunished. | A reader who did not write it: as strict for the liar that it plays. |
| `a_proposal_for_another_network_…`, `a_leader_that_restarts_in_its_round_…`, `leaders_whose_proposals_were_all_made_…` | They looked for a penalty for two proposals, which is gone. They now demand that no node keeps evidence. The first allows no penalty at all, and the second one value in the round. | Evidence is the only conviction there is. | A reader who did not write it: as strict. |
| `an_equivocating_leader_is_outlived_and_caught` | The liar's link returns for the last 5 s of the 30 s cut. The evidence must be there before healing. | The earlier form got both stories to one node only in the two or three slots after healing, by chance. This gives it more slots, so it is easier to pass. | A reader who did not write it: looser, since the liar has 5 s in which to be caught. It must be caught before the healing, which is new. |
| `a_frozen_validator_is_suspected_…` | It counts slots in which a timer fired at any node, not ledgers past round 1. | A round that is skipped ahead of its time costs nothing. The bound went from 170 to 90. | A reader who did not write it: stricter than 170, and looser than the first form's none. |
| `a_node_that_lost_its_disk_is_silent_at_each_place_…`, `a_node_that_lost_a_window_of_ledgers_…` | The congestion window keeps honest nodes from the last slots, so a forged nomination draws the vote there. The second has six seeds, and must stage that in two. | The node has voted in the same last slot, and the assertions are the same. | A reader who did not write it: as strict. The first forgets votes in the two slots that it judges, and no longer in all twelve. |
| `the_last_statement_of_a_linked_node_…` | The slot is held until the ledger before has its seals. | The earlier form had them by chance. Without them a wiped node proves no ledger: see `a_later_slot_can_be_given_…` below. | A reader who did not write it: as strict for its subject, but it steps around the open defect of `a_later_slot_can_be_given_…`. |
| `a_halt_while_an_endorsed_edit_…` | Two more runs, in which the slots up to the change are decided before the halt. | The first six are as before, but no longer reach that case. | A reader who did not write it: as strict. |
| `a_blocking_sets_word_releases_…` | It closes a window of ledgers first. | A turn comes only every 10 ms until the pace is known, and the scenario waits 10 ms for one. | A reader who did not write it: as strict, though a node's first window goes untested. |
| `two_of_three_go_on_…`, `no_snapshot_takes_a_node_across_…` | The first waits for a ledger or a later one. The second lets slots through one by one until it knows which to hold. | A node closes several in one turn. The assertions are the same. | A reader who did not write it: as strict. |
| `a_node_that_has_proved_headers_…` | History stops when the sealed headers have been sent, not when the status shows a catch-up. | The status no longer showed one before the bodies had come. No body that is asked for after the proof arrives. | A reader who did not write it: as strict. |
| `cut_off_nodes_send_clients_away` | A payment that must be served spends only outputs that its node has. | The node gets no more time, and is right to put off any other. | A reader who did not write it: looser. A client whose node is a ledger behind is no longer played, but to put it off is right. |
| `a_dead_leader_holds_up_the_window_…` | A payment comes every 20 ms. | It is the strict form. | A reader who did not write it: as strict. |
| `early_votes_and_wrong_clocks`, `survivors_get_past_two_locks` | New here, and restaged from forms that halted the earlier ballots. A lock is a vote to commit. Seed 91119265 is now another run, so its faults are also played by hand. | Each asserts that the locks are as described before it demands progress. | A reader who did not write it: the bounds are those of the earlier forms. |
| `one_liar_cannot_choose_who_leads` | New here, and restaged likewise. The liar lies in its round trips and its advice, and retracts by seeming to be down. | The bounds are the same. | A reader who did not write it: as strict. |
| The gateway's tests that issue an added asset | The issue waits its turn with the other deposits. | The assertions are the same. Beside another test's deposit, both could spend the mint's output, and the staging failed. | A reader who did not write it: as strict. Only the funding is put in order, and no request to a gateway is. |
| The gateway's `restore.js` | It waits until a gateway answers before it creates the customer that the backup lacks. | The assertions are the same. A gateway that had just been started again might not be listening yet, and the staging failed. | A reader who did not write it: as strict. The wait is a read, and comes after the backup is made, so no less is forgotten. |
| The gateway's `the API and the partners' port speak TLS…` | After each restart it waits for `/ready`. | The assertions are the same. A gateway now names no payee until it is ready, which would also have passed for the refused certificate. | A reader who did not write it: stricter. Being unready can no longer pass for the refusal, and the look-up that must succeed still has one try. |
| The gateway's three tests on `with_missed_outputs` | Ann's payment to herself is made by the books, and not signed beside them. | The assertions are the same, and the payment still leaves no entry for a rescan to go by. Signed elsewhere, it now raises an alarm of its own, which would hide a missing one. | A reader who did not write it: as strict. Only the staging changed, and a new test has the spend that is signed elsewhere. |
| `a_forwarder_that_passes_nothing_on_…` (`28da503`) | It runs until the liar has been a forwarder, and then for 40 more ledgers. | The assertion is the same, over more ledgers. | A reader who did not write it: as strict. The reader added the last 40 ledgers, since the run could end before any blame came. |
| `a_slot_closes_though_all_but_the_early_voter_…` (`2afe9d5`) | The override is given after the disks are lost, not before. | An override excuses only the votes that are forgotten by then, as it does in drawn runs. The faults and the demand are the same. | A reader who did not write it: as strict. The earlier order fails only by holding an overridden node to a vote on its lost disk, which nothing promises. |
| `a_lone_early_vote_…` (`2afe9d5`) | The network rests before the slot, without payments. With them the early vote was never cast. | It is played twice, once with payments from the early vote on. It also asserts that no other node has cast that vote. | A reader who did not write it: it was looser, since it had lost its load. The reader added the second play and the assertion. |
| `a_node_that_has_proved_headers_…` (`58589b4`, `8f1ca52`) | The node went deaf when a proof was on its way, and later when anybody asked for a run of bodies. It again goes deaf when its own status shows the proof. | It is the earlier form, and also asserts that the node still lacks the bodies 500 ms later. | A reader who did not write it: it was looser: at that request the node's status showed no proof. The reader put the earlier form back. |
| `a_leader_cannot_make_nodes_store_more_…` (`8f1ca52`) | The listed batches also come in one burst. Clients' batches that the node fetches meanwhile are not counted. | The bound is the same, with and without payments. The earlier form counted 7, of which 2 were clients' batches. | A reader who did not write it: the burst is stricter, but it had lost its load. The reader put that back. |
| `an_id_that_differs_from_a_confirmed_one_…` (`b80f391`) | It flips every pair of bits, and not only every bit. | A pair of equal bits is one flip, so all the earlier cases remain. | A reader who did not write it: stricter. |
| `a_slice_proves_a_ledger_only_…`, `a_seal_stands_for_its_signers_quorum_only_…` | Seals of more firms than the margin used to be enough. Now they must contain a quorum. | All that was refused is still refused, and so is more. Each also shows that a quorum's seals are taken. | A reader who did not write it: stricter in what must be refused. The demand that a slice be enough is gone, along with that promise. |
| The outside check's run (`priceJunk`) | After the trust edits it passes a motion for junk rules, which are too loose to refuse any client. | No step, limit or check was changed or removed. Every later header now also commits to the buckets. | A reader who did not write it: as strict in its checks. But the repeated faults now all run under junk rules, which are off by default. |

## Back to their strict forms

| Test | How it was changed | Why it is as strict | Checked by |
| --- | --- | --- | --- |
| `a_later_slot_can_be_given_…` (`fdb5db9`) | The deafness to seals never ends. | It is the first form ([the mend](../proving-history.md)). | A reader who did not write it: as strict as the first form. |
| `a_forwarder_that_gets_nothing_through_…` (`8fbdf10`) | The clients of the deaf node count again. | It has the first form's bound on the p99, and the later one on the others' longest wait ([the mend](../one-owner-for-batches.md)). | A reader who did not write it: stricter than either earlier form. |
| `one_slow_slot_gets_no_relays_…` | It has the shipped settings, without rests. | The assertion is the same, and now covers a second reminder too ([the mend](../relaying-for-liars.md)). | A reader who did not write it: as strict, though spaced ledgers are no longer played. |
| `a_node_keeps_up_through_a_relay_…` | It has the shipped window. The bound of 20 ledgers must hold for 15 s, from the moment at which it was once checked. | The single check passed or failed by chance ([the mend](../relaying-for-liars.md)). | A reader who did not write it: stricter, though one slot at a time is no longer played. |
| `a_flood_is_not_multiplied_…` | It is unchanged, and `nor_is_a_flood_multiplied_…` plays the shipped pace. | The old bound of 30,000 cannot hold there: a busy network sends 50,000 with no liar, and any validator may keep it busy. That bound left room for over 20,000 copies of the flood, and for several times the calm traffic. The new one allows 20,000 copies, and twice the calm traffic. Its flood is harder to drop. | A reader who did not write it: the new form was looser: twice the calm traffic is 50,000 more messages, where the old bound left under 30,000. The reader made it 30,000 more, and there are 29,000. |
| `liars_who_claim_to_hear_nobody_…` | It is unchanged, and `nor_do_such_liars_…` plays the shipped pace. | The 34 times compared a busy network with a resting one, and three quarters of those messages were the liars' own. The new form counts the honest nodes' alone, against a busy network, and allows 1.5 times, not 10. It fails without the budget. | A reader who did not write it: as strict for a busy network. Nothing bounds what such liars cost one that would rest. |
| `firms_that_may_all_be_lying_cannot_slow_…` | It is unchanged, and `overlapping_slots_slow_down_only_…` plays the shipped window. | Overlapping slots are at least 30 ms apart, so 700 cannot close in 10 s. It demands 330 of the 333 that can, where the old form demands 700 of 1,000. The firms are further apart, or they would not lag, and a control shows that they would slow the ledgers under a lower margin. | A reader who did not write it: as strict, and the control makes it able to fail. |
| `a_leader_that_pads_its_ledger_…` | It is unchanged, and two new tests play a leader that lists only its own lane at the shipped pace. | It must be passed over once it has kept payments waiting for a second. Less cannot be blamed on it, since an honest leader leaves out what an open slot seems to list, for as long as a slot lasts. So the other test bounds the cost of that at 1.5 times the p99. It is 710 ms without the liar, and 948 with it. | A reader who did not write it: looser at the shipped pace. The liar is passed over only on links of 300 ms, it does not pad, and on short links it exceeds the bound on the p99. |
| `a_lane_whose_bad_batches_are_too_long_…` | It is unchanged, and `at_the_shipped_pace_such_a_lane_…` is new. | It demands the same spells in windows, and that the lane is back for only one ledger between them. | A reader who did not write it: as strict. |
| `a_lane_that_lies_by_turns_…` | Each spell is exact again. | It must end with the window in which it began, plus 2, 17 and 77 more. | A reader who did not write it: stricter. |
| `only_the_guilty_are_passed_over`, `all_pass_over_an_equivocator_…` | They are also played with the shipped settings. One waits until its victim has cut a batch. | The assertions are the same, and the spaced runs remain. | A reader who did not write it: stricter. |
| `one_liar_that_watches_the_timers_…` | It has a second control. | That shows that its measure would see a halt. | A reader who did not write it: stricter. |

## With handing on

| Test | How it was changed | Why it is as strict | Checked by |
| --- | --- | --- | --- |
| `left_out_lanes_say_so`, now `left_out_lanes_hand_on` | Where it demanded the refusal `left_out`, it demands a confirmation within a window, by way of another lane. | To serve is more than to refuse at once. Whether the node uses its own lane is asserted wherever the refusal was. The node now acts on a blocking set's word at its next ledger. | A reader who did not write it: stricter in the answer, but looser in time. A blocking set's word had to act within 50 ms, and now gets a ledger more, without which the test fails. |
| `rest_holds_nobody_up` (two on a watcher) | The payment that the watcher's validator loses must be confirmed, where it was refused. | The rest is the same. | A reader who did not write it: looser. Both showed that the watcher goes back to its own validator, after 15 s or once that lane is in a ledger. Now another firm can confirm for it, and the watcher goes back only after six windows. The reader added a test of that bound. |
| `a_watcher_hands_a_lost_payment_off_again` | Only its name changed. It had said "to its only validator". | The payment must be confirmed within the same 6 s. | A reader who did not write it: as strict for the client. Any firm may now carry the payment. |
| `a_watchers_payments_are_not_lost_in_a_lane_that_has_yet_to_learn_…` | The watcher first gets up to 10 ms to apply the ledger that confirmed the payment before. | Its own payment may spend an output of that ledger, and a node that lags by a moment rightly says "try later". That happened once the timing of slots changed. No assertion is looser, and the 10 ms are a new one. | A reader who did not write it: it was looser: the watcher paid only after a whole confirmation, when the lane might have learned. The reader has it pay at once again, with no 10 ms, and asserts that the lane stays unused. |

## In the outside check

| Test | How it was changed | Why it is as strict | Checked by |
| --- | --- | --- | --- |
| `kept` | Since `61f803a`, `docs/api.md` has a node that is cut off say `stalled` to a payment that is sent again. The check demands that, where it demanded `pending`. | Each route still has one right answer. By id it is `pending`, and a ledger must still take the payment after the cut. | A reader who did not write it: as strict. That the payment is kept is still shown by id, and by the ledger. |
| `cut-off` | Payments that are sent again are held to the bound on waiting too. | They were left out. | A reader who did not write it: the bound is stricter, but a `stalled` to a payment that was sent again had come to count as telling a waiting client. The reader left those out of that demand again. |
| Histories, under `reads` and `paging` | They must also list a payment that the address only signed, with no movements. `docs/api.md` was silent on that, and no client had made such a payment with a key whose history is read. | Pages are still compared entry by entry. | A reader who did not write it: as strict. `docs/api.md` now says so. |
| `trust-edits` | A change of the map is a ledger whose `trust_map` differs from its parent's. | The replay had counted an amendment as one, which no run had made. | A reader who did not write it: as strict. The replay still computes each header's `trust_map` itself. |
| The load and the faults | Four errands in a hundred, which were plain payments, now try spans and joint addresses. Before the rushes, a watcher's validators are killed and three motions are sent. The terms leave `ledger_ms` to its default, and nodes offer only version 1. | Nothing was taken away, and no bound changed. | A reader who did not write it: stricter. The killed validators get the usual excuse, the watcher none, and `left_out` is no longer an allowed reason. |
| The cut at rest | It never strikes the node whose key was replaced, and the node must say `stalled`. | That node runs as the shipped program and ignored the cut, so the check passed without one. | A reader who did not write it: stricter. |
| The specimen | It is recorded anew, since values have changed. Two doctorings take a submission of several payments, not the last, and the one with a false reason takes a payment of one signer. | The flags are the same, and every doctoring is still noticed. | A reader who did not write it: as strict. The checks are the same, and each doctoring must still break its own promise. |

## Not yet strict

These keep an easier form, or other settings than the shipped ones, because the strict form fails or has not been written.

- `a_frozen_validator_is_suspected_…` (`ce01edf`) allows 90 wasted rounds in 60 runs, where it once allowed none. There are 65, since the first timeout is what shows the freeze.
- The firms' shares of capacity (`010e1c4`) add up to the whole only after some rounds, where they once did at every moment.
- `two_lying_leaders_…` allows a slot 2 s where ledgers are spaced, and 3 s at the shipped pace. There the slowest took 2,424 ms, with two firms that withhold batches. That measure is harsher: it lasts until the last honest node
  has the ledger, includes the wait for earlier slots, and covers 24 slots, not 8.
- `a_batch_for_each_leader_alone_…` allows 1.6 s, and spaces its ledgers. By that harsher measure, at the shipped pace, the slowest of six seeds took 3,524 ms. It took 1,644 before `f229219` and the commits merged with it.
- A leader that lists only its own lane doubles the p99 where links take 2 ms, from 64 to 141 ms. Two such firms of seven, 100 ms apart, raise it 1.6 times. Both come of turns in a row, which the draw allows.
- `only_a_rush_is_refused` spaces its ledgers, since no simulated load fills them at the shipped pace. The tests of snapshots and archives on real processes close five a second.
- These rows above are still looser than their first forms: the tests of upgrades, lost messages in drawn runs with hardware, and `an_equivocating_leader_is_outlived_and_caught`.
- `the_last_statement_of_a_linked_node_…` still waits for the seals on the ledger before. Without them its wiped node has the word of two of four, which is no quorum.
- A lab run whose load shares cores with nodes gives the load half of them. With all of them, its retries can keep a stall going.
- `a_blocking_sets_word_moves_…` gives the node 50 ms and a ledger to act, where it gave 50 ms.
- `a_watcher_goes_back_to_its_own_validator` allows seven windows. The watcher once went back after 15 s of rest, or as soon as a ledger took that lane.
- The rows on overrides of former validators, on two `FalseWitness` liars, on `one_that_quickly_sends_a_part_…` and on `a_start_waits_for_a_quorum` are looser too.

The shipped settings found one defect. A node repeated which version it can run only every three windows of ledgers, so in a resting network
one lost message held up an upgrade for minutes. It now repeats that every two seconds while an upgrade is pending.
| Drawn runs: overrides of former validators | A validator of an old map that has amnesia gets an override, if the model of who is intact says that others need it and the margin has room. Without room, progress that depends on it is not demanded. | The model already counted on that override, which nobody gave. A node cannot close a slot without the acceptance of one that is in its every slice. Unlike `94635bc`, it gives none where the demand holds without. | A reader who did not write it: looser. Some runs now get an operator's help, and others lose their demand of progress. The earlier demand may well have been more than is promised. |
| The `FalseWitness` liar | It picks its lie by the nonce, so that it tells each start one story. | Only its first response used to count. Now that a node asks again, a fresh draw each time would soon have let the node off. | A reader who did not write it: as strict with one such liar. It is looser with two, who now always pick the same lie, and runs with one take another course. |
| `one_that_quickly_sends_a_part_of_what_was_asked_is_not_asked_for_the_rest` | The part is two ledgers, not one. After a single small ledger, the request must stay open. | It is looser for that one case: a peer that sends one ledger and no more now costs a timeout, as a silent one does, and is passed over for it. An honest peer's answer to an open slot looks the same. | A reader who did not write it: looser, as the row says. |
| Two tests in `a_start_waits_for_a_quorum` | One discards the requests sent so far, before it checks that no more are. In the other, the peers' height is a window past their tips, not 9. | A height that no tip is near is now asked for again, on purpose. The assertions are the same. | A reader who did not write it: looser. Both showed that peers who have given a sure height are not asked again, and that now holds only for near heights. |
| The oracle on what a node signs | After a turn it reads two of the largest windows of the journal, not one. | A node that closes many ledgers in one turn had signed further back than it looked. It then found that statement at a restart, and took it for a late one. It now sees more. Three seeds of 110,000 failed so, and pass with this change alone. | A reader who did not write it: stricter. It reads more slots, and excuses less. |
| `restores_start_from_a_snapshot` | `archive_of` removes the restore point of ledger 100, and one test expects its second restore to start from ledger 200, not 180. | A restore no longer passes over a recent snapshot, since it copies the ledgers that a start reads. The other tests restore from the same snapshots as before, and `wherever_a_restore_stops_…` checks at every write that no start needs the archive. | A reader who did not write it: as strict. Both expectations are exact, and the other tests start from the same snapshot as before. |
| `a_seal_stands_for_its_signers_quorum_only_…` | Without a commit certificate it still takes a quorum's seals. With one, it takes those of more firms than the margin, as it did before `35d5276`. | The rule changed, since it stranded a watcher in seed 34058089. | A reader who did not write it: looser, as the rule is, and soundly so. A sealer that lies counts as needing no slice in `no_fork.py` too. One that is honest has closed the ledger, and the certificate shows that a quorum which this node knows chose the value. Both thresholds are tested from both sides. |
| `a_node_takes_no_ledger_that_only_the_survivors_…` | The node may also take the ledgers that the old quorums had committed before the restart. The survivors must be seen to decide more. | The same change of rule. Those values were not the survivors' decision. | A reader who did not write it: looser by just the ledgers that the rule now allows, which are counted before the restart is installed. No restart that is proved can decide them otherwise. The new control is stricter. `docs/safety.md` still made the old claim, and was corrected. |
| `no_override_is_advised_that_could_replace_a_confirmed_ledger` | The wiped nodes must reach the last ledger on which the intact node has a quorum's seals, and that must be within a window of its tip. It was the ledger before its tip. | Where slots overlap, a blackout can leave several ledgers without seals, and nothing can prove those. | A reader who did not write it: looser, since it let twelve ledgers lack their seals where the old let one. It now lets three at the shipped pace, where two were seen, and is also played one slot at a time with the old limit. The check of the advice never changed. |
| `a_watchers_payments_are_not_lost_…` | Its second payment is drawn again if it spends an input of the first. | It did so, and one of the two was rightly rejected. | A reader who did not write it: as strict. Its deadline now counts from a little earlier. |
| `a_lane_that_is_kept_from_the_leader_alone_…` | The lying firm's other validators get the batch too. | It was kept from them as well, so a slot that listed it was slow. That frames an honest leader in another way, which remains, and is now in `SECURITY.md`. | A reader who did not write it: looser. The old form was a fair attack by one firm, and it still fails: the honest leader of a later slot is passed over. That is a known defect and not a mended one. |
| `a_dead_leader_holds_up_the_window_…` | The network never rests. | The drawn payments paused for 195 ms, and the rest that followed was counted as a gap. | A reader who did not write it: looser, since it left the shipped rests untested. They are back, with the same limits, and one more payment for each ledger fills the lulls. |
| `a_node_skips_ahead_with_its_disk_or_without_…` | It checks that the snapshot skipped all but 20 of the ledgers that the node had missed. It counted those that the node fetched after the snapshot. | That count included ledgers that closed later, 30 ms apart. | A reader who did not write it: looser, since a node could have replayed the skipped ledgers too before it voted. The old limit of 20 is back beside the new check, and leaves out only the ledgers that closed after the node returned. |
| The simulator's connections | On lanes and history they ignore a message while a copy of it ends more than 32 KiB behind what has arrived. | A real node's links now do so. No limit, workload or seed changed, but runs with hardware take another course. | A reader who did not write it: a little looser than a real link. A real outbox forgets a frame once the socket has taken it, so it does not see what is on the wire or in a router. The model does, and so spares a long link the copies that are asked for in that time. It was left so. |
| `bulk deposits that wait are each credited once…` in `tests/gateway/books.test.js` | It expected 101 `deposit.received`. It now expects 100 of those and one `transfer.received`. | One of the 101 credits is from another customer of the same firm, which is no longer reported as a deposit. Both counts are exact. | A reader who did not write it: stricter. The total is the same, and each kind now has its own exact count. |
| `restored under a running gateway…` in `tests/gateway/restores.test.js` | It waits for `transfer.received` in place of `deposit.received`, and counts credits of every type. | The payment is between two customers. There must still be exactly one credit, told in the same words before and after the restore. | A reader who did not write it: stricter. A second credit of any type now fails it, and one that is told in other words still does. |
| `…fail on doctored books` in `tests/gateway/faults.test.js` | It doctors entries of kind `transfer_received` in place of `deposit`. | They are the same rows: the campaign funds its customers from another customer. With the old name it changed no row, and failed for that. | A reader who did not write it: as strict. It doctors the same rows, and cannot pass if it changes none. |
| The gateway's `faults.test.js` | Two of the three firms screen, and their screening is down while their webhooks are. From a random stream of its own, some remittances are held as they leave or arrive, and some are refunded by two keys at once. Refunds and `review.…` webhooks are taken out of the checks on remittances, and have their own. | The remittances, faults and lies are drawn as before, and every old rule and limit stands. About 2% more remittances must now fail, as `declined`. The campaign with restores is unchanged, and still has no firm that screens. | A reader who did not write it: as strict, but for one line. Every payment that is taken for a refund must match a remittance that asked for one. The receiver had begun to take events at any path, and again takes only those at `/events`. |
| The gateway tests' HTTP client, in `tests/gateway/firms.js` | It drops an idle connection after 5 s, not 30 s. | `bulk deposits…` failed once with `socket hang up`, about 10 s after the same connections to a node were last used, which is when a node closes them. That cause is inferred from the times. No request's limit has changed, and none is retried. | A reader who did not write it: as strict. The agent's timeout ends only idle connections, and each request keeps its own limit. No promise is about how long a connection stays open. The cause of the failure is still only inferred. |

A second reader checked the tests that the first put back to a strict form. `p99_back_s`, the shortage, `a_watchers_payments_are_not_lost_…` and the outside check's `cut-off` are as strict or stricter.
`a_watcher_goes_back_…` is still looser. The flood's twin allows 30,000 messages beyond the calm ones, where the first form, which remains, allows 30,000 in all.

## Freezes and changes of seed

| Test | What changed | Why it is as strict | Checked by |
| --- | --- | --- | --- |
| The gateway's `faults.test.js` | An issuer freezes and thaws three added customers, and each firm changes its seed. The check reads a customer's old address as its present one, and does not count a payment that changes no balance as a remittance if it has two signers or carries a freeze. The lying desk now asks for a sender's present address. In the first run it had the old one, found nothing to steal there, and never answered, so one remittance waited for ever. | The remittances, faults and lies are drawn as before, and must get the same answers. Five rules are new, each with a doctored record. | A reader who did not write it: it was looser. Any payment with two signers or a freeze that changed no balance was excused, and nothing checked whom a suspect paid. Now only a sweep from a customer's old address to its new one, or an order of the issuer, is excused, and all else that a suspect signs must pay the treasury. With that it is as strict. |
| The gateway's `faults_and_restores.test.js` | Each firm changes its seed between the backup and the restore. | No rule was taken away. The restored books must now also find the new addresses and the sweeps. | A reader who did not write it: as strict. No rule or excuse has changed. Every restore under load now has a change of seed, so one without is left to `restores.test.js`. |
| The gateway's `check.js`, `freezes.js` and receiver | The three tightenings that the rows above name, with one more doctored record. | Each only narrows what passes. No limit, workload or seed has changed. | A reader who did not write it: stricter, but for one case. Whatever is excused now was excused before, and the receiver takes fewer events. The one case: a debit of a suspect in a payment that somebody else signed first is no longer counted as paid unasked. Only a desk signs second for a debit, and no suspect is one. The new rule is seen to fail on a doctored record. The narrower excuse is not, since it is worked out before a record can be doctored. |
| `restored books neither refund a second time, …` in `tests/compliance/holds.test.js` | A block and a credit that it holds now follow the backup. The test resumes with `--controls-set`. | Every old assertion stands. `resume` must first be refused twice, and the credit must be held again. | A reader who did not write it: stricter. No old assertion, limit or time changed, and the added customer takes no part in the old payments. Each refusal must give its own reason. The first `resume` now opens the books before any gateway, and so raises the first alarm, by the code that a gateway's start uses. That a start alone raises it is left to `restores.test.js`. |

## Finding a cut sooner

| Test | What changed | Why it is as strict | Checked by |
| --- | --- | --- | --- |
| `a_node_serves_again_as_soon_as_its_peers_answer` | Its last three payments no longer spend an input of the payment that the node still holds from the cut, as in the test of a firm that is cut off. | One drew that input by chance, and the node rightly said `input_pending`. The times are the same, and all three must still be confirmed without being put off. | A reader who did not write it: as strict. Only a payment that had to be refused is no longer drawn. |
| `a_dead_leader_holds_up_the_window_…`, `a_node_skips_ahead_with_its_disk_or_without_…` and `no_override_is_advised_that_could_replace_a_confirmed_ledger` | Their reader tightened them, as their rows above say. | The first has its rests again and more payments. The others only gained assertions and runs. | A reader who did not write it: the second and third are stricter than the forms that they replace, and the first is as strict. Its limits are the same and its rests are back, but a payment for each ledger means that a dead leader hardly meets a resting network. Two are still looser than their first forms, as their rows say: the second allows one more replayed ledger for each that closed after the node's return, and the third lets three ledgers lack their seals at the shipped pace. That three was fitted to what was seen, and is not derived. |
| The outside check with `-mishaps`, after its first runs | It expects the words that nodes really use for a full disk and a wrong folder. Nodes with indexes get no budget. Rot under running nodes spares `label`, and only ten firms have archives. | The words were guesses. A budget lets indexes forget, so `no_index` was right. `label` is still damaged in all three ways, and its refusal hid the other damage. Ten firms are all of `small.toml`. The first schedule is unchanged. | A reader who did not write it: looser, in two ways. Sparing `label` took a fault that the nodes failed out of one step, so no run damages it together with other files. That flaw has been mended since, and the step has it back. And on `meridian.toml` ten of 45 firms have archives and six prune, where all had them and about half pruned. On `small.toml` that is as strict, but the firms that lose archives are no longer drawn by how much they are trusted. The words and the budget changed before the first commit, so only their present form could be read. The words are the nodes' own, but `belongs to` does not tell the two wrong folders apart. The documents do let a budget make indexes forget, and no node now has both. The row leaves out that a run now goes on past a stuck node in two more steps (`ea1afb57`). That is as strict, since the wait is recorded first and breaks `progress`. |

## Changes that this list had left out

| Test | What changed | Is it as strict? | Checked by |
| --- | --- | --- | --- |
| `a_batch_for_each_leader_alone_leaves_…` (`de4462a8`) | It was deleted while it failed. | No. It hid bug 82. It is back in its first form, in `strict_forms_hold.rs`, and is expected to fail. | Review, which ran the first form. |
| `a_firm_cannot_lengthen_timeouts_…` (`90ccfeb3`, `1aa50331`) | It bounded payments' waits behind a late leader. It now bounds the time that such a leader is given, and the late pongs are forged by hand. | It no longer bounds a payment's wait, so it is looser. It hid nothing: the first form passed. | Review, which ran the first form. |
| `the_same_liar_does_hold_slots_open_…` (`055b78ca`) | This control of `one_liar_that_watches_the_timers_…` wanted some slot to take twice the calm time. It now wants 400 ms more than that time. | It is looser wherever a calm slot takes over 400 ms, and then shows less surely that the attack bites. | Review, by reading. |
| `ledgers_keep_taking_payments_over_links_that_are_too_thin_…` (`5ab88741`) | It was ignored, and was then removed while it failed. | Not while it was gone. It has since come back unchanged. | Review, by reading. |

## The fixes that followed 0.1.0

Tests that were only added to, or that only follow a changed interface with the same assertions, have no row.

| Test | What changed | Why it is as strict | Checked by |
| --- | --- | --- | --- |
| `Fault::OldDisk` and drawn runs (bug 5) | It now leaves the vote mark, and the oracles excuse nothing for it. The new `Fault::OldMachine` is what it was. Drawn runs take each half of the time. | The old fault is still drawn, in half as many runs. The other half has lost its excuse. | A reader who did not write it: drawn runs have a disk that only peers can expose half as often as before. And `members_change_under_faults` had stopped testing one, which was looser. It now runs both faults, with the same seeds. |
| `known_forks_stop_a_node` (two), `putting_every_disk_back_at_once_…`, `an_old_disk_is_exposed_by_peers_…`, the liar of `forgotten_votes_fork_nothing`, and `a_node_that_wakes_beside_a_restored_quorum_…` | They put the vote mark back with the disk. | They need a node that does not notice by itself, as before. | A reader who did not write it: as strict. |
| The oracles of votes (bug 4) | `World::excuse_lost_votes` is gone, and so is the excuse for a blank stretch in the vote journal. | Two excuses fewer. | A reader who did not write it: stricter. Those votes now bind the node, and its scenario no longer asks for the excuse. One thing is looser, and came with bug 5: when a node starts with amnesia from a backup, all its votes count as lost, also those that the backup holds. They still bind it unless it is overridden, but nothing checks any more that its journal has them. |
| The simulator's operator (bug 3) | It acts only on a slot that the node names, or on `cannot prove ledger`. It used to guess. | It now does only what the guide says. | A reader who did not write it: as strict or stricter. |
| `the_slot_after_the_intact_nodes_last_ledger_…`, `a_slot_closes_though_all_but_the_early_voter_…` (bug 2) | They give the override after the node has started, and keep its disk. | An override that is set earlier must now do nothing. The assertions are the same. | A reader who did not write it: as strict. The seeds, slots and assertions are the same, and neither network has a quorum without the overrides. The first no longer empties the disks a second time, which would now rightly void the setting. |
| `an_override_vouches_for_earlier_ledgers_…` (bug 12) | It asserts the opposite. | It asserted the bug. | A reader who did not write it: the old assertion was the bug. The new one is right, and has its negative cases. |
| The lab's `with_old_disks_…` and `with_empty_disks_…` (bug 46) | The second kill waits until all vote. The run lasts 40 s and not 22, and the 5.5 s for confirmations count from that kill. | It is not, in one respect: a node must vote within 25 s of its restart, where it had 7. | A reader who did not write it: waiting for the vote is right, but 25 s for 7 was looser. `two_firms_that_have_lost_their_disks_vote_again_within_seven_seconds` now holds both limits in simulated time, and with that the change is accepted. On real processes the limit stays 25 s. |
| Drawn runs: liars (bugs 37 and 38) | In 8% of runs all liars get `Lie::HoardSeals`, which withholds seals and commits. | It is the plan's last draw, so other runs keep their course. | A reader who did not write it made the lie withhold commits too, which is stricter. A second reader: that is stricter, since it only drops one more message. The lie replaces those that were drawn, so the others get about 8% fewer runs. |
| The simulator's `margins.rs` (bugs 38 and 43) | The excuse for a replaced admin key is gone. Progress past a change of the map is due wherever a running node keeps commits that prove it. | One excuse fewer, and one more case in which progress is due. | A reader who did not write it: stricter. It calls the code's own `Backed`, so it cannot notice nodes that fail to keep commits. The scenarios do. |
| The simulator's `margins.rs` again (bug 38, `ba4a7964`) | Commits make progress past a change due only if the sealers and the last voters together satisfy the node's own set. | It narrows only the case that the row above added. A node must not go on without its chosen peers. | A reader who did not write it: stricter than in 0.1.0, since commits only add to the nodes that are due, and looser than the row above. It repeats the node's own rule, and so excuses a node that this rule strands though its partners are back. `a_withheld_seal_does_not_keep_a_firm_from_its_partners_new_key` shows one, and is expected to fail. |
| The outside check's `check/proofs.go` (bugs 38 and 44) | It took commits, or a quorum with the node's own firm, where it had demanded the firm's set. | It was not. It again demands the firm's set for every change that has no commits. One that has them is judged by the protocol's new rule. | A reader who did not write it: it was looser, since a node's own firm nearly always seals. That reader put it back. A second reader: still looser, since any commit, even a false one, let the firm's own seal stand in again. The commits must now hold. With true ones that seal still stands in, as the protocol says. A third reader: stricter, since it only takes a way to pass away. No doctored record shows it. |
| `firms_that_need_each_other_keep_up_though_…` (bug 45) | It is marked as expected to fail. | Its assertion is untouched. | A reader who did not write it: as strict. |
| `a_firm_that_is_admitted_again_…` (bug 72) | It asserts that ledgers pass over the serials 2⁶³ + 1 and 2⁶⁴ − 1, and then plays the old story at 2⁶³. | No ledger takes the old serial any more, and that is the highest that one does take. | A reader who did not write it: as strict. |
| `the_survivors_of_a_restart_honour_an_old_quorums_certificate`, and the fuzzer's `Restart::plan` (bug 39) | `narrowed_to` became `restarting`, which widens slices and voters as a node now does. | The assertions, seeds and limits are the same. | A reader who did not write it: as strict. |
| The simulator's `World::sign_restart` (bug 74) | A plan follows the occasion, as the command's does. | No assertion changed. | A reader who did not write it: as strict. It is what `recover plan` signs, and any edit ends an occasion, so such a plan is good for less. The simulator no longer signs the older form, which follows the last decision. |
| Drawn runs: thieves (bug 1) | About one run in twenty, which had no liar, gets one with `Lie::HandThefts`. The oracle of answers is told of the payments that it hands over. | It is drawn last, so other runs keep their course. | A reader who did not write it: as strict in its oracles. A refusal of a theft must be true by the same rule as any other, and a thief is drawn only where all the rest stay intact. Runs with no liar at all are up to 30% fewer, and the campaigns are no longer for it. |
| Drawn runs: disks (bugs 8 and 9) | Half of the flipped bits are now bad sectors, and half of the full disks failed syncs. A node may stop with `StorageError::Failed` only on a disk that has failed a sync. | The old faults are still drawn, half as often. The one new excuse is for the new fault. | A reader who did not write it: as strict or stricter. |
| `most_segments` (bug 52) | It goes on until the gap is closed. It ended once the store asked for nothing. | A pause would have satisfied the old form. The limits are the same. | A reader who did not write it: as strict or stricter. |
| `a_restart_during_a_long_merge_…`, and the store's `Tape` | The first is no longer ignored. On the second, a write to a bad sector heals it. | A real disk does so too. No assertion changed. | A reader who did not write it: as strict or stricter. |
| The payee's test in `keys_in_the_wrong_hands.rs` (bug 19) | It calls `from_payees_address` in place of `from_address`. | That is what now reads a payee's address. It must be refused as before. | A reader who did not write it: as strict or stricter. |
| `a_partner_cannot_pass_a_large_remittance_off_…` (bug 30) | A refund may be 99 to 110, where it could be 90 to 110. It also tries 98 and 99. | The range is narrower. | A reader who did not write it: stricter. |
| `tests/gateway/devnet.test.js` (bug 24) | Its totals in KES are 1.00 and one entry higher, since the devnet funds a beacon. | They are still exact. | A reader who did not write it: as strict. |
| `tests/gateway/firms.js` (bug 24) | Each gateway gets a `RUNTIME_DIRECTORY` in its site's folder. | No assertion changed. | A reader who did not write it: as strict. |
| The outside check's `limits`, in `gateway/judge.go` (bug 28) | It no longer excuses the restored firm. | One excuse fewer. | A reader who did not write it: stricter. |
| `known_stalls_end.rs` (bug 47) | Seed 37101585 moved to a test of its own, which is expected to fail. | It still runs, with the same assertions. | A reader who did not write it: as strict. The mark matches only a failure of `Progress`. |
| `a_batch_that_was_voted_for_is_kept_…` (bug 79) | Its plan has a safety margin of 3, so that the liar still leads while its lane is left out. | The assertions and seeds are the same. | A reader who did not write it: as strict. The liar's value must still be agreed, and its payment be in that ledger. |
| The simulator's pipes (bug 47) | They report a slow reply of history while it arrives, as real links now do. | No oracle changed. | A reader who did not write it: as strict. No drawn liar drips its replies, so only unit tests cover that. |
| `restored books neither refund a second time, …` in `tests/compliance/holds.test.js` | `resume --controls-set` must now be refused while the lost block is missing. The test sets it again, resumes, and lifts it. | It has one more assertion, and all the old ones. | A reader who did not write it: as strict. The block is lifted again before the old assertions, so they meet the same state. |
| `books_that_begin_at_the_genesis_credit_its_outputs_without_a_rescan` | It moved to `the_past_needs_no_rescan.rs`, and has a node that serves the genesis to the gateway's own task. | Its books had no source for those outputs. The assertion is the same, and there is still no rescan. | A reader who did not write it: as strict. It calls the step that a gateway runs at its start, and no rescan. |

## Scenarios that held for one seed

| Test | What changed | Why it is as strict | Checked by |
| --- | --- | --- | --- |
| `a_node_that_has_proved_headers_…` | The node gets no bodies until it has proved their headers. | They could come first, and then the case never arose. No assertion changed. | A reader who did not write it: as strict. It passed for ten shifts of ten, where it had failed for five of twelve. |
| The tests of bugs 80 to 82 | They are marked as expected to fail, and two assertions gained words for the mark to match. | No bound, seed or workload changed. | A reader who did not write it: as strict, and each mark matches only its own assertion. Some held only by chance: see the next row. |
| The four tests of `strict_forms_hold.rs` | Each plays 30 to 300 seeds, its old ones among them, and stops at the first that fails. | They are stricter. Two bugs had stopped showing for seed 0, though nothing had mended them. | A reader who did not write it: stricter. The old seeds and bounds are all there. |
| `at_the_shipped_pace_such_a_lane_is_out_for_as_many_windows` | Batches are checked without the drawn wait of up to 400 ms. | It wants the lane caught in the very next ledger, 30 ms later, which held only if no wait was drawn. The assertions are the same. | A reader who did not write it: as strict. The lengths of the spells are asserted exactly as before. It says nothing of how soon a node that gathers its checks catches a lane. |
| `a_restarted_node_has_nothing_relayed_…` | The node is paused for the first 240 ms of its three seconds, until its neighbours' links are up. | With too few links for a quorum it rightly asks for relays, which is not the case that this is about. The distant link still comes up after it is level. The assertions are the same. | A reader who did not write it: as strict. With the rule for links that are coming up taken out, it fails. |
| `a_node_keeps_up_through_a_relay_that_needs_it` | Its plan moved into a function, which a new test shares. | Nothing else changed. | A reader who did not write it: the plan is the same. |
| `an_amendment_that_comes_first_costs_one_more_plan` | Its last payment is drawn again, up to five times, if it loses an input to a drawn client's. | That one was rightly rejected. A payment must still be confirmed, and no other answer is excused. | A reader who did not write it: as strict. It still ends only on a confirmation. |
| `tests/gateway/poison.test.js` | The network's `max_lifetime_ms` is 30 minutes in place of 150 s, and the partner announces until it has made all 34,000. The event must also have the details. | The share allows that many in 136 s, so it failed on a machine that was 4% slower than that. The share, the number, the details and the wait for the books are the same. | A reader who did not write it: as strict. The longer lifetime only lets the attacker finish, and the gateway gets no more time. |
| The tests of bugs 60, 84 and 85 | They are no longer marked as expected to fail. The forger of `lies_cost_little.test.js` can also hold payments, for a new test. | They pass, with the same assertions. | A reader who did not write it: as strict. |
| `a_ledger_of_long_remittances_credits_each_once` | Its ledger also has 4,096 payments of strangers. | Parts are now cut by count, and it must still span two. The assertions are the same. | A reader who did not write it: as strict. |
| `a_round_that_runs_out_of_time_has_told_its_decision_…` | It reads the count of events taken from a field. | `deliver_round` returns more than that count now. | A reader who did not write it: as strict. |
| The gateway's `faults_and_restores.test.js` | The campaign keeps its last remittances back, two seconds' worth for each restore whose backup has yet to be taken. | On a busy machine the third restore once began after the last remittance, and so forgot no key, which the test rightly refused. Nothing waits if the restores keep up. The remittances, seeds and assertions are the same. | A reader who did not write it: as strict. Faults and lies go on while remittances are kept back, so a slow run has more of them. |
| `the_details_of_a_remittance_that_is_never_paid_are_deleted` | It takes one step of the task that now deletes them. | A posting no longer does. The assertion is the same, and a new test in `books.test.js` shows that a running gateway takes that step. | A reader who did not write it: as strict. The unpaid details must be gone after one step, and the paid ones stay. |
| The gateway tests' `Firm` and `DirectPayer`, and the tests of bugs 25, 29 and 75 | A firm can be configured without being started, and can take another's seed. A payer's lifetime can be given. Those tests have lost their marks. | New tests need it. The defaults and the assertions are the same. | A reader who did not write it: as strict. That reader added only the payer's lifetime. |
| `such_a_leader_is_passed_over_once_it_has_kept_payments_waiting_for_a_second` | Its links take 700 ms, where they took 300. | It needed several turns in a row to keep payments for a second, which the draw now forbids (bug 82). The assertions are the same. It also passes with 600 and 800 ms, and not with 900 or 1,000, which was not traced. | A reader who did not write it: not as strict alone, since nothing was left on links of 300 ms. A new test holds the liar to under a second there. At 900 ms the liar is now blamed and loses its turns. At 1,000 ms honest leaders are blamed too, with no liar, since a batch is taken to have reached everyone within a second. |
| `a_leader_that_nominates_nothing_cannot_halt_…` | It takes a slot whose second leader is not node 2. | That leader is sent the certificate behind the lock, and now waits long enough to lock too, which is not the case that this stages. The assertions are the same. | A reader who did not write it: as strict. It still asserts that node 0 alone is locked, and then demands progress. |
| `the_statements_of_retired_keys_do_not_pile_up_…` | It also waits until node 0 has each new key in its map. | Eighteen ledgers were not always enough. The assertions are the same. | A reader who did not write it: as strict for its promise. The wait only makes sure that each key is a member when it speaks. |
| The tests of bugs 78 and 81 to 83 | Their marks are off. The censor's 30 seeds run on threads, and the scenario of the hasty node takes its seed as an argument. | The bugs are mended. No bound, seed or workload changed. | A reader who did not write it: as strict. A thread that fails still fails the test. |
| The fuzzer and the bench of `trellis-scp` | The fuzzer's nodes have overtime, and take their absent leaders for down. The bench's timing can be set. | The new timers are to be fuzzed too. No check changed. | A reader who did not write it: as strict. |
| `an_override_vouches_for_earlier_ledgers_…`, and `a_node_under_an_override_is_not_the_first_…` (bug 102) | The first follows the new interface, which takes seals as well. The second has lost its mark. | It now also demands that one seal or none is too few. A missing certificate can no longer be passed in, so that line went. The seed is the same. | A reader who did not write it: as strict. Both settings are still tried, and the seed is the same. |
| The oracle of durability, at a start from a backup | The votes that a backup holds count as lost only on a machine whose disk was ever damaged. | Stricter. Since bug 5, nothing had checked that a restored journal has the votes from before its backup. | A reader who did not write it: stricter. |
| The oracle of steps (bug 39) | A vote to prepare is also allowed if another honest node has cast the same, and a request if one has requested that round or a later, or if liars beyond the margin block the node. | It follows the new step of `no_wedge.py`, by the test that acceptances already had. Within the margin, the first honest vote for a ballot, or request for a round, must be justified as before. | A reader who did not write it: looser than the rule, since one honest node's word was enough. It was replaced: see the next row. |
| The oracle of steps, again (bug 39) | A vote without a certificate needs a round that has begun, and voters that convince the node: a quorum, or a blocking set of more firms than the margin. A request that skips rounds needs an earlier request of the node's, a peer's lock that keeps it out of that round, and such a set. | It allows the two new rules and no more, with liars counted as having signed everything, as ever. The check of acceptances is again word for word what it was. | A reader who did not write it: as strict as the rules allow. Each clause matches `is_attested`, `skip_past_locks` or `convinces`. It does not check the limit on skipped rounds. |
| The fuzzer of one slot, `drawn_runs_keep_every_promise_…`, and `a_survivor_that_gives_its_word_and_locks_…` | The two rules of bug 39 are rare paths, which the first two must reach. The fuzzer has pledges from seed 2^32 on. The third test's scenario moved into a function. | Stricter. Lower seeds draw the same schedules, and no assertion changed. | A reader who did not write it: stricter. Below seed 2^32 no draw is added, and the third test keeps its seeds and its one crash. |
| `firms_that_need_each_other_keep_up_though_…`, and the `Quorum` and `Consistency` oracles (bug 45) | The test has lost its mark. A pledge counts as an acceptance, and each pledged value must be that of a closed ledger. Deafness to acceptances covers pledges. | The test is otherwise untouched. A pledge that counts for a slot's first closing is itself a failure, unless the liars are a quorum. | A reader who did not write it: as strict, with the same plan and bound. Where liars are a quorum these oracles hold no node to its pledge, which the fuzzer of one slot now does. |
| `missing_seals_are_made_up_for.rs` and its vectors (bug 92) | The proofs have one commit whose value names its header, in place of a window. The cases about a window and about the sealers' overlap went with that rule, and forgeries on true votes came in. A reader keeps one commit. In the test of an unproved restart, the single firm now alters the header. | What is now taken without seals is signed by a quorum. Every forgery that was refused still is, and the test of bug 92 has its assertion unchanged. | A second reader: as strict. Two cases that were refused for want of seals are now taken, each on a quorum's votes for a value that names the header. All that alter a header or lack a quorum are refused. |
| `withheld_seals_stop_no_gateway.rs` (bug 92) | Its header's value names that header. | No assertion changed. | A second reader: as strict. |
| `a_commit_that_nobody_asked_for_…` (bug 92) | A node must keep the commit that names the change's header, in place of a window of them. | That is now the whole proof. The new key must still vote. | A second reader: as strict. |
| `stall_before_change` in `overlapping_slots_lose_nothing.rs` (bug 92) | While an earlier slot is held, the last slot with a vote is the one before the change. | The slot of a change now opens only once it is the first. It asserts as exactly which slot has a vote and which has none. | A second reader: as strict, once it again says that nobody votes in the slot after the change. That is put back. |
| `freed_by_commits` in the simulator's `margins.rs` (bugs 38 and 92) | It goes by the new proof, and counts a partner's later key. | It demands progress of more nodes, and no longer asks for an overlap of sealers. | A second reader: stricter where the value names its header. It demands nothing where it does not, and `no_leader_gets_a_value_agreed_…` and `the_value_of_a_restart_names_…` hold values to that. |
| `proof/readers.py`, and the outside check's `IsBacked` (bug 92) | Both follow the new rule. | The model keeps its promise under a weaker assumption, with four controls. | A second reader: as strict. The model now leaves it to `no_wedge.py` that only one value is committed. |
| `a_laggard_follows_a_survivor_that_has_pruned_…` (bug 46) | Its body moved into a function, which a new test shares. | Its plan, limit and assertion are the same. | A reader who did not write it: as strict. Without a thin link the plan and the 120 s are the old ones. |
| The adaptive liars (`adversary.rs`) | In every other slot they keep the body of their second value from those whom they name it to. | A round with split votes now ends early, and the control found the liars too weak: they doubled a slot for 11 seeds of 24, where it wants 12. No assertion changed. | A reader who did not write it: it took the first attack out of half of the slots of every test. It is now a choice of the plan, and off unless asked for. The bound of ten seconds is tested both ways, and only the control uses the new move alone. A second reader, on that choice: every other test has the first attack back. The control keeps its bounds, but now shows only that the liars are strong with the new move. |
| `a_motion_that_its_target_sent_early_and_voided_can_still_be_sent` (bug 71) | Its motion gives its precedent, as the command's now do. The helpers of its file take the form as an argument, and the other tests there keep the old one. | The assertion is the same, and no longer expected to fail. A motion in the old form must be treated as it was, or old history would not replay. | A reader who did not write it: the assertion is as strict, but it no longer covers the old form, which keeps the old rule. The command now drafts that only for 0.1.0. |
| `by_the_issuer` in `decisions_form_a_chain.rs`, and the simulator's signing of edits (bugs 71 and 74) | Motions give their precedents. | No assertion changed. A new test holds a motion of the old form to the same. | A reader who did not write it: as strict. The simulator no longer sends the old form, which the ledger's tests and the vectors still do. |
| `cannot have a motion follow a decision that is yet to come…` | The draft through the lying node must follow the same hash as one through an honest node, where it had to follow nothing. | A first motion now has a precedent too. Any effect of the lie still fails it. | A reader who did not write it: as strict. The draft must equal the honest one exactly. |
| The outside check's replay of motions | It knows precedents, `issuer_changes`, and the two new rules for `lapses_ms`. | It follows section 9 of the protocol, and still demands every header exactly. The old vectors are unchanged. | A reader who did not write it: as strict. Its rules match the ledger's, case by case. |
| `cannot have a motion follow a decision that is yet to come…`, its last line (bug 71) | With `--unproved-serial` the motion must follow exactly the precedent of the false decision, where it had to follow that decision itself. | The command now gives a precedent there too. A new test makes the old demand, through a node that lacks the new route. | A reader who did not write it: as strict. Both tests demand an exact hash. |
| `a_latecomer_catches_up` | Its runs are given `--max-slowdown 1000`. | The lab now fails a run in which the others' p99 grows by over a tenth. These runs never judged that, and their few seconds of payments on a shared machine could not. All that they asserted stays. | A reader who did not write it: as strict. It turns off only a check that is new, and that has a test of its own. |
| The expected failures of bugs 76, 79 and 80 | Their marks are gone. The tests' store also counts reads of ledgers, and the simulator reads old ledgers apart from the turn, as a node does. | No assertion, seed or limit changed. Two new marked tests show what is left of 79 and 80. | A reader who did not write it: as strict. Only the marks went. The simulator still reads at once, and delays only the answer. |
| The test of small handoffs (bug 79), and `replies_to` in `old_ledgers_are_read_elsewhere.rs` (bug 76) | The first has lost its mark. The second is split into three functions, and its store can hold certificates and edits. | No assertion, seed or limit changed. A new marked test shows what is left of 79. | A reader who did not write it: as strict. The flood and the bound are the same, and the store counts one more kind of read. |
| `liars_cannot_pass_for_a_thin_link` | A request for a `HeaderRun` counts as one for headers. | That is what a node asks for once replies are slow. The waits and their bounds are the same. | A second reader: as strict. |
| `a_node_on_a_thin_link_gets_level_with_a_busy_network_and_stays_there` | Its body moved into a function, which a new test shares. | Nothing else changed, but that it now passes. | A reader who did not write it: as strict. The seed, graph, link and bound are the same. |
| The simulator's liars that alter, forge or hoard history, and its faults on headers and ledgers | They treat `Bodies` and `HeaderRun` as they treat `Ledgers` and `Headers`. | Otherwise a node on a thin link would escape them. | A reader who did not write it: as strict. |
| `a_validator_that_trails_votes_again_as_soon_as_the_network_needs_it` | Its second half moved into a function, which a new test shares. | The seeds, the 60 s and the bound of 5 s are the same. | A reader who did not write it: as strict. The lines moved unchanged. |
| `new_payments_do_not_wait_for_the_backlog_of_a_blackout_…` (bug 103) | Its body moved into a function that takes the seed, which a new marked test shares. For a time it also lost its bound on the backlog, which a change to the system had made fail. | Its seed, workload and bounds are the same again. | A reader who did not write it: without that bound it was looser, and no permitted replacement. The change to the system was undone, and the bound is back. |
| The gateway tests' restore of a PostgreSQL dump | It is made again, up to five times, if PostgreSQL undoes it to end a deadlock with a running gateway. | That failed `restores.test.js` once, before its fault had happened. The restore is one transaction, and no assertion or other error is excused. | A reader who did not write it: as strict. An attempt that is undone leaves nothing, the fault still happens once beside the running gateway, and a sixth deadlock or any other error fails the test. |
| `payments_are_prompt_on_busy_machines_beside_true_seals_on_old_ledgers` (bug 79) and `new_payments_do_not_wait_for_such_a_backlog_whatever_the_seed` (bug 103) | Their marks are gone. The second runs its seeds on eight threads. | No assertion, seed or limit changed. A new marked test shows what is left of 79. | A reader who did not write it: as strict. The threads cover seeds 2 to 39 once each, and a failure in any fails the test. The first gives 18.7 s again with its mend taken out. |
| `a_peer_that_keeps_asking_for_relays_floods_though_it_claims_to_be_far_ahead` (bug 79) | The liar makes its claim once, and not 50 times, and must not count as flooding before it asks. | Repeated claims now count as flooding by themselves, so the test would have passed for that. | A reader who did not write it: stricter. It fails with its mend taken out. |
| `no_honest_leader_is_passed_over_though_a_silent_liar_gives_each_batch_to_half_of_the_others` (bug 81) | It has lost its mark. | Nothing else changed. A new marked test shows what is left. | An independent reviewer: as strict, since only the mark went. Its safety margin is 0, and at 2 a variant still fails, which has a marked test |
| `what_indexes_that_were_behind_read_from_the_archive_does_not_stay_in_memory` (bug 59) | The opening of its store moved into a function, and it takes turns with a new test. | Both count the same heap. Its sizes and bounds are the same. | An independent reviewer: as strict. Options, sizes and the assertion are the same, and both tests passed nine times on a busy machine |
| `nobody_is_framed_by_a_silent_liar`, and `world` in `slow_ledgers_keep_the_five_seconds.rs` (bugs 81 and 111) | Each takes a safety margin, and the second takes liars, for new tests. | The old tests pass a margin of 0 and no liars, as they had. | A second reader, by reading: as strict. The default charter's margin is 0, and `with_liars` without liars is `Plan::calm`. |
| `node` in `the_past_needs_no_rescan.rs`, and `play` in `hedges.rs` (bugs 33 and 84) | Each now calls a more general helper, which new tests share. | The old tests get the same node and the same model. | A second reader: as strict. `true` and `false` map to all outputs and none, and the model's delay is the same constant. |
| "bulk deposits that wait are each credited once…" in `books.test.js` (bug 85) | It ends with two more orders, and wants their exact refusals. | Stricter. | A second reader: stricter. Lines were only added. |
| "cannot bring back a key that was just replaced…", and the slow clock of `a_slow_clock_does_not_stop_a_wallet.test.js` (bug 15) | Each moved into a function, which a new test shares. | No lie, assertion or offset changed. | A second reader: as strict. The lie, its count, the assertion and the day's offset are the same. |
| The simulator's topics (bug 38) | A node can be deaf to votes to commit alone. | No drawn run uses it. | A second reader: as strict. It only adds a topic, which one scenario names. |
| `so_is_such_a_refund_that_version_0_1_0_made` (bug 25) | `a_refund_that_version_0_1_0_made_under_a_missing_seed_…` replaces it, with the same payments. Its books are marked as those of 0.1.0, and it runs `resume` with its checks, where the old one cleared the alarms directly and demanded that this succeed. | It keeps the assertion that no second refund is signed. It also wants `resume` to ask for the seed, and `already_refunded` once that is back. | A reader who did not write it, by reading: as strict. The payments and the assertion are the same, and the mark is what the migration gives all books of 0.1.0. The old demand that the alarms clear went around `resume`, and the new test wants `resume` to succeed once the seed is back. Neither covers an operator who wrongly says `--stolen`. |
| `a_foreign_payment_lets_one_node_have_only_its_own_inputs_left_out` (bug 33) | An argument is `OtherBooks::NoSign` for `false`. | The cases and assertions are the same. | A reader who did not write it, by reading: as strict. `NoSign` takes the branches that `false` took, and the three cases and their results are the same. |
| `a_receipt_from_between_two_changes_of_the_map_…` | It demanded exactly one map in the proof, and failed in 2 runs of 40: a node answers once any three keys have sealed, and two maps are right if the newest key is among them. It now demands that the proof has a map, that none can be left out, and that each is refused with two seals. | With one map that is all it asked before. `one_map_leads_past_three_rotations_…` asks for exactly one where the seals are fixed. | A reader who did not write it, by reading: as strict. The protocol promises that no map is needless, and not that one is enough, so the old count was wrong. A needless map still fails, and each map is now tried with two seals, where one was. Taking out the commits changes nothing where the seals prove the map, since the wallet then keeps none. |
| The gateway's Rust tests that pay or refund after `resume` (bug 24): `known_gaps_are_closed`, `warnings_are_not_enough`, `holds_outlast_a_restore`, `holds_survive_any_order`, `rescans_find_the_lost_books`, `restored_books_do_no_harm`, `resume_takes_nothing_on_trust`, `what_a_backup_lacks_is_noticed` | A new key begins with the books' key prefix. Five tests lost their marks. `payments_get_a_chance` passes one more argument. | Without the prefix every such order gets `stale_key`, and a test that it does not pay would pass for nothing. No assertion, seed or limit changed. | A reader who did not write it: as strict. No assertion is gone. With every `stale_key` made to panic, only tests about old keys fail, and one that still gets `held` with or without the prefix. So none passes for that reason by mistake. The tests that lost their marks fail with the mend taken out. |
| `a_remittance_that_came_since_the_backup_is_still_a_remittance` (bug 29) | It lost its mark. Its payment has a real reference, and the sender's terms are handed to the books before they post it. | The assertion is the same. As it stood, no other firm had a part in it, and no mend could pass it. | A reader who did not write it: the assertion is the same, and fails with recall taken out. The test now plays the sender itself, so the asking is covered only by `restores.test.js`, with two firms. It was not one of the review's tests. |
| `Firm.settle`, `holds.test.js`, `predecessors.test.js` and `hidden_pasts.test.js` (bug 24) | New keys begin with the prefix that `resume` printed. The tests of the late twin and of the stopped twin each moved into a function, which a new test shares. | No assertion changed. | A reader who did not write it: as strict. Each key that gained the prefix is meant to be new. The test that sends a forgotten key still sends it bare, and `images.test.js` is untouched. |
| The campaign's back end, and `restore.js` (bugs 24 and 29) | A remittance that was begun after the lost books had stopped takes a new key if it gets `stale_key`, which is then no final answer. A remittance may be told again as a deposit only with `may_be_remittance`. | The ledger must still show each at most once, and all that were under way at the restore keep their keys. The second change is stricter. | A reader who did not write it: as strict. Every remittance that the lost books could have met keeps its key. A wrong `stale_key` for one that had paid would now pay twice, which the ledger's check fails. |
| The back end of the outside check of gateways (bug 24) | Orders that were begun after the lost books had stopped are sent with the key prefix once it is known, and `stale_key` is a reason to send them again. The restore begins a second later. | The judge is unchanged, and takes both forms of a key for one. | A reader who did not write it: as strict, by reading. Each new order must still get a final answer, and pay once under both forms. The extra second also excuses orders that were begun in it from a final answer, as those at the restore always were. |
| The gateway tests' wallet (`startNetwork` in `processes.js`) | Every command that pays waits for the last one of the same key, where only issues did. | A freeze that met another test's deposit was refused by the wallet's lock, before the test had staged anything. No test's text changed, and nothing is tried again. | A reader who did not write it: as strict. Only commands of one key wait for each other, a failure still reaches its own caller, and it no longer fails all later issues. |
| `devnet.test.js`, `an asset with 18 decimals…` and `daily limits of a customer…` | They do not begin in the last two minutes of a day (UTC). | They count on one day's books. No assertion or limit changed. | A reader who did not write it: as strict. Only the start moves. A test that takes over two minutes can still meet midnight. |
| The end of the gateway tests' PostgreSQL servers, and the two tests with a false clock in `outages.test.js` | A server is told to quit once its test is over. The gateway with the false clock keeps its witness in the firm's folder, like all others. | Only tidying up changed. A server that a test crashes is still killed. | A reader who did not write it: as strict. The signal comes only when the site closes, and the false clock's variables are the same. |
| The simulator's oracle of steps (bug 39) | It also allows a vote to prepare whose other voters make a quorum with those whose locks do not bar the value. | That is the new step of `no_wedge.py`, which is proved and has controls. Nothing else is allowed that was not. | A reader who did not write it: it allows one more step, and just the one that is proved. The node's own vote is left out of the voters, the requests must be for that round or a later one, and their locks no later than the value's last certificate. |
| `survivors_that_are_locked_on_a_plain_value_halt_nobody_though_few_are_left` (bug 39) | Its mark is gone, and its staging is split into two functions that new tests share. | No assertion, seed or limit changed. | A reader who did not write it: as strict. The same steps run in the same order, at the same 30 seeds. |
| The test of the stopped twin in `predecessors.test.js`, and `keeps books from deciding a key…` in `beacons.test.js` (bug 24) | The first takes one more hook, and its ports from a second block. The second moved into a function that takes a list of nodes. New tests share both. The receipts in `having_lost_a_remittance` also take a ledger, and one case was added. | The old tests pass no hook and one honest node. No assertion changed. | A second reader, by reading: as strict. The hook is optional, a proxy that does not lag forwards as before, and the old receipts name a ledger before the payment's, so they are refused for their old reasons. |
| `Firm.addCustomer` in the gateway's tests | It sends its `PUT` again if the answer is that the beacon's mark is late, as that answer asks. | Two tests of `beacons.test.js` failed so in one run on an overloaded machine, before they had staged anything. Any other error still fails at once, and the tests of a late mark do not use it for that. | A second reader, by reading: looser in one respect, which no promise covers. It no longer demands a mark within 10 s, and after one late answer it retries any error for 120 s. A mark that never comes still fails it. `reboots.test.js` and `predecessors.test.js` still demand one at the first try, and so does the refusal after a new least amount. No path was found that loses a mark. The two tests were alone on their network and failed together, which fits a stall, but no log of a gateway proves it. |
| The drawn runs' liars (`Plan::draw`) | In 6% of the runs that have liars, no recanter and no change of members, all the liars perjure themselves, or, in half of those with edits, foretell false outcomes. | Two more lies are tried. The other draws of a plan are the same, since no thief is drawn where there are liars. | A reader who did not write it: as strict. No oracle or limit changed, and the liars are the same nodes. Those runs lose the lies that they had, so each older lie is drawn about 5% less often. |
| The drawn runs' changes of members, and so `drawn_runs_keep_every_promise_…` | A rotation comes from a firm that has a spare, a kind that has yet to take effect is likelier, and the admins mostly wait three windows before the next edit. | Its seeds, plans and assertions are the same. In its 246 runs, eight rotate a key and eight admit a firm, where one or two and three did, so that any change to the node could fail it. Runs that change their members take another course, and send fewer edits, of which more take effect. | A second reader, by reading: as strict in its oracles, seeds and assertions. Runs that change no members draw the same numbers. The others have another workload: more changes take effect, and fewer are replaced or expire while pending, which those that are not awaited still can. |
| The SDK's tests against a devnet, and `holdings` in `tests/wallets/users.js` | Before a balance is read, or money is spent through another connection, the nodes must have the newest ledger of any. The devnet's folder is removed with up to ten attempts. | It waits for a ledger, and not for the expected amount, so a payment too many or too few still fails. The test of a frozen node, which has a time limit, is untouched. | A reader who did not write it: as strict. Each balance is still compared once, with the same amount. The waits name a ledger, never an amount, and S7 and S8 allow a read to lag. |
| `isFitForAll` and `rows` in `tests/gateway/browser.js` | They first wait until the page has loaded. | The same checks run once, now always on the whole page with its styles. | A reader who did not write it: as strict. Nothing is tried again, and a page that is too wide once it has its styles still fails. |
| `so_does_one_on_a_wider_link_among_more_validators` and `a_node_whose_every_turn_is_late_finds_a_cut_within_three_seconds_too` (bugs 47 and 83) | They are no longer expected to fail. | Their assertions, seeds and limits are unchanged. | A reader who did not write it: as strict. Only the marks went. Bugs 47 and 83 were not wholly mended, so new marked tests show what is left. |
| `so_does_one_that_has_only_just_noticed_its_backlog` (bug 47) | It also ends the throttle after 13 and 17 s, since a backlog is now noticed sooner. | The four old times and the assertion stay. | A reader who did not write it: stricter. But it widens the link before the node is needed. A new marked test leaves it thin. |
| `Detector` in the failure detector's unit tests, and the simulator's machines with hardware (bug 83) | Between turns they tell the replica when its messages left and its sockets were read, as a real node now does. | No assertion or limit changed. The time for which a test freezes the node is not reported as read. | A reader who did not write it: as strict. What they report is true of the node that they stage. No test paused the peers too, and a new one does. |
| The outside check through the gateway, after its restore | It also sends the keys that the books have forgotten. For those alone, `stale_key`, `key_reused` or a refund's `not_found` may stand in for the first answer. | They were not sent at all before. Each must still pay at most once, and get no other final answer. | A reader who did not write it: as strict. Only keys that were answered between the backup and the restore get the allowance, and never with `unpaid`. |
| The outside check's full disks (`-mishaps`) | A node that exits in the instant before it is killed is judged like any that stops for its full disk. | That race broke a run off. Its message and exit code are checked as the others' are. | A reader who did not write it: as strict. A node that still runs is killed as before, and any other end is judged. |
| `nor_do_restored_books_report_again_such_a_payment_that_version_0_1_0_reported`, and `Fixture::change_seed` (bug 26) | The test is no longer expected to fail, and its seed is a fixed one without a stamp. The helper makes stamped seeds, as `trellis key new` now does. | Version 0.1.0 made no stamped seed, so the test has the same kind of seed as before. Its assertion is unchanged, and it still fails without the mend. A new marked test shows what is left. | A reader who did not write it: as strict. Its seed is of the only kind that 0.1.0 could make. The helper's other users no longer cover unstamped seeds, under which a late seed now gives one event. New tests cover those. |
| The outside check's judge of `limits` | It counts a payment on the day of its `created_ms`, and not of its first request. | The guide says that a payment counts from when it is signed. A run across midnight was judged broken for two that were signed on a retry. | A reader who did not write it: as strict. Each payment still counts on one day, and a run within a day is judged as before. The gateway's word counts only between the first request and the ledger. If no reply names the payment, the old rule holds, and can still fail falsely at midnight. |
| `a_young_snapshot_…`, and the helper `refusal` of the books' tests (bug 24) | It is no longer expected to fail, and also asserts that the snapshot sends no payment. `refusal` gives the code of a refusal that is withheld too. | Its staging and its assertions stay. Only books with a beacon withhold anything, and no other test that used the helper has one. | A reader who did not write it: as strict. Its first assertion now passes for any withheld decision, but the new one catches a payment that is sent, and `snapshots_decide_no_key_again.rs` that it is never released. The other tests with a beacon outside that file refuse nothing. |
| The SDK's `two of three keys spend from a joint address` (bug 116) | It expects the receipt's payment to list the joint address's key set and the draft's random one. | It expected the first alone. The list must still match exactly. | As strict. The list is still compared whole, and the joint address's set still comes from the test. |
| The lab's clients, in `crates/lab/src/load/entry.rs` (bug 103) | A draw of a node reads the clock once, where it read it for each node. | The odds, the random numbers, the rates and the limits are the same. | A reader who did not write it: as strict. Only a node whose state changes within one draw can be judged otherwise. The clients use less of the machine, so a run at full size owes some of any gain to them. |
| `Run::burst` in `one_firms_burst_holds_up_no_other.rs` (bug 115) | It can also put a burst straight into a liar's lane, for a new test. | The other tests send the same payments to the same nodes. | As strict. Without the new flag it submits the same payments, with the same expiry, in the same order. |
| `a_snapshot_notices_a_mark_under_a_seed_that_it_lacks` (bug 24) | The snapshot decides its key and signs its mark before it reads the lost books' mark, and not after. It then also expects `paused`, and the missing address. | Mended books decide nothing after that ledger. The assertion is the same, and it fails without the mend. | A reader who did not write it: as strict. With the mend taken out it fails at the old assertion. The old order, a key that comes after that mark, is now the check for `paused`. |
| The gateway's tests that remove a phone number or limits (bug 144), its CSV line and `load.js` | They say `null` or `{}` where leaving a field out did it. The line has three more columns, and the secret is longer. | The interface changed, and no assertion did. | A reader who did not write it: as strict. Each still makes the removal that it is about, and the line is compared whole. |
| `a_rejection_is_final_for_its_key_and_the_wallet_recovers` (bug 140) | `a_key_that_pays_from_elsewhere_stops_the_wallet_until_it_resumes` replaces it. | It asserted the bug. A control in `a_stale_journal_pays_nothing_twice.test.js` has the rejection. | A reader who did not write it: as strict. That control demands the same answer twice and a later payment, of both wallets. |
| The wallets' tests that call `resume`, name a joint address or pass inputs to a signer (bugs 140 and 141) | Steps were added to their set-up. Dust may cost one page of each of two listings, where it was one page. | The assertions are the same, and two tests also demand the new refusal. | A reader who did not write it: as strict. No `resume` comes between a fault and its check. The second page is the baton's, and does not grow with the dust. |
| The two tests of "cents that are not the wallet's to merge" (bug 140) | Unchanged, but the wallet now leaves that node before it merges. | They were not. | A reader who did not write it: weaker. Two new tests, `…once a ledger has rejected its merge of such cents`, restore the case and assert that the merge failed. |
| The lab's clients and `read_all` (bug 142) | They use `Client::forgetful`, since a plain client now names its last ledger. | They must see what a node does by itself. | A reader who did not write it: weaker, since the pollers had been left out, and could no longer see a node go backward. They are forgetful now too. |
| Five tests of bugs 38, 39, 123 and 124, `desert_after_voting` and `recorded_messages.txt` | The marks went, the helper was split, and the prefix is 13. | No body, seed or byte changed. | A reader who did not write it: as strict. A seed that a later change moves shows nothing about its bug, so 123 rests on its scenario. |
| The simulator's check that a message decodes (bug 124) | A liar's message that does not decode is dropped. | The wire would drop it. | A reader who did not write it: looser only for liars, of whom nothing is promised. Honest nodes' messages must still decode to themselves. |
| The oracles of steps, votes, halts and proofs, and `proof/readers.py` (bugs 38 and 39) | They allow `Attest`, a vouched prepare and `RestartWithdrawn`, and demand a proof on disk. The promise also counts a quorum's acceptances. | Each new step has its proof and controls. | A reader who did not write it: as strict for the old steps, and stricter on proofs. The oracle of steps does not check an attested header, which one scenario does. |
| `forgotten_votes_fork_nothing.rs` (bug 5) | The old test is the control for a margin of 0, and its name went to a twin on five firms. The twins give overrides before they demand progress. | On four firms the helpers do what they did. | A reader who did not write it: as strict, and `never_goes_backward` is stricter. The twins' first draft demanded progress with two of five in amnesia, which is not promised. |
| The guide's tests, `the_nearest_acceptable_threshold_…`, the trust workloads and the lab's judge of refusals (bug 5) | Five firms need four. The threshold is 3, the pair of edits needs one more firm, and a refusal may name that many more. | Each follows from one more firm that may vote twice. | A reader who did not write it: as strict, by arithmetic. The workloads were not run. But no test now restarts two firms by the guide, or reaches the warning that the new map has no room. |
| `rollback_margin = 0` in harnesses, `Network::staged_charter`, and protocol 1 in `Plan::calm` and the ledger's and store's fixtures | They keep the charters that they had. | A charter's hash picks the leaders, so it is part of a seed. | A reader who did not write it: as strict. Scenarios on network files still moved with the default protocol. Two whose staging depends on who leads fail under some other hash, and are fragile. |
| The tests of an upgrade, in Rust and Go, and `upgrade.toml` | They move from version 2 to 3. The outside check takes a network founded at 1 or 2. | The assertions are the same. | A reader who did not write it: as strict. The refused motion must ask for exactly one more. These no longer move real processes from 1 to 2. |
| The tests of relays between spaced ledgers, and `a_leader_that_pauses_before_its_slot_…` (one pace) | Deleted. | Nodes no longer seek relays before a slot. | A reader who did not write it, by reading: both tested only that mechanism, and the second demanded that it ran. |
| `firms_that_may_all_be_lying_cannot_slow_the_ledgers_by_lagging` | Deleted. | It wanted 700 ledgers in 10 s, and slots now begin 30 ms apart. | The same reader: its sibling demands the full pace at the same margin, and has a control. Nothing now checks this with a window of one. |
| Scenarios with `spaced` or a `ledger_ms` of 3,000, and the marks of bugs 111, 113, 115 and 122 | The text is the same, but slots now run back to back, and four marks went. | No assertion changed. | The same reader: the promise is the same, but a slot may now take almost 5 s of it, where it had 2. `liars_cost_a_round_or_two` keeps the 2 s. In `only_the_guilty_are_passed_over`, only the idle one of three plays is still sure to forge between two slots. |
| `only_a_rush_is_refused`, two tests of `recovery_is_not_held_up`, and those of padding and of long bad batches | `crawling` puts slots 4 s apart. The ceiling and the wait before the forgery grow to match. | The bounds are the same. | The same reader: as strict, with 39 payments a second as before. The firm that dumps keeps its sizes, so it sends a quarter less in a second, and as much in a ledger. |
| `World::time_a_slot`, and `Plan::pace_ms` | A slot counts from when half the nodes have begun it. Drawn times no longer grow with `ledger_ms`. | The old start would now always give 0. | The same reader: as strict on rounds. It no longer sees a slot that begins late. Runs that draw a long `ledger_ms` have shorter faults, over ledgers that are as much quicker. |
| Nine tests that overhear proposals, and the liars' voice | They read outlines too, which liars now always use for half of their proposals. | Leaders send outlines. | The same reader: as strict. The one test that wants no whole proposal is unchanged. |
| `lock_the_survivors`, `a_liar_that_claims_to_be_ahead_…`, `a_leader_that_nominates_nothing_…` and `list_too_much` | Each makes nodes deaf for a while, or waits, so that the slot is in the state that it needs. | No assertion changed. | The same reader: as strict, and no longer left to chance. The second leaves out a stuck slot with a certificate, where a liar can put the advice later, by design. |
| `trust_edits_under_load`, the Go trial of overload, the Go checks of rests, and the pace in the mempool's tests | They get their pace or their ceiling without `ledger_ms`. | The bounds are the same or tighter. | The same reader: as strict, by reading. The trial now overruns the firms' shares, and no longer the ceiling of a ledger. |
| `one_output_fills_a_three_second_ledger_with_600_payments` | It came to count a hundred ledgers. | Those take 3 s. | The same reader: weaker, since a wallet could spend its change many times in those. `one_output_makes_600_payments_at_once_…` restores it, with a relay that passes submissions every 3 s. The reader wrote that, so it has yet to be checked. |
| `poison.test.js` (bug 60) | Unchanged, but its 34,000 remittances now fill several ledgers, of up to 12,000. | It is not. | The same reader: **weaker, and not restored.** That many would not have reached PostgreSQL's limit. The cause is still tested on SQLite, by the pages that 100 remittances write. It would take a lying validator to fill one ledger. |
| The watcher's test of bug 148, and the marked test of bug 80 | The first passed when it was written, and is now marked, at 5.2 s. The second runs four seeds. | The bounds are the same. | The same reader: the first records a loss of speed, and still fails on a refusal. The second demands more, and its mark stays only because of the new seeds. |
| The oracles of statements, acceptances, reads and answers, and `tip_of`, `said`, `ledger_of` and `has_restarted` (bugs 145, 146, 149) | They judge what is durable or published. A read's ledger may be below the last one closed. | Nothing else leaves a node. | The same reader: as strict for what leaves, and the power cuts are new. The bound on a read from below is now only that it never goes backward. The simulator holds reads back by itself, so the node's own `HeldReads` is tested only with real threads. |
| `slow_slots_that_overlap_…`, `a_lane_whose_bad_batches_…`, `a_latecomer_slows_nobody` and `a_hung_disk_sends_clients_away` | They wait for an answer or a ledger, where they took it for granted. | The assertions are the same. | The same reader: as strict, but that the first no longer wants its answer in 20 ms, which nothing promises. The third measures more of the catch-up. |
| `components_stay_apart`, `a_full_disk_stops_the_node`, the test of spoiled groups, and `a_peer_that_does_not_read_…` | New names and shared helpers. The mark's writes count toward the 100. | The assertions are the same. | The same reader: as strict. |
| Drawn plans, and the recorded seeds | 35% draw accounts and 40% slow disks. Recorded seeds draw no accounts. | They add faults. | The same reader: as strict as a campaign. But recorded seeds do draw slow disks, and all their runs have moved, so they no longer show that their bugs stay mended. |
| The simulator's model of the chain, and the lab's `sound_run` | They allow format 4 from protocol 2, and never let a transfer's bytes be called rejected. | The rest is added. | The same reader: as strict under protocol 1, and stricter on supplies. A refusal for a conflict no longer counts as the rare path of a rejection. |
| The outside check's run, `spans.go`, and its test helpers | Accounts run beside the payments. Errands skip what has no input or signature, and actions no longer count as joint payments. | No limit or timing changed. | The same reader: as strict. Account errands share the cap on errands under way, and the draw of past payments, so plain payments are asked about a little less often. |
| The gateway's `Fixture::new`, the pinned types, the API tests' network, and the lab's pollers | Helpers were split, one more crate is pinned, and the pollers name no ledger. | No assertion changed. | The same reader: as strict, and the last is stricter. |

## With exchanges, the scheduler and acknowledged batches

A reader who wrote none of the changes judged them from their diffs against `7f913fb3`. The three tests that the reader put back or added here have yet to be checked by another.

| Test | What changed | Verdict |
| --- | --- | --- |
| `spent_credit_hides_no_old_disk` | The counts of pings moved to where credit now ends. | **Was weaker, and is restored.** At half of the counts the response was never read, and nothing tested the new order of a seal and a response. Each count now has a control, and a new test fails if the response overtakes the seal. |
| `forgotten_votes_fork_nothing` | Cuts begin later, and two nodes miss prepare votes for 5 s. | As strict. The control has the same staging, and must still fork. |
| `two_lying_leaders_…_within_two_seconds` | It was marked as expected to fail. | Restored. See [bug 162](../bugs/bug-162-two-liars-lead-three-rounds.md). |
| The guard of 20,000 messages a link | It is four for each planned ledger if that is more, and acknowledgements get as many again. | **Weaker.** It allows twice as many in most plans, and eight times in the longest. It still stops a run that feeds on itself, but later. |
| `…asks_again_and_again…` | It asks each millisecond. | **Was weaker, and is restored.** Fines for the full queue hid the price of answers. A twin asks more slowly, and found [a fault](../bugs/bug-166-a-liar-spends-what-repair-needs.md). |
| `…gets_a_trickle_of_answers…` | It floods five times as fast, and no longer wants at least one answer. | **Weaker:** nothing bounds the answers at the old rate. Stricter afterwards, and the flooder's votes must not wait. |
| Forged certificates, proposals and relayed statements | 1,000 are sent where 3 sufficed. "Soon not checked" became "not taken". | **Weaker.** A share of the time is the bound now. And nothing shows any more that forgeries cost an honest relay nothing else: its firm pays for their checks. |
| Tests of rate limits, bans, the status of flooding, subscriptions and reminders | Deleted. | Gone with their mechanisms. The oracle of fair service replaces "not taken for a flooder". No test bounds a firm's own handoffs, or the disk reads for old summaries. |
| `liars_who_claim_to_hear_nobody…` | It counts honest nodes' messages for each ledger, under 1.5 times. It counted all, under 10 times. | As strict on relaying. It no longer sees that liars keep the network from resting, which is why the old form failed, at 13 times. |
| `an_equivocating_leader_is_outlived_and_caught` | Three chances in place of one. | **Weaker** on being caught, and as strict on being outlived. |
| Two tests of a leader that leaves batches out | "Passed over" became "costs one ledger", and a p99 within 1.5 times. | **Weaker, as the promise is:** such a leader keeps its turns. |
| Tests of lanes that are left out, of excuses, of `LeavingOut` and of a validator's handoffs | Deleted or turned round. | Gone with their mechanisms. Their successors are stricter: no withheld or badly signed batch is listed at all, and a mended lane serves at once. |
| Two tests of `cut_off_nodes…`; an outage in a third round; proposals kept back; a change of pace; a batch that an outline lists; a batch that was voted for | Their staging waits, cuts or spoils something more. | As strict. Each still reaches its case, and no assertion changed. |
| Liars and tests that sent `Waiting`, `WantCertificates` or `HeldUp` | They send summaries or false acknowledgements. | As strict. |
| Links that stay cut in drawn runs | Odd seeds leave only a tree, among nodes that have started. | Stricter for those nodes. **Weaker** for a node that is still starting, which meets cuts only in even seeds. The exception was made after seeds 93 and 121 failed, and 121 was not traced to bug 163. |
| The marks of bugs 79, 80, 81, 111 and 148 | Some were removed. | Stricter. But the victim's test of bug 81 first passed only because its liar answers no pings. |

## With the gateway's books on an account

The same reader, by reading alone.

| Test | What changed | Verdict |
| --- | --- | --- |
| `check.js`, `campaign.js` and both campaigns | Customers' entries are worked out from the answers and the firms' transfers. There are six setbacks in place of three restores, and payments within firms. | Stricter on restores: no key is given up, and no webhook or position is excused. As strict on money. Sizes, seeds and the nine tenths are the same. The ledger no longer shows whose money moved, and the check opens no records. |
| `differsOnlyInDetails` | After a setback, answers and webhooks are compared without six personal fields. | **Weaker.** A field may change as well as vanish, even for a key that the backup had. `to` is one of them. Only balances would show a wrong payee. |
| `holds.js` | "Spent while held" went. A refused credit gets one try at the end. | **Weaker:** under faults, nobody tries to spend a credit before its review. `crates/books` and `restores.test.js` do. Stricter for refused ones. |
| `freezes.js` | "Spent while frozen" went. | **Weaker, as the promise is.** A payment that races a freeze may be confirmed in any ledger. One that is sent after the gateway shows the freeze must still be refused. |
| `restores` and `clones`, for `beacons`, `reboots`, `predecessors`, `hidden_pasts`, `images` and `snapshots` | They demand the first answer with no operator, where those demanded `paused`. | Stricter, and the rest is gone with beacons, witnesses and `resume`. No clone is asked for a read while ledgers are hidden from it. |
| The marked tests of bugs 126 to 131 and 152 | They moved, or lost their marks. | As strict: a standby that lags loses more than bug 126's did. Bug 127's setting no longer matters. |
| `poison.test.js` (bug 60) | A real gateway sends 500 at a time, with the limit on requests raised. Emptied books then post them again. | **Weaker.** No ledger has more than about 500, long details are in no record, and the last payment is to its own payer. Announcing ahead is gone, but no test here fills one ledger from a hostile partner. |
| `seals.test.js`, "a node's word" | `try_later` in place of `expired`. | As strict. The false word moves nothing, and the key then pays once. |
| "The database refuses wrong books" | Reconciliation must find 4 wrong rows, where constraints refused 18. | **Weaker:** found afterwards, and no longer refused. |
| The 33 files of `books/tests` | Deleted. | Gone with the old books. They were not compared with their successors one by one. One promise went with them: that a flood of deposits holds up no payment. |
| The back office during a stall | A block and a refund are "not decided yet". | Weaker, as the promise is. `decisions.test.js` shows that such a block holds all the same. |
| `floods`, `lifetimes`, `new_assets`, `lies_cost_little`, `outages`, `requests`, `files`, `devnet`, `operating`, `releases/saved`, and the rest of `compliance` and `books` | Other tables, payees or codes. Cases of announcements, a partner's address and an index went. | As strict, or gone with their mechanisms. `floods` is four times as large. |

## The last changes before the switch landed

By the outside checker, who wrote none of these, and by reading alone.

| Test | What changed | Verdict |
| --- | --- | --- |
| `snapshots_with_real_processes` | A node misses over 48 ledgers, where it missed over 10. | As strict in what it asserts, but its staging changed after a failure. No real process now returns from a gap between those. |
| `check.js`, "refused wrongly" | A remittance that the payee's firm should refuse may expire instead. | **Weaker.** It still may not be paid. But any number may expire, so this rule would pass a firm that never declines. |
| `faults.test.js`, a doctored balance | Reconciliation must name `balances now`, where it had to name the customer. | **Weaker.** The fault is still found, but the operator is not told whose balance it is. |
| `a_closed_link_keeps_its_rate_limit` | The flooder that keeps its link stops after 14.3 s, even if not all its bytes were read. | As strict: the bound on gaps is the same, and the flood lasts as long as its rounds did. It no longer shows that the node reads on in the end. |
| The simulator's oracle of proofs of a change of the map | It excuses a ledger that a damaged disk had closed before the node's last start. | **Weaker, and loosened in place of a mend** after seed 2002 failed. It excuses any such ledger, whatever the damage hit. [Bug 177](../bugs/bug-177-damage-takes-a-proof.md) has no test that is expected to fail. |

The port of `outside-check/` to accounts is that checker's own, and nobody else has judged it.

## With early listing, admission by the window, payouts and merchants

A reader who wrote none of the changes judged `d6144617` and the diffs since, and ran nothing.

### At the node

| Test | What changed | Verdict |
| --- | --- | --- |
| The oracle of listing | 128 KiB of each firm's payments need no quorum's word. It also learns of batches that no link has carried. | **Weaker, and more so than the promise:** it excuses a late firm too. The old tests of bug 81 forge empty batches, which are never early. So only `early_listing_is_quick_and_bounded` attacks that path. |
| The simulator's cost of a refusal | 2 µs, in place of a signature check at 6. | **Weaker.** It is closer to the real node, which refuses before it checks. But the 2 µs is an estimate, and `ten_times_the_capacity_…` fails at the old price, with 2,500 a second and 2.8 s. |
| The 23 tests in `admission/`, two of widening, and three that forge `Message::Overload` | Deleted. | Gone with their mechanisms. The scenarios of rushes, stalls and bursts are unchanged. **Weaker** in two promises that remain. Retries beside another firm's bursts have a new assertion, but it wants only half of them through. Nothing shows that an overload ends where some validators always trail. |
| `a_stall_holds_the_lane_…` and `a_queue_that_stands_…` | A calm window is bounded. They ask `is_congested()`. | The first is stricter, and the second as strict. |
| `slow_links_are_soon_told_from_cut_ones`, `a_node_whose_every_slot_is_slow_…` and `abandon_a_restart_by` | The first spends no input of its own pending payment. The second waits for node 3's own ledger. The third waits up to 5 s for a node to serve. | As strict. Each had taken for granted what nothing promises, and no assertion changed. |
| `damage_takes_no_proof` (bug 177) | It is staged by hand, since seed 2002 no longer fails. | As strict: the same oracle must give the same message. That it is the seed's cause is not shown. |
| The marks of bugs 115, 147, 157, 166, 175 and 176 | Removed. The test of 157 also wants the run called void. | Stricter, but for the cost of a refusal, above. With six more seeds than 176's test has, one left an answer owed, and that was not traced. |
| The control in `review_one_liar_halts` | An attack is compared with the calm run of its own seed, and not of seed 0. | As strict: the same seeds and 400 ms, and a fairer comparison. It changed after a failure. |
| The outside check's `reasons` | A true conflict is borne out even once its basis is too old. | As strict. The old form refused a true answer. A first change skipped every earlier fault, and was narrowed. |
| The lab's verdict | A run whose load fell behind is void, and its phases are not judged. The worst 30 s lie between the first payment and the last. | As strict: a void run still fails. |
| The lab's signatures | Their nonces are drawn from 4,096. | As strict: checking one costs the same. |
| `components_stay_apart`, the pins, the node's fixtures and the lab's ports | Other files, types and counts of ports. | As strict. |
| The test of `TrellisSlowDisk`, `rules_change_by_the_guide`, the vectors, and the outside check's chain | They also cover a stalling disk, and firms' own ceilings. | Stricter. |

### At the gateway

| Test | What changed | Verdict |
| --- | --- | --- |
| `faults.test.js`, doctored books (`d6144617`) | It finds the entry by its kind, and not by the amount that it changes. | As strict. The old form could not undo its own change. |
| A restore beside running gateways (`d6144617`) | It ends the sessions that block `pg_restore`, where it tried six times. | **Slightly weaker.** The same data is lost, and no assertion changed. But a session that blocks the restore now breaks, so fewer outlive it. |
| `execute`, `query` and SQLite's backup in `processes.js` | They first wait up to 5 s for the books to be saved. | **Weaker, as the promise is:** a confirmed payment need not be in the database yet. `saving.test.js` has crashes and twins in that gap. |
| `books/tests.rs`, and the sweeper's test of the genesis | They wait for the save, and decide from memory. | As strict. |
| `partner-payee`, and the test of a cent in `compliance/holds.test.js` | A part may be refunded. | **Weaker, as the promise is.** As strict on the sum, on a race, and on a cent passed off as the whole. |
| Two false refunds in `compliance/holds.test.js` | A newly started twin tells the lie. | As strict: the victim gets the same offer, and must still decline it. |
| Both campaigns, and `check.js` | Sales and payouts run beside the remittances, each with its own random stream. Their events have their own rules. | Stricter. Seeds and limits are the same, and rows do not count toward the nine tenths. |
| The outside check through gateways | It adds bulk, batches, a lying partner and five promises. An expired request or hold needs no `payment.expired`. | Stricter. Single orders now get half of the traffic, and single webhooks one firm of three. |
| That check's replay | A payment within a firm moves nothing if its request or hold has expired. | As strict: the guide says so, and a gateway that paid it would now differ from the replay. |
| The mark of bug 190, the test of all tables, and the books' test gateway | The mark went, more tables are filled, and each posting is also tried with parts of its rows. | Stricter. |
| "Not sent again by rebuilt books", "offers that are never paid", bug 153's test, and the tests of scopes, pages and generated clients | More assertions or routes. | Stricter. |
| The tests of `crates/books`, and that of the allowance for look-ups | Other names, fields and helpers. Four more tables are compared. | As strict. |
| `only_long_messages_on_new_connections_wait` and `a_desk_whose_price_keeps_changing_…` | Deleted. | Gone with their mechanisms. The second has a stricter successor. No test was found of the pass that replaces the first one's pacing. |
| `load.js` | It takes webhooks in batches by default. | It asserts nothing. Compare it with older figures only at `--batch-size 0`. |
| `rows_fill_a_path_…`, which is new | Its bound went from 100 ms to 150, or a quarter of the path's time. | **Weaker, as the design's target is.** Its failure, at 570 ms, was mended in the window. |
| The lab's two tests of gateways, which are new | Orders are given up after 300 s and 40 s, in place of 30. | **Weaker.** Neither had failed on time, but rows took 22 s, and that was not traced. Their restore was also shortened, and loses its 4 s again. |
| The tests of erasure, winding up and payouts, which are new | A request was made well formed, a backup is searched in one table, and a setting went. A wrong name within the firm refuses the whole payout. A ping replaces the check of a missing payee. | As strict. |

## Since 0.2.0

A reader who had written none of it judged the changes from `2185c953` to `1c841369`. The first two rows have since got the assertions that they lacked:
the open reviews must be credits to the one customer who is ever blocked, and the new price must be honoured.

| Test | What changed | Verdict |
| --- | --- | --- |
| `books`: `copies_agree_whatever_is_restored.rs` | An order that is held is sent again, and once the faults end an officer allows every open review. Seeds, faults, limits and the final checks are the same. | **Weaker** in one respect. The officer is needed, since a credit to a payee who has just been blocked now waits. But it allows any review, so one that was opened for no cause can no longer stall a refund and fail the run. It should assert that each is a credit to a customer who had been blocked. |
| `gateway`: `partner_api/price_board.rs` | The second of grace now counts from a ledger's close time. The test checks 999 against 1,000 ms, and a new one covers a skipped ledger. | **Weaker** in one respect. The old test also asserted that the new price is honoured, and the new one asks only about the old price. The boundary is checked more exactly. |
| `outside-check`: `protocol/rules.go`, `clients/pay.go` | From protocol 3 the oracle expects `anybodys_key` and `other_holder`. The clients send the same payments. | The oracle is as strict. The workload is **weaker** in one respect: its signer of small order is now refused, so the storm no longer has a ledger apply a signature that only ZIP 215 accepts, as protocols 1 and 2 must. The vectors of `ed25519` still cover the signature rule. |
| `outside-check`: `motions.go`, `check/motions.go`, `testnet/found.go`, `trials/operators.go` | Networks may be founded at protocol 3, and the version that nobody can run is 4. | As strict. |
| `outside-check`: `partner/voice.go`, `trials/offers.go` | The greeting has a version, and a transfer's reference follows from the offer's binding. | As strict. No check changed. |
| `workloads/upgrade.toml`; `cli`: `rules_change_by_the_guide.rs`, `under_load.rs` | Each protocol number is one higher. | As strict. Seed, load and timing are the same. |
| `cli`: `accounts_work_on_real_nodes.rs` | It also opens each account a second time. | Stricter. |
| `node-api.txt`, `gateway-api.txt`, `pinned_types.txt` | They gain two rejections, the field `locked`, the type `Block` and a hash domain. | As strict. Nothing pinned was removed or altered. |
| `books`: `only_a_result_ends_a_transfer.rs` | A repeated acceptance for another payee must get `Other`, and only one for the same payee gets `Done`. | Stricter. The old test expected the bug. |
| `books`: `network.rs`, `appends_in_flight_only_make_others_wait.rs`; `gateway`: `benches/posting.rs` | Requests carry grounds, which by default are the gateway's own. The writer knows the freezable assets and notes the blocks that it owes. | As strict. No assertion changed. |
| `gateway`: `books/tests.rs` | It follows the new types. Erased details must read as erased and not merely be absent. The whole list of what a rebuild has lost must be the one payment. | Stricter. |
| `gateway`: `policy/tests.rs` | An edit is noted in the file before the file is numbered. The final text must be the same as before. | Stricter. |
| `gateway`: `sweeper/genesis/tests.rs` | Its set-up is shared with a new test. | As strict. |
| `gateway`: `typed.rs`, now `names.rs` | All eight pairs of names moved, and more were added. "Maria Lopez" must no longer agree with "Maria Elena Lopez-Diaz". | Stricter. That pair expected the bug. |
| `gateway`: `partner_api/guesses.rs`, `api/fields.rs` | Each guess now has a name of its own, and a function was renamed. | As strict. The expected values are the same. |
| `store`: `a_budget_costs_only_old_history.rs` | The index restarts with a very large budget and not with none, since having none now rebuilds it. A new test covers that. | As strict. |
| `store`: `only_what_the_archive_holds_is_pruned.rs`, `pruning_loses_nothing_and_never_stops.rs` | Two tests remove `archive-identity` before they name a new archive, as an operator now must. A new test requires that an empty place is refused otherwise. | As strict. The assertions are the same, and the added step is a cost of the fix. |
| `compliance/formats.test.js` | The payee has the whole name that the sender gives, and the record must have all of it. | As strict. A part of a name no longer matches. |
| `compliance/office_tells_the_truth.test.js` | A failed refund's audit entry must also have the form's key. | Stricter. |
| `gateway/books.test.js` | The comparison of both databases' columns leaves out the new tables `owed_blocks`, `admission` and `untallied`. | As strict for every table that it compared before. |
| `gateway/remittances.test.js` | A question about a beneficiary also gives the remittance's id. The liar is given the true id of the other firm's remittance. | As strict. Only the check of the firm can still refuse it. |
| `gateway/requests.test.js` | The long name is sent to a payee who has no name on file. | As strict. The statement must still have all of it. |
| `gateway/treasury.test.js` | For a funding that was answered as `placed`, it waits for `awaiting_issuer` before it compares payment requests. | As strict. The old test compared with a request that did not exist yet. |
| `gateway/`: `alarms`, `files`, `membership` and `webhooks.test.js` | They gain tests and cases. `alarms` also takes a backup in its set-up. | Stricter. |
| `gateway/`: `best_quote.test.js`, `lying_partner.js`, `rival.js` | The mock partners give a version, and work out a transfer's id with its binding. | As strict. Otherwise their lies would miss. |
| `gateway/browser.js`, `gateway/seeds.js` | Chromium makes no connections of its own, and may keep its back/forward cache. Keys can be derived at any path. | As strict. |
| `operating/a-gateway-gives-no-answer-from-lost-ledgers.test.js`, `wallets/a_stale_journal_pays_nothing_twice.test.js`, `wallets/users.js`, `sdk/test/vectors.test.ts` | Functions moved to other modules. | As strict. |
| `releases/saved.test.js` | Before the audit it waits until the restored node serves, and not only until it has applied the ledger. | As strict. The time limit is the same. |
| `releases/upgrade.test.js` | The set-up also leaves the witness that an old gateway would have left on its machine. | As strict. `checked.test.js` requires a refusal without it. |
| `scripts/steps`, and the lists of test modules | More tests run, and more programs are required. `mypy` passes over the new folder `tests/open-bugs`. | As strict for every file that was checked before. |
| `replica`: `consensus/tests.rs`, `test_node/`; `store`: `tape.rs` | The test store can hold a stranded ledger, and the test disk can refuse a partial write of a bad page. Both are off unless a test asks. | As strict. The old tests run as they did. |
| `ledger`: `amendments_change_the_rules.rs`; `node`: the tests of full disks, hung disks and archives; `replica`: those of governance and recovery; `store`: `a_bad_sector_costs_only_what_it_held.rs` | They only gain tests. | Stricter. |
| `deploy/alerts.test.yml` | An archive that fails at long intervals must raise the alert too. The healthy one still must not. | Stricter. |

After that reading, `an_erasure_also_erases_from_a_restored_backup_and_spares_later_details` went back to its assertion of 0.2.0, that the details are gone. It had been
tightened to "noted as erased", which never passed: a customer's own name and number are deleted as replaced, and no record names them afterward. Nobody else has checked that.
`books/saving.rs` now erases before it follows the changed profiles, and the test has the stricter assertion again.

With [the spare copy](../the-spare-copy.md), a restore of the database alone loses no details. The tests of lost details must still lose them, so `SETBACKS` deletes the copy too, unless a test asks to keep it.
So do the restores in `holds`, `decisions`, `poison`, `stuck_payouts`, `treasury_owns_its_parts`, and two in `half_restored`. No assertion changed.

So do the restores in `holds`, `decisions`, `poison`, `stuck_payouts`, `treasury_owns_its_parts`, and the test of bug 849. No assertion changed.

## The 18 that had been loosened

Each was tried in its earlier form where that can still be written. A reader who wrote none of it checked the verdicts against the diffs, and ran nothing. That reader's findings follow the table.

| Loosened in | What | Verdict |
| --- | --- | --- |
| `f306c259` | The oracle of quorums counts a journalled acceptance whose seal has left | **Replaced by one as strict.** A seal is an acceptance by the rules, so the old form was wrong. But its sealer had closed the ledger unseen. The oracle now demands a quorum of that node too, as the seal leaves |
| `9ccea6a6` | The oracle of proofs excuses whatever a damaged disk had closed | **Restored,** with [bug 177](../bugs/bug-177-damage-takes-a-proof.md) mended. One narrow exception is new: damage that strikes between applying a ledger and announcing it |
| `44602262` | Drawn runs cut links down to a tree only among nodes that have started | **Restored,** with [bug 634](../bugs/bug-634-a-node-three-links-away-never-serves.md) mended |
| `89ca4ae6` | Runs stay at protocol 1 and a rollback margin of 0 | **In part.** Even seeds now have the newest protocol, unless their firms move there by motions, and a rollback margin of 1 wherever the map has room. Most named scenarios are as they were |
| `44602262` | The guard on messages allows two to eight times as many | **Restored** for every drawn run and most scenarios: 20,000 a link, acknowledgements included. A dozen scenarios of 6,000 ledgers or more still get four for each ledger |
| `44602262` | `liars_who_claim_to_hear_nobody…` no longer counts all messages | **Restored** in `earlier_forms_hold.rs`, and passes |
| `44602262` | An equivocator gets three chances to be caught | **Restored, and expected to fail:** [bug 1176](../bugs/bug-1176-an-equivocator-is-not-always-caught.md) |
| `989ee0be` | A refusal costs 2 µs and not 6 | **Restored, and expected to fail:** [bug 1175](../bugs/bug-1175-dear-refusals-halve-an-overloaded-network.md) |
| `44602262`, `68d37549` | No bound on answers to 1,000 requests a second | **Restored:** under 50 in five seconds. The flooder gets none, so the old demand of at least one is not. The tests of three forgeries and of bans tested mechanisms that are gone. Nothing yet bounds a firm's own handoffs, or reads for old summaries |
| `b9acd36a` | No node returns from a gap of 10 to 48 ledgers | **In part.** A simulated node now does, with its disk and without. No real process does |
| `728b7313` | The runs of recorded seeds have moved | **Not restored.** Of the unexplained ones, a start among cut links (121) is now staged over 24 drawn trees. Seeds 851 and 64010195 were not replayed |
| `c97bac8d` | The oracle of listing excuses 128 KiB of each firm | **Not restored.** The old rule is gone, since leaders list early. That a late firm is excused too is still looser than the node's rule |
| `797d7a88` | A leader that leaves batches out is not passed over | **The mechanism is gone.** Three tests bound what such a leader costs |
| `f37beb45` | A slot may take almost 5 s where it had 2 | **The mechanism is gone:** slots are no longer spaced by 3 s. The 5 s for a payment are unchanged |
| `1b9f7850` | 28 tests of admission went | **Not restored.** The controller is gone, but two of its promises still have weaker tests |
| `311379c0` | The flooder stops after 14.3 s | **Not restored** on real links. `a_peer_that_floods_gets_next_to_no_answers_until_it_has_stopped` shows in the simulator that the node reads on |
| Before 0.2.0 | The lab allows 25 s to vote again, and not 7 | **Not restored** on real processes, whose speed no test may assume. The simulator holds the 7 s |
| `ba9762ab`, `1973b566`, and `spent_credit_hides_no_old_disk` | Other stagings | Judged as strict, or put back, before. They were not looked at again |

One more test changed with these. That of bug 146, which is expected to fail, passed on one build because its three seeds were lucky. It now tries up to twelve, with the same bound.

The reader found the verdicts true, with these remarks. Those on `797d7a88`, `f37beb45`, `ba9762ab` and `1973b566` were not checked, nor were four that admit to being looser.

- The new exception of the oracle of proofs is a little wider than needed, since damage to any file brings it on.
- The test of the shipped rules asks for them in only 25 of 500 plans.
- The equivocator's earlier form had 12 seeds, and this has 48. It failed at the third. The test that passes still gives three chances, and all that pass still have refusals at 2 µs.
- At 1,000 requests a second, nothing shows that answers come back once the flood stops. The test at 5,000 does.
- The test of bug 146 is as strict on the node, but its seeds were changed after an unwanted result.
- Of the node's other tests, `an_archive_that_is_slow_or_hangs…` is stricter on workers, but no longer shows that the waiting requests get an answer. The rest are as strict or stricter.

After that reading, the response in `a_request_is_answered_and_it_and_its_response_are_passed_on_for_one_hop` got the nonce of its request, as every true one has. A relay now returns no other. The assertions are the same.

Since [bug 1200](../bugs/bug-1200-an-upgrade-kept-a-rollback-margin-of-0.md), real validators refuse more edits below protocol 3 than the simulator's do. Those keep the former check, `run_by_charter_alone`, so that
runs still reach tight maps. No run has moved for it, and only a test of real processes covers the new rule.

## Reads that a node confirms

A read now needs a node's word that the books are not behind (bug 537), which changed two more tests. The next section has their verdicts.

- The twin in `new_assets.test.js` had no node. It now has one that names its last ledger, and answers nothing else. The assertions are the same.
- Under its third lie, the trial `gateway-liar` wanted the balances from before a confirmed deposit. It now wants `try_later`, as `seals.test.js` does. Books that had believed the lie would answer.

## From `1c841369` to `11236f63`

These verdicts are model-labelled. The reader wrote none of the changes, read their diffs, and ran nothing. New tests, the deleted scripts of open bugs and most tests inside source files were not read.

### Looser

| Commit | Test | What it no longer catches | The smallest repair |
| --- | --- | --- | --- |
| `d407c3e8` | `skipSyncs` in `databases`, `webhooks`, `slow_partners`, `a_partner_hangs` and `tutorial`, which had failed with slow syncs. Also in `lies_cost_little`, `decisions`, `directory`, `the_right_payee` and `partners_in_the_present`, which had not | More syncs on a timed path, such as the 5 s of a failover. A lease that is renewed late behind commits. Races whose window is a commit. It applies to the untimed tests of those files too | Made in `4f785916`: they keep their syncs, and run alone |
| `d407c3e8` | `best_quote` | A real desk that answers a comparison too late, since a front answers for it | Made in `f3b6b219`, which mends the cause and compares two real desks |
| `d407c3e8` | `api`, with a lifetime of 120 s | A fault in the rule that a short lifetime lowers a quote's least life | Made in `ca9baec9` |
| `f8a6e544`, `cd131a7e` | Bug 1151, in `remittances` | The bug's own symptom, that the first request fails. The payer now tries for 120 s, and the offers are paced | Keep the form with one request, and list the bug until that passes |
| `f074f735` | The receipt of bug 1025, in `a-snapshot-hides-no-change` | Any wrong reply, since a `racy` mark passes either way. The old form expected a fallback that was taken out | Made: the test is no longer `racy`, and outside the mark it requires `try_later` or the payment's own map |
| `afd8ce72` | The start from a snapshot, in the same file | A node that seldom uses a snapshot, since it is wiped again until it does | Made: it allows three tries. One would fail by chance, since a node replays if no snapshot is proved within 2 s |
| `b1d297eb` | `lost_and_replaced_keys` | A recovery that the command drafts without the sponsor, sends unsigned, or signs without showing the new holder | Made: the three assertions are back |
| `b1d297eb` | `a_quorum_replaces_a_lost_key` | That a lost key cannot be replaced once the sponsor is expelled. The present key now signs in that test | Made: that case is back, after a notice |

### As strict or stricter

| Commit | Test | Verdict |
| --- | --- | --- |
| `03e54419`, `23210616` | `seals`, and the trial `gateway-liar` | As strict. Books that believed the lie would answer, and the true balance is still required afterward |
| `65e971cc`, `2ca6d84a`, `e3c57c5e` | A new certificate in `seals`, and the waits for a gateway with a false one | As strict. They follow the documented rule of `/ready` |
| `23210616`, `b1076c98` | `new_assets` | As strict. The twin's node gives it no rulebook |
| `0ae6cf61` | `treasury`, the campaign's check, and the trial of receipts | Stricter |
| `03e54419` | `a-gateway-gives-no-answer-from-lost-ledgers`, `a-rebuild-loses-nothing-unsaid`, `books`, `restored` | Stricter |
| `10683341`, `4145b437` | `liars_cannot_spend_what_others_need` | Stricter. The same 200 batches must now fill no disk |
| `f28c1b40` | The trials `access` and `gateway-audit` | The first changes only its clean-up. The second is stricter, since it requires the cause |
| `2765ff94`, `b631f46d` | The wallets' tests | As strict. The test of payments without the baton went with that mechanism, and three replace it |
| `5bc64f14` | The simulator's oracles | Stricter, with the remarks under "The 18 that had been loosened" |
| `c55b8c38` to `fe17fd32` | Voting despite amnesia | Its changes to tests, oracles and proofs were all undone |
| `8a7f2e3b`, `b0bde778`, `6c66ac71`, `39e8d659` | Restores lose the spare copy too | As strict. They lose what they lost before |
| `06a180b9`, `967742d6`, `dd80757f`, `d7e890ba` | A nonce, ports, a partner and a message | As strict |
| `a616390a`, `ac072ae0`, `446ced5e` | More assertions | Stricter |
| `aebfd35c`, `d407c3e8`, `9d83e703`, `94d59951` | The SDK's build, ports, midnight, the receiver's thread, and the campaign's new option | As strict |
| `6fdaf06f`, `e116af06`, `a0a68295` | The tests of restores and rebuilds | Stricter. That of bug 1147 passes with the spare copy kept, and no longer shows that the counts go back without it |
| `77549d18` to `11236f63` | The other tests of partners, payouts and treasuries | As strict or stricter |
| `461db493`, `c1ec0b72` | The simulator's check of seals, and the copies in the test of forks | As strict |

### The limits that `447f0b94` and `11236f63` say have no fix

| Bug | Verdict on the argument |
| --- | --- |
| 309 | Unsound. It shows that the gateway cannot tell whose the number was, and not that it must pay. It could decline |
| 1145 | Unsound in the same way. A file that may be either could count as a removal |
| 1065 | Unsound. An import could report no success until a gateway has its rows |
| 1123 | Doubtful. The books cannot show the lack, but a gateway could wait for the operator's word |
| 1062, 1120, 1127, 1128, and the stolen seed | Sound, given the promises of erasure and of rebuilding from the ledger |
| 537 | Unsound. That reads go on in a stall is a choice, and refusing them would cost only availability |
| 1146 | Sound |

## The wallets' and operators' tests from `b1076c98` on, and changed tests from `303143b2` to `70899346`

These verdicts are model-labelled. The reader wrote none of these changes and read their diffs. Files that are wholly new were not judged. `4f785916` is the reader's own, and is not judged here.

| Test | Change | Verdict |
| --- | --- | --- |
| `formats_are_pinned` | One optional field more, `left_behind_by` | As strict |
| `tests/wallets`: `users.js`, `faces.js`, `no_one_node_decides_an_answer`, `forgotten_history_stops_no_wallet`, `a_wallet_pays_what_it_was_asked…` | Cases and options were added, and `slowClock` moved | As strict or stricter |
| `a-lost-reviews-id…`, `a-node-outlasts…`, `a-rebuild-loses-nothing-unsaid`, `a-wallet-goes-by-the-present-chain`, `a-wallet-pays-on-across-a-restart` | Cases were added or renamed | Stricter. The expected failure of bug 1321 would also be met by a wait that runs out |
| `a-wallet-forgets-what-a-restart-gave-up` | Bug 1086 lost its mark. The case of bug 1092 moved to another file | The first is stricter. The second was **looser, and is restored**: the other file's wallets connect before a restart that gives up no ledgers |
| `tests/operating/wallets.js` | `connect` may fail in a wallet that lacks a restart | **Slightly looser**, for two messages. That also covers a network that was never restarted. What the wallet then pays is judged as before |
| `a-node-shows-only-the-present-chain`, `a-snapshot-hides-no-change` | Bugs 545 and 1025 are no longer `racy`. A snapshot has three tries, not any number | Stricter |
| `lost_and_replaced_keys`, `a_quorum_replaces_a_lost_key`, bug 1151 in `remittances` | Lost assertions and cases are back | Stricter. That of bug 1151 is `racy`, so it passes either way |
| `details_outlast_a_restore` | Split in two. An import must fail where it succeeded (bug 1065) | As strict: no test was lost |
| Its plots of bug 309, and `campaign_payouts.js` | Without a spare copy, a payee whose details were sent again is `declined`, where it had to be paid. Such rows are left out of the 90% that must be paid | **Looser on progress, and stricter on safety.** The documents say so, and the excuse covers only that payee during that payout. At the reader's request it now applies only if the payee's firm keeps no spare copy, and the campaign prints how many rows it excused |
| `best_quote` | A request is repeated while it gets `try_later` | **Slightly looser**: its first answer need not be final. Blame and balances are judged as before |
| `a_hung_disk_sends_clients_away` | The hang is staged up to three times, if the node stopped serving | **Slightly looser**: a node that wrongly stops serving in some hangs would pass, since the test does not check that a pause was the cause. All nine replies are judged as before |
| The node's `step_in` | Makes no real sync | As strict: those tests stage the disk's faults themselves, and hold no promise of time |
| `a_used_seed`, `allowances`, `half_restored`, `payout_files`, `treasury_owns_its_parts`, `lying_node.js`, `firms.js`, `alerts.test.yml` | Additions, and a gauge's new name | As strict |

## With the mends of bugs 1149 and 2400 to 2403

The independent tester has read these changes, and ran none. It finds no assertion weakened, but `sound_books_reconcile` no longer covers version 2 of the records.

| Test | What changed | Verdict |
| --- | --- | --- |
| `sound_books_reconcile`, and the last of `view_key` | Their accounts have version 1 of the records, since they play release 0.2.0, which reads no other | As strict. No assertion changed |
| The second refund in `compliance/holds.test.js` | The liar's books take another remittance for the refunded one. They used to lose the refund's claim | As strict: the victim is offered a second refund of the same remittance, for the same amount |

That test once waited in vain for "the lie is answered". We traced it by reading, and could not make it happen again. The claim was deleted only from the database, and the liar's first gateway still had it in memory. So that gateway posted the second refund as a contradiction, and its twin as an open transfer.
If the twin saves the ledger that opens the transfer and the first gateway saves the one that cancels it, the database has a transfer that never ends. Once the twin's memory starts again from there, the key gets `try_later` for ever. Twins differ like that only after someone has edited their tables.

A second reader found `holds`, `view_key` and `sound_books_reconcile` as strict as before, and these two looser.

| Test | What changed | Verdict |
| --- | --- | --- |
| The first `PUT` after a setback, in `campaign.js` | It is repeated while it gets `try_later`, since a gateway that was frozen learns only then that its database was down. At first any error was repeated | **Slightly looser**: any other error still fails the run |
| The simulator's oracle of early listing | Its bound follows [the new early share](../an-orders-wait.md), from 128 KiB to as much as 768 | **Looser by design.** Only a unit test checks that the share is cut back after overdue batches |
