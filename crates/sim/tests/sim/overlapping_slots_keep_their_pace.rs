//! Dead leaders, liars and idle time, in a network that sets its own pace.

use std::collections::BTreeSet;

use trellis_replica::{Answer, Message, Stage, Tuning};
use trellis_scp::Path;
use trellis_sim::{Aftermath, Broken, Fault, Graph, Plan, World};

use crate::overlapping_slots_take_each_batch::{liars_proposal, liars_slot, with_a_liar};
use crate::stage::{Scene, TWO_SEEDS, WINDOW, overlapping, play, proposal_in};

/// The time that each of the next `count` ledgers comes after the one before. The drawn payments have lulls, in which
/// the network would rest, so `payer` gets one more for each ledger.
fn gaps_ms(world: &mut World, payer: usize, count: u64) -> Result<Vec<u64>, Broken> {
    let gap_ms = |_| {
        let payment = world.sound_payment();
        world.submit(payer, payment);
        let began_ms = world.now_ms();
        world.close_ledgers(1).map(|()| world.now_ms() - began_ms)
    };
    (0..count).map(gap_ms).collect()
}

/// Each closes its first window of ledgers before it hears that any other is willing to lead.
#[test]
fn nodes_that_start_together_pass_over_nobody() {
    for seed in 0..4 {
        play(overlapping(Plan::calm(seed, Graph::flat(3, 4))), |world| {
            world.close_ledgers(5 * WINDOW)?;
            (0..4).for_each(|machine| assert_eq!(world.status(machine).unwrap().passed_over, []));
            Ok(())
        });
    }
}

/// It is frozen, so its links stay up. It leads one slot in four, and those in one window fail side by side.
#[test]
fn a_dead_leader_holds_up_the_window_for_about_one_timeout_and_is_then_passed_over() {
    for seed in 0..4 {
        let (plan, payer) = (
            overlapping(Plan::calm(seed, Graph::flat(3, 4))),
            (seed as usize + 1) % 4,
        );
        let timeout_ms = 400;
        play(plan, |world| {
            world.close_ledgers(3 * WINDOW)?;
            world.begin(Fault::Pause(seed as usize));
            let at_first = gaps_ms(world, payer, 3 * WINDOW)?;
            assert!(
                at_first.iter().all(|gap_ms| *gap_ms < 2 * timeout_ms),
                "{at_first:?}"
            );
            let later = gaps_ms(world, payer, 10 * WINDOW)?;
            assert!(
                later.iter().all(|gap_ms| *gap_ms < timeout_ms / 2),
                "{later:?}"
            );
            Ok(())
        });
    }
}

/// A penalty for a missed turn begins only a window later, and presence lapses after two. Those alone waste about 200
/// rounds in these runs. A round that is skipped ahead of its time costs nothing, so this counts the slots in which a
/// timer fired.
#[test]
fn a_frozen_validator_is_suspected_before_it_is_penalized() {
    let mut wasted_rounds = 0;
    for seed in 0..60 {
        play(overlapping(Plan::calm(seed, Graph::flat(3, 4))), |world| {
            world.close_ledgers(4 * WINDOW)?;
            world.begin(Fault::Pause(0));
            let (last, mut wasted) = (world.height() + 3 * WINDOW, BTreeSet::new());
            world.wait_for("the ledgers", |world| {
                for slot in world.height()..=last {
                    let mut open = (1..4).filter_map(|at| world.replica(at)?.slot(slot));
                    if open.any(|it| it.paths().contains(Path::TimedOut)) {
                        wasted.insert(slot);
                    }
                }
                world.height() >= last
            })?;
            wasted_rounds += wasted.len();
            Ok(())
        });
    }
    assert!(wasted_rounds < 90, "{wasted_rounds}");
}

/// The liar proposes as soon as its slot is open, and keeps that from the next leader. If the others timed the next slot by
/// it, they would give up on that leader before it knew that its turn had come.
#[test]
fn a_proposal_ahead_of_its_time_gets_no_honest_leader_passed_over() {
    for seed in TWO_SEEDS {
        let mut plan = with_a_liar(seed);
        plan.graph
            .one_way_ms
            .iter_mut()
            .for_each(|from| from.fill(120));
        play(plan.clone(), |world| {
            world.close_ledgers(3 * WINDOW)?;
            let slot = liars_slot(&plan, world.height() + 2 * WINDOW);
            world.wait_for("the slot to open", |world| world.height() >= slot - WINDOW)?;
            assert_eq!(world.leader_of(slot, 1), Some(3));
            let mut rehearsal = World::new(plan.clone());
            rehearsal.wait_for("the next slot", |it| it.leader_of(slot + 1, 1).is_some())?;
            let victim = rehearsal.leader_of(slot + 1, 1).unwrap();
            let others = Vec::from_iter((0..3).filter(|machine| *machine != victim));
            let proposal = liars_proposal(world, slot, Vec::new());
            world.forge(3, &others, Message::Proposal(proposal));
            world.overhear();
            world.close_ledgers(2 * WINDOW)?;
            let mut rivals = world.overhear();
            rivals.retain(|message| {
                matches!(proposal_in(message), Some(it)
                    if it.value.sequence == slot + 1 && it.value.proposer != world.map().firms[victim].nodes[0].key)
            });
            assert_eq!(rivals, []);
            Ok(())
        });
    }
}

#[test]
fn an_idle_network_rests_and_one_payment_wakes_it() {
    let rest_ms = Tuning::default().rest_ms;
    let mut plan = overlapping(Plan::calm(0, Graph::flat(3, 4).with_watcher(3)));
    (plan.payment_gap_ms, plan.tuning.rest_ms) = (None, rest_ms);
    play(plan, |world| {
        for machine in 0..5 {
            world.run_for(2_000)?;
            let height = world.height();
            world.run_for(3 * rest_ms + 1_300 * machine as u64)?;
            assert!(
                (2..=4).contains(&(world.height() - height)),
                "{}",
                world.account()
            );

            let payment = world.sound_payment();
            world.submit(machine, payment.clone());
            let is_confirmed = |world: &World| {
                matches!(
                    world.last_answer(machine, &payment),
                    Some(Answer::Confirmed { .. })
                )
            };
            assert!(world.run_until(600, is_confirmed)?, "{}", world.account());
        }
        Ok(())
    });
}

#[test]
fn a_resting_network_closes_the_ledgers_that_a_node_with_amnesia_must_sit_out() {
    let rest_ms = Tuning::default().rest_ms;
    let mut plan = overlapping(Plan::calm(0, Graph::flat(3, 4)));
    (plan.payment_gap_ms, plan.tuning.rest_ms) = (None, rest_ms);
    play(plan, |world| {
        world.restart([0], Aftermath::Empty);
        let votes = |world: &World| world.is_at(0, Stage::Voting);
        assert!(world.run_until(2 * rest_ms, votes)?, "{}", world.account());
        Ok(())
    });
}
