//! The token bucket behind every rate limit on a socket.
//!
//! It may go into debt, because some costs are known only afterwards, and some are larger than the bucket.

use std::time::Duration;

use async_speed_limit::Limiter;
use async_speed_limit::clock::Clock;
use tokio::time::Instant;

pub struct TokenBucket(Limiter<RuntimeClock>);

impl TokenBucket {
    /// It starts full, and holds as many tokens as it gains in `burst`.
    pub fn new(tokens_per_s: f64, burst: Duration) -> TokenBucket {
        let mut builder = Limiter::builder(tokens_per_s);
        TokenBucket(builder.refill(burst).min_wait(Duration::ZERO).build())
    }

    /// Takes the tokens whether or not it has them, and returns how long it will be in debt.
    pub fn take(&self, tokens: usize) -> Duration {
        self.0.consume_duration(tokens)
    }

    /// Takes the tokens only if it has them. A refusal costs nothing, so whoever slows down is soon let in again.
    pub fn try_take(&self, tokens: usize) -> bool {
        let has_them = self.take(tokens).is_zero();
        if !has_them {
            self.give_back(tokens);
        }
        has_them
    }

    /// Takes the tokens, and waits until it is out of debt.
    pub async fn wait_for(&self, tokens: usize) {
        let wait = self.take(tokens);
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
    }

    pub fn give_back(&self, tokens: usize) {
        self.0.unconsume(tokens);
    }

    /// How long it will be until it is out of debt.
    pub fn debt(&self) -> Duration {
        self.take(0)
    }
}

/// Tokio's clock, which tests can pause.
#[derive(Clone, Default)]
struct RuntimeClock;

impl Clock for RuntimeClock {
    type Instant = Instant;
    type Delay = std::pin::Pin<Box<tokio::time::Sleep>>;

    fn now(&self) -> Instant {
        Instant::now()
    }

    fn sleep(&self, duration: Duration) -> Self::Delay {
        Box::pin(tokio::time::sleep(duration))
    }
}
