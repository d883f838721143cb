//! Bulk deposits, which wait so that they hold up nothing else.
//!
//! Anyone can give customers 255 outputs in one payment, and each is a row to write before the next ledger can be posted.
//! So a posting takes only a few outputs of such payments. It sets the others aside, as one row for each payment, and
//! they are credited in short transactions of their own. Of a flood those rows have only the ids: see `books::bulk`.
//!
//! Only a payment that no customer signed can wait. It spends nothing that the books have, so no ledger depends on it
//! unless someone else with the seed spends one of its outputs. Then it is credited first.

use std::collections::{BTreeSet, HashSet};

use serde::Serialize;
use trellis_ledger::{Hash, Payment, PublicKey};

use super::{Applied, Posting, customers_outputs, holders_of};
use crate::books::rows::OutputRow;
use crate::books::{Books, lock_for_posting};
use crate::database::{Cell, DatabaseError, Result, Session};

/// How many outputs of bulk deposits one transaction takes, give or take a payment.
const BULK_OUTPUTS: usize = 500;
/// How much of the payments that it sets aside one posting writes out. It is enough for a payroll of 2,000.
const WRITTEN_BYTES: usize = 96 << 10;

#[derive(Serialize, sqlx::FromRow)]
struct DeferredRow {
    #[sqlx(try_from = "Cell")]
    id: Hash,
    /// In base64, or empty.
    payment: String,
    #[sqlx(try_from = "Cell")]
    first_output: u64,
    #[sqlx(try_from = "Cell")]
    end_output: u64,
    #[sqlx(try_from = "Cell")]
    ledger: u64,
    #[sqlx(try_from = "Cell")]
    place: u64,
    #[sqlx(try_from = "Cell")]
    close_time_ms: u64,
    /// Whom it paid, and under which seed, when its ledger was posted, in JSON. A customer who is imported later may have spent its own
    /// by then, so that is left to a rescan. Version 0.1.0 wrote one item for each output, and null for a stranger's.
    customers: String,
}

impl Books {
    /// Credits the deposits that wait, from ledgers up to `ledger`.
    pub async fn credit_deferred(&self, ledger: u64) -> Result<()> {
        loop {
            let mut reader = self.database.read().await?;
            let oldest = oldest_ledger(&mut reader).await?;
            let sql = "SELECT COALESCE((SELECT MIN(first_output) FROM deferred), output_count) FROM progress";
            let (next,): (i64,) = reader.one(sql, vec![]).await?;
            self.bulk.forget_before(next.unsigned_abs());
            if oldest.is_none_or(|oldest| oldest > ledger) {
                return Ok(());
            }
            let end = next.unsigned_abs() + BULK_OUTPUTS as u64;
            let sql = "SELECT * FROM deferred WHERE first_output < $1 AND payment = ''";
            let unwritten: Vec<DeferredRow> = reader.query(sql, vec![end.into()]).await?;
            drop(reader);
            // So that no node is waited for under the lock.
            for row in &unwritten {
                self.payment_of(row).await?;
            }
            let mut session = self.database.transaction().await?;
            lock_for_posting(&mut session).await?;
            let sql = "DELETE FROM deferred WHERE first_output < $1 RETURNING *";
            let rows = session.query(sql, vec![end.into()]).await?;
            self.credit(&mut session, rows).await?;
            session.commit().await?;
        }
    }

    /// Takes the bulk deposits that must wait out of `payments`, and their outputs out of `created`. Both are in order.
    pub(super) async fn defer(
        &self,
        session: &mut Session,
        payments: &mut Vec<&Applied>,
        created: &mut Vec<OutputRow>,
    ) -> Result<()> {
        let rows_of = |applied: &Applied| {
            let place = |number| created.partition_point(|row| row.number < number);
            &created[place(applied.first_output)..place(applied.outputs().end)]
        };
        // Most of the books' own payments show that they are by their change, which saves looking up their signers.
        let may_be_bulk = |applied: &&Applied| {
            let payment = applied.payment.view();
            let has_change = || {
                let is_customers = |number| rows_of(applied).iter().any(|row| row.number == number);
                let mut outputs = applied.outputs().zip(payment.outputs());
                outputs.any(|(number, it)| payment.lists_signer(&it.owner) && is_customers(number))
            };
            rows_of(applied).len() > 1 && !has_change()
        };
        let mut bulk = Vec::from_iter(payments.iter().copied().filter(may_be_bulk));
        let mut taken = 0;
        bulk.retain(|applied| {
            taken += rows_of(applied).len();
            taken > BULK_OUTPUTS
        });
        if bulk.is_empty() && oldest_ledger(session).await?.is_none() {
            return Ok(());
        }

        let signers = payments.iter().flat_map(|it| it.payment.view().signers());
        let customers = holders_of(session, signers.collect()).await?;
        let is_customer = |key: &PublicKey| customers.contains_key(key);
        bulk.retain(|it| !it.payment.view().signers().any(|key| is_customer(&key)));
        let mut bytes = 0;
        let to_row = |applied: &&Applied| {
            bytes += applied.payment.bytes().len();
            let mut payment = String::new();
            if bytes <= WRITTEN_BYTES {
                payment = applied.payment.to_base64();
            } else {
                self.bulk
                    .keep(applied.first_output, applied.payment.clone());
            }
            let paid = rows_of(applied).iter().map(|row| (&row.customer, row.seed));
            DeferredRow {
                id: applied.id,
                payment,
                first_output: applied.first_output,
                end_output: applied.outputs().end,
                ledger: applied.ledger,
                place: applied.place,
                close_time_ms: applied.close_time_ms,
                customers: serde_json::json!(BTreeSet::from_iter(paid)).to_string(),
            }
        };
        let rows = Vec::from_iter(bulk.iter().map(to_row));
        session.insert("deferred", &rows).await?;
        let ids = HashSet::<_>::from_iter(bulk.iter().map(|applied| applied.id));
        payments.retain(|applied| !ids.contains(&applied.id));
        *created = payments
            .iter()
            .flat_map(|it| rows_of(it))
            .cloned()
            .collect();

        let spent = payments.iter().flat_map(|applied| {
            let payment = applied.payment.view();
            let signers = payment.signers().filter(is_customer);
            signers.flat_map(move |signer| payment.inputs_of(signer))
        });
        let needed = take_those_that_made(session, spent.collect()).await?;
        self.credit(session, needed).await
    }

    async fn credit(&self, session: &mut Session, rows: Vec<DeferredRow>) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let (mut payments, mut created) = (Vec::new(), Vec::new());
        for row in &rows {
            payments.push(Applied {
                id: row.id,
                payment: self.payment_of(row).await?,
                first_output: row.first_output,
                ledger: row.ledger,
                place: row.place,
                close_time_ms: row.close_time_ms,
            });
        }
        let outputs = customers_outputs(session, &Vec::from_iter(&payments)).await?;
        for (row, applied) in rows.iter().zip(&payments) {
            let paid: Vec<Option<(String, u32)>> = serde_json::from_str(&row.customers)?;
            let paid = BTreeSet::from_iter(paid.iter().flatten().map(|(id, seed)| (id, *seed)));
            let is_paid = |output: &&OutputRow| {
                applied.outputs().contains(&output.number)
                    && paid.contains(&(&output.customer, output.seed))
            };
            let found = Vec::from_iter(outputs.iter().filter(is_paid));
            if BTreeSet::from_iter(found.iter().map(|it| (&it.customer, it.seed))) != paid {
                let what = format!("the deposit {} waits for an unknown address", row.id);
                return Err(DatabaseError::Unexpected(what));
            }
            created.extend(found.into_iter().cloned());
        }
        self.load_names(session, created.iter().map(|row| row.asset).collect())
            .await?;
        session.insert("outputs", &created).await?;
        let mut posting = Posting::new(self, session, created, Vec::new()).await?;
        for applied in &payments {
            posting.enter(applied, Vec::new());
        }
        posting.write_entries(session).await
    }

    async fn payment_of(&self, row: &DeferredRow) -> Result<Payment> {
        if row.payment.is_empty() {
            let found = self
                .bulk
                .find(&self.network, row.id, row.ledger, row.first_output);
            return found.await;
        }
        let read = Payment::from_base64(&row.payment);
        read.map_err(|error| DatabaseError::Unexpected(error.to_string()))
    }
}

async fn oldest_ledger(session: &mut Session) -> Result<Option<u64>> {
    let sql = "SELECT ledger FROM deferred ORDER BY first_output LIMIT 1";
    let oldest: Option<(i64,)> = session.first(sql, vec![]).await?;
    Ok(oldest.map(|(ledger,)| ledger.unsigned_abs()))
}

async fn take_those_that_made(
    session: &mut Session,
    outputs: Vec<u64>,
) -> Result<Vec<DeferredRow>> {
    let given = outputs
        .iter()
        .map(|number| serde_json::json!({ "number": number }));
    let makers =
        "SELECT (SELECT CASE WHEN given.number < end_output THEN first_output END FROM deferred
        WHERE first_output <= given.number ORDER BY first_output DESC LIMIT 1) FROM given";
    let among = session.either(
        format!("= ANY (ARRAY ({makers}))"),
        format!("IN ({makers})"),
    );
    let sql = format!("DELETE FROM deferred WHERE first_output {among} RETURNING *");
    session
        .query_given("outputs", &Vec::from_iter(given), &sql, vec![])
        .await
}
