//! The time since a run started. Hosts share it by agreeing on the start as a wall time.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::time::Instant;

/// Microseconds, as a length or since the start of the run.
pub type Micros = u64;

pub const SECOND: Micros = 1_000_000;

pub fn micros(seconds: f64) -> Micros {
    (seconds * SECOND as f64).round() as Micros
}

pub fn seconds(micros: Micros) -> f64 {
    micros as f64 / SECOND as f64
}

pub fn unix_ms() -> u64 {
    since_epoch().as_millis() as u64
}

fn since_epoch() -> Duration {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
}

/// It reads the wall clock once, so that a step in that clock cannot bend a measurement.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub start_unix_ms: u64,
    start: Instant,
}

impl Clock {
    /// The start may be in the past.
    pub fn starting_at(start_unix_ms: u64) -> Clock {
        let (start, wall, now) = (
            Duration::from_millis(start_unix_ms),
            since_epoch(),
            Instant::now(),
        );
        let start = if start >= wall {
            now + (start - wall)
        } else {
            now.checked_sub(wall - start).unwrap_or(now)
        };
        Clock {
            start_unix_ms,
            start,
        }
    }

    /// 0 until the start.
    pub fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    pub fn instant(&self, at: Micros) -> Instant {
        self.start + Duration::from_micros(at)
    }

    pub async fn until(&self, at: Micros) {
        tokio::time::sleep_until(self.instant(at)).await;
    }

    pub fn unix_ms(&self, at: Micros) -> u64 {
        self.start_unix_ms + at / 1_000
    }
}
