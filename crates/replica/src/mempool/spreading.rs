//! Getting a batch to every node without uploading it to every node.
//!
//! A busy lane sends one copy to each other firm, and the node that gets it forwards it to its colleagues. That
//! forwarder can fail only its own firm. Its colleagues cannot tell its fault from the author's, so before they blame
//! a lane they ask to be sent to directly.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, PublicKey};
use trellis_quorum::NodeSet;

use super::limits::{
    DIRECT_WINDOWS, MAX_FORWARDED_PER_SECOND, MISSES_APART_WINDOWS, RATE_WINDOW_MS,
    SPREAD_IN_FLIGHT_WINDOWS,
};
use crate::context::{Cause, Context, Cost, View};
use crate::{Message, Now};

#[derive(Default)]
pub(super) struct Spreading {
    /// About what our lane cut in the window that ended at `cut_ms`.
    recent_bytes: u64,
    cut_ms: u64,
    /// Rotates the forwarder within each firm.
    turn: usize,
    /// How many batches we were asked to forward in this second of the steady clock.
    forwarded: u64,
    forwarded_second: u64,
    /// Nodes that want our batches directly, and up to which ledger.
    direct_until: BTreeMap<PublicKey, u64>,
    /// Lanes that we want directly, and the ledger at which we first said so.
    asked_since: BTreeMap<PublicKey, u64>,
    /// The last ledger in which each lane had a batch that we had to ask for.
    last_missed: BTreeMap<PublicKey, u64>,
}

#[derive(Default)]
struct Routes {
    /// One node of each firm that can do with one copy.
    forwarders: NodeSet,
    /// All the nodes of those firms.
    served: NodeSet,
}

impl Spreading {
    /// Sends out a batch of our own lane. One that a leader lacks goes stale once ledgers have taken a
    /// window of later ones, so the firms of the coming `leaders` get it directly.
    pub fn publish(&mut self, cx: &mut Context, batch: &Batch, leaders: NodeSet) {
        let is_busy =
            self.count_cut(cx.now, batch.size()) >= cx.config.tuning.spread_from_bytes_per_s;
        let Routes { forwarders, served } = if is_busy {
            self.next_routes(cx, leaders)
        } else {
            Routes::default()
        };
        cx.send_to(cx.peers.linked() - served, Message::Batch(batch.clone()));
        cx.send_to(forwarders, Message::Spread(batch.clone()));
    }

    /// Returns the lane's bytes a second, with this batch.
    fn count_cut(&mut self, now: Now, bytes: usize) -> u64 {
        let left_ms = RATE_WINDOW_MS.saturating_sub(now.steady_ms.saturating_sub(self.cut_ms));
        self.recent_bytes = self.recent_bytes * left_ms / RATE_WINDOW_MS + bytes as u64;
        self.cut_ms = now.steady_ms;
        self.recent_bytes * 1_000 / RATE_WINDOW_MS
    }

    fn next_routes(&mut self, view: &View, leaders: NodeSet) -> Routes {
        self.turn += 1;
        let (roster, present) = (view.roster(), view.present());
        let asking = self
            .direct_until
            .iter()
            .filter(|(_, until)| **until > view.tip())
            .filter_map(|(key, _)| roster.id(key));
        let direct = view.membership.colleagues | leaders | asking.collect();
        let mut routes = Routes::default();
        for firm in 0..roster.map().firms.len() {
            let nodes = roster.nodes_of(firm);
            let able = nodes & present;
            if nodes.len() > 1 && !able.is_empty() && (nodes & direct).is_empty() {
                let forwarder = able.iter().nth((self.turn + firm) % able.len());
                routes.forwarders = routes.forwarders | forwarder.into_iter().collect();
                routes.served = routes.served | nodes;
            }
        }
        routes
    }

    /// Passes a batch that came from its author on to our colleagues, within the author's rate limit and our own.
    pub fn forward(&mut self, cx: &mut Context, batch: Batch) {
        let colleagues = cx.membership.colleagues;
        let cost = Cost::of_relaying(colleagues.len(), batch.size());
        if cx.charge(&batch.lane(), cost, Cause::ThirdParty) && self.may_forward(cx.now) {
            cx.send_to(colleagues, Message::Spread(batch));
        }
    }

    fn may_forward(&mut self, now: Now) -> bool {
        let second = now.steady_ms / 1_000;
        if std::mem::replace(&mut self.forwarded_second, second) != second {
            self.forwarded = 0;
        }
        self.forwarded += 1;
        self.forwarded <= MAX_FORWARDED_PER_SECOND
    }

    pub fn send_directly_to(&mut self, view: &View, node: PublicKey, until: u64) {
        if view.roster().id(&node).is_some() {
            self.direct_until.insert(
                node,
                until.min(view.tip() + view.windows(2 * DIRECT_WINDOWS)),
            );
        }
    }

    /// `lanes` had a batch proposed in the tip's slot that we had to ask for. Returns those where no forwarder can be
    /// to blame. Where one could be, this asks the author to go around it.
    pub fn find_withholders(
        &mut self,
        cx: &mut Context,
        mut lanes: BTreeSet<PublicKey>,
    ) -> BTreeSet<PublicKey> {
        let tip = cx.tip();
        self.direct_until.retain(|_, until| *until > tip);
        self.asked_since
            .retain(|_, since| *since + cx.windows(DIRECT_WINDOWS) > tip);
        self.last_missed
            .retain(|_, last| *last + cx.windows(MISSES_APART_WINDOWS) >= tip);
        lanes.retain(|lane| cx.peers.is_linked(lane));
        if cx.membership.colleagues.len() > 1 {
            lanes.retain(|lane| self.ask_for_direct(cx, *lane));
        }
        lanes
    }

    /// Returns whether `lane` has had the time to do as we asked.
    fn ask_for_direct(&mut self, cx: &mut Context, lane: PublicKey) -> bool {
        let tip = cx.tip();
        let is_again = self.last_missed.insert(lane, tip).is_some();
        if !is_again && !self.asked_since.contains_key(&lane) {
            return false;
        }
        let since = *self.asked_since.entry(lane).or_insert(tip);
        // Said at every miss, since the author may have restarted.
        cx.send(
            lane,
            Message::WantDirect {
                until: since + cx.windows(DIRECT_WINDOWS),
            },
        );
        tip > since + cx.windows(SPREAD_IN_FLIGHT_WINDOWS)
    }
}
