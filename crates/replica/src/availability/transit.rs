//! How long batches queue on their way to us.
//!
//! When links are full, every proposal lists batches that its voters lack. Giving up on the round, or asking for those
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
    empty_ms: BTreeMap<PublicKey, u64>,
    /// The latest of those that a blocking set reaches, so that liars alone cannot make us wait. `None` after a change.
    vouched_ms: Option<u64>,
    /// When a late batch last came.
    last_ms: u64,
}

impl Transit {
    /// For a batch that we did not ask for, and that its author is known to have cut.
    pub fn on_arrival(&mut self, view: &View, batch: &Batch, arrived_ms: u64) {
        let (lane, now) = (batch.lane(), view.now);
        let age_ms = (now.wall_ms).saturating_sub(view.peers.by_our_clock(&lane, batch.number()));
        let usual_ms = view.peers.one_way_ms(&lane) + LATE_MS + (now.steady_ms - arrived_ms);
        if age_ms > usual_ms {
            let empty_ms = self.empty_ms.entry(lane).or_default();
            *empty_ms = (arrived_ms + LONGEST_QUEUE_MS.min(age_ms - usual_ms)).max(*empty_ms);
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
        let vouched_ms = self.vouched_ms.get_or_insert_with(|| {
            let mut lanes = Vec::from_iter(&self.empty_ms);
            lanes.sort_unstable_by_key(|(_, empty_ms)| Reverse(**empty_ms));
            let mut so_far = NodeSet::EMPTY;
            let blocking = lanes.into_iter().find(|(lane, _)| {
                so_far = so_far | NodeSet::from_iter(cx.roster().id(lane));
                cx.membership.is_blocking(&so_far)
            });
            blocking.map_or(0, |(_, empty_ms)| *empty_ms)
        });
        let left_ms = vouched_ms.saturating_sub(cx.now.steady_ms);
        if left_ms > 0 {
            // The waits that this puts off will have shrunk by then.
            cx.wake_at(drained_ms.min(*vouched_ms));
        }
        QUEUE_WAIT_FACTOR * left_ms
    }
}
