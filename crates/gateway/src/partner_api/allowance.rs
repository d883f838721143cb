//! How much of a gateway one partner may use (a bulkhead).
//!
//! Partners' requests share the processor, the database and the intake with the firm's own payments. So each partner's
//! are paced, and only so many are worked on at once. The rest wait their turn, which slows that partner alone.
//! A long request takes more memory and more of the database, so it counts as several.

use std::num::NonZeroU32;
use std::time::Duration;

use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until, timeout};

use crate::error::{ApiError, ErrorCode};
use crate::http::{PartnerShare, REPLY_TIME};

/// Of each [`Lane`]. It is a small part of the intake's queue.
const AT_ONCE: usize = 64;
/// A request counts once for each part of this size. The usual ones have a single part.
const PART_BYTES: usize = 2 << 10;
/// How many parts may wait. It is enough for a usual request on every connection of the port.
const WAITING_PARTS: usize = 4_096;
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
    waiting: Semaphore,
}

impl Allowance {
    pub fn new(requests_per_s: NonZeroU32) -> Allowance {
        Allowance {
            connections: PartnerShare::new(),
            interval: Duration::from_secs(1) / requests_per_s.get(),
            next_turn: Mutex::new(Instant::now()),
            lanes: [AT_ONCE; 2].map(Semaphore::new),
            waiting: Semaphore::new(WAITING_PARTS),
        }
    }

    /// Waits for as long as an honest partner would wait for the reply. The request may go on while the permit is held.
    pub async fn turn(&self, lane: Lane, bytes: usize) -> Result<SemaphorePermit<'_>, ApiError> {
        let parts = bytes.div_ceil(PART_BYTES).max(1) as u32;
        let wait = async {
            let _place = self.waiting.try_acquire_many(parts).ok()?;
            let permit = self.lanes[lane as usize].acquire().await.ok()?;
            let mut next_turn = self.next_turn.lock().await;
            if *next_turn > Instant::now() + BURST {
                sleep_until(*next_turn - BURST).await;
            }
            *next_turn = Instant::now().max(*next_turn) + parts * self.interval;
            Some(permit)
        };
        let permit = timeout(REPLY_TIME, wait).await.ok().flatten();
        permit.ok_or_else(|| ErrorCode::TryLater.because("this firm has sent it too many requests"))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::{join_all, try_join_all};

    use super::*;
    use crate::http::MAX_PARTNER_BODY_BYTES;

    #[tokio::test(start_paused = true)]
    async fn a_partner_gets_its_rate_and_no_more() {
        let (allowance, began) = (Allowance::new(100.try_into().unwrap()), Instant::now());
        for _ in 0..=510 {
            drop(allowance.turn(Lane::Others, 1).await.unwrap());
        }
        assert_eq!(began.elapsed(), Duration::from_secs(5));
    }

    #[tokio::test(start_paused = true)]
    async fn long_requests_use_up_the_rate_sooner_and_few_of_them_wait() {
        let (allowance, began) = (Allowance::new(1_000.try_into().unwrap()), Instant::now());
        let ask = async |_| {
            allowance
                .turn(Lane::Others, MAX_PARTNER_BODY_BYTES)
                .await
                .is_ok()
        };
        let answers = join_all((0..2_000).map(ask)).await;
        let served = answers.into_iter().filter(|is_ok| *is_ok).count();
        assert!((250..300).contains(&served), "{served} were served");
        assert!(began.elapsed() > Duration::from_secs(4));
    }

    #[tokio::test(start_paused = true)]
    async fn a_partner_cannot_fill_the_intake_and_its_leases_do_not_keep_out_its_settlements() {
        let allowance = Allowance::new(100.try_into().unwrap());
        let leases = (0..AT_ONCE).map(|_| allowance.turn(Lane::Leases, 1));
        let _waiting = try_join_all(leases).await.unwrap();
        assert!(allowance.turn(Lane::Leases, 1).await.is_err());
        assert!(allowance.turn(Lane::Others, 1).await.is_ok());
    }
}
