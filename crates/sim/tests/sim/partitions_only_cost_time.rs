use trellis_ledger::trust::NamedQuorumSet;
use trellis_replica::Answer;
use trellis_replica::Message;
use trellis_sim::{Aftermath, Fault, Graph, Plan, World};

use crate::stage::{
    Scene, TWO_SEEDS, apart, crash, far_apart, never_resting, nodes, play, play_at_both_paces,
    side_by_side,
};

#[test]
fn with_no_quorum_for_an_hour_nothing_closes_and_then_all_goes_on() {
    play(Plan::calm(0, Graph::flat(3, 4)), |world| {
        world.begin(Fault::partition(&[0, 1], 4, true));
        world.run_for(1_000)?;
        let height = world.height();
        world.run_for(3_600_000)?;
        assert_eq!(world.height(), height);
        world.heal()
    });
}

#[test]
fn a_minority_that_is_cut_off_stalls_while_the_rest_go_on() {
    for noticed in [true, false] {
        play_at_both_paces(Plan::calm(0, Graph::flat(5, 7)), |world| {
            world.begin(Fault::partition(&[0, 1], 7, noticed));
            world.run_for(1_000)?;
            let tip = world.tip_of(0);
            world.close_ledgers(20)?;
            assert_eq!(world.tip_of(0), tip);
            world.heal()
        });
    }
}

#[test]
fn a_quorum_that_is_connected_only_through_one_node_goes_on() {
    for (seed, noticed) in TWO_SEEDS.into_iter().zip([true, false]) {
        play_at_both_paces(Plan::calm(seed, Graph::flat(4, 4)), |world| {
            world.begin(apart(1, [2, 3], noticed));
            world.begin(apart(2, [3], noticed));
            world.restart([3], Aftermath::Synced);
            world.demand_progress(nodes(0..4)).map(drop)
        });
    }
}

#[test]
fn the_lane_of_a_validator_with_one_link_left_reaches_the_next_few_ledgers() {
    play(
        Plan {
            payment_gap_ms: None,
            ..Plan::calm(0, Graph::flat(7, 10))
        },
        |world| {
            world.begin(apart(0, 2..10, true));
            world.run_for(5_000)?;
            for _ in 0..8 {
                let (payment, height) = (world.sound_payment(), world.height());
                let id = payment
                    .view()
                    .id(&world.replica(0).unwrap().state().network());
                world.submit(0, payment);
                let answer = |world: &World| world.replica(0).unwrap().payment(&id);
                world.wait_for("an answer", |world| answer(world).is_final())?;
                assert!(
                    matches!(answer(world), Answer::Confirmed { ledger, .. } if ledger <= height + 5),
                    "{:?} from ledger {height}, at {} ms",
                    answer(world),
                    world.now_ms()
                );
            }
            Ok(())
        },
    );
}

/// The oldest open slot is always long past its due time here, while ledgers keep closing.
#[test]
fn slow_slots_that_overlap_are_not_taken_for_a_stall() {
    let mut plan = far_apart(Plan::calm(0, Graph::flat(4, 4)));
    plan.graph.one_way_ms = vec![vec![900; 4]; 4];
    plan.payment_gap_ms = None;
    play(never_resting(plan), |world| {
        world.close_ledgers(40)?;
        for machine in 0..4 {
            world.close_ledgers(3)?;
            let height = world.height();
            world.wait_for("its ledger", |world| world.tip_of(machine) >= Some(height))?;
            let payment = world.sound_payment();
            world.submit(machine, payment.clone());
            world.wait_for("its answer", |it| {
                it.last_answer(machine, &payment).is_some()
            })?;
            assert_eq!(world.last_answer(machine, &payment), Some(Answer::Pending));
        }
        Ok(())
    });
}

/// Three firms that need only each other, and three that need everyone.
fn dependent_firms() -> Graph {
    let (top, outer) = (
        NamedQuorumSet::of_firms(3, ["f0", "f1", "f2"]),
        ["f0", "f1", "f2", "f3", "f4", "f5"],
    );
    Graph::new(
        "dependent",
        [
            vec![(1, top); 3],
            vec![(1, NamedQuorumSet::of_firms(6, outer)); 3],
        ]
        .concat(),
    )
}

#[test]
fn nodes_that_need_each_other_catch_up_together_also_through_relays() {
    for (seed, noticed) in (0..4).zip([true, false].repeat(2)) {
        play_at_both_paces(Plan::calm(seed, dependent_firms()), |world| {
            let away = world.begin(crash(3..6, Aftermath::Synced));
            world.close_ledgers(30)?;
            world.begin(apart(3, [4, 5], noticed));
            world.end(away);
            world.demand_progress(nodes(0..6)).map(drop)
        });
    }
}

#[test]
fn a_node_that_those_ahead_cannot_block_does_not_hold_back_one_that_needs_it() {
    let of = |need, firms: &[&str]| (1, NamedQuorumSet::of_firms(need, firms.iter().copied()));
    let mut firms = vec![of(3, &["f0", "f1", "f2"]); 3];
    firms.extend([
        of(5, &["f0", "f1", "f2", "f3", "f4"]),
        of(2, &["f0", "f3", "f5"]),
        of(3, &["f0", "f1", "f2"]),
    ]);
    play_at_both_paces(Plan::calm(0, Graph::new("dependent", firms)), |world| {
        world.begin(crash([5], Aftermath::Synced));
        let away = world.begin(crash(3..5, Aftermath::Synced));
        world.close_ledgers(30)?;
        world.end(away);
        world.demand_progress(nodes(0..5)).map(drop)
    });
}

#[test]
fn nodes_that_need_each_other_catch_up_together() {
    for seed in TWO_SEEDS {
        play_at_both_paces(Plan::calm(seed, dependent_firms()), |world| {
            world.begin(crash(3..6, Aftermath::Synced));
            world.close_ledgers(30)?;
            world.heal()
        });
    }
}

#[test]
fn a_watcher_that_is_several_ledgers_of_distance_away_still_takes_payments() {
    let mut plan = Plan::calm(0, Graph::flat(1, 1).with_watcher(0));
    plan.graph.one_way_ms = vec![vec![200]];
    play(never_resting(plan), |world| {
        world.begin(crash([1], Aftermath::Kept));
        world.close_ledgers(50)?;
        world.heal()
    });
}

#[test]
fn a_lane_reaches_a_leader_that_it_has_no_link_with_though_no_slot_is_overdue() {
    let plan = Plan::calm(0, Graph::flat(2, 3));
    play(plan, |world| {
        let [leader, lane] =
            ["f1-1", "f2-1"].map(|name| trellis_sim::network::test_key(name).public());
        world.begin(Fault::Cut {
            pairs: vec![(1, 2), (2, 1)],
            noticed: true,
        });
        world.close_ledgers(3)?;
        world.overhear();
        world.close_ledgers(40)?;
        let (mut batches, mut proposals) = (Vec::new(), Vec::new());
        for message in world.overhear() {
            match message {
                Message::Batch(batch) if batch.lane() == lane => batches.push(batch.hash()),
                Message::Outline(it) if it.value.proposer == leader => proposals.push(it),
                _ => {}
            }
        }
        assert!(
            batches
                .iter()
                .any(|batch| proposals.iter().any(|it| it.lists(batch)))
        );
        Ok(())
    });
}

/// Neither end of the link hears the other lead, or a quorum vote for that. Without a relay, each would wait for those slots to be
/// overdue, and fall so far behind that it missed its own turns.
#[test]
fn one_broken_link_among_three_firms_costs_nobody_its_turns() {
    side_by_side(0..16, |seed| {
        play(Plan::calm(seed, Graph::flat(2, 3)), |world| {
            world.begin(apart(1, [2], true));
            world.close_ledgers(50)?;
            (0..3).for_each(|machine| assert_eq!(world.status(machine).unwrap().passed_over, []));
            Ok(())
        });
    });
}
