//! Finding the remittance that a refund returns, at either firm.

use std::collections::HashMap;

use super::Books;
use super::rows::{AnnouncementRow, PaymentRow};
use crate::database::{Key, Result, Session};
use crate::error::{ApiError, ErrorCode};
use crate::model::{PaymentKind, PaymentStatus, check_text};
use crate::money::Money;

const REFUND_SENT: Key = Key {
    table: "payments",
    column: "refund_of",
};
const REFUND_RECEIVED: Key = Key {
    table: "announcements",
    column: "refund_of",
};

/// A desk's margins and a change of price may make a refund differ this much from what the sender paid. The partner chooses
/// the desk, and may be the desk, so only the sender's firm can set a bound. What the payee got can always be returned instead.
const LEEWAY_PERCENT: u128 = 10;

type Reply<T> = std::result::Result<T, ApiError>;

impl Books {
    /// How far the refunds of those of these received remittances have come that have one.
    pub async fn refunds_sent(
        &self,
        references: Vec<&String>,
    ) -> Result<HashMap<String, PaymentStatus>> {
        let mut session = self.database.read().await?;
        let rows: Vec<PaymentRow> = session
            .query_by(
                "SELECT *",
                REFUND_SENT,
                references,
                "AND status <> 'expired'",
            )
            .await?;
        Ok(rows
            .into_iter()
            .filter_map(|row| Some((row.refund_of?, row.status)))
            .collect())
    }

    /// The remittance that a customer has received under that reference.
    pub async fn received_remittance(&self, reference: &str) -> Reply<AnnouncementRow> {
        check_text("a reference", reference)?;
        let sql = "SELECT * FROM announcements WHERE reference = $1 AND ledger IS NOT NULL AND refund_of IS NULL";
        let mut session = self.database.read().await?;
        let row: Option<AnnouncementRow> = session.first(sql, vec![reference.into()]).await?;
        let row = row.ok_or_else(|| {
            ErrorCode::NotFound.because("no remittance has been received with that reference")
        })?;
        self.load_names(&mut session, vec![row.asset]).await?;
        Ok(row)
    }

    /// The remittance `id` that was sent to `firm`, if that firm may return it with `money`. That must be what the payee
    /// got, unless a desk has changed it back.
    pub async fn returnable_remittance(
        &self,
        firm: &str,
        id: &str,
        money: Money,
    ) -> Reply<PaymentRow> {
        let is_theirs = |row: &PaymentRow| {
            row.kind == PaymentKind::Remittance && row.firm.as_deref() == Some(firm)
        };
        let declined = |why| Err(ErrorCode::Declined.because(why));
        let row = match self.payment(id).await?.filter(is_theirs) {
            Some(row) if row.status == PaymentStatus::Confirmed => row,
            Some(row) if row.status == PaymentStatus::Pending => {
                return Err(ErrorCode::TryLater.because("it has not seen that remittance paid yet"));
            }
            _ => return declined("it has no record of sending that remittance"),
        };
        let fits = if money.asset == row.received_asset {
            money.units == row.received_amount
        } else {
            let gap = u128::from(row.amount.abs_diff(money.units));
            money.asset == row.asset && 100 * gap <= LEEWAY_PERCENT * u128::from(row.amount)
        };
        if !fits {
            declined(
                "a refund is what the payee got, or that changed back into about what the sender paid",
            )
        } else if !refunded(&mut self.database.read().await?, vec![&row.id])
            .await?
            .is_empty()
        {
            declined("that remittance has been refunded")
        } else {
            Ok(row)
        }
    }
}

/// Those of this firm's `remittances` for which a refund has been received.
pub(super) async fn refunded(
    session: &mut Session,
    remittances: Vec<&String>,
) -> Result<Vec<String>> {
    let rows: Vec<(String,)> = session
        .query_by(
            "SELECT refund_of",
            REFUND_RECEIVED,
            remittances,
            "AND ledger IS NOT NULL",
        )
        .await?;
    Ok(rows.into_iter().map(|(id,)| id).collect())
}
