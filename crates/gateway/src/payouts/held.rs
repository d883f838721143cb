//! The rows that wait for a review. No lane sends those.

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use trellis_books::Credential;
use trellis_books::records::RowKey;
use trellis_books::rows::{PART_ROWS, Payout, PayoutPart, PayoutStatus, RowStage};

use super::Payouts;
use super::file::Manifest;
use super::row::Sender;
use crate::error::{ErrorCode, Reply};
use crate::model::ReviewDecision;

const ROWS_AT_ONCE: usize = 64;

impl Payouts {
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
