//! What partners say of the remittances that they announce: the details, and who pays whom.
//!
//! A partner can announce hundreds of megabytes of that within its share, and then pay it all in one ledger. So a posting
//! neither reads nor writes any of it. The events and reviews that it makes have bare entries, which are completed here
//! whenever they leave the books. The particulars of a remittance that was paid never change, and are kept for ever.

use std::collections::HashMap;

use serde_json::{Value, json};

use super::Books;
use super::rows::{AnnouncementRow, EventRow, Particulars};
use crate::database::{Key, Result, Session};
use crate::model::{Direction, Review};

const REFERENCE: Key = Key {
    table: "particulars",
    column: "reference",
};
const FORGOTTEN_AT_ONCE: u64 = 128;
/// In the JSON of an entry that has no details. A quotation mark within a text would be escaped.
const NO_DETAILS: &str = r#""details":{}"#;

impl Books {
    /// It is committed before the sender learns where to pay, so the follower knows it before any ledger can pay it.
    pub async fn announce(&self, row: &AnnouncementRow) -> Result<()> {
        let columns = "reference, firm, payer, senders_id, refund_of, customer, asset, amount, expires_ms, ledger";
        let terms = format!(
            "INSERT INTO announcements ({columns}) SELECT {columns} FROM given WHERE true ON CONFLICT DO NOTHING"
        );
        let rest = "INSERT INTO particulars SELECT reference, $2 FROM given WHERE true ON CONFLICT DO NOTHING";
        // Both or neither are written: in one statement on PostgreSQL, and in a transaction on SQLite.
        let (mut session, sql) = if self.database.is_postgres() {
            let both = format!(", terms AS ({terms}) {rest}");
            (self.database.write().await?, both)
        } else {
            let mut session = self.database.transaction().await?;
            (session.execute_given("announcements", &[row], &terms)).await?;
            (session, rest.into())
        };
        let params = vec![row.particulars.as_str().into()];
        (session.query_given::<()>("announcements", &[row], &sql, params)).await?;
        session.commit().await
    }

    /// Deletes a few announcements that no ledger can pay any more, unless there are none. A partner can have all of its own
    /// lapse at once, so no posting does this.
    pub async fn forget_some_lapsed(&self) -> Result<bool> {
        let lapsed = "SELECT reference FROM announcements
            WHERE ledger IS NULL AND expires_ms < (SELECT close_time_ms FROM progress) ORDER BY expires_ms LIMIT $1";
        let found = (self.database.read().await?)
            .first::<()>(lapsed, vec![1_u64.into()])
            .await?;
        if found.is_some() {
            let mut session = self.database.write().await?;
            let sql = format!(
                "DELETE FROM announcements WHERE reference {} ({lapsed} {}))",
                session.either("= ANY (ARRAY", "IN (SELECT * FROM"),
                session.either("FOR UPDATE SKIP LOCKED", "")
            );
            (session.execute(&sql, vec![FORGOTTEN_AT_ONCE.into()])).await?;
        }
        Ok(found.is_some())
    }

    pub(super) async fn complete_events(&self, events: &mut [EventRow]) -> Result<()> {
        let mut parsed = Vec::new();
        for row in events
            .iter_mut()
            .filter(|row| row.body.contains(NO_DETAILS))
        {
            let mut body: Value = serde_json::from_str(&row.body)?;
            if entry_of(&mut body).is_some_and(|entry| is_bare(entry)) {
                parsed.push((row, body));
            }
        }
        let entries = parsed.iter_mut().filter_map(|(_, body)| entry_of(body));
        self.complete(entries.collect()).await?;
        for (row, body) in parsed {
            row.body = body.to_string();
        }
        Ok(())
    }

    pub(super) async fn complete_reviews(&self, reviews: &mut [Review]) -> Result<()> {
        let proposals = reviews.iter_mut().map(|review| &mut review.proposal);
        let credits = proposals.filter(|it| it.direction == Direction::In && is_bare(&it.subject));
        self.complete(credits.map(|it| &mut it.subject).collect())
            .await
    }

    /// It takes a connection of its own, so the caller must have given its own back.
    async fn complete(&self, entries: Vec<&mut Value>) -> Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let references = Vec::from_iter(entries.iter().map(|entry| reference_of(entry)));
        let found = load(&mut self.database.read().await?, references).await?;
        for entry in entries {
            let text = found.get(reference_of(entry)).map(String::as_str);
            let particulars = Particulars::decode(text);
            entry["details"] = json!(particulars.details);
            if let Some(parties) = particulars.ivms101 {
                entry["ivms101"] = json!(parties);
            }
        }
        Ok(())
    }
}

/// In JSON, by their references.
pub(super) async fn load(
    session: &mut Session,
    references: Vec<&str>,
) -> Result<HashMap<String, String>> {
    let rows: Vec<(String, String)> = session.select(REFERENCE, references).await?;
    Ok(rows.into_iter().collect())
}

/// The entry that an event tells of, if it is about a credit or a credit's review.
fn entry_of(event: &mut Value) -> Option<&mut Value> {
    if event["type"].as_str()?.ends_with(".received") {
        return event.get_mut("data");
    }
    let proposal = event.pointer_mut("/data/proposal")?;
    let is_credit = proposal["direction"] == json!(Direction::In);
    proposal.get_mut("subject").filter(|_| is_credit)
}

/// Those that version 0.1.0 wrote are complete, and so are those of events that are replayed.
fn is_bare(entry: &Value) -> bool {
    let was_announced = matches!(
        entry["kind"].as_str(),
        Some("remittance_received" | "refund_received")
    );
    was_announced && entry["details"] == json!({}) && entry["ivms101"].is_null()
}

fn reference_of(entry: &Value) -> &str {
    entry["reference"].as_str().unwrap_or_default()
}
