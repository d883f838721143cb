//! Our own lane: when to cut a batch.
//!
//! Every batch costs every node a message and a signature check, so few are best. But a payment that just misses a
//! proposal waits for the next. So a lane cuts just in time for the batch to reach each leader.

use std::collections::BTreeMap;

use trellis_ledger::trust::Notice;
use trellis_ledger::{Batch, Checked, Hash, MAX_BATCH_BYTES, Payment};

use super::Mempool;
use super::limits::{
    BLIND_CUT_MS, CROWDED_CUTS_PER_SLOT, GATHER_MS, LARGE_CUTS_PER_SLOT, PACED_CUTS_PER_SECOND,
    PACING_BURST_MS, SMALL_BATCH_BYTES,
};
use super::pending::Location;
use super::window::Census;
use crate::common::progress::{Forecast, Pace};
use crate::context::{Context, View};
use crate::{Message, Now};

/// A batch of our own lane, which has yet to be kept and sent.
pub(crate) struct Cut {
    pub batch: Batch,
    /// What each payment has passed at admission. Apply checks the rest, as it does at every other node.
    pub checked: Vec<Checked>,
}

#[derive(Default)]
pub(super) struct Lane {
    /// Pending payments that are in no batch, with their sizes. They are in the order in which we took them on, so
    /// one that was lost goes out again before any that is newer, as in TCP. `pushed` breaks ties.
    queue: BTreeMap<(u64, u64), (Hash, usize)>,
    pushed: u64,
    /// The sum of those sizes, and since when any has been queued.
    bytes: usize,
    oldest_ms: u64,
    /// The number of our last batch.
    last_number: u64,
    /// While the lane is paced, when its last batches will have been paid for.
    paid_until_ms: u64,
}

impl Lane {
    pub fn push(&mut self, now: Now, taken_ms: u64, id: Hash, payment: &Payment) {
        if self.queue.is_empty() {
            self.oldest_ms = now.steady_ms;
        }
        let size = payment.bytes().len();
        self.queue.insert((taken_ms, self.pushed), (id, size));
        self.pushed += 1;
        self.bytes += size;
    }

    pub fn take_out(&mut self, is_wanted: impl Fn(&Hash) -> bool) -> Vec<Hash> {
        let taken = self.queue.extract_if(.., |_, (id, _)| is_wanted(id));
        Vec::from_iter(taken.map(|(_, (id, size))| {
            self.bytes -= size;
            id
        }))
    }

    pub fn numbered_up_to(&mut self, number: u64) {
        self.last_number = self.last_number.max(number);
    }

    /// When the queued payments must go out: at the next moment that is just in time for some proposal, and otherwise
    /// once the oldest has waited long enough.
    fn cut_ms(&self, cx: &Context, forecast: &Forecast) -> u64 {
        let tuning = cx.config.tuning;
        let most_cuts = match cx.is_crowded() {
            true => CROWDED_CUTS_PER_SLOT,
            false => LARGE_CUTS_PER_SLOT,
        };
        let deadlines =
            (forecast.leave_ms.iter()).map(|ms| ms.saturating_sub(tuning.cut_margin_ms));
        let next_ms = deadlines.filter(|at_ms| *at_ms >= self.oldest_ms).min();
        let longest_ms = match next_ms {
            _ if forecast.is_resting => GATHER_MS,
            _ if self.bytes >= SMALL_BATCH_BYTES => forecast.interval_ms / most_cuts,
            Some(_) => tuning.cut_age_ms,
            None => (forecast.interval_ms).clamp(BLIND_CUT_MS, BLIND_CUT_MS * cx.window()),
        };
        next_ms.unwrap_or(u64::MAX).min(self.oldest_ms + longest_ms)
    }
}

impl Mempool {
    /// Sends the queued payments on their way if it is time. They are cut into batches if we have a lane, and otherwise
    /// handed off.
    pub fn step(
        &mut self,
        cx: &mut Context,
        is_stalled: bool,
        pace: Pace,
        forecast: impl FnOnce() -> Forecast,
    ) -> Vec<Cut> {
        if self.window.is_review_due(cx.now) {
            let mut census = Census::default();
            self.pending.iter().for_each(|(_, it)| census.count(it));
            self.window
                .review(cx.now, census, self.patience_ms(cx, pace));
        }
        self.window
            .fit_to_machine(cx.slowdown(), cx.is_busy(), cx.roster().validators().len());
        self.step_overload(cx);
        if self.is_cut_due(cx, forecast) {
            if self.has_lane(cx) {
                return self.cut(cx);
            }
            self.hand_off(cx, is_stalled);
        }
        Vec::new()
    }

    /// The bytes that the window has room for.
    pub(super) fn room(&self, view: &View) -> u64 {
        (self.window.most_in_flight(view.now)).saturating_sub(self.pending.in_flight_bytes())
    }

    fn is_cut_due(&self, cx: &mut Context, forecast: impl FnOnce() -> Forecast) -> bool {
        let lane = &self.lane;
        if lane.queue.is_empty() || self.room(cx) == 0 {
            return false;
        }
        let is_full = lane.bytes >= cx.config.tuning.cut_bytes;
        let gathered_ms = lane.oldest_ms + GATHER_MS;
        // Even a full queue gathers, or a very busy lane would cut more batches than its share at its peers pays for.
        let at_ms = match self.has_lane(cx) {
            true if is_full => lane.cut_ms(cx, &forecast()).min(gathered_ms),
            true => lane.cut_ms(cx, &forecast()),
            false => return cx.is_due(gathered_ms),
        };
        cx.is_due(at_ms.max(lane.paid_until_ms).max(self.paced_ms(cx)))
    }

    /// Whether half of what our firm may send at once would be left if the queued payments went out.
    pub(super) fn can_spare_share(&self, cx: &Context) -> bool {
        cx.disk_shares().own_room(cx) >= self.lane.bytes as u64 + cx.own_ceiling() / 2
    }

    /// When our firm's share of its peers' disks allows another batch. They would drop what went beyond it.
    fn paced_ms(&self, cx: &Context) -> u64 {
        let least = cx.own_ceiling() / PACED_CUTS_PER_SECOND;
        (cx.disk_shares()).may_send_ms(cx, least.min(self.lane.bytes as u64))
    }

    /// Takes `room` bytes from the queue, and the rest of a payment, in groups that each fit a batch. It leaves out any
    /// that were answered meanwhile.
    pub(super) fn take_queued(&mut self, mut room: u64) -> Vec<Vec<(Checked, Payment)>> {
        let (mut groups, mut bytes) = (Vec::<Vec<_>>::new(), usize::MAX);
        while room > 0
            && let Some((_, (id, size))) = self.lane.queue.pop_first()
        {
            self.lane.bytes -= size;
            let Some(entry) = self.pending.queued(&id) else {
                continue;
            };
            room = room.saturating_sub(size as u64);
            bytes = bytes.saturating_add(size);
            if bytes > MAX_BATCH_BYTES {
                groups.push(Vec::new());
                bytes = size;
            }
            groups
                .last_mut()
                .expect("the first payment began a group")
                .push((entry.checked, entry.payment.clone()));
        }
        groups
    }

    /// Packs the queued payments into batches, as far as the window, its pace and our firm's share have room.
    pub fn cut(&mut self, cx: &mut Context) -> Vec<Cut> {
        let now_ms = cx.now.steady_ms;
        // Pacing spares links at the price of more batches, which is the wrong trade where processors are short.
        let rate = (self.window.pacing_rate(cx.now)).filter(|_| !cx.is_crowded());
        if !self.has_lane(cx) || now_ms < self.lane.paid_until_ms.max(self.paced_ms(cx)) {
            return Vec::new();
        }
        let burst = rate.map_or(u64::MAX, |rate| rate * PACING_BURST_MS / 1_000 + 1);
        let queued = self.lane.bytes;
        let room = self.room(cx).min(cx.disk_shares().own_room(cx).max(1));
        let groups = self.take_queued(room.min(burst)).into_iter();
        if let Some(rate) = rate {
            let takes_ms = (queued - self.lane.bytes) as u64 * 1_000 / rate;
            self.lane.paid_until_ms = now_ms + takes_ms.min(PACING_BURST_MS);
            cx.wake_at(self.lane.paid_until_ms);
        }
        groups
            .map(|group| self.cut_batch(cx, Vec::new(), &group))
            .collect()
    }

    /// Puts notices in a batch with no payments. A watcher has no lane, and sends its edits where it sends its payments.
    pub fn carry(&mut self, cx: &mut Context, notices: Vec<Notice>) -> Option<Cut> {
        if cx.membership.is_validator() {
            return Some(self.cut_batch(cx, notices, &[]));
        }
        for notice in notices {
            if let Notice::Edit(signed) | Notice::MoreApprovals(signed) = notice {
                cx.send(self.packer(cx)?, Message::Edit(signed));
            }
        }
        None
    }

    fn cut_batch(
        &mut self,
        cx: &mut Context,
        notices: Vec<Notice>,
        group: &[(Checked, Payment)],
    ) -> Cut {
        // Numbers come from the clock, so they rise across a restart or a lost disk without a sync for each batch.
        let last = self.lane.last_number.max(cx.state.lane_tip(&cx.key));
        let number = cx.now.wall_ms.max(last.saturating_add(1));
        self.lane.last_number = number;
        let payments: Vec<&[u8]> = group
            .iter()
            .map(|(_, payment)| &payment.bytes()[..])
            .collect();
        let batch = Batch::sign(
            cx.network,
            &cx.config.key,
            number,
            notices,
            payments.concat(),
        )
        .expect("a group of whole payments, an edit, or a list of endorsements fits a batch");
        for (checked, _) in group {
            self.pending
                .move_to(cx, &checked.id(), Location::Batch(number));
        }
        let checked = Vec::from_iter(group.iter().map(|(checked, _)| *checked));
        self.flights.begin(cx, &batch, &checked);
        cx.counters.batches_cut += 1;
        Cut { batch, checked }
    }
}
