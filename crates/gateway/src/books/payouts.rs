//! Payouts in the database: their tables, their lists, and the leases by which twins share the work.

use std::collections::{HashMap, HashSet};

use serde_json::json;
use trellis_books::records::Answer;
use trellis_books::rows::{Answered, Payout, PayoutPart, PayoutStatus};
use trellis_books::{Id, Party, Text};

use super::Books;
use super::former::NOT_REBUILDING;
use super::paging::{Conditions, end_page};
use super::tables::{Stored, decode, find};
use crate::clock::now_ms;
use crate::database::{Columns, Database, Result};
use crate::error::Reply;
use crate::model::{self, PayoutCounts, PayoutDelay, PayoutPage, name_of};

/// A lease that has not been renewed for this long is free.
const LEASE_MS: u64 = 3_000;
/// How long a payout with a delay keeps its place, if others wait for one.
const TURN_MS: u64 = 30_000;

impl Stored for Payout {
    const TABLE: &str = "posted_payouts";
    const CHANGING: &[&str] = &["status", "is_busy"];

    fn columns(&self, row: &mut Columns) {
        row.text("customer", &self.order.payer.customer)
            .optional_text("account", self.order.payer.account())
            .integer("created_ms", self.created_ms)
            .text("status", name_of(model::PayoutStatus::from(self.status())))
            .integer(
                "is_busy",
                self.is_busy() || self.is_cancelled && self.counts.held > 0,
            );
    }
}

impl Stored for PayoutPart {
    const TABLE: &str = "posted_payout_parts";
}

#[derive(sqlx::FromRow)]
struct Listed {
    id: String,
    body: String,
    created_ms: i64,
}

impl Books {
    /// All that follows from the ledger.
    pub fn show_payout(&self, payout: &Payout) -> model::Payout {
        let (order, counts, assets) = (&payout.order, payout.counts, self.assets());
        let (waiting, held, cancelled) = match payout.status() {
            PayoutStatus::Cancelled => (0, 0, payout.waiting() + counts.held),
            _ => (payout.waiting(), counts.held, 0),
        };
        model::Payout {
            id: format!("po_{}", payout.id()),
            idempotency_key: order.key.text.to_string(),
            status: payout.status().into(),
            version: payout.version,
            from: order.payer.customer.to_string(),
            account: order.payer.account().map(ToString::to_string),
            amount: assets.format(order.total.asset, order.total.amount),
            paid_amount: assets.format(order.total.asset, payout.paid),
            asset: assets.code(order.total.asset),
            rows: PayoutCounts {
                total: order.rows,
                waiting,
                held,
                pending: counts.pending,
                paid: counts.paid,
                failed: counts.failed,
                cancelled,
            },
            ordered_by: order.key.token.to_string(),
            approved_by: payout.approved_by.as_ref().map(ToString::to_string),
            needs_approval: order.needs_approval,
            pause_cause: payout.pause.map(Into::into),
            created_ms: payout.created_ms,
            delays: Vec::new(),
            details_lost: false,
            details_erased: false,
        }
    }

    /// The same, with whether this database has their rows. It waits for no save, since rows are written ahead of their record.
    pub async fn show_payouts(&self, payouts: &[Payout]) -> Result<Vec<model::Payout>> {
        let mut session = self.database.as_saved().read().await?;
        let (assets, hashes): (_, Vec<_>) = payouts
            .iter()
            .map(|it| (it.order.total.asset, it.order.details))
            .unzip();
        self.load_names(&mut session, assets).await?;
        let kept = self.details_of(&mut session, hashes).await?;
        let show = |it: &Payout| model::Payout {
            details_lost: kept.get(it.order.details).shown().is_none(),
            details_erased: kept.get(it.order.details).is_erased(),
            ..self.show_payout(it)
        };
        Ok(payouts.iter().map(show).collect())
    }

    /// The id of any that the party has with that status. Those of a pool's accounts are not the pool's.
    pub async fn first_payout(
        &self,
        payer: &Party,
        status: model::PayoutStatus,
    ) -> Result<Option<String>> {
        let sql = "SELECT id FROM posted_payouts WHERE customer = $1 AND COALESCE(account, '') = $2 AND status = $3 LIMIT 1";
        let (account, status) = (payer.account().map_or("", Text::as_str), name_of(status));
        let params = [payer.customer.as_str(), account, &status].map(Into::into);
        let found = self
            .database
            .read()
            .await?
            .first(sql, params.into())
            .await?;
        Ok(found.map(|(id,): (String,)| format!("po_{id}")))
    }

    pub async fn payouts(
        &self,
        customer: Option<&str>,
        status: Option<model::PayoutStatus>,
        cursor: Option<&str>,
        limit: usize,
    ) -> Reply<PayoutPage> {
        let mut conditions = Conditions::default();
        if let Some(customer) = customer {
            conditions.add("customer = ?", customer);
        }
        if let Some(status) = status {
            conditions.add("status = ?", name_of(status).as_str());
        }
        let (sql, params) = conditions.page((Payout::TABLE, "created_ms"), cursor, limit)?;
        let mut listed: Vec<Listed> = self.database.read().await?.query(&sql, params).await?;
        let next = end_page(&mut listed, limit, |it| {
            (it.created_ms.unsigned_abs(), &it.id)
        });
        let found = listed.iter().map(|it| decode(&it.body));
        let found = found.collect::<Result<Vec<_>>>()?;
        Ok(PayoutPage {
            payouts: self.show_payouts(&found).await?,
            next,
        })
    }

    /// Those that exist, each with the message of a refusal if that is at hand. It shares no connection with payments.
    pub async fn answers_with_messages(
        &self,
        ids: Vec<Id>,
    ) -> Result<HashMap<Id, (Answer, Option<String>)>> {
        let mut session = self.database.read().await?;
        let answers: Vec<Answered> = find(&mut session, &ids).await?;
        let refusals = answers
            .iter()
            .filter(|it| matches!(it.answer, Answer::Refused(_)));
        let hashes = refusals.filter_map(|it| it.answer.details()).collect();
        let messages = self.details_of(&mut session, hashes).await?;
        let with_message = |Answered { id, answer, .. }| {
            let message = answer.details().and_then(|it| messages.get(it).shown());
            (id, (answer, message))
        };
        Ok(answers.into_iter().map(with_message).collect())
    }

    /// Those that a gateway has work to do for. The oldest with no delay come first, and then those that have waited longest for a turn.
    /// It waits for no save, so it finds a payout that has just been ordered only among the `unsaved`.
    pub async fn busy_payouts(&self, unsaved: Vec<Id>, most: u64) -> Reply<Vec<Payout>> {
        let sql = &format!(
            "SELECT body FROM posted_payouts LEFT JOIN payout_leases AS delayed ON delayed.id = posted_payouts.id AND delays <> '[]'
             WHERE is_busy = 1 AND status <> 'cancelled' AND {NOT_REBUILDING} ORDER BY COALESCE(renewed_ms / {TURN_MS}, 0), renewed_ms DESC, created_ms LIMIT $1"
        );
        let saved = payouts_by(&self.database.as_saved(), sql, most).await?;
        let mut ids = Vec::from_iter(saved.iter().map(Payout::id));
        for id in unsaved {
            if ids.len() < most as usize && !ids.contains(&id) {
                ids.push(id);
            }
        }
        let found = self.look(move |rows| {
            let found = ids
                .iter()
                .filter_map(|id| rows.tables.payouts.get(id).cloned());
            Vec::from_iter(
                found.filter(|it| it.is_busy() && it.status() != PayoutStatus::Cancelled),
            )
        });
        found.await
    }

    /// Those that were cancelled while rows waited for reviews, which are still open.
    pub async fn cancelled_with_reviews(&self, most: u64) -> Result<Vec<Payout>> {
        let sql = format!(
            "SELECT body FROM posted_payouts WHERE is_busy = 1 AND status || '' = 'cancelled' AND {NOT_REBUILDING} ORDER BY created_ms DESC LIMIT $1"
        );
        payouts_by(&self.database, &sql, most).await
    }

    /// Takes or renews the leases of those `wanted` that no other gateway holds, and returns their ids.
    pub async fn lease_payouts(
        &self,
        holder: Id,
        mut wanted: Vec<(Id, Vec<PayoutDelay>)>,
    ) -> Result<HashSet<Id>> {
        // Twins that write the same rows in two orders would wait for each other.
        wanted.sort_by_key(|(id, _)| *id);
        let row = |(id, delays): &(Id, _)| json!({ "id": id, "holder": holder, "renewed_ms": now_ms(), "delays": json!(delays).to_string() });
        let sql = format!(
            "INSERT INTO payout_leases SELECT id, holder, renewed_ms, delays FROM given WHERE true
             ON CONFLICT (id) DO UPDATE SET holder = excluded.holder, renewed_ms = excluded.renewed_ms, delays = excluded.delays
             WHERE payout_leases.holder = excluded.holder OR abs(payout_leases.renewed_ms - excluded.renewed_ms) > {LEASE_MS}
             RETURNING id"
        );
        let (mut session, rows) = (
            self.database.write().await?,
            Vec::from_iter(wanted.iter().map(row)),
        );
        let held: Vec<(String,)> = session
            .query_given("payout_leases", &rows, &sql, vec![])
            .await?;
        Ok(held
            .iter()
            .filter_map(|(id,)| hex::FromHex::from_hex(id).ok().map(Id))
            .collect())
    }

    /// As the holder of its lease last saw them.
    pub async fn payout_delays(&self, id: Id) -> Result<Vec<PayoutDelay>> {
        let (sql, id) = (
            "SELECT delays FROM payout_leases WHERE id = $1",
            id.to_string(),
        );
        let found: Option<(String,)> = self
            .database
            .as_saved()
            .read()
            .await?
            .first(sql, vec![id.as_str().into()])
            .await?;
        Ok(found
            .and_then(|(it,)| serde_json::from_str(&it).ok())
            .unwrap_or_default())
    }
}

async fn payouts_by(database: &Database, sql: &str, most: u64) -> Result<Vec<Payout>> {
    let bodies: Vec<(String,)> = database.read().await?.query(sql, vec![most.into()]).await?;
    bodies.iter().map(|(body,)| decode(body)).collect()
}
