//! The record of whom partners have asked about.
//!
//! A partner must learn a payee's name and address in order to pay, and could as well ask about every phone number in
//! the country. What tells the two apart is whether a payment follows. So each new payee is recorded before the partner
//! is answered, and only so many may stay unpaid.

use super::Books;
use super::rows::AnnouncementRow;
use crate::database::{Result, Session};

const DAY_MS: u64 = 86_400_000;

impl Books {
    /// Records that `firm` asked about `payee`, which is `customer` or nobody. Returns false instead if that is a new
    /// payee, and the firm has asked about `most_unpaid` in the last day that it has not paid. Requests that are being
    /// answered at the same moment can each take the last place.
    pub async fn record_inquiry(
        &self,
        firm: &str,
        payee: &str,
        customer: Option<&str>,
        most_unpaid: u32,
        now_ms: u64,
    ) -> Result<bool> {
        let mut session = self.database.read().await?;
        let whom = || {
            vec![
                firm.into(),
                payee.into(),
                customer.unwrap_or_default().into(),
            ]
        };
        let known = "SELECT 1 FROM inquiries WHERE firm = $1 AND payee = $2 AND COALESCE(customer, '') = $3";
        if session.first::<()>(known, whom()).await?.is_some() {
            return Ok(true);
        }
        let unpaid =
            "SELECT COUNT(*) FROM inquiries WHERE firm = $1 AND paid = 0 AND asked_ms > $2";
        let since_ms = now_ms.saturating_sub(DAY_MS);
        let (unpaid,): (i64,) = session
            .one(unpaid, vec![firm.into(), since_ms.into()])
            .await?;
        if unpaid >= most_unpaid.into() {
            return Ok(false);
        }
        drop(session);
        let record =
            "INSERT INTO inquiries VALUES ($1, $2, NULLIF($3, ''), $4, 0) ON CONFLICT DO NOTHING";
        let mut params = whom();
        params.push(now_ms.into());
        self.database.write().await?.execute(record, params).await?;
        Ok(true)
    }
}

pub(super) async fn mark_paid(session: &mut Session, paid: &[&AnnouncementRow]) -> Result<()> {
    let whom =
        |row: &&AnnouncementRow| serde_json::json!({ "firm": row.firm, "customer": row.customer });
    let sql = "UPDATE inquiries SET paid = 1 FROM given
        WHERE inquiries.customer = given.customer AND inquiries.firm = given.firm AND inquiries.paid = 0";
    session
        .execute_given("inquiries", &Vec::from_iter(paid.iter().map(whom)), sql)
        .await
}
