//! Whether books that seem new are the first that their seed has had.
//!
//! Empty books on a new machine have no sign of the ones that they replace. But the ledger has what those signed, so the
//! beacon and the first customers are looked up there. Lost books leave most of their customers with a past, so a few are
//! enough.

use serde_json::json;
use trellis_ledger::Hash;

use super::rows::suspect_restore;
use super::{BEACON, Books};
use crate::database::Result;

const MOST_EXAMINED: u64 = 256;

impl Books {
    /// Who should be looked up next. The beacon comes first, since its address is known even without the customer.
    pub async fn unexamined(&self) -> Result<Option<String>> {
        let mut session = self.database.read().await?;
        let sql = "SELECT 1 FROM watch WHERE seem_first = 1 AND NOT EXISTS (SELECT 1 FROM alarms) AND (SELECT COUNT(*) FROM examined) < $1";
        let is_due = session.first::<()>(sql, vec![MOST_EXAMINED.into()]).await?;
        if is_due.is_none() {
            return Ok(None);
        }
        let sql = "SELECT id FROM (SELECT CAST($1 AS TEXT) AS id UNION ALL SELECT id FROM customers) AS everyone
            WHERE id NOT IN (SELECT id FROM examined) LIMIT 1";
        let row: Option<(String,)> = session.first(sql, vec![BEACON.into()]).await?;
        Ok(row.map(|(id,)| id))
    }

    pub async fn has_made(&self, customer: &str, ledger_payment: &Hash) -> Result<bool> {
        let sql = "SELECT 1 FROM payments WHERE customer = $1 AND ledger_payment = $2";
        let params = vec![customer.into(), ledger_payment.to_string().as_str().into()];
        let mut session = self.database.read().await?;
        Ok(session.first::<()>(sql, params).await?.is_some())
    }

    /// `foreign` is a payment that the customer's key has signed, and that the books did not make.
    pub async fn note_examined(&self, customer: &str, foreign: Option<Hash>) -> Result<()> {
        let mut session = self.database.transaction().await?;
        let sign = |payment| {
            format!(
                "The books are new, but the key of {customer} has signed the payment {payment}, so this seed has had others."
            )
        };
        suspect_restore(&mut session, Vec::from_iter(foreign.map(sign))).await?;
        let rows = [json!({ "id": customer })];
        (session.upsert("examined", &rows, "ON CONFLICT DO NOTHING")).await?;
        session.commit().await
    }
}
