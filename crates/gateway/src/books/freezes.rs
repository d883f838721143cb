//! Who is frozen, and who can freeze.
//!
//! The ledger freezes an address. The books take a customer as frozen in an asset while any of its addresses is, so that a
//! change of seed is no way around a freeze.

use std::collections::HashSet;

use trellis_client::api::Address;
use trellis_ledger::AssetId;

use super::Books;
use super::rows::{ADDRESS, Account, Holder};
use crate::database::{Result, Session};

/// Those of `accounts` that are frozen.
pub(super) async fn frozen_among(
    session: &mut Session,
    accounts: Vec<&Account>,
) -> Result<HashSet<Account>> {
    let sql = "SELECT customer, asset FROM given WHERE EXISTS (SELECT 1 FROM addresses
        WHERE id = given.customer AND EXISTS (SELECT 1 FROM frozen WHERE asset = given.asset AND address = addresses.address))";
    let rows: Vec<Account> = session
        .query_given("outputs", &accounts, sql, vec![])
        .await?;
    Ok(rows.into_iter().collect())
}

pub(super) async fn knows_freezes(session: &mut Session) -> Result<bool> {
    let sql = "SELECT 1 FROM progress WHERE knows_freezes = 1";
    Ok(session.first::<()>(sql, vec![]).await?.is_some())
}

pub(super) async fn note_all_known(session: &mut Session) -> Result<()> {
    session.execute("DELETE FROM thawed", vec![]).await?;
    let sql = "UPDATE progress SET knows_freezes = 1";
    session.execute(sql, vec![]).await
}

impl Books {
    /// A customer's address that can freeze the asset by itself, under the newest seed that has one.
    pub async fn issuer_of(&self, asset: AssetId) -> Result<Option<Holder>> {
        let mut session = self.database.read().await?;
        let sql = "SELECT freezers FROM assets WHERE asset = $1";
        let (freezers,): (String,) = session.one(sql, vec![u64::from(asset).into()]).await?;
        let ours: Vec<Holder> = session
            .select(ADDRESS, freezers.split_whitespace().collect())
            .await?;
        Ok(ours.into_iter().max_by_key(|holder| holder.seed))
    }

    pub async fn holder_of(&self, address: Address) -> Result<Option<Holder>> {
        let mut session = self.database.read().await?;
        Ok(session.select(ADDRESS, vec![address]).await?.pop())
    }
}
