//! Holding something to a rate, with a burst allowed after a quiet spell.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

pub(super) struct Pace {
    per_s: f64,
    burst: Duration,
    /// When all that was spent so far will have been earned.
    earned_at: Mutex<Instant>,
}

impl Pace {
    pub fn new(per_s: f64, burst: Duration) -> Pace {
        Pace {
            per_s,
            burst,
            earned_at: Mutex::new(Instant::now()),
        }
    }

    /// Spends `amount`, and says how long to wait for that to be within the rate.
    pub fn spend(&self, amount: usize) -> Duration {
        let (now, mut earned_at) = (Instant::now(), self.earned_at.lock());
        *earned_at = now.max(*earned_at) + Duration::from_secs_f64(amount as f64 / self.per_s);
        earned_at.duration_since(now + self.burst)
    }

    /// Spends one if that needs no wait. A refusal costs nothing, so whoever slows down is soon let in again.
    pub fn allows_one(&self) -> bool {
        let is_spent = *self.earned_at.lock() > Instant::now() + self.burst;
        if !is_spent {
            self.spend(1);
        }
        !is_spent
    }

    pub async fn wait_for(&self, amount: usize) {
        let wait = self.spend(amount);
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
    }
}
