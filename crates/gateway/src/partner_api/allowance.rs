//! How much of a gateway one partner may use (a bulkhead).
//!
//! Partners' requests share the processor, the database and the intake with the firm's own payments. So each partner's
//! are paced, and only so many are worked on at once. The rest wait their turn, which slows that partner alone.
//! A long request takes more memory and more of the database, so it counts as several.

use std::num::NonZeroU32;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until, timeout};

use super::replays::Heard;
use crate::error::{ApiError, ErrorCode};
use crate::http::{PartnerShare, REPLY_TIME};

/// Each may have dozens of offers, which wait for the partner's earlier transfers.
const AT_ONCE: usize = 128;
/// How many more may be held until a remittance is paid. Each of a partner's gateways sends up to 64 of those.
const HELD_AT_ONCE: usize = 512;
/// A request counts once for each part of this size, in which a short question takes as much room as a usual one.
const PART_BYTES: usize = 2 << 10;
pub const LEAST_QUESTION_BYTES: usize = 512;
/// The rate is meant for questions that lead to payments. One that ends in an error counts as five requests on top.
pub const FAILED_QUESTION_BYTES: usize = 5 * PART_BYTES;
/// How many parts may wait. It is enough for a usual request on every connection of the port.
const WAITING_PARTS: usize = 4_096;
/// A partner that has been quiet may send this much time's worth of requests without a pause.
const BURST: Duration = Duration::from_millis(100);
/// A paid remittance earns this many requests, which covers its look-up, its offer and the question about its payee.
const PARTS_PER_PAYMENT: u32 = 2;
/// How many of those a partner can save up.
const MOST_EARNED: u32 = 32_768;

pub struct Allowance {
    pub(super) connections: PartnerShare,
    pub(super) heard: Heard,
    interval: Duration,
    next_turn: Mutex<Instant>,
    at_once: Semaphore,
    waiting: Semaphore,
    held: Semaphore,
    owed: AtomicU32,
    earned: AtomicU32,
}

impl Allowance {
    pub fn new(requests_per_s: NonZeroU32) -> Allowance {
        Allowance {
            connections: PartnerShare::new(),
            heard: Heard::default(),
            interval: Duration::from_secs(1) / requests_per_s.get(),
            next_turn: Mutex::new(Instant::now()),
            at_once: Semaphore::new(AT_ONCE),
            waiting: Semaphore::new(WAITING_PARTS),
            held: Semaphore::new(HELD_AT_ONCE),
            owed: AtomicU32::new(0),
            earned: AtomicU32::new(0),
        }
    }

    /// Waits for as long as an honest partner would wait for the reply. The request may go on while the permit is held.
    pub async fn turn(&self, bytes: usize) -> Result<SemaphorePermit<'_>, ApiError> {
        let parts = bytes.div_ceil(PART_BYTES).max(1) as u32;
        let wait = async {
            let _place = self.waiting.try_acquire_many(parts).ok()?;
            let permit = self.at_once.acquire().await.ok()?;
            let mut next_turn = self.next_turn.lock().await;
            *next_turn += self.time_for(self.owed.swap(0, Ordering::Relaxed));
            if *next_turn > Instant::now() + BURST {
                sleep_until(*next_turn - BURST).await;
            }
            *next_turn = Instant::now().max(*next_turn) + self.time_for(parts);
            Some(permit)
        };
        let permit = timeout(REPLY_TIME, wait).await.ok().flatten();
        permit.ok_or_else(|| ErrorCode::TryLater.because("this firm has sent it too many requests"))
    }

    /// Gives a `turn` up for a place among the requests that only wait, if one is free. Those must hold up no offer.
    pub fn stand_aside<'a>(&'a self, turn: SemaphorePermit<'a>) -> SemaphorePermit<'a> {
        self.held.try_acquire().unwrap_or(turn)
    }

    /// For `paid` more remittances. So the rate limits only what leads to no payment.
    pub fn earn(&self, paid: u32) {
        self.change_earned(|it| MOST_EARNED.min(it + paid * PARTS_PER_PAYMENT));
    }

    fn time_for(&self, parts: u32) -> Duration {
        let earned = self.change_earned(|it| it.saturating_sub(parts));
        parts.saturating_sub(earned) * self.interval
    }

    /// Returns what it was.
    fn change_earned(&self, change: impl Fn(u32) -> u32) -> u32 {
        let (Ok(before) | Err(before)) =
            (self.earned).fetch_update(Ordering::Relaxed, Ordering::Relaxed, |it| Some(change(it)));
        before
    }

    /// For a request that turns out to count as that much longer. The next one waits for it.
    pub fn charge(&self, bytes: usize) {
        self.owed
            .fetch_add((bytes / PART_BYTES) as u32, Ordering::Relaxed);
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
            drop(allowance.turn(1).await.unwrap());
        }
        assert_eq!(began.elapsed(), Duration::from_secs(5));
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_payments_have_earned_come_on_top() {
        let (allowance, began) = (Allowance::new(100.try_into().unwrap()), Instant::now());
        allowance.earn(200);
        for _ in 0..=510 {
            drop(allowance.turn(1).await.unwrap());
        }
        assert_eq!(began.elapsed(), Duration::from_secs(1));
    }

    #[tokio::test(start_paused = true)]
    async fn long_requests_use_up_the_rate_sooner_and_few_of_them_wait() {
        let (allowance, began) = (Allowance::new(1_000.try_into().unwrap()), Instant::now());
        let ask = async |_| allowance.turn(MAX_PARTNER_BODY_BYTES).await.is_ok();
        let answers = join_all((0..2_000).map(ask)).await;
        let served = answers.into_iter().filter(|is_ok| *is_ok).count();
        assert!((250..300).contains(&served), "{served} were served");
        assert!(began.elapsed() > Duration::from_secs(4));
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_stand_aside_leave_room_for_others_up_to_a_bound() {
        let (allowance, mut held) = (Allowance::new(100.try_into().unwrap()), Vec::new());
        while let Ok(turn) = allowance.turn(1).await {
            held.push(allowance.stand_aside(turn));
        }
        assert_eq!(held.len(), HELD_AT_ONCE + AT_ONCE);
    }

    #[tokio::test(start_paused = true)]
    async fn a_partner_cannot_fill_the_intake() {
        let allowance = Allowance::new(100.try_into().unwrap());
        let requests = (0..AT_ONCE).map(|_| allowance.turn(1));
        let _waiting = try_join_all(requests).await.unwrap();
        assert!(allowance.turn(1).await.is_err());
    }
}
