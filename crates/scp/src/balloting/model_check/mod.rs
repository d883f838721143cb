//! Every run of the ballot rules on small graphs with one liar and two values, explored by stateright.
//!
//! `journal/model-check.md` says what is covered. `SCP_MODEL=<counters>,<window>,<infinity>` sets other bounds.

mod honest_round;
mod lies;
mod model;
mod node;

use stateright::{Checker, DiscoveryClassification, HasDiscoveries, Model};
use trellis_quorum::{NodeId, QuorumSet};

use model::{Bounds, Graph, NO_FORK, Network};

fn of(threshold: usize, nodes: &[u16]) -> QuorumSet {
    QuorumSet::flat(threshold, nodes.iter().copied().map(NodeId))
}

fn parse(text: &str) -> Option<Bounds> {
    let [counters, window, infinity] = text.split(',').collect::<Vec<_>>()[..] else {
        return None;
    };
    Some(Bounds {
        counters: counters.parse().ok()?,
        window: window.parse().ok()?,
        infinity: infinity.parse().ok()?,
    })
}

fn holds_on(graph: Graph, bounds: Bounds) {
    let bounds = std::env::var("SCP_MODEL").map_or(bounds, |text| {
        parse(&text).expect("SCP_MODEL is like 2,3,true")
    });
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let search = Network::new(graph, bounds)
        .checker()
        .threads(threads)
        .finish_when(HasDiscoveries::AnyFailures);
    let checker = search.spawn_bfs().join();
    println!(
        "{bounds:?}: {} states, {} steps",
        checker.unique_state_count(),
        checker.state_count()
    );
    let is_failure = |property| {
        matches!(
            checker.discovery_classification(property),
            DiscoveryClassification::Counterexample
        )
    };
    for (property, path) in checker
        .discoveries()
        .into_iter()
        .filter(|(property, _)| is_failure(*property))
    {
        println!(
            "{property}: {:#?}",
            path.into_states()
                .last()
                .map(|state| checker.model().describe(state))
        );
    }
    checker.assert_properties();
}

#[test]
fn three_of_four_withstand_a_liar() {
    holds_on(
        Graph {
            quorum_sets: vec![of(3, &[0, 1, 2, 3]); 4],
            intact: true,
        },
        Bounds {
            counters: 1,
            window: 2,
            infinity: false,
        },
    );
}

#[test]
fn infinite_counters_do_not_strand_three_of_four() {
    holds_on(
        Graph {
            quorum_sets: vec![of(3, &[0, 1, 2, 3]); 4],
            intact: true,
        },
        Bounds {
            counters: 1,
            window: 1,
            infinity: true,
        },
    );
}

/// Node 0 can form a quorum with the liar alone, and node 1 depends on node 0.
#[test]
fn a_lopsided_pair_withstands_a_liar() {
    holds_on(
        Graph {
            quorum_sets: vec![of(2, &[0, 1, 2]), of(2, &[0, 1]), of(1, &[2])],
            intact: true,
        },
        Bounds {
            counters: 2,
            window: 1,
            infinity: false,
        },
    );
}

/// The liar alone blocks both nodes, so it can make them accept anything.
#[test]
fn a_befouled_pair_may_stall_but_never_forks() {
    holds_on(
        Graph {
            quorum_sets: vec![of(3, &[0, 1, 2]); 3],
            intact: false,
        },
        Bounds {
            counters: 1,
            window: 2,
            infinity: false,
        },
    );
}

#[test]
fn the_search_finds_a_fork_where_quorums_share_only_the_liar() {
    let graph = Graph {
        quorum_sets: vec![of(2, &[0, 1, 2]); 3],
        intact: false,
    };
    let search = Network::new(
        graph,
        Bounds {
            counters: 1,
            window: 1,
            infinity: false,
        },
    )
    .checker();
    search
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join()
        .assert_any_discovery(NO_FORK);
}
