//! Admission control: whether this node should take a payment on now, or send its client away to try again.
//!
//! It refuses while no payment would get from here into a ledger soon, and sheds load in an overload. For that it has one
//! controller, after the Rate Control Protocol (RCP). From the delay in a queue it works out the *capacity*, the rate that
//! brings that delay to a target. It divides that among firms by max-min fairness, and our part is our *quota*.

mod backlog;
mod controller;
mod limits;
mod meter;
mod queues;
mod quota;
mod reports;
mod shares;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;

use self::backlog::{Backlog, Checks};
use self::controller::{Controller, Sample, ledger_gap_ms};
use self::limits::{FULL_PERCENT, JUST_STARTED_MS, SAMPLE_MS, TOO_FAR_BEHIND_WINDOWS, TOO_OLD_MS};
use self::quota::Quota;
use crate::common::progress::Pace;
use crate::context::{Context, View};
use crate::{OverloadReport, TryLater};

/// What a client says of a payment that it sends. It matters only in an overload, and after a long stall.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Try {
    First,
    /// It was sent before, here or elsewhere, and can wait for the room that first tries leave.
    Again,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Submitter {
    Client(Try),
    /// A watcher of our firm. It has kept to a quota of its own, and avoids a lane that is left out. Its client would
    /// never hear of our refusal.
    Watcher,
    /// Another firm's node whose lane is left out. In an overload it gets the room that a retry would. But it has kept
    /// to a quota of its own for any backlog, and its client would never hear of our refusal.
    OtherFirm,
}

impl Submitter {
    /// What its payments count as in an overload, if they are limited.
    fn counts_as(self) -> Option<Try> {
        match self {
            Submitter::Client(which) => Some(which),
            Submitter::OtherFirm => Some(Try::Again),
            Submitter::Watcher => None,
        }
    }
}

/// What the other components say of this node's fitness to take payments.
#[derive(Clone, Copy)]
pub(crate) struct Health {
    pub is_serving: bool,
    pub is_stalled: bool,
    /// We have no lane, and no validator to hand payments to.
    pub lacks_packer: bool,
    pub pending_bytes: u64,
    /// Set while our lane is congested.
    pub most_pending: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Admission {
    controller: Controller,
    /// There is one only in an overload.
    quota: Option<Quota>,
    /// There is one only during a long stall, and after it.
    backlog: Option<Backlog>,
    started_ms: u64,
    sampled_ms: u64,
    /// Since the last sample: the bytes that we took on from clients, and whether the quota made us refuse any.
    taken: u64,
    has_refused: bool,
}

impl Admission {
    pub fn new(view: &View) -> Admission {
        Admission {
            started_ms: view.now.steady_ms,
            sampled_ms: view.now.steady_ms,
            ..Admission::default()
        }
    }

    pub fn is_overloaded(&self) -> bool {
        let is_refusing = |it: Backlog| it.is_refusing(self.sampled_ms);
        self.quota.is_some() || self.backlog.is_some_and(is_refusing)
    }

    /// Whether ledgers have had no chance to show what our lane can carry for `submitter`: it is another firm, or we have just
    /// started after a long stall.
    pub fn is_untried(&self, view: &View, submitter: Submitter) -> bool {
        submitter == Submitter::OtherFirm
            || self.backlog.is_some() && view.now.steady_ms < self.started_ms + JUST_STARTED_MS
    }

    /// Why a payment would be turned away now.
    pub fn refusal(&self, view: &View, health: &Health, submitter: Submitter) -> Option<TryLater> {
        let is_full = || self.room_for(view, health, submitter) == 0;
        health
            .unfitness(view)
            .or_else(|| is_full().then_some(TryLater::Overloaded))
    }

    /// Counts a payment that was taken on, or refused for this reason.
    pub fn record(&mut self, submitter: Submitter, bytes: u64, refusal: Option<TryLater>) {
        if let (Submitter::Client(Try::Again), Some(backlog)) = (submitter, &mut self.backlog) {
            match refusal {
                None => backlog.take(bytes),
                // That is no sign that an overload goes on.
                Some(TryLater::Overloaded) => return backlog.refuse(self.sampled_ms),
                Some(_) => {}
            }
        }
        match (submitter.counts_as(), refusal) {
            (Some(_), None) => {
                self.taken += bytes;
                if let Some(quota) = &mut self.quota {
                    quota.take(bytes);
                }
            }
            (Some(_), Some(TryLater::Overloaded)) => self.has_refused |= self.quota.is_some(),
            _ => {}
        }
    }

    /// Like [`Admission::refusal`] for a series of payments, given by their sizes, as if each that passes were taken on.
    pub fn screen(
        &mut self,
        view: View,
        health: Health,
    ) -> impl FnMut(Try, u64) -> Option<TryLater> {
        let unfit = health.unfitness(&view);
        let [first, again] = [Try::First, Try::Again]
            .map(|which| self.room_for(&view, &health, Submitter::Client(which)));
        let mut let_through = 0;
        move |which, bytes| {
            let room = if which == Try::First { first } else { again };
            if unfit.is_none() && let_through >= room {
                self.record(Submitter::Client(which), bytes, Some(TryLater::Overloaded));
                return Some(TryLater::Overloaded);
            }
            let_through += bytes;
            unfit
        }
    }

    pub fn on_report(&mut self, view: &View, from: PublicKey, report: OverloadReport) {
        self.controller.on_report(view, from, report.capacity);
    }

    pub fn is_sample_due(&self, cx: &mut Context) -> bool {
        let at_ms = self.sampled_ms + SAMPLE_MS;
        // An idle node does not wake for it.
        let is_growing = |it: Backlog| it.is_growing(self.sampled_ms);
        if self.quota.is_some()
            || self.backlog.is_some_and(is_growing)
            || self.controller.has_reports()
        {
            cx.wake_at(at_ms.max(cx.now.steady_ms + 1));
        }
        cx.now.steady_ms >= at_ms
    }

    /// `checked` are the bytes of each lane that were checked since the last sample, and `unchecked` those that wait.
    pub fn sample(
        &mut self,
        cx: &mut Context,
        checked: BTreeMap<PublicKey, u64>,
        unchecked: u64,
        pace: Pace,
    ) {
        let now_ms = cx.now.steady_ms;
        let sample = Sample {
            over_ms: now_ms - std::mem::replace(&mut self.sampled_ms, now_ms),
            checked,
            unchecked,
            ledger_gap_ms: ledger_gap_ms(pace),
            taken: std::mem::take(&mut self.taken),
            has_refused: std::mem::take(&mut self.has_refused),
        };
        let over_ms = sample.over_ms;
        let rate = self.controller.step(cx, sample);
        let checks = Checks {
            over_ms,
            checked: self.controller.checked_rate(),
            unchecked,
            gain_percent: rate.map_or(100, |_| self.controller.gain_percent()),
        };
        self.backlog = Backlog::step(self.backlog, cx, checks);
        // A debt for new payments that were let past the quota would later shut a busy firm's clients out for many seconds.
        if let Some(quota) = &mut self.quota
            && self.backlog.is_some_and(|it| it.explains_overload())
        {
            quota.forgive(now_ms);
        }
        self.quota = match (self.quota, rate) {
            (Some(quota), Some(rate)) => Some(quota.with_rate(now_ms, rate)),
            (None, Some(rate)) => {
                tracing::warn!(
                    "overloaded: more payments are coming than ledgers can take, so some will be refused"
                );
                Some(Quota::new(now_ms, rate))
            }
            (Some(_), None) => {
                tracing::info!("the overload is over");
                None
            }
            (None, None) => None,
        };
    }

    /// The bytes that may still be taken on.
    fn room_for(&self, view: &View, health: &Health, submitter: Submitter) -> u64 {
        // Peers hold two ledgers' worth of a firm's batches.
        let most = 2 * view.own_ceiling() * FULL_PERCENT / 100;
        let most = match (submitter.counts_as(), health.most_pending) {
            (Some(_), Some(bytes)) => most.min(bytes),
            _ => most,
        };
        let room = most.saturating_sub(health.pending_bytes);
        let room = match (submitter, &self.backlog) {
            (Submitter::Client(Try::Again), Some(backlog)) => {
                room.min(backlog.room(view.now.steady_ms))
            }
            _ => room,
        };
        match (submitter.counts_as(), &self.quota) {
            (Some(Try::First), _) if self.backlog.is_some_and(|it| it.explains_overload()) => room,
            (Some(which), Some(quota)) => room.min(quota.room(view.now.steady_ms, which)),
            _ => room,
        }
    }
}

impl Health {
    /// Why no payment would get from here into a ledger soon.
    fn unfitness(&self, view: &View) -> Option<TryLater> {
        let ledger_time_ms = view.chain.clock().now_ms(view.now);
        let tip_is_old = ledger_time_ms.saturating_sub(view.state.tip().close_time_ms) > TOO_OLD_MS;
        if !self.is_serving || tip_is_old && view.is_behind_by(TOO_FAR_BEHIND_WINDOWS) {
            Some(TryLater::NotInSync)
        } else if self.is_stalled {
            Some(TryLater::Stalled)
        } else if self.lacks_packer {
            Some(TryLater::NoValidator)
        } else {
            None
        }
    }
}
