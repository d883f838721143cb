//! Admission control: whether this node should take a payment on now, or send its client away to try again.
//!
//! It refuses while no payment would get from here into a ledger soon, and sheds load in an overload. Three terms:
//!
//! - the *period* is the time that load is measured over: one ledger, or three seconds if ledgers are shorter;
//! - *capacity* is the bytes of all lanes that the network gets through in a period;
//! - our *quota* is the share of that capacity that may be pending here.

mod capacity;
mod detector;
mod limits;
mod meters;
mod overload;
mod quota;
mod reports;
mod shares;
#[cfg(test)]
mod tests;

use self::detector::OverloadDetector;
use self::limits::{TOO_FAR_BEHIND_WINDOWS, TOO_OLD_MS};
use self::overload::{Finishing, Overload};
use self::reports::Reports;
use self::shares::period_ms;
use crate::TryLater;
use crate::context::View;
use crate::progress::SlotProgress;

/// What a client says of a payment that it sends. It matters only in an overload.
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
}

/// What the other components say of this node's fitness to take payments.
#[derive(Clone, Copy)]
pub(crate) struct Health {
    pub is_serving: bool,
    pub slot: SlotProgress,
    pub is_stalled: bool,
    /// Leaders leave our lane out of their proposals.
    pub is_left_out: bool,
    /// We are a watcher with no validator to hand payments to.
    pub lacks_packer: bool,
    pub pending_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Admission {
    detector: OverloadDetector,
    reports: Reports,
    overload: Option<Overload>,

    /// Since when the open slot has needed nothing from the network.
    decided_ms: Option<u64>,
    /// When the last ledger closed here.
    closed_ms: u64,
    /// Until the last ledger is finished.
    finishing: Option<Finishing>,
    /// How long the last ledger took to finish.
    last_finish_ms: u64,

    /// Bytes of first tries since the last sample, taken on or not.
    first_tries: u64,
    /// The same in a second.
    first_try_rate: u64,
    /// Bytes of first tries that were taken on since the last ledger closed.
    first_tries_taken: u64,
    /// Bytes that were taken on since the open slot was decided.
    taken_early: u64,
    /// What was refused within the current period.
    refused: Tally,
    /// What was refused since peers could last have been told.
    unreported: Tally,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    bytes: u64,
    since_ms: u64,
}

impl Admission {
    pub fn is_overloaded(&self) -> bool {
        self.overload.is_some()
    }

    /// Why a payment would be turned away now.
    pub fn refusal(&self, view: &View, health: &Health, submitter: Submitter) -> Option<TryLater> {
        let room = || match submitter {
            Submitter::Client(which) => self.room_for(view, health, which),
            Submitter::Watcher => view
                .charter()
                .max_firm_bytes
                .saturating_sub(health.pending_bytes),
        };
        health
            .unfitness(view, submitter)
            .or_else(|| (room() == 0).then_some(TryLater::Overloaded))
    }

    /// Counts a payment that was taken on, or refused for this reason.
    pub fn record(
        &mut self,
        view: &View,
        submitter: Submitter,
        bytes: u64,
        refusal: Option<TryLater>,
    ) {
        match (submitter, refusal) {
            (Submitter::Client(which), None) => self.count_taken(which, bytes),
            (Submitter::Client(which), Some(TryLater::Overloaded)) => {
                self.count_refused(view, which, bytes)
            }
            _ => {}
        }
    }

    /// Like [`Admission::refusal`] for a series of payments, given by their sizes, as if each that passes were taken on.
    pub fn screen(
        &mut self,
        view: View,
        health: Health,
    ) -> impl FnMut(Try, u64) -> Option<TryLater> {
        let unfit = health.unfitness(&view, Submitter::Client(Try::First));
        let [first, again] =
            [Try::First, Try::Again].map(|which| self.room_for(&view, &health, which));
        let mut let_through = 0;
        move |which, bytes| {
            let room = if which == Try::First { first } else { again };
            if unfit.is_none() && let_through >= room {
                self.count_refused(&view, which, bytes);
                return Some(TryLater::Overloaded);
            }
            let_through += bytes;
            unfit
        }
    }

    fn count_taken(&mut self, which: Try, bytes: u64) {
        self.taken_early += bytes;
        if which == Try::First {
            self.first_tries += bytes;
            self.first_tries_taken += bytes;
        }
    }

    fn count_refused(&mut self, view: &View, which: Try, bytes: u64) {
        let now_ms = view.now.steady_ms;
        if which == Try::First {
            self.first_tries += bytes;
        }
        if now_ms >= self.refused.since_ms + period_ms(view.charter()) {
            self.refused = Tally {
                bytes: 0,
                since_ms: now_ms,
            };
        }
        self.refused.bytes += bytes;
        self.unreported.bytes += bytes;
        if let Some(overload) = &mut self.overload
            && self.refused.bytes > overload.quota
        {
            overload.refused_ms = now_ms;
        }
    }
}

impl Health {
    /// Why no payment would get from here into a ledger soon.
    fn unfitness(&self, view: &View, submitter: Submitter) -> Option<TryLater> {
        let ledger_time_ms = view.chain.clock().now_ms(view.now);
        let tip_is_old = ledger_time_ms.saturating_sub(view.state.tip().close_time_ms) > TOO_OLD_MS;
        if !self.is_serving || tip_is_old && view.is_behind_by(TOO_FAR_BEHIND_WINDOWS) {
            Some(TryLater::NotInSync)
        } else if self.is_stalled {
            Some(TryLater::Stalled)
        } else if submitter != Submitter::Watcher && self.is_left_out {
            Some(TryLater::LeftOut)
        } else if self.lacks_packer {
            Some(TryLater::NoValidator)
        } else {
            None
        }
    }
}
