//! Asking partners for the announcements that restored books have lost, before the ledgers that paid them are posted.
//!
//! Nothing on the ledger says which firm sent a payment, so all partners are asked. None can lay claim to another's
//! payment, or change the terms of its own, since the reference is a hash of the terms and of the firm's name. Nor can it bring
//! up one that was declined or never made, since it must show the receipt that this firm gave for it. A credit
//! that no partner owns to in time is entered as a deposit that `may_be_remittance`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::books::{AppliedLedger, Books, Unannounced};
use crate::database;
use crate::error::ApiError;
use crate::follower::BeforePosting;
use crate::partners::{MOST_SOUGHT, Partners};

/// How long one posting waits for a partner.
const PATIENCE: Duration = Duration::from_secs(15);
/// One that has failed is left alone for this many times as long as it took, so that it cannot keep the books from catching up.
const REST_FACTOR: u32 = 4;
/// What an answer that brings nothing may take. Whatever a partner takes beyond that adds up, and at `PATIENCE` is a failure.
const PROMPT: Duration = Duration::from_millis(500);
const REQUESTS_AT_ONCE: usize = 16;

/// How long a partner has kept the books waiting for nothing.
#[derive(Default)]
struct Delay {
    wasted: Duration,
    rests_until: Option<Instant>,
}

impl Delay {
    fn is_resting(&self) -> bool {
        self.rests_until.is_some_and(|until| Instant::now() < until)
    }

    fn note_failure(&mut self, took: Duration) {
        let wasted = std::mem::take(&mut self.wasted) + took;
        self.rests_until = Some(Instant::now() + REST_FACTOR * wasted);
    }

    fn note_empty_answer(&mut self, took: Duration) {
        self.wasted += took.saturating_sub(PROMPT);
        if self.wasted >= PATIENCE {
            self.note_failure(Duration::ZERO);
        }
    }
}

struct Recall {
    books: Arc<Books>,
    partners: Arc<Partners>,
    delays: Mutex<HashMap<String, Delay>>,
}

pub fn recall(books: Arc<Books>, partners: Arc<Partners>) -> BeforePosting {
    let recall = Arc::new(Recall {
        books,
        partners,
        delays: Mutex::default(),
    });
    Box::new(move |run| {
        let recall = recall.clone();
        Box::pin(async move { recall.before_posting(run).await })
    })
}

impl Recall {
    async fn before_posting(&self, run: &[AppliedLedger]) -> database::Result<()> {
        let unannounced = self.books.unannounced(run).await?;
        if !unannounced.is_empty() {
            let firms = self.partners.firms();
            join_all(firms.map(|firm| self.ask(firm, &unannounced))).await;
        }
        Ok(())
    }

    async fn ask(&self, firm: &str, unannounced: &[Unannounced]) {
        let began = Instant::now();
        if self.delays.lock().get(firm).is_some_and(Delay::is_resting) {
            return;
        }
        let parts = unannounced.chunks(MOST_SOUGHT);
        let asking = stream::iter(Vec::from_iter(parts.map(|it| self.ask_about(firm, it))));
        let asking = asking.buffer_unordered(REQUESTS_AT_ONCE).try_collect();
        let outcome: Result<Result<Vec<bool>, _>, _> = timeout(PATIENCE, asking).await;
        let mut delays = self.delays.lock();
        let delay = delays.entry(firm.into()).or_default();
        match outcome {
            Ok(Ok(found)) if found.contains(&true) => return,
            Ok(Ok(_)) => return delay.note_empty_answer(began.elapsed()),
            Ok(Err(error)) => tracing::warn!(firm, %error, "cannot recall a partner's remittances"),
            Err(_) => tracing::warn!(firm, "a partner is too slow to recall its remittances"),
        }
        delay.note_failure(began.elapsed());
    }

    /// A reply has only as many as fit, so it asks until one brings nothing new. Returns whether the books kept any.
    async fn ask_about(&self, firm: &str, part: &[Unannounced]) -> Result<bool, ApiError> {
        let (mut open, mut has_kept) = (Vec::from_iter(part), false);
        while !open.is_empty() {
            let (sought, before) = (open.iter().map(|it| it.sought).collect(), open.len());
            for accepted in self.partners.recall(firm, sought).await? {
                let reference = accepted.terms.reference(firm);
                // Anyone can copy a reference onto another payment.
                for paid in Vec::from_iter(open.extract_if(.., |it| it.reference == reference)) {
                    has_kept |= (self.books.announce_again(paid, firm, accepted.clone())).await?;
                }
            }
            if open.len() == before {
                break;
            }
        }
        Ok(has_kept)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of an hour for which postings wait, if there is one in each second and every answer takes that long.
    async fn share_of_waiting(took: Duration) -> f64 {
        let (mut delay, mut waited, began) = (Delay::default(), Duration::ZERO, Instant::now());
        while began.elapsed() < Duration::from_secs(3_600) {
            if !delay.is_resting() {
                tokio::time::advance(took).await;
                delay.note_empty_answer(took);
                waited += took;
            }
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        waited.div_duration_f64(began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_partner_that_answers_just_in_time_cannot_keep_the_books_from_catching_up() {
        for seconds in [1, 2, 7, 14] {
            let share = share_of_waiting(Duration::from_secs(seconds)).await;
            assert!(
                share < 0.3,
                "answers of {seconds} s took {share} of the time"
            );
        }
    }

    #[test]
    fn a_prompt_partner_is_always_asked() {
        let mut delay = Delay::default();
        (0..100_000).for_each(|_| delay.note_empty_answer(PROMPT));
        assert!(!delay.is_resting());
    }
}
