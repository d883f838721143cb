//! Keeping a key's decision to the books until the ledger has shown that no other copy of them has decided otherwise.
//!
//! A snapshot of the machine's memory can be taken at any instant, and nodes can hide every ledger since. So nothing that a
//! gateway checks *before* it decides a key shows that its books are the only ones. With a beacon it checks afterwards:
//!
//! 1. A new decision, a payment or a refusal, is *withheld*. The payment is not sent, and the refusal is not told.
//! 2. The beacon's next mark carries a digest of all that is withheld.
//! 3. They are released once a sealed ledger has applied that mark, if the books have met no spend that they did not make.
//!
//! Say two copies of the books each release a decision. Each has then posted every ledger up to its own mark, so the one
//! whose mark is later has met the other's, and taken it for its own. The two marks were then the same payment, with the
//! same digest, so both copies hold the same decision. The argument needs no clock, no random number and no honest node.
//!
//! What is still withheld when the books resume after a restore is *void*, since the lost books may have decided those keys
//! otherwise. They get the answer of any other key that the books have forgotten.

use serde::Serialize;
use serde_json::json;
use trellis_ledger::{Hash, encode};

use super::rows::{OutboxRow, PaymentRow, RefusalRow, free_inputs};
use super::witness::{BEACON, has_beacon};
use super::{Books, doubts, lock_for_posting};
use crate::clock::now_ms;
use crate::database::{Key, Result, Session};

pub(super) const WITHHELD_ID: Key = Key {
    table: "withheld",
    column: "id",
};

/// For a row of `outbox`.
pub(super) const IS_RELEASED: &str = "NOT EXISTS (SELECT 1 FROM withheld WHERE id = outbox.id)";
/// For a row of `withheld`.
const LACKS_A_MARK: &str =
    "COALESCE((SELECT status FROM payments WHERE id = withheld.mark), 'expired') = 'expired'";
const IS_MARKED: &str = "(SELECT status FROM payments WHERE id = withheld.mark) = 'confirmed'";

#[derive(Serialize)]
pub(super) struct WithheldRow {
    pub id: String,
    outcome: String,
}

impl WithheldRow {
    pub fn of_payment(row: &PaymentRow) -> WithheldRow {
        WithheldRow {
            id: row.id.clone(),
            outcome: format!("{} {}", row.request_hash, row.ledger_payment),
        }
    }

    pub fn of_refusal(row: &RefusalRow) -> WithheldRow {
        WithheldRow {
            id: row.id.clone(),
            outcome: format!("{} {}", row.request_hash, json!(row.code)),
        }
    }
}

/// What has become of a decision that was withheld.
#[derive(Debug, PartialEq, Eq)]
pub enum Fate {
    Withheld,
    Released,
    Void,
}

#[derive(sqlx::FromRow)]
pub struct Withholding {
    pub has_any: bool,
    /// Whether there are any whose mark has been applied.
    pub has_marked: bool,
    /// Whether there are any that no mark under way would release.
    pub needs_mark: bool,
}

impl Books {
    pub async fn withholding(&self) -> Result<Withholding> {
        let sql = format!(
            "SELECT EXISTS (SELECT 1 FROM withheld) AS has_any, EXISTS (SELECT 1 FROM withheld WHERE {IS_MARKED}) AS has_marked,
            EXISTS (SELECT 1 FROM withheld WHERE {LACKS_A_MARK}) AS needs_mark"
        );
        self.database.read().await?.one(&sql, vec![]).await
    }

    /// A key that is void is never decided again, so a decision that stands is the one that was withheld.
    pub async fn fate_of(&self, id: &str) -> Result<Fate> {
        let sql = "SELECT EXISTS (SELECT 1 FROM withheld WHERE id = $1),
            EXISTS (SELECT 1 FROM payments WHERE id = $1 AND is_void = 0) OR EXISTS (SELECT 1 FROM refusals WHERE id = $1)";
        let mut session = self.database.read().await?;
        Ok(match session.one(sql, vec![id.into()]).await? {
            (true, _) => Fate::Withheld,
            (false, true) => Fate::Released,
            (false, false) => Fate::Void,
        })
    }

    /// Releases the decisions whose marks have been applied, and returns their payments, which are now safe to send. If
    /// the beacon has no money left it releases all, as books without a beacon do at once. If its own payments hold all that
    /// it could mark with, those go without a mark, and the others wait for their change.
    pub async fn release_withheld(&self) -> Result<Vec<OutboxRow>> {
        let mut session = self.database.transaction().await?;
        self.lock_for_signing(&mut session, now_ms()).await?;
        let which = if !self.beacons_outputs_in(&mut session).await?.is_empty() {
            IS_MARKED.into()
        } else if has_beacon(&mut session).await? {
            format!(
                "{IS_MARKED} OR id IN (SELECT held_by FROM outputs WHERE customer = '{BEACON}')"
            )
        } else {
            "true".into()
        };
        let sql = format!("DELETE FROM withheld WHERE {which} RETURNING id");
        let ids: Vec<(String,)> = session.query(&sql, vec![]).await?;
        // Ledgers may be posted meanwhile, so this must be read last. Without a commit nothing is released.
        if doubts::read(&mut session).await?.are_any() {
            return Ok(Vec::new());
        }
        // They are overdue only once nodes have had time for them.
        let sent = |(id,)| json!({ "id": id, "created_ms": now_ms() });
        let sql =
            "UPDATE outbox SET created_ms = given.created_ms FROM given WHERE outbox.id = given.id
            RETURNING outbox.id, outbox.signed, outbox.quote, outbox.created_ms, outbox.expires_ms";
        let sent = Vec::from_iter(ids.into_iter().map(sent));
        let rows = session.query_given("outbox", &sent, sql, vec![]).await?;
        session.commit().await?;
        Ok(rows)
    }

    /// Stands for all the decisions that are withheld, and for the count of the others. The caller holds the lock for signing.
    pub(super) async fn digest_withheld(&self, session: &mut Session) -> Result<Hash> {
        let sql = "SELECT id, outcome FROM withheld ORDER BY id";
        let rows: Vec<(String, String)> = session.query(sql, vec![]).await?;
        let count: Option<(i64,)> = session.first("SELECT decisions FROM watch", vec![]).await?;
        Ok(self.keys.tag("decisions", &encode(&(rows, count))))
    }
}

/// The payment `mark` carries the digest of all that is withheld. Call it before any more is.
pub(super) async fn note_mark(session: &mut Session, mark: &str) -> Result<()> {
    let sql = format!("UPDATE withheld SET mark = $1 WHERE {LACKS_A_MARK}");
    session.execute(&sql, vec![mark.into()]).await
}

/// The books resume with a new key prefix, and every payment here has expired by now or been applied. The caller holds both
/// locks. The payments' rows stay, since deleting one would search all entries for its id.
pub(super) async fn make_void(session: &mut Session) -> Result<()> {
    let listed = "(SELECT id FROM withheld)";
    let sql = format!("DELETE FROM outbox WHERE id IN {listed} RETURNING *");
    let unsent: Vec<OutboxRow> = session.query(&sql, vec![]).await?;
    let output_count = lock_for_posting(session).await?.output_count;
    free_inputs(session, &unsent, output_count).await?;
    for sql in [
        format!("DELETE FROM refusals WHERE id IN {listed}"),
        format!(
            "UPDATE payments SET status = 'expired', is_void = 1 WHERE status = 'pending' AND id IN {listed}"
        ),
        format!("DELETE FROM leases WHERE id IN {listed}"),
        "DELETE FROM withheld".into(),
    ] {
        session.execute(&sql, vec![]).await?;
    }
    Ok(())
}
