//! Compares the nodes' wall clocks, so that an operator can be told which are wrong. No decision depends on it.

mod limits;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;

use self::limits::{REPORT_INTERVAL_MS, REPORT_LIFETIME_MS, TOLERANCE_MS};
use crate::context::{Context, View};
use crate::{Now, WrongClock};

#[derive(Default)]
pub(crate) struct ClockMonitor {
    /// What each peer's wall clock read, with our steady clock at the time. That holds even if our wall clock is set.
    reports: BTreeMap<PublicKey, Now>,
    next_report_ms: u64,
}

impl ClockMonitor {
    /// Pings every peer now and then, which tells it our time and measures the way to it. Returns whether it did. It sets
    /// no timer, as turns come often enough.
    pub fn step(&mut self, cx: &mut Context) -> bool {
        let now = cx.now;
        let is_due = now.steady_ms >= self.next_report_ms;
        if is_due {
            self.next_report_ms = now.steady_ms + REPORT_INTERVAL_MS;
            self.reports.retain(|_, report| is_fresh(report, now));
            cx.broadcast(cx.ping());
        }
        is_due
    }

    pub fn on_report(&mut self, view: &View, from: PublicKey, wall_ms: u64) {
        if view.roster().id(&from).is_some() {
            self.reports.insert(
                from,
                Now {
                    wall_ms,
                    ..view.now
                },
            );
        }
    }

    /// The nodes, this one included, whose clocks are far from the median of the validators'.
    pub fn wrong_clocks(&self, view: &View) -> Vec<WrongClock> {
        let now = view.now;
        let fresh = self.reports.iter().filter(|(_, it)| is_fresh(it, now));
        let readings: BTreeMap<PublicKey, u64> = fresh
            .map(|(key, report)| {
                let age_ms = now.steady_ms.saturating_sub(report.steady_ms);
                (*key, report.wall_ms.saturating_add(age_ms))
            })
            .chain([(view.key, now.wall_ms)])
            .collect();
        let mut validators: Vec<u64> = readings
            .iter()
            .filter(|(key, _)| view.roster().validator(key).is_some())
            .map(|(_, wall_ms)| *wall_ms)
            .collect();
        validators.sort_unstable();
        let Some(&median_ms) = validators.get(validators.len() / 2) else {
            return Vec::new();
        };
        readings
            .iter()
            .filter(|(_, wall_ms)| wall_ms.abs_diff(median_ms) > TOLERANCE_MS)
            .map(|(key, wall_ms)| WrongClock {
                node: view.membership.name_of(key),
                ahead_ms: wall_ms.checked_signed_diff(median_ms).unwrap_or(i64::MAX),
            })
            .collect()
    }
}

fn is_fresh(report: &Now, now: Now) -> bool {
    now.steady_ms.saturating_sub(report.steady_ms) <= REPORT_LIFETIME_MS
}
