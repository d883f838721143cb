//! Finding out which region this node is in, and telling the lanes that spread batches to it.
//!
//! Nobody configures a region. This is lowest-id clustering: each node names the first node in the map that is near it.
//! A wrong or false answer costs only time, since a node that is alone in its region is sent to directly.

use trellis_ledger::{Batch, PublicKey};

use super::limits::{BUSY_LANE_DIVISOR, NEAR_MS, SURVEY_MS};
use super::spreading::largest_group;
use crate::context::{Context, View};
use crate::{Message, Region};

#[derive(Default)]
pub(super) struct Survey {
    announced: Option<Region>,
    next_ms: u64,
    /// Of the batches since the last survey.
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
        let region = cx.is_large().then(|| Region {
            anchor: anchor(cx),
            will_forward: !self.is_busy(cx),
        });
        if let Some(region) = region.filter(|region| self.announced != Some(*region)) {
            cx.broadcast(Message::Region(region));
        }
        *self = Survey {
            announced: region,
            next_ms: cx.now.steady_ms + SURVEY_MS,
            ..Survey::default()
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

fn anchor(view: &View) -> PublicKey {
    let near = view.peers.ever_within(NEAR_MS) | view.membership.only_me();
    let first = near.iter().next();
    first.map_or(view.key, |node| view.key_of(node))
}
