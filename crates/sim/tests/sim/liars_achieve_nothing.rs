use trellis_ledger::Signature;
use trellis_replica::{Envelope, Message};
use trellis_scp::{Statement, Value};
use trellis_sim::liars::{Lie, ask_for_everything};
use trellis_sim::{Aftermath, Fault, Graph, Plan, RarePath, World};

use crate::stage::{Scene, crash, never_resting, play, prepare, sent_by, spaced, with_liars};

#[test]
fn no_kind_of_liar_stops_ledgers_or_misleads_a_node_that_catches_up() {
    for (seed, lie) in (0..).zip(Lie::ALL) {
        play(
            with_liars(seed, Graph::flat(4, 5).with_watcher(4), &[(1, lie)]),
            |world| {
                let away = world.begin(crash([5], Aftermath::Synced));
                world.close_ledgers(15)?;
                world.end(away);
                world.heal()
            },
        );
    }
}

#[test]
fn an_equivocating_leader_is_outlived_and_caught() {
    for seed in 0..12 {
        play(
            with_liars(seed, Graph::flat(3, 4), &[(0, Lie::Equivocate)]),
            |world| {
                world.close_ledgers(20)?;
                // Only a partner brings one node both of its stories, so its link to node 1 returns while a summary stands.
                let cut_from = |from| Fault::Cut {
                    pairs: vec![(from, 1)],
                    noticed: false,
                };
                world.begin(cut_from(2));
                for _ in 0..3 {
                    let from_liar = world.begin(cut_from(0));
                    world.run_for(12_000)?;
                    world.end(from_liar);
                    world.run_for(1_650)?;
                }
                assert!(world.tally().has_reached(RarePath::EvidenceKept));
                world.heal()?;
                Ok(())
            },
        );
    }
}

#[test]
fn liars_that_can_block_the_honest_still_cannot_fork_them() {
    for (seed, lie) in (0..).zip(
        [
            Lie::Garble,
            Lie::Equivocate,
            Lie::Flatter,
            Lie::FalseSeal,
            Lie::ForgeHistory,
        ]
        .repeat(2),
    ) {
        let mut world =
            trellis_sim::World::new(with_liars(seed, Graph::flat(4, 5), &[(3, lie), (4, lie)]));
        world.run_for(10_000).unwrap();
        world.begin(Fault::Cut {
            pairs: vec![(0, 1), (1, 0), (0, 2), (2, 0)],
            noticed: true,
        });
        world.run_for(20_000).unwrap();
        assert!(world.tally().has_reached(RarePath::BlockableByLiars));
    }
}

#[test]
fn a_clock_that_is_an_hour_wrong_moves_no_close_time_into_the_future() {
    for ahead_ms in [-3_600_000, 3_600_000] {
        play(Plan::calm(0, Graph::flat(3, 4)), |world| {
            world.begin(Fault::Skew {
                machine: 0,
                ahead_ms,
            });
            world.close_ledgers(15)?;
            let founded_ms = world.replica(1).unwrap().genesis().close_time_ms;
            assert!(
                world.status(1).unwrap().tip.close_time_ms <= founded_ms + world.now_ms() + 1_000
            );
            world.heal()
        });
    }
}

#[test]
fn a_flood_is_not_multiplied_by_the_relays_that_its_sender_asks_for() {
    play(
        spaced(with_liars(0, Graph::flat(5, 7), &[(6, Lie::Withhold)]), 500),
        |world| {
            let map = world.replica(0).unwrap().state().roster().map();
            let (keys, honest): (Vec<_>, _) = (
                map.firms.iter().map(|firm| firm.nodes[0].key).collect(),
                [0, 1, 2, 3, 4, 5],
            );
            let (sent_before, flood) = (world.tally().messages, 10_000);
            world.forge(6, &honest, ask_for_everything(1, &keys));
            for serial in 0..flood {
                let (statement, signature) =
                    (Statement::Accept(Value([0; 32])), Signature([0; 64]));
                let said = Envelope {
                    node: keys[6],
                    slot: u64::MAX,
                    lead: 0,
                    serial,
                    statement,
                    signature,
                };
                world.forge(6, &honest, Message::Statement(said));
                world.run_for(1)?;
            }
            let by_the_honest = world.tally().messages - sent_before - 6 * u64::from(flood);
            assert!(
                by_the_honest < 3 * u64::from(flood),
                "the honest nodes sent {by_the_honest} messages"
            );
            world.heal()
        },
    );
}

/// With twelve slots open the honest nodes send over five times the flood anyway, so here the two are told apart. Each
/// statement of this flood is of a higher round, so that none can be dropped as a repeat.
#[test]
fn nor_is_a_flood_multiplied_at_the_shipped_pace() {
    let (honest, flood) = ([0, 1, 2, 3, 4, 5], 10_000);
    let [calm, flooded] = [false, true].map(|floods| {
        let plan = with_liars(0, Graph::flat(5, 7), &[(6, Lie::Withhold)]);
        let mut world = World::new(never_resting(plan));
        world.close_ledgers(3).unwrap();
        let firms = world.map().firms.iter();
        let keys = Vec::from_iter(firms.map(|firm| firm.nodes[0].key));
        world.start_meter();
        if floods {
            let unheard = keys.clone();
            world.forge(6, &honest, ask_for_everything(1, &unheard));
        }
        for serial in 0..flood {
            let said = Envelope {
                node: keys[6],
                slot: u64::MAX,
                lead: 0,
                serial,
                statement: prepare(serial + 1, Value([0; 32])),
                signature: Signature([0; 64]),
            };
            if floods {
                world.forge(6, &honest, Message::Statement(said));
            }
            world.run_for(1).unwrap();
        }
        let readings = world.read_meter();
        world.heal().unwrap();
        readings
    });
    // The honest hear each other, so all that is relayed to them is the liar's.
    let received = honest.map(|at| flooded.labels.iter().zip(&flooded.traffic[at].labelled));
    let relayed = received
        .into_iter()
        .flatten()
        .filter(|(label, _)| label.contains("relayed"));
    let copies: u64 = relayed.map(|(_, count)| count).sum();
    assert!(
        (1..2 * u64::from(flood)).contains(&copies),
        "{copies} copies"
    );
    let (calm, flooded) = (sent_by(&calm, 0..6), sent_by(&flooded, 0..6));
    assert!(
        flooded < calm + 3 * u64::from(flood),
        "{flooded} messages against {calm}"
    );
}

#[test]
fn altered_history_is_refused_and_its_sender_is_named() {
    play(
        with_liars(
            0,
            Graph::flat(5, 7).with_watcher(6),
            &[(0, Lie::BadHistory), (1, Lie::BadHistory)],
        ),
        |world| {
            let mut named = std::collections::BTreeSet::new();
            for _ in 0..12 {
                world.restart([7], Aftermath::Empty);
                world.wait_for("its return", |world| {
                    world.replica(7).is_some_and(|replica| replica.is_serving())
                })?;
                named.extend(
                    world
                        .status(7)
                        .unwrap()
                        .passed_over
                        .into_iter()
                        .map(|(name, _)| name),
                );
            }
            assert!(
                named.contains("f0-1") && named.contains("f1-1"),
                "{named:?}"
            );
            Ok(())
        },
    );
}
