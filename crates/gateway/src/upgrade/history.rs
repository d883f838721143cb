//! What only the database keeps: personal details, entries, webhooks, the audit log, and whom partners have asked about.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use trellis_books::DAY_MS;
use trellis_books::records::Carried;
use trellis_ledger::AssetId;

use super::events::Told;
use super::export::Export;
use super::rows::all;
use super::tail::Tail;
use crate::books::tables::ROWS_IN_A_STATEMENT;
use crate::database::{Cell, Key, Result, Session};

const KEEP: &str = "ON CONFLICT DO NOTHING";
const ENTRIES: &str = "INSERT INTO posted_entries
    (customer, ledger, place, close_time_ms, asset, amount, kind, ledger_payment, payment, counterparty, firm, reference, review)
    SELECT customer, ledger, place, close_time_ms, asset, amount, kind, ledger_payment, substr(payment, 5), counterparty, firm, reference, review
    FROM old_entries WHERE ledger <= $1";
/// Its payment's details have the payee, where an erasure finds it.
const PAYEES: &str = "UPDATE posted_entries SET counterparty = NULL, details = kept.details FROM old_payees AS kept WHERE posted_entries.payment = kept.payment";
const COPIES: [&str; 4] = [
    "INSERT INTO audit (sequence, time_ms, actor, action, detail, hash) SELECT sequence, time_ms, actor, action, detail, hash FROM old_audit",
    "INSERT INTO inquiries (firm, payee, customer, asked_ms, paid) SELECT firm, payee, customer, asked_ms, paid FROM old_inquiries",
    // An event that books in doubt had kept back was due at the end of time.
    "INSERT INTO webhooks (id, body, attempts, due_ms) SELECT id, body, 0, 0 FROM old_events",
    "INSERT INTO webhooks (id, body, attempts, taken_ms) SELECT id, body, 0, taken_ms FROM old_taken_events WHERE true
        ON CONFLICT (id) DO UPDATE SET taken_ms = excluded.taken_ms",
];

/// Up to the base's `ledger`. Posting makes all that comes after.
pub async fn convert(session: &mut Session, tail: &Tail<'_>, ledger: u64) -> Result<()> {
    session.execute(ENTRIES, vec![ledger.into()]).await?;
    for (payment, customer) in &tail.misread.false_spends {
        let sql = "DELETE FROM posted_entries WHERE customer = $1 AND ledger_payment = $2";
        let params = vec![
            customer.as_str().into(),
            payment.to_string().as_str().into(),
        ];
        session.execute(sql, params).await?;
    }
    for sql in COPIES {
        session.execute(sql, vec![]).await?;
    }
    complete_webhooks(session).await?;
    let export = Export::read(session, tail).await?;
    insert(session, "personal_details", &export.details).await?;
    insert(session, "posted_entries", &tail.added.entries).await?;
    insert(session, "webhooks", &tail.added.events).await?;
    let webhook = Key {
        table: "webhooks",
        column: "id",
    };
    session
        .delete(webhook, Vec::from_iter(&export.losses.void))
        .await?;
    hide_payees(session, &export).await?;
    add_up_days(session).await
}

async fn insert(session: &mut Session, table: &str, rows: &[impl serde::Serialize]) -> Result<()> {
    for part in rows.chunks(ROWS_IN_A_STATEMENT) {
        session.upsert(table, part, KEEP).await?;
    }
    Ok(())
}

async fn hide_payees(session: &mut Session, export: &Export<'_>) -> Result<()> {
    let rows = export.items.iter().filter_map(|item| match item {
        Carried::Answer(id, answer) => Some(json!({ "payment": id, "details": answer.details()? })),
        _ => None,
    });
    let rows = Vec::from_iter(rows);
    session
        .execute(
            "CREATE TABLE old_payees (payment TEXT PRIMARY KEY, details TEXT)",
            vec![],
        )
        .await?;
    insert(session, "old_payees", &rows).await?;
    session.execute(PAYEES, vec![]).await?;
    session.execute("DROP TABLE old_payees", vec![]).await
}

/// The old program added a remittance's details to its webhooks only as it sent them.
async fn complete_webhooks(session: &mut Session) -> Result<()> {
    let sql = r#"SELECT id, body FROM webhooks WHERE id > $1 AND body LIKE '%"kind":"re%' AND body LIKE '%"details":{}%' ORDER BY id LIMIT 1000"#;
    let (by_reference, mut after) = (
        Key {
            table: "old_particulars",
            column: "reference",
        },
        String::new(),
    );
    loop {
        let mut bodies = Vec::new();
        for (id, body) in session
            .query::<(String, String)>(sql, vec![after.as_str().into()])
            .await?
        {
            bodies.push((id, serde_json::from_str::<Value>(&body)?));
        }
        let Some((last, _)) = bodies.last() else {
            return Ok(());
        };
        after = last.clone();
        let entries = Vec::from_iter(bodies.iter_mut().filter_map(|(_, body)| bare_entry(body)));
        let references = Vec::from_iter(entries.iter().map(|it| it["reference"].clone()));
        let found: Vec<(String, String)> = session.select(by_reference, references).await?;
        let found = BTreeMap::from_iter(found);
        for entry in entries {
            let told =
                Told::read(entry["reference"].as_str().and_then(|it| found.get(it))).particulars;
            entry["details"] = json!(told.details);
            if let Some(parties) = told.ivms101 {
                entry["ivms101"] = json!(parties);
            }
        }
        let rows = Vec::from_iter(
            bodies
                .iter()
                .map(|(id, body)| json!({ "id": id, "body": body.to_string() })),
        );
        session
            .execute_given(
                "webhooks",
                &rows,
                "UPDATE webhooks SET body = given.body FROM given WHERE webhooks.id = given.id",
            )
            .await?;
    }
}

fn bare_entry(event: &mut Value) -> Option<&mut Value> {
    let is_credit = event["type"].as_str()?.ends_with(".received");
    let entry = event.pointer_mut(if is_credit {
        "/data"
    } else {
        "/data/proposal/subject"
    })?;
    let was_announced = matches!(
        entry["kind"].as_str()?,
        "remittance_received" | "refund_received"
    );
    (was_announced && entry["ivms101"].is_null()).then_some(entry)
}

async fn add_up_days(session: &mut Session) -> Result<()> {
    #[derive(sqlx::FromRow)]
    struct Net {
        day: i64,
        #[sqlx(try_from = "Cell")]
        asset: AssetId,
        #[sqlx(try_from = "Cell")]
        net: i128,
    }
    let sql = format!(
        "SELECT close_time_ms / {DAY_MS} AS day, asset, {} AS net FROM posted_entries GROUP BY 1, 2 ORDER BY 1",
        session.sum("true")
    );
    let (mut totals, mut rows) = (BTreeMap::<AssetId, i128>::new(), Vec::new());
    for Net { day, asset, net } in all(session, &sql).await? {
        let total = totals.entry(asset).or_default();
        rows.push(json!({ "day": day, "asset": asset, "opening": total.to_string(), "closing": (*total + net).to_string() }));
        *total += net;
    }
    insert(session, "posted_days", &rows).await
}
