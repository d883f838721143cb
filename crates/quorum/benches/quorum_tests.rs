//! Times the tests that federated voting repeats, on 45 firms of three validators around a top tier of 13.

use std::hint::black_box;
use std::time::Instant;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_quorum::{Fbas, NodeId, NodeSet, QuorumSet};

fn main() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let voice = |firm: u16| QuorumSet::flat(2, (3 * firm..3 * firm + 3).map(NodeId));
    let firms = (0..45).flat_map(|_| {
        let trusted: Vec<_> = (0..45)
            .filter(|firm| *firm < 13 || rng.random_bool(0.1))
            .map(voice)
            .collect();
        vec![QuorumSet::nested((trusted.len() * 7).div_ceil(10), trusted); 3]
    });
    let fbas = Fbas::new(firms.collect());
    let sets: Vec<NodeSet> = (0..1000)
        .map(|i| {
            fbas.nodes()
                .iter()
                .filter(|_| rng.random_bool(0.5 + f64::from(i) / 2000.0))
                .collect()
        })
        .collect();
    let time = |name: &str, test: &dyn Fn(&NodeSet) -> bool| {
        let start = Instant::now();
        let calls = sets
            .iter()
            .cycle()
            .take(50_000)
            .map(|set| black_box(test(set)))
            .fold(0, |calls, _| calls + 1);
        println!("{name:<24} {:>7} ns", start.elapsed().as_nanos() / calls);
    };
    let plain_fixpoint = |set: &NodeSet| {
        let shrink = |set: &NodeSet| {
            set.iter()
                .filter(|node| fbas.quorum_set(*node).is_satisfied_by(set))
                .collect()
        };
        std::iter::successors(Some(*set), |set| {
            Some(shrink(set)).filter(|next| next != set)
        })
        .last()
    };
    time("satisfies", &|set| fbas.satisfies(NodeId(7), set));
    time("satisfies, plain", &|set| {
        fbas.quorum_set(NodeId(7)).is_satisfied_by(set)
    });
    time("greatest quorum", &|set| {
        fbas.greatest_quorum(set, &NodeSet::EMPTY).is_empty()
    });
    time("greatest quorum, plain", &|set| {
        plain_fixpoint(set) == Some(NodeSet::EMPTY)
    });
}
