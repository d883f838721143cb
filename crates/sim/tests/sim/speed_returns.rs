//! Nodes judge leaders by what each has seen, and a fault shows each something else. That must not outlast it.

use trellis_ledger::trust::NamedQuorumSet;
use trellis_replica::Message;
use trellis_sim::network::Network;
use trellis_sim::{Fault, FaultKind, Graph, Plan, SeededRng, Topic, World};

use crate::stage::{Scene, apart, play};

#[test]
fn once_the_faults_are_over_ledgers_come_on_time_again() {
    let network = Network::parse(include_str!("../../../../networks/small.toml")).unwrap();
    for seed in 0..6 {
        let mut plan = Plan::calm(2 * seed, Graph::of_network(&network).unwrap());
        plan.charter.ledger_ms = 1_000;
        let mut world = World::new(plan);
        world.close_ledgers(3).unwrap();
        let mut rng = SeededRng::new(seed);
        let mut kinds = Vec::new();
        for _ in 0..3 {
            let kind = rng.one_of(FaultKind::ALL);
            kinds.push(kind);
            let fault = world.begin(kind.draw(&mut rng, world.machine_count()));
            world.run_for(8_000).unwrap();
            world.end(fault);
            world.run_for(2_000).unwrap();
        }
        world.heal().unwrap();
        world.run_for(5_000).unwrap();
        world.close_ledgers(1).unwrap();
        let began_ms = world.now_ms();
        world.close_ledgers(20).unwrap();
        let took_ms = world.now_ms() - began_ms;
        assert!(
            took_ms < 24_000,
            "after {kinds:?}, 20 ledgers took {took_ms} ms"
        );
    }
}

/// Relays would carry their batches twice more for many ledgers, just when the network may be short of time.
#[test]
fn one_slow_slot_gets_no_relays_for_nodes_that_merely_had_nothing_to_say() {
    let top = NamedQuorumSet::of_firms(3, (0..4).map(|firm| format!("f{firm}")));
    let mut plan = Plan {
        payment_gap_ms: None,
        ..Plan::calm(0, Graph::new("tiers", vec![(1, top); 8]))
    };
    plan.charter.ledger_ms = 3_000;
    play(plan, |world| {
        world.run_for(500)?;
        world.overhear();
        let fault = world.begin(Fault::Deaf {
            machines: (0..8).collect(),
            to: Topic::AcceptedCommits,
        });
        let seals = world.begin(Fault::Deaf {
            machines: (0..8).collect(),
            to: Topic::Seals,
        });
        world.run_for(5_000)?;
        let reminders = world
            .overhear()
            .into_iter()
            .filter_map(|message| match message {
                Message::Waiting { unheard, .. } => Some(unheard.len()),
                _ => None,
            });
        assert_eq!(reminders.max(), Some(0));
        world.end(fault);
        world.end(seals);
        world.heal()
    });
}

/// At 600 ms each way, and twice that through a relay, no first ballot finishes in its time. Timeouts that grew by their
/// usual steps took 17 s a slot.
#[test]
fn ballots_soon_get_the_time_that_slow_links_need() {
    let mut plan = Plan::calm(0, Graph::flat(4, 4));
    plan.graph
        .one_way_ms
        .iter_mut()
        .for_each(|from| from.fill(600));
    play(plan, |world| {
        world.begin(apart(0, [1], true));
        world.close_ledgers(2)?;
        let began_ms = world.now_ms();
        world.close_ledgers(8)?;
        let slot_ms = (world.now_ms() - began_ms) / 8;
        assert!(slot_ms < 11_000, "a slot took {slot_ms} ms");
        Ok(())
    });
}
