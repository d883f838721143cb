//! This machine's clock. It sets expiries and paces retries; whether a payment has expired goes by ledgers alone.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;

/// Two clocks that are read one after the other may seem to differ by this much.
const JITTER_MS: u64 = 100;

/// A time that was read from the clock. If the clock is set later, this moves with it.
pub struct Moment {
    time_ms: u64,
    noted: (u64, Instant),
}

impl Moment {
    pub fn at(time_ms: u64) -> Moment {
        Moment {
            time_ms,
            noted: (now_ms(), Instant::now()),
        }
    }

    pub fn ms(&self) -> u64 {
        let (unset_ms, now_ms) = (self.noted.0 + millis(self.noted.1.elapsed()), now_ms());
        if now_ms.abs_diff(unset_ms) <= JITTER_MS {
            return self.time_ms;
        }
        (self.time_ms + now_ms).saturating_sub(unset_ms)
    }
}

/// Notices that the process has stood still, as it has in a snapshot of the machine's memory.
#[derive(Default)]
pub struct Pulse(Mutex<Beats>);

#[derive(Default)]
struct Beats {
    last_ms: Option<u64>,
    woke: Option<Moment>,
}

impl Pulse {
    /// Beats must come well within this of each other.
    pub const GAP: Duration = Duration::from_secs(3);

    /// The first beat must have come for it to notice anything.
    pub fn beat(&self, now_ms: u64) {
        let mut beats = self.0.lock();
        let last_ms = beats.last_ms.replace(now_ms);
        if last_ms.is_some_and(|last_ms| now_ms > last_ms + millis(Pulse::GAP)) {
            beats.woke = Some(Moment::at(now_ms));
        }
    }

    /// As if it had stood still until then.
    pub fn wake(&self, now_ms: u64) {
        self.0.lock().woke = Some(Moment::at(now_ms));
    }

    /// When the process last went on after standing still. Whoever asks may be the first to run since.
    pub fn woke_ms(&self) -> u64 {
        if self.0.lock().last_ms.is_some() {
            self.beat(now_ms());
        }
        self.0.lock().woke.as_ref().map_or(0, Moment::ms)
    }
}

pub fn now_ms() -> u64 {
    millis(
        SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default(),
    )
}

pub fn millis(duration: Duration) -> u64 {
    duration.as_millis() as u64
}

/// As RFC 3339 has it, in UTC.
pub fn timestamp(time_ms: u64) -> String {
    let time = i64::try_from(time_ms)
        .ok()
        .and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    time.unwrap_or(jiff::Timestamp::MAX).to_string()
}
