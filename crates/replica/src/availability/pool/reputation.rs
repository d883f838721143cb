//! Which lanes we leave out of our proposals, for carrying bad signatures or for holding up slots.
//!
//! A batch is *late* if a proposal lists it, and neither its author nor our neighbours supply it in time. It makes no
//! difference how it comes in the end, since the slot has waited either way. One late batch is an accident. A lane
//! that is late again soon is asked to send to us directly, since the fault may be a forwarder's. A lane that is still
//! late after that is left out, for longer each time that it comes back to do the same.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, PublicKey};
use trellis_quorum::NodeSet;

use super::limits::{
    DIRECT_WINDOWS, IN_FLIGHT_WINDOWS, MISSES_APART_WINDOWS, SPOT_CHECK_PAYMENTS,
    bad_signature_windows,
};
use crate::Message;
use crate::backoff::Penalties;
use crate::bodies::LATE_LANE_WINDOWS;
use crate::context::{Context, View};

#[derive(Default)]
pub(in crate::availability) struct LaneReputation {
    /// In ledgers, as of `tip`.
    penalties: Penalties,
    tip: u64,
    /// Lanes that carried a bad signature since the last ledger.
    spoiled: BTreeSet<PublicKey>,
    /// Those that are left out for that.
    forging: BTreeSet<PublicKey>,
    late: BTreeMap<PublicKey, Lateness>,
    /// The payments of each lane that were spot-checked in this window.
    spot_checked: BTreeMap<PublicKey, usize>,
}

/// Its times are in ledgers.
struct Lateness {
    /// When the lane was last late.
    last: u64,
    /// From when no forwarder can be to blame, if we have asked to be sent to directly.
    direct_from: Option<u64>,
    /// When that request lapses, or without one, when the lateness is forgotten.
    until: u64,
}

impl LaneReputation {
    pub fn found_bad_signature(&mut self, lane: PublicKey) {
        self.spoiled.insert(lane);
    }

    pub fn is_out_for_forging(&self, lane: &PublicKey) -> bool {
        self.forging.contains(lane)
    }

    /// The nodes of each firm that has a lane left out for bad signatures, or is about to.
    pub fn forgers(&self, view: &View) -> NodeSet {
        let roster = view.roster();
        let lanes = (self.forging.union(&self.spoiled)).filter_map(|lane| roster.validator(lane));
        lanes.fold(NodeSet::EMPTY, |all, lane| {
            all | roster.nodes_of(roster.firm_index(lane))
        })
    }

    /// Call it after each ledger that we saw agreed, with the lanes that were late in its slot.
    pub fn judge(&mut self, cx: &mut Context, late: BTreeSet<PublicKey>) {
        self.tip = cx.tip();
        self.penalties.forget_the_reformed(self.tip);
        self.late.retain(|_, it| it.until >= self.tip);
        if self.tip.is_multiple_of(cx.window()) {
            self.spot_checked.clear();
        }
        for lane in std::mem::take(&mut self.spoiled) {
            self.leave_out(cx, lane, bad_signature_windows);
            self.forging.insert(lane);
        }
        (self.forging).retain(|lane| self.penalties.is_running(lane, self.tip));
        // Liars alone are no blocking set. When so many are late at once, the fault is our own or the network's.
        let nodes = late.iter().filter_map(|it| cx.roster().id(it)).collect();
        if !cx.membership.is_blocking(&nodes) {
            late.into_iter().for_each(|lane| self.was_late(cx, lane));
        }
    }

    fn was_late(&mut self, cx: &mut Context, lane: PublicKey) {
        let (tip, apart) = (self.tip, cx.windows(MISSES_APART_WINDOWS));
        let Some(late) = self.late.get_mut(&lane) else {
            let first = Lateness {
                last: tip,
                direct_from: None,
                until: tip + apart,
            };
            self.late.insert(lane, first);
            return;
        };
        if std::mem::replace(&mut late.last, tip) + apart < tip {
            return;
        }
        let direct_from = late
            .direct_from
            .get_or_insert(tip + cx.windows(IN_FLIGHT_WINDOWS));
        let mut until = tip + cx.windows(DIRECT_WINDOWS);
        if tip > *direct_from {
            until += self.leave_out_as_late(cx, lane);
        }
        self.late.entry(lane).and_modify(|it| it.until = until);
        // It is said each time, since the author may have restarted.
        if cx.spreads() {
            cx.send(lane, Message::WantDirect { until });
        }
    }

    pub fn leave_out_as_late(&mut self, view: &View, lane: PublicKey) -> u64 {
        self.leave_out(view, lane, |relapses| LATE_LANE_WINDOWS.wait(relapses))
    }

    /// Returns for how many ledgers. A penalty ends with a window, so that nodes let the lane back in together.
    fn leave_out(&mut self, view: &View, lane: PublicKey, windows: fn(u32) -> u64) -> u64 {
        let rest_of_window = self.tip.next_multiple_of(view.window()) - self.tip;
        let length = |relapses| rest_of_window + view.windows(windows(relapses));
        self.penalties.impose_for(length, lane, self.tip)
    }

    /// Whether checking this batch can wait until a valid proposal lists it.
    pub fn defers_check(&mut self, batch: &Batch) -> bool {
        if !self.passes_over(&batch.lane()) {
            return false;
        }
        let checked = self.spot_checked.entry(batch.lane()).or_default();
        *checked += batch.payment_count();
        *checked > SPOT_CHECK_PAYMENTS
    }

    /// Whether other leaders may have a reason to leave the lane out.
    pub fn is_in_doubt(&self, lane: &PublicKey) -> bool {
        self.late.contains_key(lane) || self.passes_over(lane)
    }

    /// The lanes that are left out, or were not long ago.
    pub fn offenders(&self) -> impl Iterator<Item = &PublicKey> {
        self.penalties.remembered()
    }

    pub fn passes_over(&self, lane: &PublicKey) -> bool {
        self.penalties.is_running(lane, self.tip)
    }

    pub fn passed_over(&self) -> impl Iterator<Item = &PublicKey> {
        self.offenders().filter(|lane| self.passes_over(lane))
    }
}
