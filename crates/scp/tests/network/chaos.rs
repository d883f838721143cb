//! Liars, restarts, partitions and long delays for a while; then the liars fall silent, and everyone must decide the same.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_scp::{Path, Paths, Statement};

use crate::graphs::{self, Graph};
use crate::liars::lie;
use crate::network::{Event, INVALID, Network, TIMING};

const TIME_TO_RECOVER_MS: u64 = 60_000;

/// `SCP_SEEDS` asks for a longer campaign.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("SCP_SEEDS")
        .map_or(1000, |seeds| seeds.parse().expect("SCP_SEEDS is a number"))
}

fn run(graph: &Graph, seed: u64) -> Network {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut leaders: Vec<_> = graph.fbas.nodes().iter().collect();
    leaders.shuffle(&mut rng);
    let network = Network::new(
        graph,
        rng.random_range(0..=TIMING.led_rounds),
        leaders,
        rng.random(),
    );
    afflict(graph, network, rng)
}

/// Each node has an order of leaders of its own.
fn run_with_private_schedules(graph: &Graph, seed: u64) -> Network {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut leaders: Vec<_> = graph.fbas.nodes().iter().collect();
    let mut network = Network::new(graph, 6, Vec::new(), rng.random());
    for node in network.nodes.values_mut() {
        leaders.shuffle(&mut rng);
        node.set_leaders(leaders.clone());
    }
    afflict(graph, network, rng)
}

fn afflict(graph: &Graph, mut network: Network, mut rng: ChaCha8Rng) -> Network {
    let (honest, restart_chance) = (network.ids(), *[0.0, 0.02, 0.1].choose(&mut rng).unwrap());
    let flattery = *[0.3, 0.8, 1.0].choose(&mut rng).unwrap();
    for _ in 0..rng.random_range(0..300) {
        if network.healed_ms <= network.now_ms && rng.random_bool(0.3) {
            network.cut_off = honest.iter().copied().filter(|_| rng.random()).collect();
            network.healed_ms = network.now_ms + rng.random_range(0..5000);
        }
        if rng.random_bool(0.2) {
            network.jitter_ms = *[0, 300, 2000, 6000].choose(&mut rng).unwrap();
        }
        let [victim, peer] = [(); 2].map(|()| *honest.choose(&mut rng).unwrap());
        for liar in graph.liars.iter() {
            let statement = lie(&mut network, victim, flattery);
            network.send(victim, Event::Statement(liar, statement));
        }
        if rng.random_bool(restart_chance) {
            network.send(victim, Event::Restart);
        }
        if let Some(value) = network.nodes[&peer].slot.externalized() {
            network.send(
                victim,
                Event::Statement(peer, Statement::externalized(value)),
            );
        }
        network.run_until(network.now_ms + 100);
    }
    network.jitter_ms = 50;
    network.run_until(network.now_ms + TIME_TO_RECOVER_MS);
    network
}

fn all_decide_the_same(graph: &Graph) -> Paths {
    all_decide_the_same_in(run, graph)
}

fn all_decide_the_same_in(run: fn(&Graph, u64) -> Network, graph: &Graph) -> Paths {
    seeds().fold(Paths::default(), |paths, seed| {
        let network = run(graph, seed);
        let last_words = || {
            network
                .nodes
                .values()
                .map(|node| format!("\n{:?}", node.history.last()))
                .collect::<String>()
        };
        assert!(
            network.finished_ms().is_some(),
            "seed {seed} stalled:{}",
            last_words()
        );
        assert!(
            matches!(network.decisions()[..], [value] if value != INVALID),
            "seed {seed} forked:{}",
            last_words()
        );
        paths | network.paths
    })
}

#[test]
fn a_mesh_of_four_survives_a_liar_and_takes_every_rare_path() {
    assert_eq!(
        all_decide_the_same(&graphs::mesh(3, 4, 1))
            .iter()
            .collect::<Vec<_>>(),
        Path::ALL
    );
}

#[test]
fn a_mesh_of_seven_survives_two_liars() {
    all_decide_the_same(&graphs::mesh(5, 7, 2));
}

#[test]
fn a_mesh_with_a_bare_majority_survives_restarts() {
    all_decide_the_same(&graphs::mesh(3, 5, 0));
}

#[test]
fn a_ring_survives_restarts() {
    all_decide_the_same(&graphs::ring(5));
}

#[test]
fn firms_survive_a_lying_firm() {
    all_decide_the_same(&graphs::firms());
}

#[test]
fn tiers_survive_a_liar_at_the_top() {
    all_decide_the_same(&graphs::tiers());
}

#[test]
fn nodes_that_disagree_on_every_leader_still_decide() {
    for graph in [
        graphs::mesh(3, 4, 1),
        graphs::mesh(5, 7, 2),
        graphs::ring(5),
        graphs::tiers(),
    ] {
        all_decide_the_same_in(run_with_private_schedules, &graph);
    }
}

/// Two liars of five can steer and stall the others, whose quorums still share an honest node.
#[test]
fn befouled_but_intertwined_nodes_never_fork() {
    let graph = graphs::mesh(4, 5, 2);
    let decisions: Vec<usize> = seeds()
        .map(|seed| run(&graph, seed).decisions().len())
        .collect();
    assert_eq!(decisions.iter().max(), Some(&1));
}

#[test]
fn the_same_attack_forks_quorums_that_share_only_liars() {
    for graph in [graphs::mesh(3, 4, 2), graphs::mesh(2, 4, 0)] {
        assert!(seeds().any(|seed| run(&graph, seed).decisions().len() > 1));
    }
}
