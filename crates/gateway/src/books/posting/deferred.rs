//! Bulk deposits, which wait so that they hold up nothing else.
//!
//! Anyone can give customers 255 outputs in one payment, and each is a row to write before the next ledger can be posted.
//! So a posting takes only a few outputs of such payments. It sets the others aside, as one row for each payment, and
//! they are credited in short transactions of their own.
//!
//! Only a payment that no customer signed can wait. It spends nothing that the books have, so no ledger depends on it
//! unless someone else with the seed spends one of its outputs. Then it is credited first.

use std::collections::HashSet;

use serde::Serialize;
use trellis_ledger::PublicKey;

use super::{Applied, Posting, holders_of};
use crate::books::rows::OutputRow;
use crate::books::{Books, lock_for_posting};
use crate::database::{Cell, Result, Session};

/// How many outputs of bulk deposits one transaction takes, give or take a payment.
const BULK_OUTPUTS: usize = 500;

#[derive(Serialize, sqlx::FromRow)]
struct DeferredRow {
    #[serde(flatten)]
    #[sqlx(flatten)]
    applied: Applied,
    #[sqlx(try_from = "Cell")]
    end_output: u64,
    /// Whose each output was, and under which seed, when its ledger was posted, in JSON. A customer who is imported later may have spent its own
    /// by then, so that is left to a rescan.
    customers: String,
}

impl Books {
    /// Credits the deposits that wait, from ledgers up to `ledger`.
    pub async fn credit_deferred(&self, ledger: u64) -> Result<()> {
        loop {
            let oldest = oldest_ledger(&mut self.database.read().await?).await?;
            if oldest.is_none_or(|oldest| oldest > ledger) {
                return Ok(());
            }
            let mut session = self.database.transaction().await?;
            lock_for_posting(&mut session).await?;
            let sql = "DELETE FROM deferred WHERE first_output < (SELECT MIN(first_output) FROM deferred) + $1 RETURNING *";
            let most = BULK_OUTPUTS as u64;
            let rows = session.query(sql, vec![most.into()]).await?;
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
        let to_row = |applied: &&Applied| {
            let mut rows = rows_of(applied).iter().peekable();
            let whose = |number| {
                rows.next_if(|row| row.number == number)
                    .map(|row| (&row.customer, row.seed))
            };
            DeferredRow {
                applied: (*applied).clone(),
                end_output: applied.outputs().end,
                customers: serde_json::json!(Vec::from_iter(applied.outputs().map(whose)))
                    .to_string(),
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
        let mut created = Vec::new();
        for row in &rows {
            let customers: Vec<Option<(String, u32)>> = serde_json::from_str(&row.customers)?;
            let outputs = (row.applied.outputs()).zip(row.applied.payment.view().outputs());
            created.extend(
                outputs
                    .zip(customers)
                    .filter_map(|((number, output), customer)| {
                        Some(OutputRow::free(number, customer?, output))
                    }),
            );
        }
        self.load_names(session, created.iter().map(|row| row.asset).collect())
            .await?;
        session.insert("outputs", &created).await?;
        let mut posting = Posting::new(self, session, created, Vec::new()).await?;
        for row in &rows {
            posting.enter(&row.applied, Vec::new());
        }
        posting.write_entries(session).await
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
