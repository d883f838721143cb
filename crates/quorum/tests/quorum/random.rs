//! Seeded networks of any shape, the senseless ones too.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_quorum::{Fbas, NodeId, NodeSet, QuorumSet};

pub struct Draw(pub ChaCha8Rng);

impl Draw {
    pub fn new(seed: u64) -> Draw {
        Draw(ChaCha8Rng::seed_from_u64(seed))
    }

    pub fn subset(&mut self, nodes: usize, share: f64) -> NodeSet {
        (0..nodes as u16).map(NodeId).filter(|_| self.0.random_bool(share)).collect()
    }

    /// Mostly a majority or more, and now and then zero or out of reach.
    pub fn threshold(&mut self, members: usize) -> usize {
        let range = if self.0.random_bool(0.1) { 0..=members + 1 } else { members.div_ceil(2)..=members };
        self.0.random_range(range)
    }

    /// Quorum sets are built from earlier ones, so that some are shared and some named twice.
    pub fn network(&mut self, nodes: usize) -> Fbas {
        let mut sets: Vec<QuorumSet> = Vec::new();
        for _ in 0..self.0.random_range(1..=2 * nodes) {
            let share = self.0.random_range(0.0..1.0);
            let members = self.subset(nodes, share);
            let earlier = sets.len().min(8);
            let count = self.0.random_range(0..=earlier.min(3));
            let inner: Vec<_> = (0..count).map(|_| sets[self.0.random_range(0..earlier)].clone()).collect();
            sets.push(QuorumSet { threshold: self.threshold(members.len() + inner.len()), nodes: members, inner });
        }
        Fbas::new((0..nodes).map(|_| sets[self.0.random_range(0..sets.len())].clone()).collect())
    }
}
