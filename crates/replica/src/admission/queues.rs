//! The queues that payments wait in when too many come, and the rate that holds each at its target.
//!
//! Neither kind grows while the network is stalled, since payments are still checked, and still come no faster. Rates are
//! in bytes a second.

use std::collections::VecDeque;

use super::limits::{
    INTERVAL_MS, MAX_PAUSE_MS, MEMORY_MS, MIN_GAIN_PERCENT, MIN_RATE, SETTLING_MS, TARGET_MS,
};
use super::shares::scaled;

/// The control law: let in what a queue's server gets through, less what it takes to bring the delay to its target.
fn capacity(service: u64, delay_ms: u64) -> u64 {
    let gain_ms = (SETTLING_MS + TARGET_MS).saturating_sub(delay_ms);
    scaled(service, gain_ms, SETTLING_MS).max(scaled(service, MIN_GAIN_PERCENT, 100))
}

/// The mean rate over about [`MEMORY_MS`].
#[derive(Default)]
struct UsualRate(u64);

impl UsualRate {
    fn sample(&mut self, bytes: u64, over_ms: u64) {
        let recent = scaled(self.0, MEMORY_MS, 1_000).saturating_add(bytes);
        self.0 = scaled(recent, 1_000, MEMORY_MS + over_ms);
    }
}

/// The batches that wait for their signatures to be checked. Checks run at a low priority, so a shortage of processors
/// shows here first.
#[derive(Default)]
pub(super) struct CheckQueue {
    /// Those of the last interval, oldest first. They go by time, since an overloaded node takes its samples late.
    samples: VecDeque<CheckSample>,
    usual: UsualRate,
    /// What checks have lately fallen short of their usual rate. So much is waiting only because they were held up.
    shortfall: u64,
}

struct CheckSample {
    over_ms: u64,
    checked: u64,
    waiting: u64,
}

impl CheckQueue {
    pub fn sample(&mut self, checked: u64, waiting: u64, over_ms: u64) {
        let remembered = scaled(self.shortfall, MAX_PAUSE_MS, MAX_PAUSE_MS + over_ms);
        self.shortfall =
            (remembered + scaled(self.usual.0, over_ms, 1_000)).saturating_sub(checked);
        self.usual.sample(checked, over_ms);
        self.samples.push_back(CheckSample {
            over_ms,
            checked,
            waiting,
        });
        // It takes two to show that a queue is not shrinking.
        while self.samples.len() > 2 && self.span_ms() - self.samples[0].over_ms >= INTERVAL_MS {
            self.samples.pop_front();
        }
    }

    fn span_ms(&self) -> u64 {
        self.samples.iter().map(|it| it.over_ms).sum()
    }

    /// Whether it holds an interval's work more than the shortfall explains. As in CoDel it must have stood above its target all that time. And
    /// it must not be shrinking, since then it is only what a pause has left.
    pub fn is_congested(&self) -> bool {
        let last = self.waiting().last().unwrap_or(0);
        let checked = self.samples.iter().map(|it| it.checked).sum();
        let checked = scaled(checked, INTERVAL_MS, self.span_ms().max(INTERVAL_MS));
        let checked = checked.max(scaled(self.usual.0.max(MIN_RATE), INTERVAL_MS, 1_000));
        let target = scaled(checked, TARGET_MS, INTERVAL_MS);
        self.span_ms() >= INTERVAL_MS
            && last > checked + self.shortfall
            && self.waiting().all(|bytes| (target..=last).contains(&bytes))
    }

    /// Its mean over the last interval, if checks go at `rate`.
    pub fn delay_ms(&self, rate: u64) -> u64 {
        let mean = self.waiting().sum::<u64>() / self.samples.len().max(1) as u64;
        scaled(mean, 1_000, rate.max(MIN_RATE))
    }

    pub fn capacity(&self, rate: u64) -> u64 {
        capacity(rate.max(MIN_RATE), self.delay_ms(rate))
    }

    fn waiting(&self) -> impl Iterator<Item = u64> {
        self.samples.iter().map(|it| it.waiting)
    }
}

/// What would be waiting for ledgers, if they took payments evenly at a ceiling of the charter.
///
/// A burst may only be making up for payments that a pause held back. So this *virtual queue* runs below zero by what
/// has lately failed to come.
#[derive(Default)]
pub(super) struct CeilingQueue {
    usual: UsualRate,
    bytes: i64,
    ceiling: u64,
}

impl CeilingQueue {
    pub fn sample(&mut self, arrived: u64, over_ms: u64, ceiling: u64) {
        let worth = |rate, ms| i64::try_from(scaled(rate, ms, 1_000)).unwrap_or(i64::MAX);
        let (bytes, usual) = (
            self.bytes.saturating_add_unsigned(arrived),
            self.usual.0.min(ceiling),
        );
        let beyond_ceiling = bytes.saturating_sub(worth(ceiling, over_ms));
        let beyond_usual = bytes.saturating_sub(worth(usual, over_ms));
        self.bytes = if beyond_ceiling > 0 {
            // A longer queue would lower the rate no further, and only be remembered for longer.
            beyond_ceiling.min(worth(ceiling, SETTLING_MS))
        } else {
            beyond_usual.clamp(-worth(usual, MAX_PAUSE_MS), 0)
        };
        self.usual.sample(arrived, over_ms);
        self.ceiling = ceiling;
    }

    pub fn is_congested(&self) -> bool {
        self.delay_ms() > INTERVAL_MS
    }

    pub fn capacity(&self) -> u64 {
        capacity(self.ceiling, self.delay_ms())
    }

    fn delay_ms(&self) -> u64 {
        scaled(self.bytes.max(0) as u64, 1_000, self.ceiling.max(1))
    }
}
