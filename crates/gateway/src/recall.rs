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
const REQUESTS_AT_ONCE: usize = 16;

struct Recall {
    books: Arc<Books>,
    partners: Arc<Partners>,
    /// Until when each partner is left alone.
    rests: Mutex<HashMap<String, Instant>>,
}

pub fn recall(books: Arc<Books>, partners: Arc<Partners>) -> BeforePosting {
    let recall = Arc::new(Recall {
        books,
        partners,
        rests: Mutex::default(),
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
        if (self.rests.lock().get(firm)).is_some_and(|until| began < *until) {
            return;
        }
        let parts = unannounced.chunks(MOST_SOUGHT);
        let asking = stream::iter(Vec::from_iter(parts.map(|it| self.ask_about(firm, it))));
        let asking = asking.buffer_unordered(REQUESTS_AT_ONCE).try_collect();
        match timeout(PATIENCE, asking).await {
            Ok(Ok(())) => return,
            Ok(Err(error)) => tracing::warn!(firm, %error, "cannot recall a partner's remittances"),
            Err(_) => tracing::warn!(firm, "a partner is too slow to recall its remittances"),
        }
        let until = Instant::now() + REST_FACTOR * began.elapsed();
        self.rests.lock().insert(firm.into(), until);
    }

    /// A reply has only as many as fit, so it asks until one brings nothing new.
    async fn ask_about(&self, firm: &str, part: &[Unannounced]) -> Result<(), ApiError> {
        let mut open = Vec::from_iter(part);
        while !open.is_empty() {
            let (sought, before) = (open.iter().map(|it| it.sought).collect(), open.len());
            for accepted in self.partners.recall(firm, sought).await? {
                let reference = accepted.terms.reference(firm);
                // Anyone can copy a reference onto another payment.
                for paid in Vec::from_iter(open.extract_if(.., |it| it.reference == reference)) {
                    (self.books.announce_again(paid, firm, accepted.clone())).await?;
                }
            }
            if open.len() == before {
                break;
            }
        }
        Ok(())
    }
}
