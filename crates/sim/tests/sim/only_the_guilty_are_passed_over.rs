//! Nodes that pass over different leaders waste rounds, and a lane that is passed over turns its clients away. So no
//! liar may bring either about for an honest node, and no accident may.
//!
//! A scenario can act between one slot and the next where ledgers are spaced, and where a network rests. Each is also played
//! among overlapping slots.

use std::collections::BTreeSet;

use trellis_ledger::{Batch, Proposal};
use trellis_replica::{Envelope, Message};
use trellis_scp::{Ballot, Kind, Statement, Value};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Fault, Graph, Plan, Topic, World};

use crate::stage::{Scene, WINDOW, apart, declare, offer, play, prepare, with_liars};

const LEDGER_MS: u64 = 3_000;

/// The first firm's lies are forged by hand. Firms are 100 ms apart.
fn plan(seed: u64, need: usize, firms: usize) -> Plan {
    let graph = Graph {
        one_way_ms: vec![vec![100; firms]; firms],
        ..Graph::flat(need, firms)
    };
    let mut plan = with_liars(seed, graph, &[(0, Lie::BadHistory)]);
    // The leaders' schedule is drawn from the genesis, so this gives each seed another.
    (plan.charter.ledger_ms, plan.charter.max_lifetime_ms) = (LEDGER_MS, 150_000 + seed);
    plan
}

/// As planned, and then with the shipped settings: with payments, and without.
fn play_at_each_pace(mut plan: Plan, scenario: impl Fn(&mut World) -> Result<(), Broken>) {
    play(plan.clone(), &scenario);
    plan.charter.ledger_ms = 0;
    play(plan.clone(), &scenario);
    plan.payment_gap_ms = None;
    play(plan, &scenario);
}

fn passed_over(world: &World, machine: usize, reason: &str) -> Vec<String> {
    let all = world.status(machine).unwrap().passed_over;
    all.into_iter()
        .filter(|(_, why)| why.contains(reason))
        .map(|(name, _)| name)
        .collect()
}

fn liars_proposal(world: &World, after_ms: u64, batches: &[Batch]) -> Proposal {
    let tip = world.replica(1).unwrap().state().tip();
    Proposal::sign(
        &test_key("f0-1"),
        world.slot_after(tip),
        tip.close_time_ms + after_ms,
        world.manifest(1, batches),
    )
}

fn convictions(world: &World) -> usize {
    let replicas = (0..world.machine_count()).filter_map(|at| world.replica(at));
    replicas.map(|it| it.evidence().count()).sum()
}

/// The liar shows half of the nodes two values for each slot, so that they alone hold proof against it. It also tells them
/// alone that it is far from everyone.
#[test]
fn a_liar_cannot_split_the_benches_by_confessing_to_half_of_the_nodes() {
    for seed in 0..6 {
        play_at_each_pace(plan(seed, 5, 7), |world| {
            for _ in 0..3 * WINDOW {
                world.wait_for("the ledger", |world| {
                    (1..7).all(|at| world.tip_of(at) == Some(world.height()))
                })?;
                let slot = world.height() + 1;
                for after_ms in [1, 2] {
                    let value = offer(world, 0, &[1, 2, 3], slot, after_ms);
                    declare(world, 0, &[1, 2, 3], slot, prepare(1, value));
                }
                world.forge(0, &[1, 2, 3], Message::RoundTrips(vec![5_000; 7]));
                let leaders = |at| {
                    let open = world.replica(at).unwrap().slot(slot).unwrap();
                    Vec::from_iter((1..=8).map(|round| open.leader_of(round)))
                };
                let views = BTreeSet::from_iter((1..7).map(leaders));
                assert_eq!(views.len(), 1, "seed {seed}: {views:?}");
                world.close_ledgers(1)?;
            }
            assert!((1..4).all(|at| world.replica(at).unwrap().evidence().count() == 1));
            Ok(())
        });
    }
}

/// An honest key may have signed it on another network, and those who were not shown it would refuse it as proof.
#[test]
fn a_proposal_for_another_network_convicts_nobody() {
    play_at_each_pace(plan(0, 5, 7), |world| {
        world.run_for(500)?;
        // In its own turn the liar would make one more proposal for this network.
        while world.status(1).unwrap().slot.leader.as_deref() == Some("f0-1") {
            world.time_a_slot()?;
            world.run_for(500)?;
        }
        let tip = world.replica(1).unwrap().state().tip().clone();
        let elsewhere = trellis_ledger::SlotId::after(trellis_ledger::Hash([1; 32]), &tip);
        let foreign = Proposal::sign(
            &test_key("f0-1"),
            elsewhere,
            tip.close_time_ms + 2,
            Vec::new(),
        );
        for proposal in [foreign, liars_proposal(world, LEDGER_MS, &[])] {
            world.forge(0, &[1, 2, 3], Message::Proposal(proposal));
        }
        world.time_a_slot()?;
        world.run_for(500)?;
        (1..7).for_each(|at| assert_eq!(passed_over(world, at, ""), [""; 0]));
        assert_eq!(convictions(world), 0);
        Ok(())
    });
}

#[test]
fn no_leader_is_blamed_for_a_slot_that_had_no_quorum() {
    for (seed, noticed) in (0..6).zip([true, false].into_iter().cycle()) {
        play_at_each_pace(
            Plan {
                liars: Vec::new(),
                ..plan(seed, 5, 7)
            },
            |world| {
                world.run_for(500)?;
                let cuts = [0, 1, 2].map(|machine| world.begin(apart(machine, 3..7, noticed)));
                world.run_for(12_000)?;
                cuts.into_iter().for_each(|cut| world.end(cut));
                let stalled = Some(world.height() + 1);
                world.wait_for("the slot", |world| {
                    (0..7).all(|at| world.tip_of(at) >= stalled)
                })?;
                (0..7).for_each(|at| {
                    assert_eq!(
                        passed_over(world, at, "missed"),
                        [""; 0],
                        "seed {seed}, node {at}"
                    )
                });
                Ok(())
            },
        );
    }
}

#[test]
fn a_leader_that_restarts_in_its_round_nominates_no_second_value() {
    for seed in 0..6 {
        play_at_each_pace(
            Plan {
                liars: Vec::new(),
                ..plan(seed, 3, 4)
            },
            |world| {
                world.run_for(500)?;
                world.overhear();
                let slot = world.height() + 1;
                let deafness = world.begin(Fault::Deaf {
                    machines: (0..4).collect(),
                    to: Topic::Proposals,
                });
                let leader = world.leader_of(slot, 1).unwrap();
                world.wait_for("a proposal", |world| {
                    world.said(leader, slot, Kind::Prepare).is_some()
                })?;
                world.run_for(50)?;
                world.restart([leader], Aftermath::Synced);
                world.run_for(6_000)?;
                world.end(deafness);
                world.close_ledgers(2)?;
                let nominated = world.overhear().into_iter().filter_map(|it| match it {
                    Message::Statement(said) if said.slot == slot => Some(said.statement),
                    _ => None,
                });
                let nominated =
                    nominated.filter(|it| (it.kind(), it.round()) == (Kind::Prepare, 1));
                assert_eq!(BTreeSet::from_iter(nominated).len(), 1, "seed {seed}");
                assert_eq!(convictions(world), 0, "seed {seed}");
                Ok(())
            },
        );
    }
}

#[test]
fn listing_a_lanes_old_batches_does_not_make_it_a_withholder() {
    play_at_each_pace(plan(0, 3, 4), |world| {
        let (victim, network) = (
            test_key("f1-1").public(),
            world.replica(1).unwrap().state().network(),
        );
        world.overhear();
        let old = loop {
            world.close_ledgers(3)?;
            let said = world.overhear();
            let mut batches = said.iter().flat_map(Message::batches);
            if let Some(batch) = batches.find(|it| it.lane() == victim) {
                break batch.clone();
            }
            assert!(world.height() < 100, "the lane cuts no batch");
            let payment = world.sound_payment();
            world.submit(1, payment);
        };
        for _ in 0..200 {
            world.close_ledgers(1)?;
            world.run_for(500)?;
            // As the first leader it would be found out. The second's body is fetched though its turn never comes.
            if world
                .status(2)
                .unwrap()
                .slot
                .leader
                .is_some_and(|leader| leader == "f0-1")
            {
                continue;
            }
            let proposal = liars_proposal(world, LEDGER_MS, std::slice::from_ref(&old));
            let statement = Statement::Prepare(Ballot {
                round: 2,
                value: Value(proposal.value.hash().0),
            });
            let envelope = Envelope::sign(
                &network,
                &test_key("f0-1"),
                proposal.value.sequence,
                0,
                statement,
            );
            world.forge(0, &[2, 3], Message::Proposal(proposal));
            world.forge(0, &[2, 3], Message::Statement(envelope));
            world.wait_for("the slot", |world| {
                world.status(2).unwrap().slot.open_ms > 0
            })?;
            world.forge(0, &[2, 3], Message::Batch(old.clone()));
            assert_eq!(passed_over(world, 2, "lane"), [""; 0]);
        }
        Ok(())
    });
}
