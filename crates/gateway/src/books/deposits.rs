//! The deposits that are not yet swept.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use tokio::sync::watch;
use trellis_books::records::Deposit;
use trellis_books::rows::{Address, Balance, Deposits};
use trellis_books::{Text, Uncredited};
use trellis_ledger::{AssetId, PublicKey};

use super::Books;
use super::tables::{Stored, decode, find};
use crate::database::{Cell, Result};
use crate::error::Reply;

const ROWS_IN_A_PAGE: u64 = 64;

pub struct Unswept {
    /// Those of a customer who is frozen in their asset stay where the ledger enforces that.
    pub spendable: Vec<Deposit>,
    pub holders: BTreeMap<PublicKey, Address>,
    /// Where the next page begins.
    pub end: u64,
}

impl Books {
    pub(crate) fn uncredited(&self) -> watch::Receiver<Arc<Uncredited>> {
        self.progress.uncredited.subscribe()
    }

    pub(crate) fn note_uncredited(&self, change: impl FnOnce(&mut Uncredited)) {
        (self.progress.uncredited).send_modify(|it| change(Arc::make_mut(it)));
    }

    /// What the customer has been credited for outputs that no posted ledger made, such as those of the genesis. Only such a
    /// deposit has no payer.
    pub(crate) async fn swept_unseen(&self, customer: &Text, asset: AssetId) -> Result<i128> {
        #[derive(sqlx::FromRow)]
        struct Swept {
            #[sqlx(try_from = "Cell")]
            amount: i128,
        }
        let mut session = self.database.even_if_behind().read().await?;
        let sql = format!(
            "SELECT {} AS amount FROM posted_entries WHERE customer = $1 AND asset = $2",
            session.sum("kind = 'deposit' AND counterparty IS NULL")
        );
        let params = vec![customer.as_str().into(), u64::from(asset).into()];
        Ok(session.one::<Swept>(&sql, params).await?.amount)
    }

    /// Whether the customer has had `asset` by a deposit or from within the firm. What a partner's gateway sends does not count.
    pub(crate) async fn was_filled(&self, customer: &Text, asset: AssetId) -> Reply<bool> {
        let row = (customer.clone(), asset);
        let carried = self.look(move |rows| rows.tables.balances.get(&row).map(|it| it.carried));
        if carried.await?.is_some_and(|it| it > 0) {
            return Ok(true);
        }
        let sql = "SELECT kind FROM posted_entries
            WHERE customer = $1 AND asset = $2 AND kind IN ('deposit', 'transfer_received') LIMIT 1";
        let params = vec![customer.as_str().into(), u64::from(asset).into()];
        let found: Vec<(String,)> = self.database.read().await?.query(sql, params).await?;
        Ok(!found.is_empty())
    }

    /// The first page of those whose outputs have these numbers, unless there are none.
    pub(crate) async fn unswept(&self, numbers: Range<u64>) -> Result<Option<Unswept>> {
        let mut session = self.database.even_if_behind().read().await?;
        let sql = "SELECT body FROM posted_deposits WHERE id >= $1 ORDER BY id LIMIT $2";
        let first = Deposits::id(&Deposits::block_of(numbers.start));
        let bodies: Vec<(String,)> = session
            .query(sql, vec![first.as_str().into(), ROWS_IN_A_PAGE.into()])
            .await?;
        let mut deposits = Vec::new();
        for (body,) in bodies {
            deposits.extend(
                decode::<Deposits>(&body)?
                    .unswept
                    .into_iter()
                    .filter(|it| numbers.contains(&it.number)),
            );
        }
        let Some(last) = deposits.iter().map(|it| it.number).max() else {
            return Ok(None);
        };
        let addresses = BTreeSet::from_iter(deposits.iter().map(|it| it.address));
        let holders: Vec<Address> = find(&mut session, &Vec::from_iter(addresses)).await?;
        let balance_of = |it: &Deposit| (it.customer.clone(), it.money.asset);
        let balances = BTreeSet::from_iter(deposits.iter().map(balance_of));
        let balances: Vec<Balance> = find(&mut session, &Vec::from_iter(balances)).await?;
        let frozen = balances.into_iter().filter(|it| !it.frozen.is_empty());
        let frozen = BTreeSet::from_iter(frozen.map(|it| (it.customer, it.asset)));
        deposits.retain(|it| !frozen.contains(&balance_of(it)));
        Ok(Some(Unswept {
            spendable: deposits,
            holders: holders.into_iter().map(|it| (it.address, it)).collect(),
            end: last + 1,
        }))
    }
}
