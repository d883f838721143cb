//! Letting the backlog of a long stall in no faster than it can be checked.
//!
//! All its clients try again within a few seconds, at many times the usual rate. If that became an overload, capacity
//! would be divided equally among firms, and the busiest would refuse new payments while the others took old ones. So after
//! such a stall retries have a quota of their own. As in TCP it starts small, and grows until a queue begins to form.
//!
//! A queue that is kept that long will now and then pass for an overload. The retries alone then make room, and new
//! payments are not held to their firm's share, unless the overload gets so bad that the backlog cannot explain it.

use super::Try;
use super::limits::{
    BACKLOG_CUT_PERCENT, BACKLOG_GAIN_PERCENT, BACKLOG_GROWTH_MS, BACKLOG_GROWTH_PERCENT,
    BACKLOG_TARGET_MS, HEAVY_GROWTH_PERCENT, HEAVY_RATE, HEAVY_TARGET_MS, INTERVAL_MS,
    LONG_STALL_MS, MAX_SEVERE_MS, MEMORY_MS, MIN_RATE, SEVERE_GAIN_PERCENT,
};
use super::quota::Quota;
use super::shares::scaled;
use crate::context::{Context, View};

#[derive(Clone, Copy)]
pub(super) struct Backlog {
    quota: Quota,
    /// When the stall was last seen.
    stalled_ms: u64,
    /// When a retry was last refused.
    refused_ms: Option<u64>,
    /// For how long since the stall checks have waited too long, here or at a blocking set, although the quota was at its least.
    crowded_ms: u64,
    /// Whether there is a severe overload, and for how long since the stall there has been one.
    is_severe: bool,
    severe_ms: u64,
}

/// How checks have kept up since the last sample.
#[derive(Clone, Copy)]
pub(super) struct Checks {
    pub over_ms: u64,
    /// The bytes a second that are checked, and the bytes that wait.
    pub checked: u64,
    pub unchecked: u64,
    /// The share of what is being served that an overload lets in, or 100 if there is none.
    pub gain_percent: u64,
}

impl Backlog {
    /// What `before` has become since the last sample.
    pub fn step(before: Option<Self>, cx: &Context, checks: Checks) -> Option<Self> {
        let (view, now_ms) = (&**cx, cx.now.steady_ms);
        let first = MIN_RATE / view.roster().validators().len().max(1) as u64;
        // Even the first may be more than small machines have to spare.
        let least = first / 4;
        if is_in_a_long_stall(view) {
            let quota = before.map_or(Quota::new(now_ms, first), |it| it.quota);
            return Some(Backlog {
                quota: quota.with_rate(now_ms, first),
                stalled_ms: now_ms,
                refused_ms: before.and_then(|it| it.refused_ms),
                crowded_ms: 0,
                is_severe: false,
                severe_ms: 0,
            });
        }
        let before = before?;
        let (target_ms, growth_percent) = match cx.is_busy() && checks.checked >= HEAVY_RATE {
            true => (HEAVY_TARGET_MS, HEAVY_GROWTH_PERCENT),
            false => (BACKLOG_TARGET_MS, BACKLOG_GROWTH_PERCENT),
        };
        let delay_ms = scaled(checks.unchecked, 1_000, checks.checked.max(MIN_RATE));
        let is_queueing = delay_ms > target_ms || checks.gain_percent < BACKLOG_GAIN_PERCENT;
        let percent = match (is_queueing, before.is_growing(now_ms)) {
            (true, _) => BACKLOG_CUT_PERCENT,
            (false, true) => growth_percent,
            (false, false) => 100,
        };
        let rate = scaled(before.quota.rate(), percent, 100).max(least);
        let quota = before.quota.with_rate(now_ms, rate);
        let age_ms = now_ms - before.stalled_ms;
        let over_ms = checks.over_ms.min(INTERVAL_MS);
        let is_crowded = is_queueing && before.quota.rate() <= least;
        let crowded_ms = before.crowded_ms + over_ms * u64::from(is_crowded);
        let is_severe = checks.gain_percent < SEVERE_GAIN_PERCENT;
        // Once all that the stall held up has expired, whatever is still refused is an overload like any other.
        let lasts = age_ms < MEMORY_MS
            || before.has_refused_within(now_ms, MEMORY_MS)
                && age_ms < view.charter().max_lifetime_ms;
        // So is a queue that stands without the backlog. Otherwise a firm that floods could shut out everyone's retries.
        (lasts && crowded_ms < MEMORY_MS).then_some(Backlog {
            quota,
            crowded_ms,
            is_severe,
            severe_ms: before.severe_ms + over_ms * u64::from(is_severe),
            ..before
        })
    }

    /// Whether the backlog may be all that an overload is, so that new payments need not keep to their firm's share.
    pub fn explains_overload(&self) -> bool {
        !self.is_severe && self.severe_ms < MAX_SEVERE_MS
    }

    /// Whether a client that we refused may be about to come back.
    pub fn is_growing(&self, now_ms: u64) -> bool {
        self.has_refused_within(now_ms, BACKLOG_GROWTH_MS)
    }

    pub fn is_refusing(&self, now_ms: u64) -> bool {
        self.has_refused_within(now_ms, INTERVAL_MS)
    }

    /// The bytes of retries that may still be taken on.
    pub fn room(&self, now_ms: u64) -> u64 {
        // This bucket is theirs alone, so nothing in it is kept back.
        self.quota.room(now_ms, Try::First)
    }

    pub fn take(&mut self, bytes: u64) {
        self.quota.take(bytes);
    }

    pub fn refuse(&mut self, now_ms: u64) {
        self.refused_ms = Some(now_ms);
    }

    fn has_refused_within(&self, now_ms: u64, ms: u64) -> bool {
        self.refused_ms.is_some_and(|at_ms| now_ms <= at_ms + ms)
    }
}

/// Whether the last ledger is older than a rest can explain. Before the first, nothing was held up.
fn is_in_a_long_stall(view: &View) -> bool {
    let (tip, now_ms) = (view.state.tip(), view.chain.clock().now_ms(view.now));
    let is_old = |time_ms| now_ms.saturating_sub(time_ms) > view.rest_ms() + LONG_STALL_MS;
    if tip.sequence == 0 || !is_old(tip.close_time_ms) {
        return false;
    }
    // If our clock is ahead, every ledger looks old. So it must look old by at least half of the validators' clocks too.
    let validators = view.roster().validators();
    let agreeing = validators
        .iter()
        .filter(|node| is_old((view.peers).by_our_clock(&view.key_of(*node), tip.close_time_ms)));
    2 * agreeing.count() >= validators.len()
}
