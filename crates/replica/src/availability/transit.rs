//! How long batches queue on their way to us.
//!
//! When links are full, votes and batches all come late. Giving up on a round, or asking for those
//! batches, then only fills the links further, since nothing was lost. So we measure the one-way delay, as LEDBAT does,
//! and wait longer while a queue drains. That takes no messages, because a batch's number is the time at which it was cut.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use trellis_ledger::{Batch, PublicKey};
use trellis_quorum::NodeSet;

use super::limits::{DRAINED_MS, LATE_MS, LONGEST_QUEUE_MS, QUEUE_WAIT_FACTOR};
use crate::context::{Context, View};

/// Its times are by our steady clock.
#[derive(Default)]
pub(super) struct Transit {
    /// For each lane that is late, when its queue should be empty: as long after a batch came as that batch had queued.
    /// With it is the peer that brought that batch.
    empty_ms: BTreeMap<PublicKey, (u64, PublicKey)>,
    /// The latest of those that [`Transit::vouched_ms`] believes. `None` after a change.
    vouched_ms: Option<u64>,
    /// When a late batch last came.
    last_ms: u64,
}

impl Transit {
    /// For a batch that we did not ask for, and that its author is known to have cut.
    pub fn on_arrival(&mut self, view: &View, from: &PublicKey, batch: &Batch, arrived_ms: u64) {
        let (lane, now) = (batch.lane(), view.now);
        let age_ms = (now.wall_ms).saturating_sub(view.peers.by_our_clock(&lane, batch.number()));
        let usual_ms = view.peers.one_way_ms(&lane) + LATE_MS + (now.steady_ms - arrived_ms);
        if age_ms > usual_ms {
            let late = (arrived_ms + LONGEST_QUEUE_MS.min(age_ms - usual_ms), *from);
            let latest = self.empty_ms.entry(lane).or_insert(late);
            *latest = late.max(*latest);
            (self.vouched_ms, self.last_ms) = (None, now.steady_ms);
        }
    }

    /// How much longer than usual to wait for a body.
    pub fn extra_wait_ms(&mut self, cx: &mut Context) -> u64 {
        // What a partition held back comes all at once, and says nothing of the next batch.
        let drained_ms = self.last_ms + DRAINED_MS;
        if cx.now.steady_ms >= drained_ms {
            self.empty_ms.clear();
            return 0;
        }
        let vouched_ms = self.vouched_ms.unwrap_or_else(|| self.vouched_ms(cx));
        self.vouched_ms = Some(vouched_ms);
        let left_ms = vouched_ms.saturating_sub(cx.now.steady_ms);
        if left_ms > 0 {
            // The waits that this puts off will have shrunk by then.
            cx.wake_at(drained_ms.min(vouched_ms));
        }
        QUEUE_WAIT_FACTOR * left_ms
    }

    /// The latest time that a blocking set of lanes reaches, and that liars alone cannot have caused. An author can delay
    /// a batch and so can its forwarder, so there must be more such pairs with no firm in common than firms may lie.
    fn vouched_ms(&self, view: &View) -> u64 {
        let (roster, mut lanes) = (view.roster(), Vec::from_iter(&self.empty_ms));
        lanes.sort_unstable_by_key(|(_, (empty_ms, _))| Reverse(*empty_ms));
        let firm_of = |node| roster.nodes_of(roster.firm_index(node));
        let (mut late, mut suspects, mut pairs) = (NodeSet::EMPTY, NodeSet::EMPTY, 0);
        for (lane, (empty_ms, from)) in lanes {
            let Some((lane, from)) = roster.id(lane).zip(roster.id(from)) else {
                continue;
            };
            late.insert(lane);
            if !suspects.contains(lane) && !suspects.contains(from) {
                (suspects, pairs) = (suspects | firm_of(lane) | firm_of(from), pairs + 1);
            }
            if pairs > view.charter().safety_margin && view.membership.is_blocking(&late) {
                return *empty_ms;
            }
        }
        0
    }
}
