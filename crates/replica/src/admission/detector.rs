//! What a node can see of the network's load, and whether that amounts to an overload.
//!
//! A refusal costs its client more than a short wait does, and brings retries. So it takes more than a slow ledger:
//! payments must be coming faster than ledgers may hold, or than they lately did, or ledgers must stay slow.

use std::collections::BTreeMap;

use trellis_ledger::{Charter, Ledger, PublicKey};

use super::limits::{
    MIN_SURGE_DIVISOR, RELIEF_DIVISOR, SLOW_LEDGER_MS, SLOW_LEDGERS, SURGE_DIVISOR, SURGE_PERIODS,
};
use super::meters::{ArrivalMeter, CheckBacklog};
use super::shares::{period_ms, room, scaled};
use crate::Now;
use crate::context::View;

#[derive(Default)]
pub(super) struct OverloadDetector {
    sampled_ms: u64,
    against_ceiling: ArrivalMeter,
    against_firm_ceiling: ArrivalMeter,
    against_usual: ArrivalMeter,
    surging_until_ms: u64,
    checks: CheckBacklog,
    /// For each lane, about what ledgers took from it within the last period.
    taken: BTreeMap<PublicKey, u64>,
    /// Of the last ledger.
    close_time_ms: u64,
    /// How many ledgers in a row were slow here, and how long the first of them took.
    slow_ledgers: u32,
    first_slow_ms: u64,
}

impl OverloadDetector {
    pub fn since_sample_ms(&self, now: Now) -> u64 {
        now.steady_ms - self.sampled_ms
    }

    pub fn sample(
        &mut self,
        view: &View,
        arrivals: BTreeMap<PublicKey, u64>,
        unchecked_bytes: u64,
    ) {
        let (charter, over_ms) = (view.charter(), self.since_sample_ms(view.now));
        self.sampled_ms = view.now.steady_ms;
        let all = arrivals.values().sum();
        let of_our_firm = arrivals
            .iter()
            .filter(|(lane, _)| view.membership.is_colleague(lane))
            .map(|(_, bytes)| bytes)
            .sum();
        let per_second = |ceiling| scaled(room(charter, ceiling), 1_000, period_ms(charter));
        let (ceiling, usual) = (
            per_second(charter.max_ledger_bytes),
            self.against_usual.usual(),
        );
        let surge = (usual + usual / SURGE_DIVISOR).max(ceiling / MIN_SURGE_DIVISOR);
        self.against_ceiling.note(all, over_ms, ceiling);
        self.against_firm_ceiling
            .note(of_our_firm, over_ms, per_second(charter.max_firm_bytes));
        self.against_usual.note(all, over_ms, surge);
        if self.against_usual.is_over_limit() {
            self.surging_until_ms = view.now.steady_ms + SURGE_PERIODS * period_ms(charter);
        }
        self.checks.note(all, unchecked_bytes, over_ms);
    }

    pub fn on_ledger(&mut self, ledger: &Ledger, charter: &Charter) {
        let (period_ms, at_ms) = (period_ms(charter), ledger.header.close_time_ms);
        let gap_ms = at_ms.saturating_sub(std::mem::replace(&mut self.close_time_ms, at_ms));
        self.taken.retain(|_, bytes| {
            *bytes = scaled(*bytes, period_ms.saturating_sub(gap_ms), period_ms);
            *bytes > 0
        });
        for batch in &ledger.batches {
            *self.taken.entry(batch.lane()).or_default() += batch.size() as u64;
        }
    }

    /// `finish_ms` is how long a ledger took here, from its decision until it was closed.
    pub fn on_own_finish(&mut self, finish_ms: u64) {
        // Ledgers that get faster are working off the backlog of a stall.
        let is_improving = self.slow_ledgers >= SLOW_LEDGERS - 1 && finish_ms < self.first_slow_ms;
        if finish_ms <= SLOW_LEDGER_MS {
            self.slow_ledgers = 0;
        } else if self.slow_ledgers == 0 || is_improving {
            self.slow_ledgers = 1;
            self.first_slow_ms = finish_ms;
        } else {
            self.slow_ledgers = self.slow_ledgers.saturating_add(1);
        }
    }

    pub fn taken_from(&self, lane: &PublicKey) -> u64 {
        self.taken.get(lane).copied().unwrap_or(0)
    }

    pub fn taken(&self) -> u64 {
        self.taken.values().sum()
    }

    /// Whether a ledger that took this long to finish shows an overload.
    pub fn is_too_slow(&self, now: Now, finish_ms: u64) -> bool {
        finish_ms > SLOW_LEDGER_MS && now.steady_ms < self.surging_until_ms
            || self.slow_ledgers >= SLOW_LEDGERS
    }

    /// If arrivals show an overload: the network's capacity, as far as is known.
    pub fn capacity_if_overloaded(&self, charter: &Charter) -> Option<u64> {
        let per_period = |rate| scaled(rate, period_ms(charter), 1_000);
        let checked = self
            .checks
            .rate_if_behind()
            .filter(|_| self.against_usual.is_over_limit());
        let checked = checked
            .map(|rate| per_period((rate + rate / RELIEF_DIVISOR).max(self.against_usual.usual())));
        let overflows =
            self.against_ceiling.is_over_limit() || self.against_firm_ceiling.is_over_limit();
        checked.or(overflows.then(|| room(charter, charter.max_ledger_bytes)))
    }
}
