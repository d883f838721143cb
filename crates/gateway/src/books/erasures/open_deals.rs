//! Remittances that were under way at an erasure. Restored books may lack their details then, and would fetch those from the
//! partner once the remittance has settled.

use std::collections::HashMap;

use serde_json::json;
use trellis_books::rows::Transfer;
use trellis_books::{Table, Text};

use super::deleting::note_unless_kept;
use crate::database::{Result, Session};

/// The erasures are all of the ledger that closed at `close_time_ms`.
pub async fn follow_deals(
    session: &mut Session,
    transfers: &Table<Transfer>,
    erased: &[(Text, u64)],
    close_time_ms: u64,
) -> Result<()> {
    let were_open = transfers
        .changes()
        .filter_map(|it| it.before?.open.as_ref());
    let deals = Vec::from_iter(were_open.map(|it| &it.deal));
    if let Some(oldest_ms) = deals.iter().map(|it| it.decided_ms).min() {
        let sql = "SELECT customer, close_time_ms FROM erasure_times WHERE close_time_ms > $1";
        let since = vec![oldest_ms.min(close_time_ms).into()];
        let times = HashMap::<String, i64>::from_iter(session.query(sql, since).await?);
        let mut hashes = Vec::new();
        for deal in deals {
            let payer = deal.order.iter().map(|it| (&it.payer, it.details));
            for (customer, details) in
                payer.chain(deal.credit.iter().map(|it| (&it.customer, it.details)))
            {
                let erased_ms = times
                    .get(customer.key().as_str())
                    .map(|it| it.unsigned_abs());
                hashes.extend(details.filter(|_| erased_ms > Some(deal.decided_ms)));
            }
        }
        note_unless_kept(session, hashes).await?;
    }
    let rows = erased
        .iter()
        .map(|it| json!({ "customer": it.0, "close_time_ms": close_time_ms }));
    let sql =
        "INSERT INTO erasure_times SELECT DISTINCT customer, close_time_ms FROM given WHERE true
        ON CONFLICT (customer) DO UPDATE SET close_time_ms = excluded.close_time_ms";
    session
        .execute_given("erasure_times", &Vec::from_iter(rows), sql)
        .await
}
