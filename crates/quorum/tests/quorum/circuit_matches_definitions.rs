use rand::RngExt;
use trellis_quorum::{Fbas, MAX_NODES, NodeId, NodeSet, QuorumSet};

use crate::random::Draw;

fn plain_greatest_quorum(fbas: &Fbas, mut set: NodeSet, settled: &NodeSet) -> NodeSet {
    while let Some(node) = (set - *settled)
        .iter()
        .find(|node| !fbas.quorum_set(*node).is_satisfied_by(&set))
    {
        set.remove(node);
    }
    set
}

fn compare(fbas: &Fbas, draw: &mut Draw) {
    let share = draw.0.random_range(0.3..1.0);
    let (set, settled) = (
        draw.subset(fbas.node_count(), share),
        draw.subset(fbas.node_count(), share / 4.0),
    );
    let quorum = plain_greatest_quorum(fbas, set, &settled);
    assert_eq!(fbas.greatest_quorum(&set, &settled), quorum);
    for node in fbas.nodes().iter() {
        let plain = fbas.quorum_set(node);
        assert_eq!(fbas.satisfies(node, &set), plain.is_satisfied_by(&set));
        assert_eq!(fbas.blocks(node, &set), plain.is_blocked_by(&set));
        assert_eq!(
            fbas.has_quorum_for(node, &set, &settled),
            plain.is_satisfied_by(&quorum)
        );
    }
}

#[test]
fn quorum_and_blocking_tests_agree_with_the_plain_definitions() {
    for seed in 0..600 {
        let mut draw = Draw::new(seed);
        let nodes = [1, 4, 9, 20, 64, 130][seed as usize % 6];
        let fbas = draw.network(nodes);
        (0..8).for_each(|_| compare(&fbas, &mut draw));
    }
}

#[test]
fn the_largest_network_is_answered_the_same_way() {
    let node = |index: usize| NodeId((index % MAX_NODES) as u16);
    let ring = |index| {
        QuorumSet::nested(
            1,
            (1..4)
                .map(|gap| QuorumSet::flat(2, [node(index), node(index + gap)]))
                .collect(),
        )
    };
    compare(
        &Fbas::new((0..MAX_NODES).map(ring).collect()),
        &mut Draw::new(0),
    );
}
