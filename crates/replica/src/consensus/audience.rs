//! Who is sent a statement, and how soon.
//!
//! A packet costs both ends far more than its bytes do. So in a slot that goes well a node gets packets only from the
//! voters and from the firms near it in the trust graph, however large the network is.

use std::collections::VecDeque;

use trellis_ledger::PublicKey;
use trellis_quorum::{NodeId, NodeSet};
use trellis_scp::Audience;

use super::Consensus;
use super::limits::MAX_ROUNDS_IN_FLIGHT;
use crate::Message;
use crate::context::{Context, View};

impl Consensus {
    pub(super) fn send_to_audience(
        &mut self,
        cx: &mut Context,
        slot: u64,
        to: Audience,
        message: Message,
    ) {
        let voters = cx.membership.federation.voters();
        let carriers = cx.carriers();
        match to {
            Audience::Everyone => cx.broadcast(message),
            Audience::Only(nodes) => cx.send_to(nodes | carriers, message),
            Audience::Dependents if cx.membership.only_me().meets(&voters) => {
                let (at_once, later) = self.hearers(cx);
                cx.send_to(at_once, message.clone());
                cx.piggyback_to(later, message, self.piggyback_ms());
            }
            Audience::Dependents => {
                cx.send_to(self.hearers(cx).0, message.clone());
                let (speaking, wait_ms) = (self.speaking_voters(cx, slot), self.piggyback_ms());
                self.far_audience.send(cx, speaking, message, wait_ms);
            }
        }
    }

    /// Who gets our acceptances at once, and who with our next packet.
    pub(super) fn hearers(&self, cx: &Context) -> (NodeSet, NodeSet) {
        let (membership, voters) = (cx.membership, cx.membership.federation.voters());
        let near = membership.near_audience | cx.carriers();
        match membership.is_voter() {
            true => (near | voters, membership.audience - (near | voters)),
            false => (near, self.far_audience.nodes),
        }
    }

    /// Whether `peer` gets all our statements even if it is no carrier.
    pub(super) fn sends_everything_to(&self, view: &View, peer: &PublicKey) -> bool {
        let voters = view.membership.federation.voters();
        let audience = match view.membership.only_me().meets(&voters) {
            true => voters,
            false => view.membership.near_audience,
        };
        view.roster()
            .id(peer)
            .is_some_and(|it| audience.contains(it))
    }

    /// The voters that have said something in the slots that were in flight when `slot` began.
    fn speaking_voters(&self, view: &View, slot: u64) -> NodeSet {
        let since = slot.saturating_sub(u64::from(MAX_ROUNDS_IN_FLIGHT) / 2);
        let has_spoken = |node: &NodeId| {
            let newest = self.journal.heard().get(&view.key_of(*node));
            newest.is_some_and(|it| it.frontier() >= since)
        };
        let voters = view.membership.federation.voters();
        voters.iter().filter(has_spoken).collect()
    }
}

/// The nodes beyond our near audience that may need our acceptances. With every voter there, most networks have none.
#[derive(Default)]
pub(super) struct FarAudience {
    nodes: NodeSet,
    /// The speaking voters and the linked nodes that it was worked out from.
    basis: Option<(NodeSet, NodeSet)>,
    /// Our last window of acceptances. We notice a missing voter only a few slots late, so whoever joins gets these too.
    recent: VecDeque<Message>,
}

impl FarAudience {
    fn send(&mut self, cx: &mut Context, speaking: NodeSet, acceptance: Message, wait_ms: u64) {
        let basis = Some((speaking, cx.peers.linked()));
        if std::mem::replace(&mut self.basis, basis) != basis {
            let far = cx.membership.audience - cx.membership.near_audience;
            let before = std::mem::replace(&mut self.nodes, far - served_nearby(cx, speaking));
            for message in &self.recent {
                cx.piggyback_to(self.nodes - before, message.clone(), wait_ms);
            }
        }
        cx.piggyback_to(self.nodes, acceptance.clone(), wait_ms);
        self.recent.push_front(acceptance);
        self.recent.truncate(cx.window() as usize);
    }
}

/// The nodes that have a quorum among the `speaking` voters and the firms whose near audience they are in. The first pass
/// finds the firms that need only voters, and each further one those that need one more step of trust.
fn served_nearby(view: &View, speaking: NodeSet) -> NodeSet {
    let (roster, voters) = (view.roster(), view.membership.federation.voters());
    let up = (view.peers.linked() | view.membership.only_me()) - voters;
    let firms = (0..roster.map().firms.len()).map(|firm| roster.nodes_of(firm) & up);
    (0..3).fold(speaking, |served, _| {
        let is_served = |firm: &NodeSet| {
            let first = firm.iter().next();
            first.is_some_and(|node| roster.fbas().satisfies(node, &(served | *firm)))
        };
        (firms.clone().filter(is_served)).fold(served, |all, firm| all | firm)
    }) | voters
}
