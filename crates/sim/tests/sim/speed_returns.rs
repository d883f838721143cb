//! Nodes judge leaders by what each has seen, and a fault shows each something else. That must not outlast it.

use trellis_ledger::trust::NamedQuorumSet;
use trellis_replica::Message;
use trellis_sim::network::Network;
use trellis_sim::{Fault, FaultKind, Graph, Plan, SeededRng, Topic, World};

use crate::stage::{Scene, WINDOW, apart, never_resting, play};

/// Once the network has had five seconds to settle.
fn time_of_ten_windows(world: &mut World) -> u64 {
    world.run_for(5_000).unwrap();
    world.close_ledgers(1).unwrap();
    let began_ms = world.now_ms();
    world.close_ledgers(10 * WINDOW).unwrap();
    world.now_ms() - began_ms
}

#[test]
fn once_the_faults_are_over_ledgers_come_on_time_again() {
    let network = Network::parse(include_str!("../../../../networks/small.toml")).unwrap();
    for seed in 0..6 {
        let plan = Plan::calm(2 * seed, Graph::of_network(&network).unwrap());
        let mut world = World::new(never_resting(plan));
        let calm_ms = time_of_ten_windows(&mut world);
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
        let took_ms = time_of_ten_windows(&mut world);
        assert!(
            took_ms < calm_ms * 6 / 5,
            "after {kinds:?} they took {took_ms} ms, and before {calm_ms}"
        );
    }
}

/// Relays would carry their batches twice more for many ledgers, just when the network may be short of time.
#[test]
fn one_slow_slot_gets_no_relays_for_nodes_that_merely_had_nothing_to_say() {
    let top = NamedQuorumSet::of_firms(3, (0..4).map(|firm| format!("f{firm}")));
    let plan = Plan {
        payment_gap_ms: None,
        ..Plan::calm(0, Graph::new("tiers", vec![(1, top); 8]))
    };
    play(never_resting(plan), |world| {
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
        let unheard = world
            .overhear()
            .into_iter()
            .filter_map(|message| match message {
                Message::Summary(summary) => Some(summary.unheard_count()),
                _ => None,
            });
        assert_eq!(unheard.max(), Some(0));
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
