//! Trust graphs, each with liars that leave all other nodes intact.

use std::ops::Range;

use trellis_quorum::{Fbas, NodeId, NodeSet, QuorumSet};

pub struct Graph {
    pub fbas: Fbas,
    pub liars: NodeSet,
}

fn of(threshold: usize, nodes: Range<u16>) -> QuorumSet {
    QuorumSet::flat(threshold, nodes.map(NodeId))
}

fn graph(quorum_sets: Vec<QuorumSet>, liars: Range<u16>) -> Graph {
    Graph {
        fbas: Fbas::new(quorum_sets),
        liars: liars.map(NodeId).collect(),
    }
}

pub fn mesh(threshold: usize, size: u16, liars: u16) -> Graph {
    graph(vec![of(threshold, 0..size); size.into()], 0..liars)
}

/// Each node trusts only the next, so the only quorum is everyone.
pub fn ring(size: u16) -> Graph {
    graph(
        (0..size)
            .map(|node| QuorumSet::flat(1, [NodeId((node + 1) % size)]))
            .collect(),
        0..0,
    )
}

/// Three of four firms, and two of each firm's three nodes. One whole firm lies.
pub fn firms() -> Graph {
    graph(
        vec![
            QuorumSet::nested(
                3,
                (0..4).map(|firm| of(2, firm * 3..firm * 3 + 3)).collect()
            );
            12
        ],
        0..3,
    )
}

/// A top tier with one liar, a middle tier that trusts it, and leaves that trust only the middle.
pub fn tiers() -> Graph {
    let middle = QuorumSet::nested(2, vec![of(3, 0..4), of(2, 4..7)]);
    graph(
        [vec![of(3, 0..4); 4], vec![middle; 3], vec![of(2, 4..7); 2]].concat(),
        0..1,
    )
}
