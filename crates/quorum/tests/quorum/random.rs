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
        (0..nodes as u16)
            .map(NodeId)
            .filter(|_| self.0.random_bool(share))
            .collect()
    }

    /// Mostly a majority or more, and now and then zero or out of reach.
    pub fn threshold(&mut self, members: usize) -> usize {
        let range = if self.0.random_bool(0.1) {
            0..=members + 1
        } else {
            members.div_ceil(2)..=members
        };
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
            let inner: Vec<_> = (0..count)
                .map(|_| sets[self.0.random_range(0..earlier)].clone())
                .collect();
            sets.push(QuorumSet {
                threshold: self.threshold(members.len() + inner.len()),
                nodes: members,
                inner,
            });
        }
        Fbas::new(
            (0..nodes)
                .map(|_| sets[self.0.random_range(0..sets.len())].clone())
                .collect(),
        )
    }

    /// Firms of one to three validators, each relying on some firms' majorities, with each node's firm.
    pub fn firms(&mut self, nodes: usize) -> (Fbas, Vec<usize>) {
        let (mut firm_of, mut voices) = (Vec::new(), Vec::new());
        while firm_of.len() < nodes {
            let size = self.0.random_range(1..=3).min(nodes - firm_of.len());
            voices.push(QuorumSet::flat(
                size / 2 + 1,
                (firm_of.len()..firm_of.len() + size).map(|i| NodeId(i as u16)),
            ));
            firm_of.extend(vec![voices.len() - 1; size]);
        }
        let choose = |_| {
            let trusted: Vec<_> = voices
                .iter()
                .filter(|_| self.0.random_bool(0.85))
                .cloned()
                .collect();
            QuorumSet::nested(self.threshold(trusted.len()), trusted)
        };
        let sets: Vec<_> = (0..voices.len()).map(choose).collect();
        (
            Fbas::new(firm_of.iter().map(|firm| sets[*firm].clone()).collect()),
            firm_of,
        )
    }
}
