//! Can so many liars make two groups of honest nodes disagree?

use batsat::Lit;

use super::formula::Formula;
use super::minimum::{Minimum, minimize};
use super::opponents::Opponents;
use super::prices::Prices;
use super::{KeepGoing, OutOfTime, Parties};
use crate::{Fbas, NodeId, NodeSet};

/// Two groups that could each close a ledger of their own, with the help of `liars`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Split {
    pub liars: NodeSet,
    pub sides: [NodeSet; 2],
}

impl Split {
    /// Checks this witness against the plain definitions.
    pub fn holds_in(&self, fbas: &Fbas) -> bool {
        let stands = |side: &NodeSet| {
            !side.is_empty()
                && (*side & self.liars).is_empty()
                && side
                    .iter()
                    .all(|node| fbas.quorum_set(node).is_satisfied_by(&(*side | self.liars)))
        };
        let [left, right] = self.sides;
        (left | right | self.liars).is_subset(&fbas.nodes())
            && (left & right).is_empty()
            && self.sides.iter().all(stands)
    }

    /// Drops every liar and every member that the split can do without, so that a person can read it.
    pub fn trimmed(mut self, fbas: &Fbas, parties: &Parties) -> Split {
        let standing = |side: NodeSet, liars: NodeSet| {
            Some(fbas.greatest_quorum(&(side | liars), &liars) - liars)
                .filter(|side| !side.is_empty())
        };
        for party in parties.among(&self.liars) {
            let (members, [left, right]) = (parties.members(party), self.sides);
            let liars = self.liars - members;
            for (left, right) in [(left | members, right), (left, right | members)] {
                if let (Some(left), Some(right)) = (standing(left, liars), standing(right, liars)) {
                    self = Split {
                        liars,
                        sides: [left, right],
                    };
                }
            }
        }
        for side in &mut self.sides {
            for party in parties.among(side) {
                *side = standing(*side - parties.members(party), self.liars).unwrap_or(*side);
            }
        }
        self
    }
}

/// A split with at most `liars` lying parties, or `None` if there is provably none.
pub fn find_split(
    fbas: &Fbas,
    parties: &Parties,
    liars: usize,
    go: KeepGoing<'_>,
) -> Result<Option<Split>, OutOfTime> {
    let liars = liars.min(parties.count());
    let mut prices = Prices::new(fbas, parties);
    let opponents = Opponents::find(fbas, &mut prices, liars, go)?;
    let candidates = opponents.candidates();
    if candidates.is_empty() {
        return Ok(None);
    }
    let mut search = Search::new(fbas, parties, candidates, go);
    search.limit_liars(liars)?;
    let sides = [search.side()?, search.side()?];
    search.keep_apart(&sides);
    search.order_twins(&sides);
    search.add_lemmas(&sides, &opponents, &mut prices);
    Ok(search
        .solve(&sides)?
        .map(|split| split.trimmed(fbas, parties)))
}

pub fn smallest_split(fbas: &Fbas, parties: &Parties, go: KeepGoing<'_>) -> Minimum<Split> {
    let size = |split: &Split| parties.among(&split.liars).len();
    minimize(
        parties.count(),
        size,
        |liars, go| find_split(fbas, parties, liars, go),
        go,
    )
}

struct Search<'a> {
    fbas: &'a Fbas,
    parties: &'a Parties,
    candidates: NodeSet,
    formula: Formula<'a>,
    /// By party.
    lies: Vec<Lit>,
}

struct Side {
    /// By node: it is honest, and on this side.
    holds: Vec<Lit>,
    /// By gate: this side and the liars satisfy it.
    satisfies: Vec<Lit>,
}

impl<'a> Search<'a> {
    fn new(
        fbas: &'a Fbas,
        parties: &'a Parties,
        candidates: NodeSet,
        go: KeepGoing<'a>,
    ) -> Search<'a> {
        let mut formula = Formula::new(go);
        let lies = (0..parties.count()).map(|_| formula.variable()).collect();
        Search {
            fbas,
            parties,
            candidates,
            formula,
            lies,
        }
    }

    fn lies(&self, node: NodeId) -> Lit {
        self.lies[self.parties.party_of(node)]
    }

    fn limit_liars(&mut self, liars: usize) -> Result<(), OutOfTime> {
        let honest: Vec<Lit> = self.lies.iter().map(|lies| !*lies).collect();
        let enough = self.formula.at_least(honest.len() - liars, &honest)?;
        self.formula.require([enough]);
        Ok(())
    }

    fn side(&mut self) -> Result<Side, OutOfTime> {
        let (circuit, never) = (self.fbas.circuit(), !self.formula.always);
        let (mut holds, mut heard) = (Vec::new(), Vec::new());
        for node in self.fbas.nodes().iter() {
            let member = if self.candidates.contains(node) {
                self.formula.variable()
            } else {
                never
            };
            let counts = self.formula.variable();
            self.formula.require([!member, !self.lies(node)]);
            self.formula.require([!counts, member, self.lies(node)]);
            holds.push(member);
            heard.push(counts);
        }
        let mut satisfies = vec![never; circuit.gates.len()];
        for id in circuit.cone(
            self.candidates
                .iter()
                .map(|node| circuit.roots[node.index()]),
        ) {
            let gate = &circuit.gates[id];
            let nodes = (gate.nodes & self.fbas.nodes())
                .iter()
                .map(|node| heard[node.index()]);
            let inputs: Vec<Lit> = nodes
                .chain(gate.inner.iter().map(|inner| satisfies[*inner]))
                .collect();
            satisfies[id] = self.formula.at_least(gate.threshold, &inputs)?;
        }
        for (member, root) in holds.iter().zip(&circuit.roots) {
            self.formula.require([!*member, satisfies[*root]]);
        }
        self.formula.require(holds.iter().copied());
        Ok(Side { holds, satisfies })
    }

    /// No node is on both sides. The sides can be swapped, so the first honest node of either is put on the left.
    fn keep_apart(&mut self, [left, right]: &[Side; 2]) {
        let mut earlier_on_left = !self.formula.always;
        for (on_left, on_right) in left.holds.iter().zip(&right.holds) {
            self.formula.require([!*on_left, !*on_right]);
            self.formula.require([!*on_right, earlier_on_left]);
            let so_far = self.formula.variable();
            self.formula.require([!so_far, earlier_on_left, *on_left]);
            earlier_on_left = so_far;
        }
    }

    /// Among twins the liars come first, then those on the left, then those on the right.
    fn order_twins(&mut self, [left, right]: &[Side; 2]) {
        for twins in self.parties.twins(self.fbas, &self.fbas.nodes()) {
            for pair in twins.iter().zip(twins.iter().skip(1)) {
                let [earlier, later] = [pair.0, pair.1].map(|node| {
                    [
                        self.lies(node),
                        left.holds[node.index()],
                        right.holds[node.index()],
                    ]
                });
                for (rank, has_rank) in later.into_iter().enumerate() {
                    self.formula
                        .require(earlier[..=rank].iter().copied().chain([!has_rank]));
                }
            }
        }
    }

    /// Tells the solver what counting has already shown.
    fn add_lemmas(
        &mut self,
        [left, right]: &[Side; 2],
        opponents: &Opponents,
        prices: &mut Prices<'_>,
    ) {
        // By root: the side holds a node with that quorum set.
        let [on_left, on_right] = [left, right].map(|side| {
            let any_holder = opponents.roots.iter().map(|(_, holders)| {
                let any = self.formula.variable();
                holders
                    .iter()
                    .for_each(|node| self.formula.require([!side.holds[node.index()], any]));
                any
            });
            any_holder.collect::<Vec<Lit>>()
        });
        for (one, row) in on_left.iter().zip(&opponents.may_oppose) {
            for (other, _) in on_right.iter().zip(row).filter(|(_, may)| !**may) {
                self.formula.require([!*one, !*other]);
            }
        }
        opponents.price_both_sides(prices);
        for gate in (0..prices.of_gate.len()).filter(|gate| prices.of_gate[*gate] > 0) {
            let some_liar = self
                .parties
                .among(&prices.members[gate])
                .into_iter()
                .map(|party| self.lies[party]);
            self.formula
                .require(some_liar.chain([!left.satisfies[gate], !right.satisfies[gate]]));
        }
    }

    fn solve(&mut self, sides: &[Side; 2]) -> Result<Option<Split>, OutOfTime> {
        if !self.formula.is_satisfiable()? {
            return Ok(None);
        }
        let those = |literal: &dyn Fn(NodeId) -> Lit| {
            self.fbas
                .nodes()
                .iter()
                .filter(|node| self.formula.holds(literal(*node)))
                .collect::<NodeSet>()
        };
        let sides = sides
            .each_ref()
            .map(|side| those(&|node| side.holds[node.index()]));
        Ok(Some(Split {
            liars: those(&|node| self.lies(node)),
            sides,
        }))
    }
}
