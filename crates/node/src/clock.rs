//! The replica's two clocks, read from the system.

use std::time::{Duration, Instant, SystemTime};

use trellis_replica::Now;

/// A deadline further off than this is as good as none.
const FAR_OFF: Duration = Duration::from_secs(3_600);

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    start: Instant,
}

impl Default for Clock {
    fn default() -> Clock {
        Clock::start()
    }
}

impl Clock {
    pub fn start() -> Clock {
        Clock {
            start: Instant::now(),
        }
    }

    pub fn now(&self) -> Now {
        let wall = SystemTime::now()
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default();
        Now {
            steady_ms: self.steady_ms(),
            wall_ms: wall.as_millis() as u64,
        }
    }

    pub fn steady_ms(&self) -> u64 {
        self.start.elapsed().as_millis() as u64
    }

    pub fn instant(&self, steady_ms: u64) -> Instant {
        self.start + Duration::from_millis(steady_ms).min(self.start.elapsed() + FAR_OFF)
    }
}
