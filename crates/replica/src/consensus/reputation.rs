//! Our own opinion of who should not lead, which we state whenever we propose. See [`super::advice`] for how opinions add
//! up. That takes a few windows, and until then we ask to skip the rounds of a firm that has just wasted one.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::PublicKey;
use trellis_quorum::{NodeId, NodeSet};

use super::limits::{ADVICE_DELAY_WINDOWS, LEADER_PENALTY};
use crate::basics::backoff::Penalties;
use crate::context::View;

#[derive(Default)]
pub(super) struct Reputation {
    penalties: Penalties,
    /// The last of each, with our tip at the time.
    offences: BTreeMap<PublicKey, (Offence, u64)>,
}

#[derive(Clone, Copy)]
pub(super) enum Offence {
    MissedTurn,
    Slow,
    BadSignature,
}

impl Offence {
    fn description(self) -> &'static str {
        match self {
            Offence::MissedTurn => "it missed its turn to lead",
            Offence::Slow => "the slot that it led was slow",
            Offence::BadSignature => "it listed a batch with bad signatures",
        }
    }
}

impl Reputation {
    pub fn penalized(&self, tip: u64) -> impl Iterator<Item = (&PublicKey, &'static str)> {
        let running = self.penalties.ends_after(tip);
        running.filter_map(|(key, _)| Some((key, self.offences.get(key)?.0.description())))
    }

    /// Those of `leaders` that we advise against for a wasted round, too lately for that advice to have taken effect.
    pub fn lately_failed(&self, view: &View, leaders: NodeSet) -> NodeSet {
        let has_failed = |node: &NodeId| {
            matches!(self.offences.get(&view.key_of(*node)), Some((Offence::MissedTurn, at))
                if view.tip() < at + view.windows(ADVICE_DELAY_WINDOWS))
        };
        match NodeSet::from_iter(leaders.iter().filter(has_failed)) {
            failed if failed.is_empty() => failed,
            failed => failed & self.avoided(view, NodeSet::EMPTY),
        }
    }

    /// A firm's validators fail and lie together, so all of them answer for one.
    pub fn penalize(&mut self, view: &View, leader: NodeId, offence: Offence) {
        let (roster, mut ledgers) = (view.roster(), 0);
        self.offences.retain(|key, _| roster.id(key).is_some());
        let firm = roster.nodes_of(roster.firm_index(leader)) & roster.validators();
        for key in firm.iter().map(|node| view.key_of(node)) {
            self.offences.insert(key, (offence, view.tip()));
            ledgers = self.penalties.impose(LEADER_PENALTY, key, view.tip());
        }
        tracing::info!(
            leader = view.roster().node(leader).name,
            ledgers,
            "advising against a leader's firm: {}",
            offence.description()
        );
    }

    /// The `absent`, and of the other voters those with the longest penalties. Those are of half of the firms at most, or a
    /// liar that spoiled every honest leader's turn would lead every slot.
    pub fn avoided(&self, view: &View, absent: NodeSet) -> NodeSet {
        let voters = view.membership.federation.voters();
        let present = voters - absent;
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
