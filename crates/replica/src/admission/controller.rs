//! From the queues to this node's quota, once in each sample.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;

use super::limits::{
    FULL_PERCENT, INTERVAL_MS, LEAST_TARGET_MS, MEMORY_MS, MIN_GAIN_PERCENT, MIN_RATE, SETTLING_MS,
    TARGET_MS,
};
use super::meter::Meter;
use super::queues::{CeilingQueue, CheckQueue};
use super::reports::Reports;
use super::shares::{fair_rate, node_rate, scaled};
use crate::common::progress::Pace;
use crate::context::{Context, View};

/// What has happened since the last sample, in bytes.
pub(super) struct Sample {
    pub over_ms: u64,
    /// What was checked of each lane, ours included.
    pub checked: BTreeMap<PublicKey, u64>,
    /// What waits to be checked now.
    pub unchecked: u64,
    /// What we took on from our own clients.
    pub taken: u64,
    /// Whether our quota made us refuse any.
    pub has_refused: bool,
    pub ledger_gap_ms: u64,
}

#[derive(Default)]
pub(super) struct Controller {
    /// By the firm's index in the map.
    firms: Meter<usize>,
    own_clients: Meter<()>,
    checks: CheckQueue,
    ledgers: CeilingQueue,
    own_firm: CeilingQueue,
    reports: Reports,
    /// We are overloaded by our own evidence until then.
    until_ms: u64,
    gain_percent: u64,
}

impl Controller {
    pub fn on_report(&mut self, view: &View, from: PublicKey, capacity: u64) {
        self.reports.keep(view, from, capacity);
    }

    pub fn has_reports(&self) -> bool {
        !self.reports.is_empty()
    }

    /// The bytes a second that were checked in the last few seconds.
    pub fn checked_rate(&self) -> u64 {
        self.firms.total_rate()
    }

    /// In an overload, the share of what is being served that may be let in. The longer the queue, the less that is.
    pub fn gain_percent(&self) -> u64 {
        self.gain_percent
    }

    /// Returns our quota in bytes a second, if there is an overload.
    pub fn step(&mut self, cx: &mut Context, sample: Sample) -> Option<u64> {
        let our_firm = cx.roster().firm_index(cx.membership.me?);
        self.measure(cx, our_firm, &sample);
        let own = self.own_capacity(cx, sample.has_refused);
        if let Some(own) = own {
            self.reports.send_if_due(cx, own);
        }
        let capacity = match self.reports.common_capacity(cx) {
            Some(common) => self.wait_for_the_slowest(common),
            None => own?,
        };
        let capacity =
            capacity.max(scaled(MIN_RATE, MIN_GAIN_PERCENT, 100).min(self.ledgers.capacity()));
        let uses = (0..cx.roster().map().firms.len()).map(|firm| self.firms.rate_of(&firm));
        let firm_rate = fair_rate(capacity, uses.collect()).min(self.own_firm.capacity());
        let quota = node_rate(
            firm_rate,
            self.firms.rate_of(&our_firm),
            self.own_clients.total_rate(),
            cx.membership.colleagues.len() as u64,
        );
        tracing::debug!(
            checked = self.firms.total_rate(),
            checks_ms = self.checks.delay_ms(self.firms.total_rate()),
            capacity,
            firm_rate,
            quota,
            "set the admission quota, in bytes a second"
        );
        let of_all = scaled(capacity, 100, self.firms.total_rate().max(MIN_RATE));
        let of_ours = scaled(
            self.own_firm.capacity(),
            100,
            self.firms.rate_of(&our_firm).max(1),
        );
        self.gain_percent = of_all.min(of_ours);
        Some(quota)
    }

    /// While a blocking set's processors never rest, a slower node falls behind for good. So any node may lower the
    /// capacity, but only as far as keeps a short queue standing here. One that lies then costs next to no work.
    fn wait_for_the_slowest(&self, common: u64) -> u64 {
        if self.checks.delay_ms(self.firms.total_rate()) < LEAST_TARGET_MS {
            return common;
        }
        let least = scaled(
            common,
            SETTLING_MS + LEAST_TARGET_MS,
            SETTLING_MS + TARGET_MS,
        );
        self.reports
            .lowest_capacity()
            .map_or(common, |lowest| lowest.max(least))
    }

    fn measure(&mut self, view: &View, our_firm: usize, sample: &Sample) {
        let (roster, charter, over_ms) = (view.roster(), view.charter(), sample.over_ms);
        let mut by_firm = BTreeMap::new();
        for (lane, bytes) in &sample.checked {
            if let Some(node) = roster.id(lane) {
                *by_firm.entry(roster.firm_index(node)).or_default() += bytes;
            }
        }
        let all = by_firm.values().sum();
        let ours = by_firm.get(&our_firm).copied().unwrap_or(0);
        self.firms.sample(by_firm, over_ms);
        self.own_clients
            .sample([((), sample.taken)].into(), over_ms);
        self.checks.sample(all, sample.unchecked, over_ms);
        self.ledgers.sample(
            all,
            over_ms,
            ceiling_rate(charter.max_ledger_bytes, sample.ledger_gap_ms),
        );
        self.own_firm.sample(
            ours,
            over_ms,
            ceiling_rate(view.own_ceiling(), sample.ledger_gap_ms),
        );
    }

    /// What our own queues say, from when one is congested until nothing has been refused here for a while.
    fn own_capacity(&mut self, view: &View, has_refused: bool) -> Option<u64> {
        let now_ms = view.now.steady_ms;
        let is_congested = self.checks.is_congested()
            || self.ledgers.is_congested()
            || self.own_firm.is_congested();
        if is_congested || has_refused {
            if now_ms >= self.until_ms {
                // Until just now checks had time to spare, so their rate said nothing of how fast they can go.
                self.firms.keep_only(INTERVAL_MS);
            }
            self.until_ms = now_ms + MEMORY_MS;
        }
        let capacity = || {
            self.checks
                .capacity(self.firms.total_rate())
                .min(self.ledgers.capacity())
        };
        (now_ms < self.until_ms).then(capacity)
    }
}

/// How often a ledger is sure to close. Even under load, one does in the time that a slot takes. Slots that take longer
/// than a second are a stall, which is no overload, unless they also begin that far apart.
pub(super) fn ledger_gap_ms(pace: Pace) -> u64 {
    pace.interval_ms.max(pace.latency_ms.clamp(1, INTERVAL_MS))
}

/// The bytes a second that ledgers take, under a ceiling for each.
fn ceiling_rate(ceiling: u64, ledger_gap_ms: u64) -> u64 {
    scaled(ceiling, FULL_PERCENT * 10, ledger_gap_ms).max(1)
}
