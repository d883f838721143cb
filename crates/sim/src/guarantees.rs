//! To whom the promises are owed, by the same definitions as the safety check that judges trust maps.
//!
//! The safety check passes a map if no `safety_margin` firms can split the honest nodes or form a quorum, and if every node has a
//! quorum with any `liveness_margin` other firms down. Here those tests are put to the nodes that are in fact faulty. So
//! within the margins every node gets every promise, and beyond them each node that the tests still vouch for.

use trellis_ledger::trust::Roster;
use trellis_quorum::analysis::{Parties, find_split};
use trellis_quorum::{Fbas, NodeId, NodeSet, QuorumSet};

/// What the honest nodes have lost.
#[derive(Clone, Copy, Debug, Default)]
pub struct Losses {
    /// They do not come back.
    pub down: NodeSet,
    /// They have forgotten votes, and vote again only once a quorum has moved on without them.
    pub amnesiac: NodeSet,
    /// They may not know that they have forgotten votes, and so count as liars for those slots.
    pub unaware: NodeSet,
    /// They may lack any ledger.
    pub damaged: NodeSet,
}

impl Losses {
    /// What is left once the operators have made their nodes vote regardless.
    pub fn overridden(self) -> Losses {
        Losses {
            amnesiac: NodeSet::EMPTY,
            unaware: NodeSet::EMPTY,
            ..self
        }
    }
}

/// One trust map, with a node for every machine of the run.
#[derive(Clone)]
pub struct MapInForce {
    pub fbas: Fbas,
    /// The nodes whose keys are in the map.
    pub members: NodeSet,
    pub validators: NodeSet,
    firms: Parties,
    safety_margin: usize,
}

impl MapInForce {
    pub fn new(roster: &Roster, members: NodeSet, safety_margin: u32) -> MapInForce {
        let fbas = roster.fbas();
        let set_of = |node| match members.contains(node) {
            true => fbas.quorum_set(node).clone(),
            false => unanimous(fbas),
        };
        MapInForce {
            fbas: Fbas::new(fbas.nodes().iter().map(set_of).collect()),
            members,
            validators: roster.validators(),
            firms: roster.parties(),
            safety_margin: safety_margin as usize,
        }
    }

    /// As [`intertwined`], less those who could be given false history. Nothing is promised to a node with a slice of
    /// liars from more firms than the safety margin. From a whole quorum it takes history without its own firm, and if it
    /// is outside the map, without anyone else.
    pub fn intertwined(&self, liars: NodeSet) -> NodeSet {
        let exceed_margin = self.firms.among(&(liars & self.members)).len() > self.safety_margin;
        let deceived = if exceed_margin {
            captives_of(&self.fbas, liars)
        } else {
            NodeSet::EMPTY
        };
        let safe = intertwined(&self.fbas, liars | deceived);
        let faulty = self.fbas.nodes() - safe;
        if !holds_a_quorum(&self.fbas, faulty) {
            return safe;
        }
        let needs_others = |node: &NodeId| {
            let own_firm = self.firms.members(self.firms.party_of(*node));
            !self.fbas.satisfies(*node, &(faulty | own_firm))
        };
        let still_safe: NodeSet = (safe & self.members).iter().filter(needs_others).collect();
        if still_safe == safe {
            safe
        } else {
            self.intertwined(self.fbas.nodes() - still_safe)
        }
    }

    /// Whether every quorum has a node that is still up and has kept its ledgers, so that none can have been lost.
    pub fn keeps_history(&self, liars: NodeSet, losses: Losses) -> bool {
        let without_copies =
            liars | losses.down | losses.amnesiac | losses.unaware | losses.damaged;
        self.fbas
            .greatest_quorum(&without_copies, &liars)
            .is_subset(&liars)
    }

    /// Those of `present` that must get a slot closed under this map. The nodes of `sealed` have closed it already.
    pub fn working(
        &self,
        present: NodeSet,
        liars: NodeSet,
        losses: Losses,
        sealed: NodeSet,
    ) -> NodeSet {
        let fbas = &self.fbas;
        let forgetful = (losses.amnesiac | losses.unaware) & present;
        let sound = intact(fbas, liars | losses.unaware) & present;
        let mut voters = (sound - forgetful) | sealed;
        loop {
            let quorum = fbas.greatest_quorum(&voters, &sealed);
            // A node counts itself toward its own set only beside a whole quorum of others.
            let is_whole = holds_a_quorum(fbas, quorum);
            let can_rejoin = |node: &NodeId| {
                fbas.satisfies(*node, &if is_whole { quorum.with(*node) } else { quorum })
            };
            let rejoining: NodeSet = (forgetful - voters).iter().filter(can_rejoin).collect();
            if rejoining.is_empty() {
                let newcomers = if is_whole {
                    present - self.members
                } else {
                    NodeSet::EMPTY
                };
                return (quorum | newcomers) & present;
            }
            voters = voters | rejoining;
        }
    }
}

/// Honest nodes that must never disagree, whatever the liars do.
///
/// That is all of them unless the liars can split them. If they can, the less trusted side counts as lying too.
pub fn intertwined(fbas: &Fbas, liars: NodeSet) -> NodeSet {
    let mut faulty = liars;
    while let Some(misled) = misled_by(fbas, faulty) {
        faulty = faulty | misled;
    }
    fbas.nodes() - faulty
}

/// Nodes that the liars cannot stop either: intertwined, and a quorum by themselves.
pub fn intact(fbas: &Fbas, liars: NodeSet) -> NodeSet {
    let mut left = fbas.nodes() - liars;
    loop {
        let quorum = fbas.greatest_quorum(&left, &NodeSet::EMPTY);
        left = intertwined(fbas, fbas.nodes() - quorum);
        if left == quorum {
            return quorum;
        }
    }
}

/// Honest nodes that `liars` can lead away from the rest, if there are any.
fn misled_by(fbas: &Fbas, liars: NodeSet) -> Option<NodeSet> {
    let captives = captives_of(fbas, liars);
    if let Some(captive) = captives.iter().next() {
        // That is no split as long as nobody else can close a ledger without it.
        let others = fbas.greatest_quorum(&(fbas.nodes() - NodeSet::EMPTY.with(captive)), &liars);
        return (!others.is_subset(&liars) || holds_a_quorum(fbas, liars)).then_some(captives);
    }
    let trust_in = |side: &NodeSet| -> usize {
        let named = |node| (fbas.quorum_set(node).members() & *side).len();
        fbas.nodes().iter().map(named).sum()
    };
    split_by(fbas, liars)?.into_iter().min_by_key(trust_in)
}

/// The honest nodes whose quorum sets the liars satisfy by themselves.
fn captives_of(fbas: &Fbas, liars: NodeSet) -> NodeSet {
    let honest = fbas.nodes() - liars;
    honest
        .iter()
        .filter(|node| fbas.satisfies(*node, &liars))
        .collect()
}

fn holds_a_quorum(fbas: &Fbas, nodes: NodeSet) -> bool {
    !fbas.greatest_quorum(&nodes, &NodeSet::EMPTY).is_empty()
}

/// A set that only all nodes together satisfy. A node that has it can be on no side of a split.
fn unanimous(fbas: &Fbas) -> QuorumSet {
    QuorumSet::flat(fbas.node_count(), fbas.nodes().iter())
}

/// Two groups of honest nodes that each need only themselves and `liars`, none of which the liars satisfy alone.
fn split_by(fbas: &Fbas, liars: NodeSet) -> Option<[NodeSet; 2]> {
    let honest = fbas.nodes() - liars;
    honest.iter().next()?;
    let set_of = |node| {
        if honest.contains(node) {
            helped(fbas.quorum_set(node), liars)
        } else {
            unanimous(fbas)
        }
    };
    let rest = Fbas::new(fbas.nodes().iter().map(set_of).collect());
    Some(
        find_split(&rest, &Parties::each_node(&rest), 0, &|| true)
            .expect("the search has no limit")?
            .sides,
    )
}

/// What is left to satisfy of `set` when `liars` always agree.
fn helped(set: &QuorumSet, liars: NodeSet) -> QuorumSet {
    let inner: Vec<QuorumSet> = set
        .inner
        .iter()
        .filter(|inner| !inner.is_satisfied_by(&liars))
        .map(|inner| helped(inner, liars))
        .collect();
    let given = (set.nodes & liars).len() + set.inner.len() - inner.len();
    QuorumSet {
        threshold: set.threshold - given,
        nodes: set.nodes - liars,
        inner,
    }
}
