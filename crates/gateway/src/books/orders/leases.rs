//! The desk's leases, as one transaction sees and changes them.

use std::collections::{BTreeSet, HashMap};

use serde::Serialize;
use trellis_ledger::AssetId;

use super::order::{DeskLeg, Order};
use crate::books::rows::LEASE_ID;
use crate::database::{self, Cell, Session};
use crate::money::Money;

#[derive(Clone, Serialize, sqlx::FromRow)]
pub struct LeaseRow {
    pub id: String,
    pub firm: String,
    #[sqlx(try_from = "Cell")]
    pub asset: AssetId,
    /// What its inputs hold.
    #[sqlx(try_from = "Cell")]
    pub amount: u64,
    /// In JSON.
    pub leg: String,
    /// Once the desk has signed it is `FOR_EVER`, and the row goes when the payment is settled.
    #[sqlx(try_from = "Cell")]
    pub until_ms: u64,
}

/// Those that are running, and those that the batch's orders are about.
#[derive(Default)]
pub struct Leases {
    rows: HashMap<String, LeaseRow>,
    /// Only of those that the orders are about.
    legs: HashMap<String, DeskLeg>,
    changed: BTreeSet<String>,
}

impl Leases {
    pub async fn load(
        session: &mut Session,
        orders: &[&Order],
        now_ms: u64,
    ) -> database::Result<Leases> {
        let trades = orders
            .iter()
            .filter(|order| matches!(order, Order::Lease(_) | Order::Countersign(_)));
        let ids = Vec::from_iter(trades.map(|order| order.payment_id()));
        let mut leases = Leases::default();
        if ids.is_empty() {
            return Ok(leases);
        }
        let sql =
            "SELECT id, firm, asset, amount, '' AS leg, until_ms FROM leases WHERE until_ms > $1";
        let running: Vec<LeaseRow> = session.query(sql, vec![now_ms.into()]).await?;
        let named: Vec<LeaseRow> = session.select(LEASE_ID, ids).await?;
        for row in &named {
            leases
                .legs
                .insert(row.id.clone(), serde_json::from_str(&row.leg)?);
        }
        let rows = running.into_iter().chain(named);
        leases.rows = rows.map(|row| (row.id.clone(), row)).collect();
        Ok(leases)
    }

    pub fn inputs(&self) -> impl Iterator<Item = &u64> {
        self.legs.values().flat_map(|leg| &leg.inputs)
    }

    pub async fn write(self, session: &mut Session) -> database::Result<()> {
        let rows = Vec::from_iter(self.changed.iter().map(|id| &self.rows[id]));
        let replace = "ON CONFLICT (id) DO UPDATE SET amount = excluded.amount, leg = excluded.leg, until_ms = excluded.until_ms";
        session.upsert("leases", &rows, replace).await
    }

    pub fn get(&self, id: &str) -> Option<(LeaseRow, DeskLeg)> {
        self.rows.get(id).cloned().zip(self.legs.get(id).cloned())
    }

    pub fn put(&mut self, row: LeaseRow, leg: DeskLeg) {
        self.changed.insert(row.id.clone());
        self.legs.insert(row.id.clone(), leg);
        self.rows.insert(row.id.clone(), row);
    }

    pub fn tied_up_by(&self, firm: &str, asset: AssetId, now_ms: u64) -> u128 {
        let counts =
            |row: &&LeaseRow| row.firm == firm && row.asset == asset && row.until_ms > now_ms;
        self.rows
            .values()
            .filter(counts)
            .map(|row| u128::from(row.amount))
            .sum()
    }
}

/// What the trade gives, and as much again for other partners.
pub fn must_be_free(gives: Money) -> u128 {
    2 * u128::from(gives.units)
}
