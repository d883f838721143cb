//! The rows that wait for a review. No lane sends those.

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use trellis_books::Credential;
use trellis_books::records::RowKey;
use trellis_books::rows::{PART_ROWS, Payout, PayoutPart, PayoutStatus, RowStage};

use super::Payouts;
use super::file::Manifest;
use super::row::Sender;
use crate::config::Scope;
use crate::error::{ErrorCode, Reply};
use crate::model::ReviewDecision;

const ROWS_AT_ONCE: usize = 64;
const PAYOUTS_AT_ONCE: u64 = 1_024;
const RECHECK: Duration = Duration::from_secs(2);

impl Payouts {
    /// Ends the reviews that a cancellation has left, as when that was recorded after its request had given up.
    pub async fn end_left_reviews(self: Arc<Self>) -> Infallible {
        let (mut seen, mut revoked) = (HashSet::new(), HashSet::new());
        loop {
            tokio::time::sleep(RECHECK).await;
            let left = self
                .books
                .cancelled_with_reviews(PAYOUTS_AT_ONCE)
                .await
                .unwrap_or_default();
            // Whoever cancelled it gets a turn first.
            let before = std::mem::replace(&mut seen, left.iter().map(Payout::id).collect());
            for payout in left.iter().filter(|it| before.contains(&it.id())) {
                // A verdict needs a token's name. If this one is revoked, a person must give theirs.
                let token = Scope::Pay.held_by(&payout.order.key.token);
                if !revoked.contains(&payout.id())
                    && let Err(error) = self.end_reviews(payout, &token).await
                    && error.code != ErrorCode::TryLater
                {
                    revoked.insert(payout.id());
                }
            }
        }
    }

    /// Sends a row once more, if the review with that `id` is a row's. That puts back the request which a restore has lost.
    pub async fn remind_review(&self, id: &str) -> Reply<()> {
        let review = self.books.review_row(id).await?;
        let Some(key) = review.key().and_then(|it| it.payout_row()) else {
            return Ok(());
        };
        let (payout, (part, place)) = (self.find(key.payout).await?, PayoutPart::place_of(key.row));
        if let Some(manifest) = Manifest::load(&self.books, payout.order.details).await?
            && let Some(item) =
                (manifest.part(&self.books, part).await?).and_then(|it| it.into_iter().nth(place))
        {
            self.send(&Sender::of(&payout, &manifest.terms), key, item)
                .await;
        }
        Ok(())
    }

    /// Sends each once more, in the background. That puts back its review's request, without which nobody can judge it, in case
    /// a restore has lost that.
    pub(super) fn remind_reviews(self: &Arc<Self>, payout: &Payout) {
        if payout.counts.held > 0 && payout.status() == PayoutStatus::Running {
            let (payouts, payout) = (self.clone(), payout.clone());
            tokio::spawn(async move {
                if let Err(error) = payouts.send_held(&payout).await {
                    tracing::warn!(%error, payout = %payout.id(), "cannot send a payout's held rows again");
                }
            });
        }
    }

    async fn send_held(&self, payout: &Payout) -> Reply<()> {
        let Some(manifest) = Manifest::load(&self.books, payout.order.details).await? else {
            return Ok(());
        };
        let sender = &Sender::of(payout, &manifest.terms);
        for part in 0..payout.order.rows.div_ceil(PART_ROWS) {
            let held = self.held_in(payout, part).await?;
            if !held.is_empty()
                && let Some(items) = &manifest.part(&self.books, part).await?
            {
                let send = |key: RowKey| async move {
                    self.send(sender, key, items[PayoutPart::place_of(key.row).1].clone())
                        .await;
                };
                stream::iter(held)
                    .for_each_concurrent(ROWS_AT_ONCE, send)
                    .await;
            }
        }
        Ok(())
    }

    /// For a payout that `token` has cancelled, so that nobody is asked to judge a row that can never be paid.
    pub(super) async fn end_reviews(&self, payout: &Payout, token: &Credential) -> Reply<()> {
        let refuse = |key: RowKey| async move {
            let id = self.books.keys().payment_id(&key.to_string());
            let decision = ReviewDecision {
                allow: false,
                note: Some("Its payout was cancelled.".into()),
            };
            match self.orders.decide_review(&id, token, decision).await {
                Err(error) if error.code != ErrorCode::AlreadyDecided => Err(error),
                _ => Ok(()),
            }
        };
        for part in (0..payout.order.rows.div_ceil(PART_ROWS)).filter(|_| payout.counts.held > 0) {
            let held = stream::iter(self.held_in(payout, part).await?).map(Ok);
            held.try_for_each_concurrent(None, refuse).await?;
        }
        Ok(())
    }

    async fn held_in(&self, payout: &Payout, part: u32) -> Reply<Vec<RowKey>> {
        let payout = payout.id();
        let found = self.books.look(move |rows| {
            let held = (part * PART_ROWS + 1..=(part + 1) * PART_ROWS).filter_map(|row| {
                let it = rows.tables.payout_row(payout, row)?;
                (it.stage == RowStage::Held).then_some(RowKey {
                    payout,
                    row,
                    attempt: it.attempt,
                })
            });
            Vec::from_iter(held)
        });
        found.await
    }
}
