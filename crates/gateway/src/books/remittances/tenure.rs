//! Whether a phone number has changed hands while an order waited for approval.
//!
//! No partner may hear of an order before it is allowed, so its payee cannot be looked up when it is held. The sender's firm
//! therefore says since when it has waited, and the payee's firm knows since when the payee has had its number and its name.

use serde::Deserialize;
use trellis_books::Text;
use trellis_books::records::{Answer, Key, Profile, Reason, Review, ReviewState, RowKey};
use trellis_books::rows::Events;
use trellis_ledger::Hash;

use crate::books::Books;
use crate::books::tables::decode;
use crate::database::tallies::FIRST_VERSION;
use crate::error::{ApiError, Reply};
use crate::typed::{has_phone, is_phone};

/// Every phone number has this many, however its beginning is written.
const LAST_DIGITS: usize = 7;

/// A part of a contact's details. Those of earlier releases lack it.
#[derive(Deserialize)]
struct Tenure {
    since_ms: Option<u64>,
}

impl Books {
    /// `None` unless the order has had a review, or its payout an approver. A row that is retried after nobody had its number
    /// is meant for whoever has got that since.
    pub async fn held_since_ms(&self, key: &Key) -> Reply<Option<u64>> {
        let (review, row) = (Review::id_of_order(key.id), key.payout_row());
        let keys = self.keys().clone();
        let found = self.look(move |rows| {
            let reviewed_ms = rows.tables.reviews.get(&review).map(|it| it.opened_ms);
            let Some(row) = row else { return reviewed_ms };
            let found_nobody = (1..row.attempt).filter(|&attempt| {
                let id = keys.id_of_key(&RowKey { attempt, ..row }.to_string());
                let answer = rows.tables.answers.get(&id).map(|it| &it.answer);
                matches!(answer, Some(Answer::Refused(it)) if it.reason == Reason::UnknownPayee)
            });
            let found_nobody = found_nobody.count() > 0;
            let payout = rows.tables.payouts.get(&row.payout);
            let approved = payout.filter(|it| it.approved_by.is_some() && !found_nobody);
            approved.map(|it| it.created_ms).or(reviewed_ms)
        });
        found.await
    }

    /// For a payment within the firm. Its review has its payee's id, which tells nothing if that id is made of the `phone` number,
    /// and so goes to the number's next owner too.
    pub async fn has_new_owner(&self, key: &Key, payee: &Text, phone: &str) -> Reply<bool> {
        if !is_phone(phone) || !has_phone(payee.as_str(), &phone[phone.len() - LAST_DIGITS..]) {
            return Ok(false);
        }
        let (review, payee) = (Review::id_of_order(key.id), payee.clone());
        let found = self.look(move |rows| {
            let review =
                (rows.tables.reviews.get(&review)).filter(|it| it.state == ReviewState::Allowed)?;
            Some((
                review.opened_ms,
                rows.tables.customers.get(&payee)?.profile.clone(),
            ))
        });
        Ok(match found.await? {
            Some((held_ms, profile)) => self.contact_since_ms(&profile).await? > held_ms,
            None => false,
        })
    }

    /// When the customer last got another number or name.
    pub async fn contact_since_ms(&self, profile: &Profile) -> Reply<u64> {
        let Some(hash) = profile.details else {
            return Ok(0);
        };
        let tenure = self.details(hash).await?.parse::<Tenure>().shown();
        match tenure.ok_or_else(ApiError::phone_in_doubt)?.since_ms {
            Some(since_ms) => Ok(since_ms),
            None => self.written_by_ms(hash).await,
        }
    }

    /// The latest time at which an earlier release can have written those `details`. Their row has a ledger, and the books know
    /// when the next one with an event closed, and when they were upgraded. Those of a base count as old.
    async fn written_by_ms(&self, details: Hash) -> Reply<u64> {
        let base = self.base().await?.map_or(0, |it| it.ledger);
        let mut session = self.database.as_saved().read().await?;
        let seconds = session.either(
            "CAST(floor(extract(epoch FROM installed_on)) AS BIGINT)",
            "unixepoch(installed_on)",
        );
        let sql = format!(
            "SELECT (SELECT 1000 * {seconds} FROM _sqlx_migrations WHERE version = {FIRST_VERSION}),
                (SELECT body FROM posted_events AS next WHERE next.ledger > kept.ledger ORDER BY next.ledger LIMIT 1)
            FROM personal_details AS kept WHERE id = $1 AND ledger > $2"
        );
        let params = vec![details.to_string().as_str().into(), base.into()];
        let Some::<(i64, Option<String>)>((upgraded_ms, next)) =
            session.first(&sql, params).await?
        else {
            return Ok(0);
        };
        let next = next.as_deref().map(decode::<Events>).transpose()?;
        Ok(next
            .map_or(u64::MAX, |it| it.close_time_ms)
            .min(upgraded_ms.unsigned_abs()))
    }
}
