//! Coin selection: which of a customer's outputs a payment spends, and how its change is cut.

use std::collections::HashMap;

use serde::Serialize;
use trellis_ledger::{AssetId, Output, PublicKey};

use super::rows::{FOR_EVER, OutputRow};
use crate::database::{Result, Session};
use crate::error::{ApiError, ErrorCode};
use crate::money::{Assets, Money};

/// Half of what a payment can have, so that a sender's and a desk's inputs fit in one.
pub const MAX_INPUTS: usize = 127;
/// The most outputs that change is cut into.
pub const MAX_CHANGE_OUTPUTS: u64 = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct Account {
    pub customer: String,
    pub asset: AssetId,
}

/// Why no outputs were chosen.
#[derive(Debug, PartialEq, Eq)]
pub enum Shortage {
    /// There may be enough once pending payments are settled.
    Held,
    Insufficient,
    Fragmented,
}

impl Shortage {
    /// `None` if waiting may help.
    pub fn refusal(&self, assets: &Assets, customer: &str, price: Money) -> Option<ApiError> {
        let money = format!(
            "{} {}",
            assets.format(price.asset, price.units),
            assets.code(price.asset)
        );
        match self {
            Shortage::Held => None,
            Shortage::Insufficient => Some(
                ErrorCode::InsufficientFunds.because(format!("{customer} has less than {money}")),
            ),
            Shortage::Fragmented => Some(ErrorCode::TooFragmented.because(format!(
                "{customer}'s {MAX_INPUTS} largest outputs come to less than {money}; \
                 merge them with smaller payments from {customer} to {customer}"
            ))),
        }
    }
}

pub struct Selection {
    pub inputs: Vec<u64>,
    change: u64,
    price: Money,
}

impl Selection {
    /// An output can serve only one payment at a time. So a payer who had to wait for one gets the change in several,
    /// each enough for a payment like this one, and soon has as many as it needs.
    pub fn change(&self, owner: PublicKey, had_to_wait: bool) -> Vec<Output> {
        let most = if had_to_wait { MAX_CHANGE_OUTPUTS } else { 1 };
        let pieces = (self.change / self.price.units).clamp(1, most);
        let amount = |piece| self.change / pieces + u64::from(piece < self.change % pieces);
        let amounts = (0..pieces).map(amount).filter(|amount| *amount > 0);
        amounts
            .map(|amount| Output {
                owner,
                asset: self.price.asset,
                amount,
            })
            .collect()
    }
}

/// The outputs that one transaction can choose from.
pub struct Coins {
    /// Each account's largest free outputs, largest first.
    free: HashMap<Account, Vec<OutputRow>>,
    /// Its largest outputs, free or held. Loaded only where the free ones do not cover all that is wanted.
    all: HashMap<Account, Vec<OutputRow>>,
}

impl Coins {
    /// `wanted` is the total that the transaction may spend of each account.
    pub async fn load(
        session: &mut Session,
        wanted: &HashMap<Account, u128>,
        now_ms: u64,
    ) -> Result<Coins> {
        let free = largest(session, wanted.keys().collect(), now_ms).await?;
        let is_short = |(account, total): &(&Account, &u128)| {
            free.get(*account).map_or(0, |rows| sum(rows)) < **total
        };
        let short = wanted
            .iter()
            .filter(is_short)
            .map(|(account, _)| account)
            .collect();
        let all = largest(session, short, FOR_EVER).await?;
        Ok(Coins { free, all })
    }

    /// The smallest output that is enough, or else the largest ones until they are. They are not offered again.
    pub fn select(
        &mut self,
        customer: &str,
        price: Money,
    ) -> std::result::Result<Selection, Shortage> {
        let account = Account {
            customer: customer.into(),
            asset: price.asset,
        };
        let free = self.free.entry(account.clone()).or_default();
        if sum(free) < price.units.into() {
            return Err(self.shortage(&account, price.units));
        }
        let chosen = match free.iter().rposition(|row| row.amount >= price.units) {
            Some(smallest) => smallest..smallest + 1,
            None => {
                0..(1..free.len())
                    .find(|count| sum(&free[..*count]) >= price.units.into())
                    .unwrap_or(free.len())
            }
        };
        let rows = Vec::from_iter(free.drain(chosen));
        let change = (sum(&rows) - u128::from(price.units)) as u64;
        Ok(Selection {
            inputs: rows.iter().map(|row| row.number).collect(),
            change,
            price,
        })
    }

    /// Takes an output out of the choice, because this transaction has given it to a payment by its number.
    pub fn withdraw(&mut self, output: &OutputRow) {
        let account = Account {
            customer: output.customer.clone(),
            asset: output.asset,
        };
        self.free
            .entry(account)
            .or_default()
            .retain(|row| row.number != output.number);
    }

    fn shortage(&self, account: &Account, units: u64) -> Shortage {
        match self.all.get(account) {
            Some(all) if sum(all) < units.into() && all.len() == MAX_INPUTS => Shortage::Fragmented,
            Some(all) if sum(all) < units.into() => Shortage::Insufficient,
            // If they were not loaded, there was enough until earlier orders of this transaction took it.
            _ => Shortage::Held,
        }
    }
}

fn sum(rows: &[OutputRow]) -> u128 {
    rows.iter().map(|row| u128::from(row.amount)).sum()
}

/// For each account, its largest outputs that are free at `time_ms`, largest first.
async fn largest(
    session: &mut Session,
    accounts: Vec<&Account>,
    time_ms: u64,
) -> Result<HashMap<Account, Vec<OutputRow>>> {
    let order = session.either("amount DESC", "length(amount) DESC, amount DESC");
    let top = format!(
        "FROM outputs WHERE customer = given.customer AND asset = given.asset AND held_until_ms <= $2
         ORDER BY {order} LIMIT {MAX_INPUTS}"
    );
    let sql = session.either(
        "SELECT chosen.* FROM given, LATERAL (SELECT * {top}) AS chosen",
        "SELECT chosen.* FROM given CROSS JOIN outputs AS chosen WHERE chosen.number IN (SELECT number {top})",
    );
    let mut rows: Vec<OutputRow> = session
        .query_given(
            "outputs",
            &accounts,
            &sql.replace("{top}", &top),
            vec![time_ms.into()],
        )
        .await?;
    rows.sort_by_key(|row| std::cmp::Reverse(row.amount));
    let mut found: HashMap<_, Vec<_>> = accounts
        .into_iter()
        .map(|account| (account.clone(), Vec::new()))
        .collect();
    for row in rows {
        found
            .entry(Account {
                customer: row.customer.clone(),
                asset: row.asset,
            })
            .or_default()
            .push(row);
    }
    Ok(found)
}
