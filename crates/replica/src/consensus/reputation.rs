//! Our own opinion of who should not lead, which we state whenever we propose. It has no other effect, so it does no harm
//! if ours is mistaken. See [`super::advice`] for how opinions add up.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::PublicKey;
use trellis_quorum::{NodeId, NodeSet};

use super::limits::LEADER_PENALTY;
use crate::backoff::Penalties;
use crate::context::View;

#[derive(Default)]
pub(super) struct Reputation {
    penalties: Penalties,
    offences: BTreeMap<PublicKey, Offence>,
}

#[derive(Clone, Copy)]
pub(super) enum Offence {
    MissedTurn,
    Slow,
    LeftOutMuch,
}

impl Offence {
    fn description(self) -> &'static str {
        match self {
            Offence::MissedTurn => "it missed its turn to lead",
            Offence::Slow => "the slot that it led was slow",
            Offence::LeftOutMuch => "its ledger left out most of what was waiting",
        }
    }
}

impl Reputation {
    pub fn penalized(&self, tip: u64) -> impl Iterator<Item = (&PublicKey, &'static str)> {
        let running = self.penalties.ends_after(tip);
        running.filter_map(|(key, _)| Some((key, self.offences.get(key)?.description())))
    }

    pub fn penalize(&mut self, view: &View, leader: NodeId, offence: Offence) {
        self.offences
            .retain(|key, _| view.roster().id(key).is_some());
        self.offences.insert(view.key_of(leader), offence);
        let ledgers = self
            .penalties
            .impose(LEADER_PENALTY, view.key_of(leader), view.tip());
        tracing::info!(
            leader = view.roster().node(leader).name,
            ledgers,
            "advising against a leader: {}",
            offence.description()
        );
    }

    /// The `absent`, and of the other voters those with the longest penalties. Those are of half of the firms at most, or a
    /// liar that spoiled every honest leader's turn would lead every slot.
    pub fn avoided(&self, view: &View, absent: NodeSet) -> NodeSet {
        let present = view.membership.federation.voters() - absent;
        let running = self.penalties.ends_after(view.tip());
        let running = running.filter_map(|(key, until)| Some((until, view.roster().id(key)?)));
        let mut penalized = Vec::from_iter(running.filter(|(_, node)| present.contains(*node)));
        penalized.sort_unstable();
        let (roster, mut firms) = (view.roster(), BTreeSet::new());
        let most_firms = roster.parties().among(&present).len() / 2;
        let has_room = |node: &NodeId| {
            let firm = roster.firm_index(*node);
            firms.contains(&firm) || firms.len() < most_firms && firms.insert(firm)
        };
        let longest = penalized.iter().rev().map(|(_, node)| *node);
        absent | longest.filter(has_room).collect()
    }
}
