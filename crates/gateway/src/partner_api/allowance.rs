//! How much of a gateway one partner may use (a bulkhead).
//!
//! Partners' requests share the processor, the database and the intake with the firm's own payments. So each partner's
//! are paced, and only so many are worked on at once. The rest wait their turn, which slows that partner alone.

use std::num::NonZeroU32;
use std::time::Duration;

use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until, timeout};

use crate::error::{ApiError, ErrorCode};
use crate::http::{PartnerShare, REPLY_TIME};

/// Of each [`Lane`]. It is a small part of the intake's queue.
const AT_ONCE: usize = 64;
/// A partner that has been quiet may send this much time's worth of requests without a pause.
const BURST: Duration = Duration::from_millis(100);

/// A lease may be waiting for the partner's earlier trades to be settled, so it must not keep those out.
#[derive(Clone, Copy)]
pub enum Lane {
    Leases,
    Others,
}

pub struct Allowance {
    pub(super) connections: PartnerShare,
    interval: Duration,
    next_turn: Mutex<Instant>,
    lanes: [Semaphore; 2],
}

impl Allowance {
    pub fn new(requests_per_s: NonZeroU32) -> Allowance {
        Allowance {
            connections: PartnerShare::new(),
            interval: Duration::from_secs(1) / requests_per_s.get(),
            next_turn: Mutex::new(Instant::now()),
            lanes: [AT_ONCE; 2].map(Semaphore::new),
        }
    }

    /// Waits for as long as an honest partner would wait for the reply. The request may go on while the permit is held.
    pub async fn turn(&self, lane: Lane) -> Result<SemaphorePermit<'_>, ApiError> {
        let wait = async {
            let permit = self.lanes[lane as usize].acquire().await.ok()?;
            let mut next_turn = self.next_turn.lock().await;
            if *next_turn > Instant::now() + BURST {
                sleep_until(*next_turn - BURST).await;
            }
            *next_turn = Instant::now().max(*next_turn) + self.interval;
            Some(permit)
        };
        let permit = timeout(REPLY_TIME, wait).await.ok().flatten();
        permit.ok_or_else(|| ErrorCode::TryLater.because("this firm has sent it too many requests"))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::try_join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_partner_gets_its_rate_and_no_more() {
        let (allowance, began) = (Allowance::new(100.try_into().unwrap()), Instant::now());
        for _ in 0..=510 {
            drop(allowance.turn(Lane::Others).await.unwrap());
        }
        assert_eq!(began.elapsed(), Duration::from_secs(5));
    }

    #[tokio::test(start_paused = true)]
    async fn a_partner_cannot_fill_the_intake_and_its_leases_do_not_keep_out_its_settlements() {
        let allowance = Allowance::new(100.try_into().unwrap());
        let leases = (0..AT_ONCE).map(|_| allowance.turn(Lane::Leases));
        let _waiting = try_join_all(leases).await.unwrap();
        assert!(allowance.turn(Lane::Leases).await.is_err());
        assert!(allowance.turn(Lane::Others).await.is_ok());
    }
}
