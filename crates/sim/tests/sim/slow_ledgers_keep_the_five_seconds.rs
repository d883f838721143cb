//! With ledgers 3 s apart, a slot has under 2 s of the five to spare. Firms that go down or come back must not use that up.

use trellis_ledger::trust::NamedQuorumSet;
use trellis_replica::Stage;
use trellis_sim::network::Network;
use trellis_sim::{Aftermath, Fault, Graph, Load, Plan, World};

use crate::stage::{Scene, crash};

const FIRMS: usize = 7;
/// The first firm has three validators.
const MACHINES: usize = FIRMS + 2;
const MOST_MS: u64 = 5_000;
const RATE: u64 = 50;

/// Seven firms in the regions of `small.toml`, of which any five are a quorum.
fn world(seed: u64) -> World {
    let network = Network::parse(include_str!("../../../../networks/small.toml")).unwrap();
    let trusts = NamedQuorumSet::of_firms(5, (0..FIRMS).map(|firm| format!("f{firm}")));
    let firms = (0..FIRMS).map(|firm| (machines_of(firm).len(), trusts.clone()));
    let mut graph = Graph::new("seven regions", firms);
    graph.one_way_ms = Graph::of_network(&network).unwrap().one_way_ms;
    let mut plan = Plan {
        payment_gap_ms: None,
        spare_outputs: 200 * RATE as usize,
        ..Plan::calm(seed, graph)
    };
    plan.charter.ledger_ms = 3_000;
    World::new(plan)
}

fn machines_of(firm: usize) -> Vec<usize> {
    match firm {
        0 => vec![0, 1, 2],
        _ => vec![firm + 2],
    }
}

/// Two firms at a time are killed, frozen, or killed with the loss of one disk, for 5 s. Clients pay at the other five, and
/// only once. Returns when each payment was sent, and how long it waited.
fn waits_ms(seed: u64) -> Vec<(u64, u64)> {
    let mut world = world(seed);
    world.close_ledgers(2).unwrap();
    let mut load = Load::new(seed, RATE, [1; MACHINES]);
    load.patience_ms = 60_000;
    for turn in 0..6 {
        let draw = (seed * 6 + turn) as usize * 11;
        let first = draw % FIRMS;
        let pair = [first, (first + 1 + draw / FIRMS % (FIRMS - 1)) % FIRMS];
        let struck = pair.map(machines_of).concat();
        // The two owe no answers when they fail, which is at any point between two ledgers.
        load.share_out((0..MACHINES).map(|at| u64::from(!struck.contains(&at))));
        let calm_ms = MOST_MS + draw as u64 * 37 % 3_000;
        load.run(&mut world, calm_ms).unwrap();
        let fault = |at: &usize| match turn % 3 {
            1 => Fault::Pause(*at),
            2 if *at == struck[0] => crash([*at], Aftermath::Empty),
            _ => crash([*at], Aftermath::Kept),
        };
        let faults = Vec::from_iter(struck.iter().map(|at| world.begin(fault(at))));
        load.run(&mut world, 5_000).unwrap();
        faults.into_iter().for_each(|it| world.end(it));
        load.run(&mut world, 2_000).unwrap();
        while !struck.iter().all(|at| world.is_at(*at, Stage::Voting)) {
            load.run(&mut world, 100).unwrap();
        }
    }
    load.rate = 0;
    load.run(&mut world, 2 * MOST_MS).unwrap();
    assert_eq!(load.waiting_since_ms().len(), 0);
    load.take_outcome().waits_ms
}

#[test]
fn payments_take_under_five_seconds_while_two_firms_fail_and_return() {
    // With these, a leader is frozen or just back, nodes differ over a stand-in, or a node that is back has the wrong schedule.
    for seed in [2, 11, 21, 30, 31, 35, 62] {
        let (sent_ms, longest_ms) = waits_ms(seed).into_iter().max_by_key(|it| it.1).unwrap();
        assert!(
            longest_ms <= MOST_MS,
            "with the seed {seed}, a payment of {sent_ms} ms waited {longest_ms} ms"
        );
    }
}
