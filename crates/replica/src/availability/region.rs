//! Finding out which region this node is in, and telling the lanes that spread batches to it.
//!
//! Nobody configures a region. They form by label propagation: each node takes the label that most of the nodes near it
//! have. So it needs quick round trips with only a few of them, which even a busy machine gets, and a liar is outvoted.
//! A wrong answer costs only time, and a node that is alone in its region is sent to directly.

use std::cmp::Reverse;

use trellis_ledger::{Batch, PublicKey};
use trellis_quorum::NodeSet;

use super::limits::{AVERAGED_SURVEYS, BUSY_LANE_DIVISOR, FARTHEST_ANCHOR_MS, SURVEY_MS};
use super::spreading::largest_group;
use crate::context::peers::NEAR_MS;
use crate::context::{Context, View};
use crate::{Message, Region};

#[derive(Default)]
pub(super) struct Survey {
    announced: Option<Region>,
    next_ms: u64,
    /// Of recent batches.
    own_bytes: usize,
    all_bytes: usize,
}

impl Survey {
    pub fn region(&self) -> Option<Region> {
        self.announced
    }

    pub fn count(&mut self, view: &View, batch: &Batch) {
        self.all_bytes += batch.size();
        if batch.lane() == view.key {
            self.own_bytes += batch.size();
        }
    }

    /// Tells everyone of any change. It sets no timer, as turns come often enough.
    pub fn step(&mut self, cx: &mut Context) {
        if cx.now.steady_ms < self.next_ms {
            return;
        }
        let region = cx.spreads().then(|| Region {
            anchor: commonest_label(cx, self.announced.map_or(cx.key, |it| it.anchor)),
            will_forward: !self.is_busy(cx),
        });
        if let Some(region) = region.filter(|region| self.announced != Some(*region)) {
            cx.broadcast(Message::Region(region));
        }
        *self = Survey {
            announced: region,
            next_ms: cx.now.steady_ms + SURVEY_MS,
            own_bytes: self.own_bytes - self.own_bytes / AVERAGED_SURVEYS,
            all_bytes: self.all_bytes - self.all_bytes / AVERAGED_SURVEYS,
        };
    }

    pub fn tell(&self, cx: &mut Context, peer: PublicKey) {
        if let Some(region) = self.announced {
            cx.send(peer, Message::Region(region));
        }
    }

    /// Whether the copies of our own batches are upload enough. A forwarder sends about as much as it receives.
    fn is_busy(&self, view: &View) -> bool {
        self.own_bytes >= view.config.tuning.cut_bytes
            && self.own_bytes * largest_group(view) > self.all_bytes / BUSY_LANE_DIVISOR
    }
}

/// `own` is our label so far. Ties go to the lowest.
fn commonest_label(view: &View, own: PublicKey) -> PublicKey {
    let near = view.peers.ever_within(NEAR_MS);
    let mut regions = view.peers.by_region();
    regions.entry(own).or_default();
    // A label must be the key of a node that is near enough now. Otherwise one could spread along a chain of nodes, each
    // near the next, and regions that had once come to share a label would keep it for good.
    let anchors = view.peers.ever_within(FARTHEST_ANCHOR_MS) | view.membership.only_me();
    regions.retain(|label, _| {
        view.roster()
            .id(label)
            .is_some_and(|it| anchors.contains(it))
    });
    let votes = |(label, nodes): (PublicKey, NodeSet)| {
        (
            (nodes & near).len() + usize::from(label == own),
            Reverse(label),
        )
    };
    match regions.into_iter().map(votes).max() {
        Some((1.., Reverse(label))) => label,
        _ => view.key,
    }
}
