//! Where the promises do not reach, the shipped code must break them and the oracles must see it. Otherwise a clean
//! campaign would prove nothing.

use trellis_ledger::trust::{NamedQuorumSet, Roster};
use trellis_quorum::NodeId;
use trellis_sim::liars::Lie;
use trellis_sim::{
    Aftermath, Conduct, Fault, Graph, Plan, Promise, Topic, World, intact, intertwined,
};

use crate::stage::{Scene, TWO_SEEDS, nodes, with_liars};

/// Holds every honest node to the promises while those of each of `pairs` cannot reach each other.
fn broken_when_cut(plan: Plan, pairs: &[(usize, usize)]) -> Option<Promise> {
    let mut world = World::new(plan);
    world.go_beyond_the_margins();
    world.begin(Fault::Cut {
        pairs: pairs.iter().flat_map(|&(a, b)| [(a, b), (b, a)]).collect(),
        noticed: true,
    });
    world.run_for(30_000).err().map(|broken| broken.promise)
}

#[test]
fn a_graph_without_intersection_forks() {
    for seed in TWO_SEEDS {
        let halves = [(0, 2), (0, 3), (1, 2), (1, 3)];
        assert_eq!(
            broken_when_cut(Plan::calm(seed, Graph::flat(2, 4)), &halves),
            Some(Promise::Agreement)
        );
        assert_eq!(
            broken_when_cut(Plan::calm(seed, Graph::flat(3, 4)), &halves),
            None
        );
    }
}

#[test]
fn liars_that_make_up_a_splitting_set_fork_it_and_one_fewer_cannot() {
    for seed in 0..4 {
        let two = with_liars(
            seed,
            Graph::flat(3, 4),
            &[(2, Lie::Flatter), (3, Lie::Flatter)],
        );
        assert_eq!(broken_when_cut(two, &[(0, 1)]), Some(Promise::Agreement));
        let one = with_liars(seed, Graph::flat(3, 4), &[(3, Lie::Flatter)]);
        assert_eq!(broken_when_cut(one, &[(0, 1), (0, 2)]), None);
    }
}

#[test]
fn one_key_on_two_machines_forks_a_bare_majority_and_nothing_stronger() {
    let twins = |seed, need, count| Plan {
        liars: vec![(NodeId(0), Conduct::Twins)],
        ..Plan::calm(seed, Graph::flat(need, count))
    };
    // Which peers each twin reaches is drawn, and only some draws part the honest nodes.
    assert!(
        (0..12)
            .any(|seed| broken_when_cut(twins(seed, 2, 3), &[(1, 2)]) == Some(Promise::Agreement))
    );
    assert!((0..12).all(|seed| broken_when_cut(twins(seed, 3, 4), &[(1, 2), (1, 3)]).is_none()));
}

#[test]
fn putting_every_disk_back_at_once_is_seen_to_go_backward() {
    let mut world = World::new(Plan::calm(0, Graph::flat(3, 4)));
    world.close_ledgers(2).unwrap();
    let backups: Vec<_> = (0..4)
        .map(|machine| world.begin(Fault::OldMachine(machine)))
        .collect();
    world.close_ledgers(3).unwrap();
    backups.into_iter().for_each(|backup| world.end(backup));
    assert_eq!(world.run_for(30_000).unwrap_err().promise, Promise::Order);
}

#[test]
fn a_network_that_cannot_go_on_is_seen_to_stall() {
    let mut world = World::new(Plan::calm(0, Graph::flat(3, 4)));
    world.close_ledgers(2).unwrap();
    world.restart([0, 1], Aftermath::Empty);
    assert_eq!(
        world.demand_progress(nodes(0..4)).unwrap_err().promise,
        Promise::Progress
    );
}

#[test]
fn the_promises_are_owed_to_the_right_nodes() {
    let fbas = |graph: Graph| Roster::new(graph.map).fbas().clone();
    let four_of_five = fbas(Graph::flat(4, 5));
    assert_eq!(intact(&four_of_five, nodes([0])), nodes(1..5));
    assert_eq!(intact(&four_of_five, nodes([0, 1])), nodes([]));
    assert_eq!(intertwined(&four_of_five, nodes([0, 1])), nodes(2..5));
    assert_eq!(intertwined(&four_of_five, nodes([0, 1, 2])), nodes([]));

    let (top, follower) = (
        NamedQuorumSet::of_firms(3, ["f0", "f1", "f2", "f3"]),
        NamedQuorumSet::of_firms(1, ["f0"]),
    );
    let tiers = fbas(Graph::new(
        "tiers",
        [&top, &top, &top, &top, &follower].map(|trusts| (1, trusts.clone())),
    ));
    assert_eq!(intertwined(&tiers, nodes([0])), nodes(1..4));
    assert_eq!(intertwined(&tiers, nodes([1])), nodes([0, 2, 3, 4]));
}

/// Whether node 0 of five, which hears only the forgers, takes their history.
fn believes_forgers(need: usize, forgers: &[u16]) -> bool {
    let liars = Vec::from_iter(forgers.iter().map(|node| (*node, Lie::ForgeHistory)));
    let honest = Vec::from_iter((1..5).filter(|node| !forgers.contains(&(*node as u16))));
    let mut world = World::new(with_liars(0, Graph::flat(need, 5), &liars));
    world.go_beyond_the_margins();
    world.begin(Fault::partition(&honest, 5, true));
    // No true ledger closes, so none can overtake the forged one.
    world.begin(Fault::Deaf {
        machines: (0..5).collect(),
        to: Topic::Proposals,
    });
    world
        .run_until(20_000, |world| {
            world
                .status(0)
                .is_some_and(|it| it.counters.ledgers_fetched > 0)
        })
        .unwrap()
}

#[test]
fn forged_history_is_believed_when_the_forgers_satisfy_a_quorum_set_and_not_when_they_only_block_it()
 {
    assert!(believes_forgers(3, &[2, 3, 4]));
    assert!(!believes_forgers(4, &[3, 4]));
}

#[test]
fn a_node_does_not_complete_a_quorum_of_forgers_with_its_own_seal() {
    assert!(!believes_forgers(3, &[3, 4]));
    assert!(!believes_forgers(4, &[2, 3, 4]));
}
