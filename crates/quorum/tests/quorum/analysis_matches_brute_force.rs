//! The analysis beside a search of every subset, which shares nothing with it but `QuorumSet::is_satisfied_by`.

use std::collections::BTreeSet;

use rand::RngExt;
use trellis_quorum::analysis::{self, OutOfTime, Parties};
use trellis_quorum::{Fbas, NodeId, NodeSet};

use crate::random::Draw;

const NETWORKS: u64 = 4000;

/// Sets of nodes as the bits of a number.
struct BruteForce {
    all: usize,
    /// By set: the nodes that it satisfies.
    satisfied: Vec<usize>,
    /// Each union of whole parties, after how many they are, smallest first.
    unions: Vec<(usize, usize)>,
}

fn bits(set: &NodeSet) -> usize {
    set.iter().map(|node| 1 << node.0).sum()
}

fn non_empty_subsets(set: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(set), move |subset| Some(subset.wrapping_sub(1) & set))
        .take_while(|subset| *subset != 0)
}

impl BruteForce {
    fn new(fbas: &Fbas, parties: &Parties) -> BruteForce {
        let all = bits(&fbas.nodes());
        let satisfied_by = |set: usize| {
            let set = fbas
                .nodes()
                .iter()
                .filter(|node| set >> node.0 & 1 == 1)
                .collect();
            bits(
                &fbas
                    .nodes()
                    .iter()
                    .filter(|node| fbas.quorum_set(*node).is_satisfied_by(&set))
                    .collect(),
            )
        };
        let mut unions = vec![(0, 0)];
        for party in (0..parties.count()).map(|party| bits(&parties.members(party))) {
            unions.extend(
                unions
                    .clone()
                    .iter()
                    .map(|(size, set)| (size + 1, set | party)),
            );
        }
        unions.sort_unstable();
        BruteForce {
            all,
            satisfied: (0..=all).map(satisfied_by).collect(),
            unions,
        }
    }

    fn groups(&self, within: usize, liars: usize) -> impl Iterator<Item = usize> {
        non_empty_subsets(within)
            .filter(move |group| self.satisfied[group | liars] & group == *group)
    }

    fn splits(&self, liars: usize) -> bool {
        let honest = self.all & !liars;
        self.groups(honest, liars)
            .any(|left| self.groups(honest & !left, liars).next().is_some())
    }

    fn halts(&self, down: usize) -> bool {
        self.groups(self.all & !down, 0).next().is_none()
    }

    fn strands(&self, party: usize, down: usize) -> bool {
        party
            & !self.satisfied[self
                .groups(self.all & !down, 0)
                .fold(0, |union, quorum| union | quorum)]
            != 0
    }

    fn smallest(&self, test: impl Fn(usize) -> bool) -> Option<usize> {
        self.unions
            .iter()
            .find(|(_, set)| test(*set))
            .map(|(size, _)| *size)
    }
}

/// Each network twice: counted in nodes, and in firms.
fn networks() -> impl Iterator<Item = (u64, Fbas, Parties)> {
    (0..NETWORKS).flat_map(|seed| {
        let mut draw = Draw::new(seed);
        let nodes = draw.0.random_range(1..=9);
        let (fbas, firm_of) = match seed % 2 {
            0 => draw.firms(nodes),
            _ => (
                draw.network(nodes),
                (0..nodes).map(|_| draw.0.random_range(0..nodes)).collect(),
            ),
        };
        [Parties::each_node(&fbas), Parties::new(firm_of)]
            .map(|parties| (seed, fbas.clone(), parties))
    })
}

#[test]
fn the_smallest_splitting_set_is_exact_and_its_witness_holds() {
    let mut sizes = BTreeSet::new();
    for (seed, fbas, parties) in networks() {
        let brute = BruteForce::new(&fbas, &parties);
        let found = analysis::smallest_split(&fbas, &parties, &|| true);
        assert!(found.proven);
        assert_eq!(
            found.exact(),
            brute.smallest(|liars| brute.splits(liars)),
            "seed {seed}"
        );
        if let Some((size, split)) = &found.best {
            assert!(
                split.holds_in(&fbas) && brute.unions.contains(&(*size, bits(&split.liars))),
                "seed {seed}"
            );
            let generous = analysis::find_split(&fbas, &parties, size + 2, &|| true);
            assert!(
                generous.is_ok_and(|split| split.is_some_and(|split| split.holds_in(&fbas))),
                "seed {seed}"
            );
        }
        sizes.insert(found.exact());
    }
    assert!(
        [None, Some(0), Some(1), Some(2), Some(3), Some(4)]
            .iter()
            .all(|size| sizes.contains(size))
    );
}

#[test]
fn the_smallest_blocking_set_is_exact_and_its_witness_holds() {
    for (seed, fbas, parties) in networks() {
        let brute = BruteForce::new(&fbas, &parties);
        let found = analysis::smallest_blocking_set(&fbas, &parties, &|| true);
        assert_eq!(
            found.exact(),
            brute.smallest(|down| brute.halts(down)),
            "seed {seed}"
        );
        let (size, down) = found.best.unwrap();
        assert!(
            brute.halts(bits(&down)) && brute.unions.contains(&(size, bits(&down))),
            "seed {seed}"
        );
    }
}

#[test]
fn every_party_that_an_outage_would_strand_is_found() {
    for (seed, fbas, parties) in networks() {
        let (brute, present) = (
            BruteForce::new(&fbas, &parties),
            Draw::new(!seed).subset(fbas.node_count(), 0.9),
        );
        let outages = analysis::halting_outages(&fbas, &parties, &present, 2, &|| true).unwrap();
        for (party, outage) in outages.iter().enumerate() {
            let party = bits(&parties.members(party));
            let strands =
                |down: usize| down & party == 0 && brute.strands(party, down | !bits(&present));
            let size = outage.map(|down| parties.among(&down).len());
            assert_eq!(
                size,
                brute.smallest(strands).filter(|size| *size <= 2),
                "seed {seed}"
            );
            assert!(
                outage.is_none_or(|down| strands(bits(&down))),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn every_quorum_of_few_parties_is_found() {
    for (seed, fbas, parties) in networks() {
        let brute = BruteForce::new(&fbas, &parties);
        let found = analysis::find_small_quorum(&fbas, &parties, 3, &|| true).unwrap();
        let smallest = brute
            .smallest(|nodes| !brute.halts(!nodes))
            .filter(|size| *size <= 3);
        assert_eq!(
            found.map(|quorum| parties.among(&quorum).len()),
            smallest,
            "seed {seed}"
        );
    }
}

#[test]
fn running_out_of_time_is_never_taken_for_safety() {
    let everyone = trellis_quorum::QuorumSet::flat(7, (0..10).map(NodeId));
    let fbas = Fbas::new(vec![everyone; 10]);
    let parties = Parties::each_node(&fbas);
    for steps in 0..400 {
        assert_ne!(
            analysis::find_split(&fbas, &parties, 4, &analysis::for_steps(steps)),
            Ok(None)
        );
        assert_ne!(
            analysis::find_blocking_set(&fbas, &parties, 4, &analysis::for_steps(steps)),
            Ok(None)
        );
        let minimum = analysis::smallest_split(&fbas, &parties, &analysis::for_steps(steps));
        assert!(minimum.at_least <= 4 && minimum.exact().is_none_or(|size| size == 4));
    }
    assert_eq!(
        analysis::find_split(&fbas, &parties, 3, &|| false),
        Err(OutOfTime)
    );
}
