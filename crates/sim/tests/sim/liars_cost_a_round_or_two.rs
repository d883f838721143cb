//! One slow slot in a minute is the p99, so what matters about a lie is the longest that it can make a slot.
//!
//! Each of seven firms needs five. Firms are 100 ms apart, so a good slot takes a little over half a second. Ledgers are
//! three seconds apart, so that each slot can be timed by itself. The same lies are also told at the shipped pace.

use trellis_ledger::Batch;
use trellis_replica::Message;
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Broken, Fault, Graph, Plan, Topic, World};

use crate::stage::{Scene, WINDOW, never_resting, nodes, play, sent_by, spaced, with_liars};

const FIRMS: usize = 7;

fn plan(seed: u64, liars: &[(u16, Lie)]) -> Plan {
    let graph = Graph {
        one_way_ms: vec![vec![100; FIRMS]; FIRMS],
        ..Graph::flat(5, FIRMS)
    };
    let mut plan = with_liars(seed, graph, liars);
    // The leaders' schedule is drawn from the genesis, so this gives each seed another.
    (plan.charter.ledger_ms, plan.charter.max_lifetime_ms) = (3_000, 150_000 + seed);
    plan
}

/// The shipped settings, with enough payments to keep every slot busy.
fn busy(mut plan: Plan) -> Plan {
    (plan.charter.ledger_ms, plan.payment_gap_ms) = (0, Some(20));
    (plan.ledgers, plan.large_files) = (6_000, true);
    plan
}

fn slowest_slot(world: &mut World, slots: usize) -> Result<u64, Broken> {
    (0..slots).try_fold(0, |slowest, _| Ok(world.time_a_slot()?.max(slowest)))
}

#[test]
fn two_lying_leaders_in_a_row_leave_a_slot_within_two_seconds() {
    for lie in [
        Lie::Equivocate,
        Lie::Withhold,
        Lie::BadProposal,
        Lie::Straddle,
    ] {
        for seed in 0..12 {
            let mut world = World::new(plan(seed, &[(0, lie), (1, lie)]));
            world.time_a_slot().unwrap();
            let slowest_ms = slowest_slot(&mut world, 8).unwrap();
            assert!(slowest_ms < 2_000, "{lie:?}, seed {seed}: {slowest_ms} ms");
        }
    }
}

/// A slot's time includes its wait for earlier ones here, and lasts until every honest node has closed it.
#[test]
fn two_lying_leaders_leave_overlapping_slots_within_three_seconds() {
    for lie in [
        Lie::Equivocate,
        Lie::Withhold,
        Lie::BadProposal,
        Lie::Straddle,
    ] {
        for seed in 0..12 {
            let mut world = World::new(busy(plan(seed, &[(0, lie), (1, lie)])));
            world.close_ledgers(1).unwrap();
            let slots = world.height() + 1..world.height() + 1 + 2 * WINDOW;
            let times_ms = world.time_slots_at(nodes(2..FIRMS as u16), slots).unwrap();
            let slowest_ms = times_ms.into_iter().max().unwrap();
            assert!(slowest_ms < 3_000, "{lie:?}, seed {seed}: {slowest_ms} ms");
        }
    }
}

#[test]
fn all_pass_over_an_equivocator_though_only_some_saw_both_proposals() {
    let passes_over_the_liar = |world: &World, machine| {
        let passed_over = world
            .status(machine)
            .map(|status| status.passed_over)
            .unwrap_or_default();
        passed_over
            .iter()
            .any(|(name, why)| name == "f0-1" && why.contains("missed its turn"))
    };
    let plans = (0..6).map(|seed| plan(seed, &[(0, Lie::Equivocate)]));
    for plan in plans.flat_map(|plan| [plan.clone(), busy(plan)]) {
        let seed = plan.seed;
        let mut world = World::new(plan);
        let is_seen =
            |world: &World| (1..FIRMS).any(|machine| passes_over_the_liar(world, machine));
        assert!(world.run_until(300_000, is_seen).unwrap());
        world.run_for(1_000).unwrap();
        assert!(
            (1..FIRMS).all(|machine| passes_over_the_liar(&world, machine)),
            "seed {seed}"
        );
        // Once most firms have said so in a ledger, it leads no first round.
        world.close_ledgers(2 * WINDOW).unwrap();
        for _ in 0..2 * WINDOW {
            world.close_ledgers(1).unwrap();
            assert_ne!(world.leader_of(world.height() + 1, 1).unwrap(), 0);
        }
    }
}

#[test]
fn a_batch_for_each_leader_alone_spoils_two_rounds_and_no_more() {
    for seed in 0..6 {
        play(plan(seed, &[]), |world| {
            world.time_a_slot()?;
            world.begin(Fault::Deaf {
                machines: (0..FIRMS).collect(),
                to: Topic::Fetches,
            });
            let state = world.replica(1).unwrap().state();
            let (network, number) = (state.network(), state.tip().close_time_ms + 60_000);
            for victim in 1..FIRMS {
                let bytes = world.sound_payment().bytes().to_vec();
                let batch = Batch::sign(
                    &network,
                    &test_key("f0-1"),
                    number + victim as u64,
                    Vec::new(),
                    bytes,
                );
                world.forge(0, &[victim], Message::Batch(batch.unwrap()));
            }
            let took_ms = world.time_a_slot()?;
            assert!(took_ms < 1_600, "seed {seed}: {took_ms} ms");
            Ok(())
        });
    }
}

fn p99_ms_of_the_honest(plan: Plan) -> u64 {
    let mut world = World::new(plan);
    world.run_for(10_000).unwrap();
    world.start_meter();
    world.run_for(30_000).unwrap();
    let others = world
        .read_meter()
        .waits_ms
        .into_iter()
        .filter(|(at, _)| *at != 0);
    let mut waits_ms = Vec::from_iter(others.map(|(_, ms)| ms));
    waits_ms.sort_unstable();
    waits_ms[waits_ms.len() * 99 / 100]
}

/// The next leader lists what a liar has left out, so each of its turns costs those payments one interval. An honest
/// leader too leaves out what an open slot seems to list, so nobody can be blamed for so short a wait.
#[test]
fn a_leader_that_lists_only_its_own_lane_costs_little_at_the_shipped_pace() {
    let [calm_ms, censored_ms] =
        [Lie::BadHistory, Lie::Censor].map(|lie| p99_ms_of_the_honest(busy(plan(0, &[(0, lie)]))));
    assert!(
        (calm_ms + 1..=calm_ms * 3 / 2).contains(&censored_ms),
        "the p99 went from {calm_ms} to {censored_ms} ms"
    );
}

fn one_liar_of_four(one_way_ms: u64, lie: Lie) -> Plan {
    let graph = Graph {
        one_way_ms: vec![vec![one_way_ms; 4]; 4],
        ..Graph::flat(3, 4)
    };
    let mut plan = busy(with_liars(0, graph, &[(0, lie)]));
    plan.charter.safety_margin = 1;
    plan
}

/// It would need several turns in a row on these links, and gets none.
#[test]
fn such_a_leader_cannot_keep_payments_waiting_for_a_second_on_links_of_300_ms() {
    let [calm_ms, censored_ms] =
        [Lie::BadHistory, Lie::Censor].map(|lie| p99_ms_of_the_honest(one_liar_of_four(300, lie)));
    assert!(
        censored_ms < calm_ms + 1_000,
        "the p99 went from {calm_ms} to {censored_ms} ms"
    );
}

/// Voters cannot see what a leader was told, so it keeps its turns. But no firm leads two slots in a row.
#[test]
fn a_leader_that_lists_only_its_own_lane_costs_as_little_on_links_of_700_ms() {
    let [calm_ms, censored_ms] =
        [Lie::BadHistory, Lie::Censor].map(|lie| p99_ms_of_the_honest(one_liar_of_four(700, lie)));
    assert!(
        censored_ms <= calm_ms * 3 / 2,
        "the p99 went from {calm_ms} to {censored_ms} ms"
    );
}

/// These liars flood with each statement and keep the network from resting. So the better it copes, the more they send.
#[test]
fn liars_who_claim_to_hear_nobody_add_little_to_what_honest_nodes_send_for_a_ledger() {
    let messages = |lies: bool| {
        let liars = Vec::from_iter((0..9).map(|node| (node, Lie::Flood)).filter(|_| lies));
        let mut world = World::new(spaced(with_liars(0, Graph::flat(27, 40), &liars), 500));
        world.run_for(2_000).unwrap();
        let height = world.height();
        world.start_meter();
        world.run_for(5_000).unwrap();
        sent_by(&world.read_meter(), 9..40) / (world.height() - height)
    };
    let (calm, flooded) = (messages(false), messages(true));
    assert!(2 * flooded < 3 * calm, "{flooded} messages against {calm}");
}

/// These liars flood with each statement, so at this pace their own messages would drown all that the honest nodes add.
/// Only those are counted here.
#[test]
fn nor_do_such_liars_get_more_relayed_at_the_shipped_pace() {
    let messages = |lies: bool| {
        let liars = Vec::from_iter((0..9).map(|node| (node, Lie::Flood)).filter(|_| lies));
        let mut world = World::new(never_resting(with_liars(0, Graph::flat(27, 40), &liars)));
        world.run_for(2_000).unwrap();
        world.start_meter();
        world.run_for(5_000).unwrap();
        sent_by(&world.read_meter(), 9..40)
    };
    let (calm, flooded) = (messages(false), messages(true));
    assert!(2 * flooded < 3 * calm, "{flooded} messages against {calm}");
}
