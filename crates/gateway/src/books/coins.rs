//! Coin selection: which of a customer's outputs a payment spends, and how its change is cut.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use trellis_ledger::{AssetId, Output, PublicKey};

use super::awaited::Awaited;
use super::freezes::frozen_among;
pub use super::rows::Account;
use super::rows::{CustomerRow, FOR_EVER, OutputRow};
use super::totals::{Total, Totals};
use crate::database::{Cell, Result, Session};
use crate::error::{ApiError, ErrorCode};
use crate::money::{Assets, Money};

/// Half of what a payment can have, so that a sender's and a desk's inputs fit in one.
pub const MAX_INPUTS: usize = 127;
/// The most outputs that change is cut into.
pub const MAX_CHANGE_OUTPUTS: u64 = 8;
/// No more of an account's outputs are added up while other orders wait.
const MOST_ADDED_UP: u64 = 1_024;

/// The index of an account's outputs has them in this order, so that dust in one stage costs nothing to those who read
/// another. It is 2 for those that wait for a person or were refused, which no order reads.
pub(super) const STAGE: &str = "(CASE WHEN review IS NULL THEN 0 ELSE 1 + is_stopped END)";
pub(super) const CLEARED: u8 = 0;
/// A credit that is only being screened is worth waiting for, like the change of a pending payment.
const SCREENING: u8 = 1;

/// Why no outputs were chosen.
#[derive(Debug, PartialEq, Eq)]
pub enum Shortage {
    /// There may be enough once pending payments are settled.
    Held,
    Frozen,
    Insufficient,
    Fragmented,
    /// It is one of those two, but the outputs are too many to add up under the lock for signing.
    Uncounted,
    /// The payment or its change would be below this least amount, so no ledger would apply it.
    BelowLeast(u64),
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
            Shortage::Held | Shortage::Uncounted => None,
            Shortage::Frozen => Some(ErrorCode::Frozen.because(format!(
                "the issuer of {} has frozen {customer}", assets.code(price.asset)
            ))),
            Shortage::Insufficient => Some(
                ErrorCode::InsufficientFunds.because(format!("{customer} has less than {money}")),
            ),
            Shortage::Fragmented => Some(ErrorCode::TooFragmented.because(format!(
                "{customer}'s {MAX_INPUTS} largest outputs come to less than {money}; \
                 merge them with smaller payments from {customer} to {customer}"
            ))),
            Shortage::BelowLeast(least) => Some(ErrorCode::BelowLeastAmount.because(format!(
                "{money}, or what it would leave to {customer}, is below the network's least amount of {}",
                assets.format(price.asset, *least)
            ))),
        }
    }
}

pub struct Selection {
    pub inputs: Vec<u64>,
    /// The one that the inputs' owner comes from.
    pub seed: u32,
    change: u64,
    price: Money,
}

impl Selection {
    /// All of `outputs`, if they come to exactly `price` and have one owner.
    pub fn exactly(outputs: &[OutputRow], price: Money) -> Option<Selection> {
        let inputs = outputs.iter().map(|row| row.number).collect();
        let seed = outputs.first()?.seed;
        let is_exact =
            sum(outputs) == price.units.into() && outputs.iter().all(|row| row.seed == seed);
        is_exact.then_some(Selection {
            inputs,
            seed,
            change: 0,
            price,
        })
    }

    /// What the inputs hold.
    pub fn amount(&self) -> u64 {
        self.price.units + self.change
    }

    /// An output can serve only one payment at a time. So a payer that needs more of them gets the change in several,
    /// each enough for a payment like this one.
    pub fn change(&self, owner: PublicKey, needs_more: bool) -> Vec<Output> {
        let most = if needs_more { MAX_CHANGE_OUTPUTS } else { 1 };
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
    /// All that it has, where that is more outputs than `all` takes, and those do not cover what is wanted.
    totals: HashMap<Account, Total>,
    /// Those that lack money, and whose customer may have a bulk deposit that waits to be credited.
    awaiting: HashSet<Account>,
    /// For each account that began with [`MAX_INPUTS`] free outputs, the smallest amount among them.
    plenty_of: HashMap<Account, u64>,
    /// The least that a new output may hold, for the assets that have such a rule.
    least: HashMap<AssetId, u64>,
    frozen: HashSet<Account>,
    /// The seeds of the customers who are past the first.
    seeds: HashMap<String, u32>,
}

#[derive(sqlx::FromRow)]
struct AssetRow {
    #[sqlx(try_from = "Cell")]
    asset: AssetId,
    #[sqlx(try_from = "Cell")]
    least_amount: u64,
    has_frozen: bool,
}

impl Coins {
    /// `wanted` is the total that the transaction may spend of each account.
    pub async fn load(
        counted: &Totals,
        genesis_chunks: u64,
        session: &mut Session,
        wanted: &HashMap<Account, u128>,
        customers: &HashMap<String, CustomerRow>,
        now_ms: u64,
    ) -> Result<Coins> {
        let free = largest(session, wanted.keys().collect(), now_ms).await?;
        let sql = "SELECT * FROM (SELECT asset, least_amount, EXISTS (SELECT 1 FROM frozen WHERE asset = assets.asset) AS has_frozen
            FROM assets) AS rules WHERE least_amount > 0 OR has_frozen";
        let rows: Vec<AssetRow> = session.query(sql, vec![]).await?;
        let may_be_frozen = |it: &&Account| {
            rows.iter()
                .any(|row| row.asset == it.asset && row.has_frozen)
        };
        let suspects = wanted.keys().filter(may_be_frozen).collect();
        let frozen = frozen_among(session, suspects).await?;
        let moved = customers.values().filter(|row| row.seed > 0);
        let seeds = moved.map(|row| (row.id.clone(), row.seed)).collect();
        let least = HashMap::from_iter(rows.into_iter().map(|row| (row.asset, row.least_amount)));
        let is_short = |(account, total): &(&Account, &u128)| {
            let change = least.get(&account.asset).copied().unwrap_or(0);
            free.get(*account).map_or(0, |rows| sum(rows)) < **total + u128::from(change)
        };
        let short = Vec::from_iter(wanted.iter().filter(is_short).map(|(account, _)| account));
        let sql = "SELECT 1 FROM deferred UNION ALL SELECT 1 FROM first_outputs WHERE customer IS NOT NULL
            UNION ALL SELECT 1 FROM progress WHERE chunks_read < $1 LIMIT 1";
        let has_deferred = !short.is_empty()
            && (session
                .first::<()>(sql, vec![genesis_chunks.into()])
                .await?)
                .is_some();
        let mut all = largest(session, short, FOR_EVER).await?;
        let lacks = |(account, rows): &(&Account, &Vec<OutputRow>)| {
            let change = least.get(&account.asset).copied().unwrap_or(0);
            has_deferred && sum(rows) < wanted[*account] + u128::from(change)
        };
        let mut awaiting = HashSet::from_iter(all.iter().filter(lacks).map(|(it, _)| it.clone()));
        if !awaiting.is_empty() {
            // The outputs are read once more after the queue, so a deposit that is credited meanwhile is in one of the two.
            let awaited = Awaited::load(session, FOR_EVER, genesis_chunks).await?;
            all.extend(largest(session, awaiting.iter().collect(), FOR_EVER).await?);
            awaiting.retain(|account| awaited.may_credit(&account.customer));
        }
        let mut totals = HashMap::new();
        for (account, rows) in &all {
            if rows.len() == MAX_INPUTS && sum(rows) < wanted[account] {
                let found = match counted.take(account) {
                    Some(found) => found,
                    None => total(session, account, MOST_ADDED_UP).await?,
                };
                totals.insert(account.clone(), found);
            }
        }
        let last = |(account, rows): (&Account, &Vec<OutputRow>)| {
            Some((account.clone(), rows.get(MAX_INPUTS - 1)?.amount))
        };
        let plenty_of = free.iter().filter_map(last).collect();
        Ok(Coins {
            free,
            all,
            totals,
            awaiting,
            plenty_of,
            least,
            frozen,
            seeds,
        })
    }

    /// The least that a new output may hold.
    pub fn least(&self, asset: AssetId) -> u64 {
        self.least.get(&asset).copied().unwrap_or(0)
    }

    pub fn is_frozen(&self, account: &Account) -> bool {
        self.frozen.contains(account)
    }

    /// Whether it is at an old address of its customer. Only a sweep spends those.
    pub fn is_left_behind(&self, row: &OutputRow) -> bool {
        self.seeds
            .get(&row.customer)
            .is_some_and(|seed| row.seed < *seed)
    }

    /// Takes those out of the choice.
    pub fn take_left_behind(&mut self) -> Vec<OutputRow> {
        let free = self.free.values().flatten();
        let rows = Vec::from_iter(free.filter(|row| self.is_left_behind(row)).cloned());
        rows.iter().for_each(|row| self.withdraw(row));
        rows
    }

    /// Adds the account's smallest free outputs to `rows` until they come to the least amount, and returns their total.
    /// `None` if they cannot be spent.
    pub fn make_up(&mut self, account: &Account, rows: &mut Vec<OutputRow>) -> Option<u64> {
        self.check_free(
            account,
            u128::from(self.least(account.asset)).saturating_sub(sum(rows)),
            0,
        )
        .ok()?;
        while sum(rows) < self.least(account.asset).into() {
            rows.push(self.free.get_mut(account)?.pop()?);
        }
        Some(sum(rows) as u64)
    }

    /// Whether so many free outputs could each pay `price` that cutting up another would only make crumbs.
    pub fn has_plenty(&self, customer: &str, price: Money) -> bool {
        let smallest = self.plenty_of.get(&Account::new(customer, price.asset));
        smallest.is_some_and(|smallest| *smallest >= price.units)
    }

    /// That the free outputs come to `units` and `beside` together. A lack of the second alone is one that passes.
    pub fn check_free(
        &self,
        account: &Account,
        units: u128,
        beside: u128,
    ) -> std::result::Result<(), Shortage> {
        if self.is_frozen(account) {
            return Err(Shortage::Frozen);
        }
        if self.free.get(account).map_or(0, |rows| sum(rows)) >= units + beside {
            return Ok(());
        }
        let total = self.totals.get(account);
        let has_enough = total.is_some_and(|total| total.units >= units);
        let may_have_more = total.is_some_and(|total| !total.is_whole);
        Err(match self.all.get(account) {
            _ if self.awaiting.contains(account) => Shortage::Held,
            Some(all) if sum(all) < units && has_enough => Shortage::Fragmented,
            Some(all) if sum(all) < units && may_have_more => Shortage::Uncounted,
            Some(all) if sum(all) < units => Shortage::Insufficient,
            // If they were not loaded, there was enough until earlier orders of this transaction took it.
            _ => Shortage::Held,
        })
    }

    /// The outputs that it [chooses](choose) are not offered again.
    pub fn select(
        &mut self,
        customer: &str,
        price: Money,
    ) -> std::result::Result<Selection, Shortage> {
        let account = Account::new(customer, price.asset);
        let least = self.least(price.asset);
        if price.units < least {
            return Err(Shortage::BelowLeast(least));
        }
        self.check_free(&account, price.units.into(), 0)?;
        let free = self.free.entry(account.clone()).or_default();
        let Some(chosen) = choose(free, price.units, least) else {
            return Err(match self.all.get(&account) {
                Some(all)
                    if !self.awaiting.contains(&account)
                        && choose(all, price.units, least).is_none() =>
                {
                    Shortage::BelowLeast(least)
                }
                _ => Shortage::Held,
            });
        };
        let rows = Vec::from_iter(free.drain(chosen));
        let change = (sum(&rows) - u128::from(price.units)) as u64;
        Ok(Selection {
            inputs: rows.iter().map(|row| row.number).collect(),
            seed: rows[0].seed,
            change,
            price,
        })
    }

    /// Takes an output out of the choice, because this transaction has given it to a payment by its number.
    pub fn withdraw(&mut self, output: &OutputRow) {
        self.free_beside(output)
            .retain(|row| row.number != output.number);
    }

    /// Puts an output into the choice, because this transaction has ended its hold.
    pub fn restore(&mut self, output: &OutputRow) {
        if output.review.is_some() || self.is_left_behind(output) {
            return;
        }
        self.withdraw(output);
        let free = self.free_beside(output);
        let place = free.partition_point(|row| row.amount >= output.amount);
        free.insert(place, output.clone());
        free.truncate(MAX_INPUTS);
    }

    fn free_beside(&mut self, output: &OutputRow) -> &mut Vec<OutputRow> {
        let account = Account::new(&output.customer, output.asset);
        self.free.entry(account).or_default()
    }
}

/// The smallest output that can pay `units`, or else the largest ones until they can. They can if they leave no change,
/// or at least `least`. `rows` are largest first.
fn choose(rows: &[OutputRow], units: u64, least: u64) -> Option<Range<usize>> {
    let can_pay = |places: &Range<usize>| {
        let change = sum(&rows[places.clone()]).checked_sub(units.into());
        change.is_some_and(|change| change == 0 || change >= least.into())
    };
    let singles = (0..rows.len()).rev().map(|place| place..place + 1);
    singles
        .chain((2..=rows.len()).map(|count| 0..count))
        .find(can_pay)
}

pub fn sum(rows: &[OutputRow]) -> u128 {
    rows.iter().map(|row| u128::from(row.amount)).sum()
}

/// It reads up to `most` cleared outputs. Of those that are being screened it counts no more than a payment could spend,
/// since they cannot be merged yet.
pub async fn total(session: &mut Session, account: &Account, most: u64) -> Result<Total> {
    #[derive(sqlx::FromRow)]
    struct Found {
        #[sqlx(try_from = "Cell")]
        units: i128,
        count: i64,
    }
    let whole = session.sum("true");
    let sql = format!(
        "SELECT {whole} AS units, COUNT(*) AS count
         FROM (SELECT * FROM outputs WHERE customer = $1 AND asset = $2 AND {STAGE} = {CLEARED} LIMIT $3) AS cleared"
    );
    let (customer, asset) = (account.customer.as_str(), u64::from(account.asset));
    let params = vec![customer.into(), asset.into(), most.into()];
    let found: Found = session.one(&sql, params).await?;
    let screened = largest_in(session, vec![account], FOR_EVER, &[SCREENING]).await?;
    Ok(Total {
        units: found.units.unsigned_abs() + sum(&screened[account]),
        is_whole: found.count.unsigned_abs() < most,
    })
}

/// For each account, its largest outputs that are free at `time_ms`, largest first.
async fn largest(
    session: &mut Session,
    accounts: Vec<&Account>,
    time_ms: u64,
) -> Result<HashMap<Account, Vec<OutputRow>>> {
    let stages = match time_ms {
        FOR_EVER => &[CLEARED, SCREENING][..],
        _ => &[CLEARED],
    };
    largest_in(session, accounts, time_ms, stages).await
}

async fn largest_in(
    session: &mut Session,
    accounts: Vec<&Account>,
    time_ms: u64,
    stages: &[u8],
) -> Result<HashMap<Account, Vec<OutputRow>>> {
    let order = session.either("amount DESC", "length(amount) DESC, amount DESC");
    let sql = session.either(
        "SELECT chosen.* FROM given, LATERAL (SELECT * {top}) AS chosen",
        "SELECT chosen.* FROM given CROSS JOIN outputs AS chosen WHERE chosen.number IN (SELECT number {top})",
    );
    let mut rows = Vec::<OutputRow>::new();
    for stage in stages {
        let top = format!(
            "FROM outputs WHERE customer = given.customer AND asset = given.asset AND {STAGE} = {stage} AND held_until_ms <= $2
             ORDER BY {order} LIMIT {MAX_INPUTS}"
        );
        let (sql, params) = (sql.replace("{top}", &top), vec![time_ms.into()]);
        rows.extend((session.query_given("outputs", &accounts, &sql, params)).await?);
    }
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
    (found.values_mut()).for_each(|rows| rows.truncate(MAX_INPUTS));
    Ok(found)
}
