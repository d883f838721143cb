//! Beginning an overload, setting our quota after each ledger, and ending it.
//!
//! A payment that waits for a second ledger is worse than one that is refused. Its client takes the node for dead and
//! sends it elsewhere too, so that ledgers fill with copies. Hence nodes together take on one ledger's worth, and no
//! more.

use std::collections::BTreeMap;

use trellis_ledger::{Charter, Ledger, PublicKey};

use super::capacity::{FinishTarget, LedgerSample};
use super::limits::{
    CPU_BOUND_FINISH_MS, FIRST_TRIES_MS, KEEPING_UP_WINDOWS, LEFTOVERS_DIVISOR, LEFTOVERS_MS,
    MIN_CAPACITY_DIVISOR, ONSET_DIVISOR, QUIET_PERIODS, REFUSED_DIVISOR, SAMPLE_INTERVAL_MS,
    STRAGGLERS_DIVISOR, STRAGGLERS_MS, UNEVEN_DIVISOR,
};
use super::shares::{Usage, period_ms, room, scaled};
use super::{Admission, Tally};
use crate::OverloadReport;
use crate::context::{Context, View};
use crate::pool::Pool;
use crate::progress::SlotProgress;

#[derive(Clone, Copy)]
pub(super) struct Overload {
    pub capacity: u64,
    pub quota: u64,
    /// Whether processors are the limit, rather than the charter's ceiling.
    pub is_cpu_bound: bool,
    /// Whether `capacity` is a first guess. The next ledger still suffers from what came before, so its being slow says
    /// nothing against the guess.
    is_new: bool,
    /// When the quota was last set.
    pub set_ms: u64,
    /// When a whole quota was last refused within a period.
    pub refused_ms: u64,
}

impl Overload {
    /// It has no quota yet.
    fn begin(view: &View, capacity: u64) -> Overload {
        let now_ms = view.now.steady_ms;
        Overload {
            capacity,
            quota: 0,
            is_cpu_bound: false,
            is_new: true,
            set_ms: now_ms,
            refused_ms: now_ms,
        }
    }
}

/// A ledger that we have closed, and most other validators have not.
pub(super) struct Finishing {
    pub decided_ms: u64,
    /// When we stop waiting for others.
    until_ms: u64,
    is_counted: bool,
}

impl Admission {
    pub fn on_ledger(&mut self, view: &View, ledger: &Ledger) {
        let now_ms = view.now.steady_ms;
        self.detector.on_ledger(ledger, view.charter());
        self.closed_ms = now_ms;
        self.first_tries_taken = 0;
        let decided_ms = self.decided_ms.take().unwrap_or(now_ms);
        // If each short ledger began the wait afresh, no quota would be set again, and an overload would never end.
        let until_ms = self
            .finishing
            .as_ref()
            .map_or(now_ms + STRAGGLERS_MS, |last| last.until_ms);
        self.finishing = Some(Finishing {
            decided_ms,
            until_ms,
            is_counted: false,
        });
    }

    pub fn is_sample_due(&self, view: &View) -> bool {
        self.detector.since_sample_ms(view.now) >= SAMPLE_INTERVAL_MS
    }

    /// `arrivals` are the bytes that have come from each lane since the last sample.
    pub fn sample(&mut self, cx: &mut Context, pool: &Pool, arrivals: BTreeMap<PublicKey, u64>) {
        let over_ms = self.detector.since_sample_ms(cx.now);
        self.detector.sample(cx, arrivals, pool.unchecked_bytes());
        let first_tries = scaled(self.first_try_rate, FIRST_TRIES_MS, 1_000)
            + std::mem::take(&mut self.first_tries);
        self.first_try_rate = scaled(first_tries, 1_000, FIRST_TRIES_MS + over_ms);
        if !self.is_overloaded()
            && let Some(capacity) = self.detector.capacity_if_overloaded(cx.charter())
        {
            self.begin_overload(cx, pool, capacity);
            self.reports.send(
                cx,
                OverloadReport {
                    capacity,
                    refused: 0,
                    is_swamped: false,
                },
            );
        }
    }

    pub fn step(&mut self, cx: &mut Context, pool: &Pool, slot: SlotProgress) {
        if self.decided_ms.is_none() && slot.is_decided {
            self.decided_ms = Some(cx.now.steady_ms);
            self.taken_early = 0;
        }
        if let Some(finish_ms) = self.take_finish(cx) {
            self.set_quota(cx, finish_ms);
        }
        self.share_leftovers(cx, pool, slot.due_ms);
        self.report_refusals(cx, slot.due_ms);
    }

    /// It takes the reports of a blocking set, so liars alone cannot make us shed load.
    pub fn on_report(&mut self, view: &View, pool: &Pool, from: PublicKey, report: OverloadReport) {
        if view.roster().validator(&from).is_some() {
            self.reports.keep(view, from, report);
        }
        if !self.is_overloaded() {
            self.reports.expire(view.now);
            if let Some(capacity) = self.reports.common_capacity(view) {
                self.begin_overload(view, pool, capacity);
            }
        }
    }

    /// When a proposal is due, so that all nodes have heard the same by the time that they set their quotas.
    fn report_refusals(&mut self, cx: &mut Context, due_ms: u64) {
        let Some(Overload {
            capacity, quota, ..
        }) = self.overload
        else {
            return;
        };
        let period_ms = period_ms(cx.charter());
        let Tally {
            bytes: refused,
            since_ms,
        } = self.unreported;
        if due_ms < since_ms + period_ms - period_ms / UNEVEN_DIVISOR || !cx.is_due(due_ms) {
            return;
        }
        self.unreported = Tally {
            bytes: 0,
            since_ms: due_ms,
        };
        // Not for as long as we are overloaded, or nodes would keep each other so for ever.
        if refused > quota {
            let is_swamped = scaled(self.first_try_rate, period_ms, 1_000) > quota;
            self.reports.send(
                cx,
                OverloadReport {
                    capacity,
                    refused,
                    is_swamped,
                },
            );
        }
    }

    /// How long the last ledger took from its decision until most validators had closed it, once that is known. Most
    /// nodes find much the same, so that they agree on the capacity, and a quick one cannot keep the others from
    /// catching up.
    fn take_finish(&mut self, cx: &mut Context) -> Option<u64> {
        let finishing = self.finishing.as_mut()?;
        // Time stands still within a turn, so what closing a ledger took shows only in the next.
        if !cx.is_due(self.closed_ms + 1) {
            return None;
        }
        // We count too. Otherwise one slow validator of four would be too many to do without.
        let those_at = |sequence| {
            ((cx.peers.at_least(sequence) | cx.membership.only_me()) & cx.roster().validators())
                .len()
        };
        let keeping_up = those_at(cx.tip().saturating_sub(cx.windows(KEEPING_UP_WINDOWS)));
        let most_are_done = those_at(cx.tip()) >= keeping_up - keeping_up / STRAGGLERS_DIVISOR;
        let is_done = most_are_done || cx.is_due(finishing.until_ms);
        let finish_ms = cx.now.steady_ms - finishing.decided_ms;
        if !std::mem::replace(&mut finishing.is_counted, true) {
            self.detector.on_own_finish(finish_ms);
        }
        self.finishing.take_if(|_| is_done).map(|_| finish_ms)
    }

    /// What lanes do now shows in the pool before it shows in a ledger. But just after a close the pool holds little
    /// except the burst that began the overload, whose firm would then get the room that the others were using.
    fn begin_overload(&mut self, view: &View, pool: &Pool, capacity: u64) {
        let capacity = bounded(view.charter(), capacity);
        let of_lane = |lane: &_| pool.bytes_of(lane).max(self.detector.taken_from(lane));
        let Some(usage) = Usage::of_lanes(view, of_lane) else {
            return;
        };
        self.unreported.bytes = 0;
        let quota = usage.own_share(view, capacity - capacity / ONSET_DIVISOR);
        tracing::warn!(
            bytes_per_period = capacity,
            "overloaded: more payments are coming than ledgers can take, so some will be refused"
        );
        self.overload = Some(Overload {
            quota,
            ..Overload::begin(view, capacity)
        });
    }

    /// After a ledger that took `finish_ms`.
    fn set_quota(&mut self, view: &View, finish_ms: u64) {
        let sample = LedgerSample {
            taken: self.detector.taken(),
            finish_ms,
            last_finish_ms: std::mem::replace(&mut self.last_finish_ms, finish_ms),
        };
        self.reports.expire(view.now);
        self.overload = self.next_overload(view, &sample).and_then(|overload| {
            let capacity = bounded(view.charter(), overload.capacity);
            let wanted = |lane: &_| {
                self.detector.taken_from(lane)
                    + self.reports.refused_by(lane).min(capacity) / REFUSED_DIVISOR
            };
            let quota = Usage::of_lanes(view, wanted)?.own_share(view, capacity);
            tracing::info!(
                capacity,
                quota,
                finish_ms,
                taken = sample.taken,
                "set the admission quota, in bytes"
            );
            let is_cpu_bound =
                finish_ms > CPU_BOUND_FINISH_MS || capacity < bounded(view.charter(), u64::MAX);
            Some(Overload {
                capacity,
                quota,
                is_cpu_bound,
                set_ms: view.now.steady_ms,
                ..overload
            })
        });
    }

    /// Whether we are overloaded after this ledger, and with what estimate of the capacity.
    fn next_overload(&self, view: &View, sample: &LedgerSample) -> Option<Overload> {
        let (period_ms, finish_ms) = (period_ms(view.charter()), sample.finish_ms);
        let is_swamped = self.reports.are_blocking(view, |report| report.is_swamped);
        let target = if is_swamped {
            FinishTarget::BUSY
        } else {
            FinishTarget::EASY
        };
        let Some(overload) = self.overload else {
            return self.detector.is_too_slow(view.now, finish_ms).then(|| {
                tracing::warn!(finish_ms, "overloaded: ledgers are too slow for the payments that come, so some will be refused");
                Overload::begin(view, scaled(sample.taken, period_ms + target.most_ms, period_ms + finish_ms))
            });
        };
        if view.now.steady_ms > overload.refused_ms + QUIET_PERIODS * period_ms {
            tracing::info!("the overload is over");
            return None;
        }
        let next = |capacity| sample.next_capacity(capacity, period_ms, target);
        let capacity = if overload.is_new {
            // Each node made its own first guess, and some are far out.
            let guess = self
                .reports
                .common_capacity(view)
                .unwrap_or(overload.capacity);
            next(bounded(view.charter(), guess)).max(guess)
        } else {
            next(overload.capacity)
        };
        Some(Overload {
            capacity,
            is_new: false,
            ..overload
        })
    }

    /// Shortly before a proposal, raises our quota by our share of what other lanes have left unused.
    fn share_leftovers(&mut self, cx: &mut Context, pool: &Pool, due_ms: u64) {
        let at_ms = due_ms.saturating_sub(LEFTOVERS_MS);
        if let Some(overload) = &mut self.overload
            && !overload.is_cpu_bound
            && overload.set_ms < at_ms
            && cx.is_due(at_ms)
        {
            let capacity = overload.capacity;
            let usage = Usage::of_lanes(cx, |lane| pool.bytes_of(lane));
            let usage =
                usage.filter(|usage| usage.total() < capacity - capacity / LEFTOVERS_DIVISOR);
            overload.quota = overload
                .quota
                .max(usage.map_or(0, |usage| usage.own_share(cx, capacity)));
            overload.set_ms = at_ms;
        }
    }
}

fn bounded(charter: &Charter, capacity: u64) -> u64 {
    let most = room(charter, charter.max_ledger_bytes);
    capacity.clamp(most / MIN_CAPACITY_DIVISOR, most)
}
