//! Choosing the partners of an exchange: two in rotation, and whoever has lately brought news of a node that we do not hear.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::PublicKey;
use trellis_quorum::{NodeId, NodeSet};

use super::limits::ROUTE_WINDOWS;
use crate::context::{Context, OVERDUE_MS, View};

/// How the last news of a node reached us.
struct Route {
    by: PublicKey,
    at_ms: u64,
    at_tip: u64,
}

#[derive(Default)]
pub(super) struct Partners {
    routes: BTreeMap<PublicKey, Route>,
    /// Those who have brought news since the last exchange.
    bringers: BTreeSet<PublicKey>,
    /// Whose words each partner of the last exchange was asked to carry.
    carrying: BTreeMap<NodeId, NodeSet>,
    /// Those who have had their turn in this rotation.
    asked: NodeSet,
    /// Those who have said, since the last exchange, that they hear a node which we may not.
    offers: NodeSet,
}

impl Partners {
    pub fn on_news(&mut self, view: &View, by: PublicKey, author: PublicKey) {
        let (at_ms, at_tip) = (view.now.steady_ms, view.tip());
        self.bringers.insert(by);
        self.routes.insert(author, Route { by, at_ms, at_tip });
    }

    pub fn on_asked(&mut self, carrying: BTreeMap<NodeId, NodeSet>) {
        self.carrying = carrying;
    }

    pub fn on_offer(&mut self, partner: NodeId) {
        self.offers.insert(partner);
    }

    pub fn route_to(&self, author: &PublicKey) -> Option<PublicKey> {
        self.routes.get(author).map(|route| route.by)
    }

    pub fn has_routes(&self) -> bool {
        !self.routes.is_empty()
    }

    /// The partners that we keep, each with those of the `unheard` that it brings. Each of those has one, so nothing comes twice.
    /// A partner that we no longer need is among them once more, with none, so that it stops.
    pub fn keep(&mut self, view: &View, unheard: NodeSet) -> BTreeMap<NodeId, NodeSet> {
        let (roster, mut kept) = (view.roster(), BTreeMap::<NodeId, NodeSet>::new());
        self.routes.retain(|author, route| {
            let is_fresh = view.now.steady_ms < route.at_ms + OVERDUE_MS
                || view.tip() < route.at_tip + view.windows(ROUTE_WINDOWS);
            let by = roster
                .id(&route.by)
                .filter(|it| (view.peers.linked() - unheard).contains(*it));
            let Some(brought) = by.map(|it| kept.entry(it).or_default()) else {
                return false;
            };
            let author = roster
                .id(author)
                .filter(|it| is_fresh && unheard.contains(*it));
            author.inspect(|it| brought.insert(*it)).is_some()
        });
        for bringer in std::mem::take(&mut self.bringers) {
            if let Some(node) = roster
                .id(&bringer)
                .filter(|it| view.peers.linked().contains(*it))
            {
                kept.entry(node).or_default();
            }
        }
        // Copies of what we hear anyway are never news.
        for (partner, authors) in std::mem::take(&mut self.carrying) {
            if !authors.is_subset(&unheard) && view.peers.linked().contains(partner) {
                kept.entry(partner).or_default();
            }
        }
        kept
    }

    /// The next two of the `candidates`, of different firms. The first has made an offer if any has, and otherwise is one
    /// whom we `need`, since those are sent the votes that we lack. The second may be anyone, so every path gets its turn.
    ///
    /// The first may always be of one firm. So when the others have all had their turn, one of its colleagues is asked as well.
    pub fn rotate(&mut self, cx: &mut Context, candidates: NodeSet, needed: NodeSet) -> NodeSet {
        let circles = [std::mem::take(&mut self.offers), needed].map(|it| it & candidates);
        let circle = circles.into_iter().find(|it| !it.is_empty());
        let Some(first) = self.next_of(cx, circle.unwrap_or(candidates)) else {
            return NodeSet::EMPTY;
        };
        let others = candidates - cx.roster().nodes_of(cx.roster().firm_index(first));
        let colleague = match others.is_subset(&self.asked) {
            true => (cx.rng).pick(&Vec::from_iter((candidates - others).without(first).iter())),
            false => None,
        };
        let chosen = [Some(first), self.next_of(cx, others), colleague];
        chosen.into_iter().flatten().collect()
    }

    fn next_of(&mut self, cx: &mut Context, circle: NodeSet) -> Option<NodeId> {
        if circle.is_subset(&self.asked) {
            self.asked = self.asked - circle;
        }
        let node = cx.rng.pick(&Vec::from_iter((circle - self.asked).iter()))?;
        self.asked.insert(node);
        Some(node)
    }
}
