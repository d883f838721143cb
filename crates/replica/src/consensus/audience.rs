//! Who is sent a statement, and how soon.
//!
//! A packet costs both ends far more than its bytes do. So in a slot that goes well a node gets packets only from the
//! voters and from the firms near it in the trust graph, however large the network is.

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
        let (near, all) = (cx.membership.near_audience, cx.membership.audience);
        match to {
            Audience::Everyone => cx.broadcast(message),
            // Any node may be the one that carries our votes around a broken link.
            _ if self.slot(slot).reminders > 0 || self.needs_relays(cx) => cx.broadcast(message),
            Audience::Only(nodes) => cx.send_to(nodes, message),
            // A quorum reaches beyond the near firms mostly to make up for voters that are missing. We notice that only a few
            // slots late, so the others then get our acceptances in those slots too.
            Audience::Dependents => {
                cx.send_to(near, message.clone());
                self.withheld.push_back(message);
                if self.is_a_firm_missing(cx, slot) {
                    for message in std::mem::take(&mut self.withheld) {
                        cx.piggyback_to(all - near, message, self.piggyback_ms(cx));
                    }
                } else if self.withheld.len() as u64 > cx.window() {
                    self.withheld.pop_front();
                }
            }
        }
    }

    /// Whether we hear some voter only through a relay.
    pub(super) fn needs_relays(&self, view: &View) -> bool {
        let relayed = self.heard_through_relays(view) & view.membership.federation.voters();
        !relayed.is_empty() && !relayed.is_subset(&view.recently_heard())
    }

    /// Whether half of some firm's voters have said nothing in the slots that were in flight when `slot` began.
    fn is_a_firm_missing(&self, view: &View, slot: u64) -> bool {
        let (roster, voters) = (view.roster(), view.membership.federation.voters());
        let since = slot.saturating_sub(u64::from(MAX_ROUNDS_IN_FLIGHT) / 2);
        let is_silent = |node: &NodeId| {
            let newest = self.journal.heard().get(&roster.key(*node));
            newest.is_none_or(|it| it.frontier() < since)
        };
        let others = voters - view.membership.only_me();
        let silent: NodeSet = others.iter().filter(is_silent).collect();
        silent.iter().any(|node| {
            let firm = roster.nodes_of(roster.firm_index(node)) & voters;
            2 * (firm & silent).len() >= firm.len()
        })
    }
}
