//! Telling retries from first tries on a connection whose client does not say.
//!
//! No node can remember a retry, since the last try mostly went to another. But a client gives its payments much the
//! same life, so one with less left than the connection's newest had has been waiting. The comparison stays within a
//! connection, so a short life, or a wrong clock, is no disadvantage.

use trellis_replica::Try;

/// Expiries may be rounded to a second, and payments are not sent the moment that they are signed.
const OLD_MS: u64 = 2_000;
/// The longest life is remembered for one or two of these.
const PERIOD_MS: u64 = 15_000;

#[derive(Default)]
pub(crate) struct Habits {
    /// Whether it has ever said how many of its payments were retried.
    says: bool,
    /// The most life that a payment had left on arrival: in this period, and in the one before.
    longest_ms: [u64; 2],
    period: u64,
}

impl Habits {
    /// Which try each payment of a request is, by its index and the life that it has left.
    pub fn judge(
        &mut self,
        steady_ms: u64,
        retried: Option<u32>,
        is_rush: bool,
    ) -> impl FnMut(u32, u64) -> Try {
        self.says |= retried.is_some();
        let period = steady_ms / PERIOD_MS;
        match period.saturating_sub(std::mem::replace(&mut self.period, period)) {
            0 => {}
            1 => self.longest_ms = [0, self.longest_ms[0]],
            _ => self.longest_ms = [0, 0],
        }
        move |index, life_ms| {
            let [latest, before] = &mut self.longest_ms;
            *latest = life_ms.max(*latest);
            // After a stall, first tries are old too.
            let seems_old = is_rush && !self.says && (*latest).max(*before) - life_ms > OLD_MS;
            if index < retried.unwrap_or(0) || seems_old {
                Try::Again
            } else {
                Try::First
            }
        }
    }
}
