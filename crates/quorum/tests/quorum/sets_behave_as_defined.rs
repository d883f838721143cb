use std::collections::{BTreeSet, HashSet};
use std::hash::{BuildHasher, RandomState};

use trellis_quorum::{Fbas, MAX_NODES, NodeId, NodeSet, QuorumSet};

use crate::random::Draw;

fn set(nodes: &[u16]) -> NodeSet {
    nodes.iter().copied().map(NodeId).collect()
}

fn of(threshold: usize, nodes: &[u16]) -> QuorumSet {
    QuorumSet::flat(threshold, set(nodes).iter())
}

fn plain(set: NodeSet) -> BTreeSet<NodeId> {
    (0..MAX_NODES as u16)
        .map(NodeId)
        .filter(|node| set.contains(*node))
        .collect()
}

#[test]
fn a_node_set_behaves_like_an_ordinary_set() {
    for seed in 0..400 {
        let mut draw = Draw::new(seed);
        let size = [3, 70, 200, MAX_NODES][seed as usize % 4];
        let (a, b) = (draw.subset(size, 0.5), draw.subset(size, 0.3));
        let (plain_a, plain_b) = (plain(a), plain(b));
        assert!(a.iter().eq(plain_a.iter().copied()));
        assert_eq!((a.len(), a.is_empty()), (plain_a.len(), plain_a.is_empty()));
        assert_eq!(
            (plain(a | b), plain(a & b)),
            (&plain_a | &plain_b, &plain_a & &plain_b)
        );
        assert_eq!(plain(a - b), &plain_a - &plain_b);
        assert_eq!(
            (a.is_subset(&b), a.meets(&b)),
            (plain_a.is_subset(&plain_b), !plain_a.is_disjoint(&plain_b))
        );
        assert_eq!(
            (
                b.iter().fold(a, NodeSet::with),
                b.iter().fold(a, NodeSet::without)
            ),
            (a | b, a - b)
        );
    }
    assert_eq!(format!("{:?}", set(&[1023, 0, 64])), "{0, 64, 1023}");
}

#[test]
fn a_set_blocks_exactly_when_the_rest_cannot_satisfy() {
    let nested = QuorumSet {
        threshold: 2,
        nodes: set(&[0]),
        inner: vec![of(2, &[1, 2, 3]), of(1, &[4, 5])],
    };
    for mask in 0..64 {
        let has = |node: u16| mask >> node & 1;
        let voices = has(0) + (has(1) + has(2) + has(3)) / 2 + (has(4) | has(5));
        let chosen: NodeSet = (0..6).filter(|node| has(*node) == 1).map(NodeId).collect();
        assert_eq!(nested.is_satisfied_by(&chosen), voices >= 2);
        assert_eq!(
            nested.is_blocked_by(&(nested.members() - chosen)),
            voices < 2
        );
    }
}

#[test]
fn the_closure_follows_trust_forward_and_holds_a_node_only_if_trust_comes_back() {
    let fbas = Fbas::new(vec![
        of(1, &[1]),
        QuorumSet::nested(1, vec![of(1, &[2])]),
        of(2, &[1, 3]),
        of(1, &[3]),
    ]);
    assert_eq!(
        [0, 1, 3].map(|node| fbas.closure(NodeId(node))),
        [set(&[1, 2, 3]), set(&[1, 2, 3]), set(&[3])]
    );
}

#[test]
fn networks_are_told_apart_by_their_quorum_sets() {
    let networks = [1, 1, 2].map(|threshold| Fbas::new(vec![of(threshold, &[0, 1]); 2]));
    assert!(networks[0] == networks[1] && networks[1] != networks[2]);
    let hasher = RandomState::new();
    assert_eq!(
        networks
            .iter()
            .map(|fbas| hasher.hash_one(fbas))
            .collect::<HashSet<_>>()
            .len(),
        2
    );
    assert!(format!("{:?}", networks[2]).contains("threshold: 2, nodes: {0, 1}"));
}
