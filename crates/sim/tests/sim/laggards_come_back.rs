//! A node that has fallen behind gets level again, whatever it lacks a link to and however fast the others go on.

use trellis_ledger::trust::NamedQuorumSet;
use trellis_ledger::{Output, PaymentBuilder};
use trellis_replica::{Answer, Message};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Fault, Graph, Plan, Topic, World};

use crate::stage::{
    Scene, TWO_SEEDS, WINDOW, apart, crash, never_resting, nodes, play, with_liars,
};

#[test]
fn a_decided_body_is_found_though_all_who_hold_it_have_restarted() {
    for seed in TWO_SEEDS {
        play(Plan::calm(seed, Graph::flat(3, 4)), |world| {
            world.run_for(100)?;
            let away = world.begin(crash([3], Aftermath::Synced));
            // They keep only their own seals, which are too few to prove history.
            let deaf = world.begin(Fault::Deaf {
                machines: vec![0, 1],
                to: Topic::Seals,
            });
            world.close_ledgers(2)?;
            world.run_for(100)?;
            world.begin(crash([2], Aftermath::Synced));
            world.end(deaf);
            world.restart(0..2, Aftermath::Synced);
            world.end(away);
            world.demand_progress(nodes([0, 1, 3])).map(drop)
        });
    }
}

#[test]
fn a_node_with_one_link_left_gets_level_with_ledgers_that_close_faster_than_it_can_ask_for_each() {
    for (ledger_ms, one_way_ms, missed) in [(0, 2, 200), (0, 60, 5), (500, 60, 5)] {
        let mut plan = never_resting(Plan::calm(0, Graph::flat(2, 3)));
        (plan.charter.ledger_ms, plan.graph.one_way_ms) = (ledger_ms, vec![vec![one_way_ms; 3]; 3]);
        play(plan, |world| {
            let away = world.begin(crash([0], Aftermath::Synced));
            world.close_ledgers(missed)?;
            world.begin(apart(0, [2], true));
            world.end(away);
            let is_level =
                world.run_until(20_000, |world| world.tip_of(0) >= Some(world.height() - 1))?;
            assert!(
                is_level,
                "it is at {:?} of {}",
                world.tip_of(0),
                world.height()
            );
            Ok(())
        });
    }
}

#[test]
fn a_relay_passes_on_the_seal_of_one_who_has_left_the_slot_that_it_is_still_in() {
    for (seed, stays_deaf) in [(0, false), (0, true), (1, false), (1, true)] {
        play(Plan::calm(seed, Graph::flat(3, 4)), |world| {
            world.run_for(100)?;
            let away = world.begin(crash([3], Aftermath::Synced));
            let deaf = [Topic::AcceptedCommits, Topic::Seals];
            let [to_acceptances, to_seals] = deaf.map(|to| {
                world.begin(Fault::Deaf {
                    machines: vec![1, 2],
                    to,
                })
            });
            world.close_ledgers(1)?;
            world.restart([2], Aftermath::Empty);
            world.end(to_seals);
            // Once node 1 can hear acceptances, the one that node 2 has forgotten may be relayed to it.
            if !stays_deaf {
                world.end(to_acceptances);
            }
            world.run_for(10_000)?;
            assert!(!stays_deaf || world.tip_of(1) < world.tip_of(0));
            world.begin(apart(3, [0], true));
            world.end(away);
            if stays_deaf {
                world.wait_for("node 3's ledger", |world| {
                    world.tip_of(3) == world.tip_of(0)
                })?;
                world.end(to_acceptances);
            }
            world.demand_progress(nodes([0, 1, 3])).map(drop)
        });
    }
}

#[test]
fn a_distant_watcher_with_one_peer_fetches_history_faster_than_it_grows() {
    let mut plan = Plan::calm(0, Graph::flat(1, 1).with_watcher(0));
    plan.graph.one_way_ms = vec![vec![400]];
    play(never_resting(plan), |world| {
        world.run_for(40_000)?;
        let behind = world.height() - world.tip_of(1).unwrap();
        assert!(behind < 600, "it is {behind} ledgers behind");
        Ok(())
    });
}

#[test]
fn a_watcher_does_not_give_up_on_its_only_validator_for_being_far_away() {
    let mut plan = Plan {
        payment_gap_ms: None,
        ..Plan::calm(0, Graph::flat(3, 4).with_watcher(0))
    };
    plan.graph.one_way_ms[0] = vec![700; 4];
    play(plan, |world| {
        let watcher = 1;
        world.close_ledgers(5)?;
        for _ in 0..10 {
            let payment = world.sound_payment();
            world.submit(watcher, payment.clone());
            let answer = |world: &World| {
                world
                    .last_answer(watcher, &payment)
                    .filter(|it| *it != Answer::Pending)
            };
            world.wait_for("an answer", |world| answer(world).is_some())?;
            assert!(
                matches!(answer(world), Some(Answer::Confirmed { .. })),
                "{}{:?}",
                world.account(),
                answer(world)
            );
            world.run_for(370)?;
        }
        Ok(())
    });
}

#[test]
fn nodes_that_need_each_other_get_level_with_ledgers_back_to_back() {
    let (top, all) = (
        NamedQuorumSet::of_firms(2, ["f0", "f1"]),
        NamedQuorumSet::of_firms(4, ["f0", "f1", "f2", "f3"]),
    );
    let graph = Graph::new("dependent", [vec![(1, top); 2], vec![(1, all); 2]].concat());
    let mut plan = Plan {
        work_ms: 0,
        ..Plan::calm(0, graph)
    };
    plan.graph.one_way_ms = vec![vec![1; 4]; 4];
    play(never_resting(plan), |world| {
        let away = world.begin(crash(2..4, Aftermath::Synced));
        world.close_ledgers(600)?;
        world.end(away);
        let is_level =
            world.run_until(10_000, |world| world.tip_of(2) >= Some(world.height() - 1))?;
        assert!(
            is_level,
            "they are at {:?} of {}",
            world.tip_of(2),
            world.height()
        );
        Ok(())
    });
}

/// The relay closes a window without the others' seals, and must ask for them on the other's behalf.
#[test]
fn nodes_that_need_each_other_get_level_though_one_hears_the_rest_only_through_the_other() {
    let (top, all) = (
        NamedQuorumSet::of_firms(2, ["f0", "f1"]),
        NamedQuorumSet::of_firms(4, ["f0", "f1", "f2", "f3"]),
    );
    let graph = Graph::new("dependent", [vec![(1, top); 2], vec![(1, all); 2]].concat());
    let mut plan = Plan {
        work_ms: 0,
        payment_gap_ms: Some(20),
        ..Plan::calm(0, graph)
    };
    plan.graph.one_way_ms = vec![vec![1; 4]; 4];
    let mut world = World::new(never_resting(plan));
    world.run_for(500).unwrap();
    world.begin(apart(2, [0, 1], true));
    let away = world.begin(crash(2..4, Aftermath::Synced));
    world.close_ledgers(1_500).unwrap();
    world.end(away);
    let is_level = |world: &World| world.tip_of(2) >= Some(world.height() - WINDOW);
    assert!(
        world.run_until(120_000, is_level).unwrap(),
        "it is at {:?} of {}",
        world.tip_of(2),
        world.height()
    );
}

#[test]
fn a_watcher_hands_a_lost_payment_off_again() {
    let plan = Plan {
        payment_gap_ms: None,
        ..Plan::calm(0, Graph::flat(3, 4).with_watcher(0))
    };
    play(plan, |world| {
        let (watcher, payment) = (1, world.sound_payment());
        let loss = world.begin(Fault::Deaf {
            machines: vec![0],
            to: Topic::Batches,
        });
        world.submit(watcher, payment.clone());
        world.run_for(100)?;
        world.end(loss);
        world.run_for(6_000)?;
        let answer = world.last_answer(watcher, &payment);
        assert!(
            matches!(answer, Some(Answer::Confirmed { .. })),
            "{answer:?}"
        );
        Ok(())
    });
}

#[test]
fn a_node_in_lockstep_still_asks_for_relays() {
    let of = |need, firms: &[&str]| (1, NamedQuorumSet::of_firms(need, firms.iter().copied()));
    let mut firms = vec![of(3, &["f0", "f1", "f2"]); 4];
    firms.extend([
        of(5, &["f0", "f1", "f2", "f3", "f4", "f5", "f6"]),
        of(3, &["f2", "f4", "f5"]),
        of(3, &["f0", "f1", "f2"]),
    ]);
    let plan = Plan {
        payment_gap_ms: None,
        ..Plan::calm(0, Graph::new("dependent", firms))
    };
    play(plan, |world| {
        world.begin(crash([3, 6], Aftermath::Synced));
        // Those whom it still hears cannot block it, so it cannot tell that it is behind.
        world.begin(apart(4, [0, 1], false));
        let mut level_seconds = 0;
        for _ in 0..120 {
            world.run_for(1_000)?;
            level_seconds += u32::from(world.tip_of(4) >= Some(world.height() - 1));
        }
        assert!(
            level_seconds >= 90,
            "it was level in {level_seconds} seconds of 120"
        );
        Ok(())
    });
}

/// Firm 0 is its own quorum, with ledgers back to back. The other two need it and each other, and are far apart.
fn outrun(safety_margin: u32) -> Plan {
    let (alone, all) = (
        NamedQuorumSet::of_firms(1, ["f0"]),
        NamedQuorumSet::of_firms(3, ["f0", "f1", "f2"]),
    );
    let mut plan = Plan::calm(
        0,
        Graph::new("dependent", [(1, alone), (1, all.clone()), (1, all)]),
    );
    plan.charter.safety_margin = safety_margin;
    plan.graph.one_way_ms = vec![vec![200; 3]; 3];
    never_resting(plan)
}

#[test]
fn a_quorum_that_is_close_together_does_not_outrun_firms_that_need_each_other() {
    play(outrun(1), |world| {
        world.run_for(120_000)?;
        assert!(
            world.tip_of(1) >= Some(world.height() - 20),
            "at {:?} of {}",
            world.tip_of(1),
            world.height()
        );
        world.demand_progress(nodes(0..3)).map(drop)
    });
}

#[test]
fn it_does_not_outrun_them_though_it_hears_one_only_through_the_other() {
    play(outrun(1), |world| {
        world.begin(apart(0, [2], true));
        world.run_for(120_000)?;
        let behind = world.height() - world.tip_of(2).unwrap();
        assert!(behind <= 5 * WINDOW, "it is {behind} ledgers behind");
        Ok(())
    });
}

/// They are far behind for a time, and must go on hearing each other's votes and what the one relays for the other.
#[test]
fn laggards_that_need_each_other_decline_no_live_messages_that_they_need() {
    for seed in 1..6 {
        play(Plan { seed, ..outrun(1) }, |world| {
            world.begin(apart(0, [2], true));
            world.run_for(120_000)?;
            let behind = world.height() - world.tip_of(2).unwrap();
            assert!(behind <= 5 * WINDOW, "it is {behind} ledgers behind");
            Ok(())
        });
    }
}

/// Overlapping slots begin at least 30 ms apart, so ten seconds have room for 333. The window would let the two firms keep
/// up with that, so they are further apart here.
#[test]
fn overlapping_slots_slow_down_only_for_laggards_that_cannot_all_be_lying() {
    for (safety_margin, ledgers) in [(1, 0..200), (2, 330..340)] {
        let mut plan = outrun(safety_margin);
        plan.graph.one_way_ms = vec![vec![600; 3]; 3];
        play(plan, |world| {
            world.run_for(10_000)?;
            let height = world.height();
            world.run_for(10_000)?;
            let closed = world.height() - height;
            assert!(ledgers.contains(&closed), "{closed} ledgers closed");
            Ok(())
        });
    }
}

/// Nobody trusts firms 4 and 5, and firm 4 needs firm 5, which is dead. Firm 4 claims to be far behind, and moving.
#[test]
fn one_liar_that_needs_a_dead_firm_cannot_slow_the_ledgers_by_lagging() {
    let of = |need, firms: &[usize]| {
        NamedQuorumSet::of_firms(need, firms.iter().map(|it| format!("f{it}")))
    };
    let mut firms = vec![(1, of(3, &[0, 1, 2, 3])); 6];
    firms[4].1 = of(5, &[0, 1, 2, 3, 5]);
    let mut plan = with_liars(0, Graph::new("dependent", firms), &[(4, Lie::BadHistory)]);
    plan.charter.safety_margin = 1;
    play(never_resting(plan), |world| {
        let lagging_from = world.height();
        world.begin(Fault::Pause(4));
        world.begin(crash([5], Aftermath::Kept));
        world.close_ledgers(200)?;
        let before = world.height();
        for second in 1..=20 {
            let (header, seal) = (world.header(lagging_from + second).clone(), None);
            world.forge(4, &[0, 1, 2, 3], Message::Closed { header, seal });
            world.run_for(1_000)?;
        }
        let ledgers = world.height() - before;
        assert!(ledgers > 400, "only {ledgers} ledgers closed in 20 s");
        Ok(())
    });
}

/// Firms 0 and 1 close ledgers as fast as they can. Firm 2 follows them, and firm 3 follows firm 2.
fn followers_in_a_row() -> Plan {
    let (top, follows) = (
        NamedQuorumSet::of_firms(2, ["f0", "f1"]),
        NamedQuorumSet::of_firms(1, ["f2"]),
    );
    let graph = Graph::new(
        "dependent",
        [(1, top.clone()), (1, top.clone()), (1, top), (1, follows)],
    );
    let mut plan = Plan {
        work_ms: 0,
        ..Plan::calm(0, graph)
    };
    (plan.charter.safety_margin, plan.graph.one_way_ms) = (1, vec![vec![1; 4]; 4]);
    never_resting(plan)
}

/// Its acceptances and seals alone are more than a relay passes on.
#[test]
fn a_node_behind_a_relay_gets_its_payments_through_however_quick_the_ledgers() {
    let plan = Plan {
        payment_gap_ms: None,
        ..followers_in_a_row()
    };
    play(plan, |world| {
        world.begin(apart(2, [0, 1], false));
        world.run_for(20_000)?;
        for _ in 0..20 {
            let payment = world.sound_payment();
            world.submit(2, payment.clone());
            let is_confirmed =
                |it: &World| matches!(it.last_answer(2, &payment), Some(Answer::Confirmed { .. }));
            assert!(world.run_until(5_000, is_confirmed)?, "a payment waits");
        }
        Ok(())
    });
}

#[test]
fn a_node_keeps_up_through_a_relay_that_needs_it() {
    play(followers_in_a_row(), |world| {
        // Firm 3 is never ahead of firm 2, so it has no history to give, and those ahead cannot see who holds it up.
        world.begin(apart(2, [0, 1], false));
        world.run_for(30_000)?;
        let trails = |world: &World| world.tip_of(2) < Some(world.height() - 20);
        assert!(
            !world.run_until(15_000, trails)?,
            "at {:?} of {}",
            world.tip_of(2),
            world.height()
        );
        world.demand_progress(nodes(0..4)).map(drop)
    });
}

#[test]
fn a_watcher_makes_do_with_a_validator_that_trails_it_by_a_few_short_ledgers() {
    let mut plan = Plan {
        payment_gap_ms: None,
        ..Plan::calm(0, Graph::flat(2, 3).with_watcher(2))
    };
    plan.graph.one_way_ms = vec![vec![5, 5, 60], vec![5, 5, 60], vec![60, 60, 60]];
    play(never_resting(plan), |world| {
        let (validator, watcher) = (2, 3);
        world.begin(apart(validator, [1], true));
        world.run_for(5_000)?;
        for _ in 0..5 {
            let payment = world.sound_payment();
            world.submit(watcher, payment.clone());
            let answer = |world: &World| {
                world
                    .last_answer(watcher, &payment)
                    .filter(|it| *it != Answer::Pending)
            };
            world.wait_for("an answer", |world| answer(world).is_some())?;
            assert!(
                matches!(answer(world), Some(Answer::Confirmed { .. })),
                "{:?}",
                answer(world)
            );
        }
        Ok(())
    });
}

#[test]
fn a_watcher_that_is_ahead_of_its_validator_can_spend_what_it_has_just_seen_confirmed() {
    let mut plan = Plan {
        payment_gap_ms: None,
        ..Plan::calm(0, Graph::flat(2, 3).with_watcher(2))
    };
    plan.graph.one_way_ms = vec![vec![5, 5, 60], vec![5, 5, 60], vec![60, 60, 60]];
    play(never_resting(plan), |world| {
        let (validator, watcher, key) = (2, 3, test_key("wallet-0"));
        world.begin(apart(validator, [1], true));
        world.run_for(5_000)?;
        let mut input = 0;
        for _ in 0..10 {
            let state = world.replica(watcher).unwrap().state();
            let draft = PaymentBuilder {
                expiry_ms: state.tip().close_time_ms + 100_000,
                inputs: vec![input],
                outputs: vec![Output {
                    owner: key.public(),
                    asset: 0,
                    amount: 1 << 40,
                }],
                ..Default::default()
            };
            let payment = draft.sign(&state.network(), &[&key]).unwrap();
            let sent_ms = world.now_ms();
            world.submit(watcher, payment.clone());
            input = loop {
                match world.last_answer(watcher, &payment) {
                    Some(Answer::Confirmed { first_output, .. }) => break first_output,
                    _ => world.run_for(1)?,
                }
                let waited_ms = world.now_ms() - sent_ms;
                assert!(waited_ms < 1_400, "it had to be handed off again");
            };
        }
        Ok(())
    });
}

#[test]
fn a_node_that_has_proved_headers_does_not_wait_for_bodies_that_only_a_liar_could_send() {
    let (top, follows) = (
        NamedQuorumSet::of_firms(2, ["f0", "f1"]),
        NamedQuorumSet::of_firms(1, ["f2"]),
    );
    let graph = Graph::new(
        "dependent",
        [
            (1, top.clone()),
            (1, top.clone()),
            (1, top.clone()),
            (1, follows),
            (1, top),
        ],
    );
    play(Plan::calm(0, graph), |world| {
        let away = world.begin(crash([2], Aftermath::Synced));
        world.close_ledgers(10 * WINDOW)?;
        world.begin(apart(2, [0, 1], true));
        // Bodies are fetched beside the headers, and may otherwise come first.
        let (machines, to) = (vec![2], Topic::Ledgers);
        let no_bodies = world.begin(Fault::Deaf { machines, to });
        world.end(away);
        let catch_up = |world: &World| world.status(2)?.catch_up;
        world.wait_for("a proof", |world| catch_up(world).is_some())?;
        world.end(no_bodies);
        // Of its two peers only firm 4 is ahead, and it sends no more history.
        world.begin(Fault::Deaf {
            machines: vec![2],
            to: Topic::History,
        });
        world.run_for(500)?;
        assert!(catch_up(world).is_some(), "it had the bodies already");
        world.demand_progress(nodes(0..4)).map(drop)
    });
}

/// Nodes 0 and 1 each lack the other's acceptance, which is older than its newest statement. Their relays have closed that slot.
#[test]
fn relays_that_are_a_window_ahead_still_pass_on_statements_of_the_slots_that_they_have_closed() {
    for seed in 0..4 {
        let plan = Plan::calm(seed, Graph::flat(3, 4));
        play(never_resting(plan), |world| {
            world.begin(crash([3], Aftermath::Synced));
            world.close_ledgers(10)?;
            let deafness = world.begin(Fault::Deaf {
                machines: vec![0, 1],
                to: Topic::AcceptedCommits,
            });
            world.run_for(1_000)?;
            world.begin(apart(0, [1], true));
            world.end(deafness);
            world.demand_progress(nodes(0..3)).map(drop)
        });
    }
}

/// Nodes 4 and 5 need each other and node 3, which is gone when they start, and so never responds to their handshakes.
#[test]
fn restarted_nodes_that_need_each_other_get_as_far_as_a_departed_node_has_sealed() {
    let mut sets = vec![(1, NamedQuorumSet::of_firms(3, ["f0", "f1", "f2", "f3"])); 4];
    sets.extend(vec![
        (1, NamedQuorumSet::of_firms(3, ["f3", "f4", "f5"]));
        2
    ]);
    play(Plan::calm(0, Graph::new("dependent", sets)), |world| {
        let away = world.begin(crash([4, 5], Aftermath::Synced));
        world.close_ledgers(8)?;
        let sealed = world.height();
        world.close_ledgers(2)?;
        world.begin(crash([3], Aftermath::Synced));
        world.end(away);
        world.wait_for("their ledgers", |world| {
            world.tip_of(4).min(world.tip_of(5)) >= Some(sealed)
        })
    });
}
