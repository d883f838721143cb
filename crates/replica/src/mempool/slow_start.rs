//! Keeping a burst in our own queue until the network has shown that it can take it, as TCP's slow start does.
//!
//! Admission control and the lane window act on queues, which show a second late. By then a burst would have put many
//! seconds of signature checks ahead of every other firm's payments, at every node. So a lane may give its peers only a
//! first allowance to check, and as much again as they have lately got through. That doubles in each round trip.
//!
//! Our own ledger is no acknowledgement here, since we checked those payments when we took them on, and our peers vote
//! before they have. It takes a slice that has applied that ledger.

use std::collections::VecDeque;

use super::limits::FIRST_SIGNATURES;
use crate::context::View;

#[derive(Default)]
pub(super) struct SlowStart {
    /// The ledgers that our peers may still be checking, each with the signatures in our payments there.
    unapplied: VecDeque<(u64, u64)>,
    /// The same once a slice has applied them, each with the time until which it counts.
    applied: VecDeque<(u64, u64)>,
}

impl SlowStart {
    /// The new tip has confirmed payments of ours with this many signatures.
    pub fn on_ledger(&mut self, view: &View, signatures: u64) {
        if signatures > 0 {
            self.unapplied.push_back((view.tip(), signatures));
        }
    }

    /// What peers are found to have applied counts for `memory_ms`.
    pub fn step(&mut self, view: &View, memory_ms: u64) {
        let now_ms = view.now.steady_ms;
        while let Some((_, signatures)) = (self.unapplied).pop_front_if(|it| is_applied(view, it.0))
        {
            self.applied.push_back((now_ms + memory_ms, signatures));
        }
        while self.applied.pop_front_if(|it| it.0 <= now_ms).is_some() {}
    }

    /// How many more signatures may leave, beside those that are `in_flight`.
    pub fn room(&self, view: &View, in_flight: u64) -> u64 {
        (self.allowance(view)).saturating_sub(in_flight + sum(&self.unapplied))
    }

    /// The most signatures that our peers may have to check for us at once.
    pub fn allowance(&self, view: &View) -> u64 {
        first_allowance(view) + sum(&self.applied)
    }
}

/// A burst may come to all of a firm's lanes at once, or to one.
pub(super) fn first_allowance(view: &View) -> u64 {
    let lanes = view.membership.colleagues & view.roster().validators();
    FIRST_SIGNATURES / lanes.len().max(2) as u64
}

fn sum(list: &VecDeque<(u64, u64)>) -> u64 {
    list.iter().map(|it| it.1).sum()
}

/// Nobody can have voted in a slot without the ledger that is a window before it. Peers behind a relay do not tell us sooner,
/// and to wait that long makes payments late. So our own ledger must do while we hear no slice directly.
fn is_applied(view: &View, sequence: u64) -> bool {
    let membership = view.membership;
    let has_slice =
        |peers| !membership.is_blocking(&(membership.trusted() - membership.only_me() - peers));
    view.tip() >= sequence + view.window()
        || has_slice(view.peers.at_least(sequence))
        || !has_slice(view.recently_heard())
}
