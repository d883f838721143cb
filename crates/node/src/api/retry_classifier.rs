//! Telling retries from first tries on a connection whose client does not say.
//!
//! A node cannot recognize a retry by its id, since the last try mostly went to another node. But a client gives all its
//! payments about the same lifetime. So a payment that arrives with much less time to its expiry than others on its
//! connection was signed a while ago, and is probably a retry. Only payments on one connection are compared, so a client
//! with short lifetimes, or a wrong clock, is at no disadvantage.

use trellis_replica::Try;

/// How much less time to its expiry marks a retry. Expiries may be rounded to a second, and payments are not
/// sent the moment that they are signed.
const OLD_MS: u64 = 2_000;
/// The longest lifetime is remembered for one or two of these.
const PERIOD_MS: u64 = 15_000;

#[derive(Default)]
pub(crate) struct RetryClassifier {
    /// Whether the client has ever said how many of its payments were retried.
    declares_retries: bool,
    /// The longest time to its expiry that a payment had on arrival: in this period, and in the one before.
    longest_ms: [u64; 2],
    period: u64,
}

impl RetryClassifier {
    /// Which try each payment of a request is, by its index and the life that it has left.
    pub fn classify(
        &mut self,
        steady_ms: u64,
        retried: Option<u32>,
        is_overloaded: bool,
    ) -> impl FnMut(u32, u64) -> Try {
        self.declares_retries |= retried.is_some();
        let period = steady_ms / PERIOD_MS;
        match period.saturating_sub(std::mem::replace(&mut self.period, period)) {
            0 => {}
            1 => self.longest_ms = [0, self.longest_ms[0]],
            _ => self.longest_ms = [0, 0],
        }
        move |index, life_ms| {
            let [latest, before] = &mut self.longest_ms;
            *latest = life_ms.max(*latest);
            // Only under overload, since after a stall first tries are old too.
            let seems_old = is_overloaded
                && !self.declares_retries
                && (*latest).max(*before) - life_ms > OLD_MS;
            if index < retried.unwrap_or(0) || seems_old {
                Try::Again
            } else {
                Try::First
            }
        }
    }
}
