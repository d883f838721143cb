//! The back office: work on the books that needs no running gateway, and above all checking them against the ledger.
//!
//! Three records must agree to the unit: the entries, the outputs that the follower saw ledgers create and spend, and
//! what a node's own index says that each customer holds.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use trellis_client::wallet::{Nodes, parse_amount};
use trellis_client::{Client, ClientError};
use trellis_ledger::trust::{Change, SignedEdit};
use trellis_ledger::{Amendment, AssetId, PublicKey};

use crate::books::{Alarms, AppliedLedger, Books, Holder, RateRow, Rescan};
use crate::database::Database;
use crate::error::{ApiError, ErrorCode, SetupError};
use crate::model::{
    AuditCheck, Balance, CustomerDetails, Day, Difference, Entry, Positions, Rate, Reconciliation,
};
use crate::money::{Assets, RATE_DECIMALS};
use crate::watch::secure_from_outside;

const CUSTOMERS_IN_A_PAGE: usize = 2_000;
const CHECKS_AT_ONCE: usize = 8;
const MAX_DIFFERENCES: usize = 1_000;
const RESUME_POLL: Duration = Duration::from_millis(200);

/// Whose balances are compared with a node's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Coverage<'a> {
    /// The first 2,000 customers with an entry that day, which is quick enough for a page.
    Active,
    /// All in the books, and these ids from the firm's own records. A key follows from an id and cannot be recognised
    /// without it, so only this finds the money of a customer whom the books have lost.
    EveryoneAnd(&'a [String]),
}

pub struct Office {
    books: Arc<Books>,
    nodes: Nodes,
    accepts_changes: AtomicBool,
    nothing_lost: AtomicBool,
}

impl Office {
    pub(crate) fn new(books: Arc<Books>, nodes: Nodes) -> Office {
        Office {
            books,
            nodes,
            accepts_changes: AtomicBool::new(false),
            nothing_lost: AtomicBool::new(false),
        }
    }

    /// Puts what an operator is about to do in the audit log, if there is one.
    pub async fn announce(
        &self,
        user: &str,
        action: &str,
        detail: &serde_json::Value,
    ) -> Result<(), ApiError> {
        Ok(self
            .books
            .audit(&format!("operator {user}"), action, detail)
            .await?)
    }

    pub async fn check_audit(&self) -> Result<AuditCheck, ApiError> {
        self.books.check_audit().await
    }

    /// Creates or changes many customers at once, and returns their addresses once a restore that lost them would be noticed.
    pub async fn import(
        &self,
        customers: Vec<(String, CustomerDetails)>,
    ) -> Result<Vec<PublicKey>, ApiError> {
        let rows = self.books.put_customers(customers).await?;
        secure_from_outside(&self.books).await?;
        Ok(rows.iter().map(|row| row.address.0).collect())
    }

    /// The ids of the customers who have any of `phones`, by phone number.
    pub async fn phone_owners(
        &self,
        phones: Vec<&String>,
    ) -> Result<HashMap<String, String>, ApiError> {
        Ok(self.books.phone_owners(phones).await?)
    }

    /// Only the assets that the customer holds.
    pub async fn balances(&self, customer_id: &str) -> Result<Vec<Balance>, ApiError> {
        self.books.balances(customer_id).await
    }

    /// The desk will give `rate` of the asset that it `sells` for each whole unit of the one that it `buys`. Without
    /// a `fee`, that stays as it is.
    pub async fn set_rate(
        &self,
        buys: &str,
        sells: &str,
        rate: &str,
        fee: Option<&str>,
    ) -> Result<Rate, ApiError> {
        let assets = self.books.assets();
        let rate = parse_amount(rate, RATE_DECIMALS)
            .map_err(|error| ErrorCode::BadRequest.because(error))?;
        let read = |assets: &Assets| Ok((assets.id(buys)?, assets.id(sells)?));
        let (buys, sells) = self.books.with_assets(read).await?;
        let (keeps_fee, fee) = (fee.is_none(), assets.parse_fee(fee.unwrap_or("0"), buys)?);
        let row = RateRow {
            buys,
            sells,
            rate,
            fee,
        };
        if row.buys == row.sells || i64::try_from(rate.max(fee)).is_err() {
            return Err(ErrorCode::BadRequest
                .because("a rate is between two different assets, and below nine billion; a fee is below 2^63 units"));
        }
        Ok(self.books.set_rate(row, keeps_fee).await?.show(assets))
    }

    pub async fn reconcile(
        &self,
        day: Day,
        coverage: Coverage<'_>,
    ) -> Result<Reconciliation, ApiError> {
        self.credited_ledger().await?;
        let totals = self.books.day_totals(day).await?;
        let (mut differences, mut checked, mut after) = (totals.differences, 0, String::new());
        let active_on = (coverage == Coverage::Active).then_some(day);
        let complete = loop {
            let mut holders = self
                .books
                .holders(active_on, &after, CUSTOMERS_IN_A_PAGE + 1)
                .await?;
            let is_last = holders.len() <= CUSTOMERS_IN_A_PAGE;
            holders.truncate(CUSTOMERS_IN_A_PAGE);
            after = holders
                .last()
                .map(|holder| holder.id.clone())
                .unwrap_or_default();
            checked += holders.len() as u64;
            self.compare_all(holders, &mut differences).await?;
            if is_last || coverage == Coverage::Active {
                break is_last;
            }
        };
        if let Coverage::EveryoneAnd(ids) = coverage {
            for ids in ids.chunks(CUSTOMERS_IN_A_PAGE) {
                let strangers = self.books.strangers(ids).await?;
                checked += strangers.len() as u64;
                self.compare_all(strangers, &mut differences).await?;
            }
        }
        let Alarms(mut alarms) = self.books.alarms().await?;
        alarms.truncate(MAX_DIFFERENCES);
        Ok(Reconciliation {
            day,
            ledger: totals.progress.ledger,
            day_is_over: totals.is_over,
            balanced: differences.is_empty() && alarms.is_empty(),
            assets: totals.assets,
            customers_checked: checked,
            complete,
            differences,
            alarms,
        })
    }

    pub async fn alarms(&self) -> Result<Alarms, SetupError> {
        Ok(self.books.alarms().await?)
    }

    /// Raises an alarm, for a restore that a gateway might not notice, or only after it has paid and freed credits.
    pub async fn declare_restore(&self) -> Result<(), SetupError> {
        Ok(self.books.declare_restore().await?)
    }

    /// Lets the books pay again, and says so, if `code` stands for all the alarms that there are. A firm that has
    /// compliance rules must also say that it has set again the blocks and limits which the books may have lost.
    ///
    /// It first waits until the books have seen what became of every payment that lost books may have signed.
    pub async fn resume(&self, code: &str, controls_set: bool) -> Result<bool, SetupError> {
        let (books, doubted_ms) = (&self.books, self.books.doubts().await?.doubted_ms);
        // Only while an alarm stands are credits held for a person, and forgotten refunds recognised.
        if (books.has_compliance() || doubted_ms.is_some()) && !books.have_caught_up().await? {
            books.take_back_move(code).await?;
            return Err(SetupError::NotCaughtUp);
        } else if books.has_compliance() && !controls_set {
            return Err(SetupError::ControlsNotSet);
        }
        while books.alarms().await?.code() == code && !self.has_made_good().await? {
            if !books.have_caught_up().await? {
                books.take_back_move(code).await?;
                return Err(SetupError::NotCaughtUp);
            }
            tokio::time::sleep(RESUME_POLL).await;
        }
        if books.has_compliance() {
            books
                .credit_deferred(books.progress().await?.ledger)
                .await?;
        }
        let nothing_lost = self.nothing_lost.load(Ordering::Relaxed);
        Ok(books.clear_alarms_on(code, nothing_lost).await?)
    }

    /// What a new idempotency key must begin with, if the books have ever resumed after a restore.
    pub async fn key_prefix(&self) -> Result<Option<String>, SetupError> {
        Ok(self.books.key_prefix().await?)
    }

    /// Says that the books were not restored, so that they need no new key prefix.
    pub fn declare_nothing_lost(&self) {
        self.nothing_lost.store(true, Ordering::Relaxed);
    }

    /// False while only time is lacking.
    async fn has_made_good(&self) -> Result<bool, SetupError> {
        let close_time_ms = self.books.progress().await?.close_time_ms;
        let doubts = self.books.doubts().await?;
        if doubts.has_lost != 0 && self.nothing_lost.load(Ordering::Relaxed) {
            return Err(SetupError::SomethingLost);
        } else if let Some(address) = doubts.unknown_target {
            return Err(SetupError::SeedMissing(address));
        } else if let Some(ledger) = doubts.rescan_after() {
            return Err(SetupError::RescanOwed(ledger));
        }
        let is_settled = |signed_ms| close_time_ms > signed_ms + self.books.settling_ms();
        if !doubts.doubted_ms.is_none_or(is_settled) {
            return Ok(false);
        }
        // Only now have the books seen the last payment of the lost ones' beacon.
        let unrestored = self.books.unrestored().await?;
        if self.accepts_changes.load(Ordering::Relaxed) {
            Ok(true)
        } else if unrestored.settings {
            Err(SetupError::OtherSettings)
        } else if unrestored.controls {
            Err(SetupError::OtherControls)
        } else {
            Ok(true)
        }
    }

    /// Says that the blocks, limits or settings are meant to differ from those that the lost books had.
    pub fn accept_changes(&self) {
        self.accepts_changes.store(true, Ordering::Relaxed);
    }

    /// Says that the sweeps to unknown addresses, among the alarms that `code` stands for, were a thief's.
    pub async fn declare_theft(&self, code: &str) -> Result<(), SetupError> {
        if self.books.alarms().await?.code() == code {
            self.books.declare_theft().await?;
        }
        Ok(())
    }

    /// Reads the ledgers after `ledger` again, posts what the books missed in them, and returns the new entries. It
    /// begins earlier if the books owe that, and ends once it has caught up with them.
    pub async fn rescan(&self, ledger: u64) -> Result<Vec<Entry>, SetupError> {
        let owed = self.books.doubts().await?.rescan_after();
        let ledger = owed.map_or(ledger, |owed| owed.min(ledger));
        let mut rescan = Rescan::after(ledger);
        let progress = self.books.progress().await?;
        if progress.hash.is_none() || ledger >= progress.ledger {
            return Err(SetupError::Config(format!(
                "the books have posted no ledger after {ledger}; let a gateway run first"
            )));
        }
        if ledger == 0 {
            self.read_genesis(&mut rescan).await?;
        }
        loop {
            let behind = self
                .books
                .progress()
                .await?
                .ledger
                .saturating_sub(rescan.ledger());
            if behind > 0 {
                self.read_again(&mut rescan, behind).await?;
            } else if let Some(entries) = self.books.finish_rescan(&rescan).await? {
                return Ok(entries);
            }
        }
    }

    /// Has the customer's present key approve a motion that makes it one of an asset's issuer's keys.
    ///
    /// The signature also counts as the consent of an issuer whom the motion replaces, and others have drafted the file.
    /// So the motion must be what the operator has `asked` for. Which issuer it replaces can only make it void, and its
    /// sponsor, serial and expiry only say when it can pass.
    pub async fn accept_as_issuer(
        &self,
        customer: &str,
        motion: SignedEdit,
        asked: &Amendment,
    ) -> Result<SignedEdit, ApiError> {
        let unknown =
            || ErrorCode::UnknownCustomer.because(format!("there is no customer {customer}"));
        let row = self.books.customer(customer).await?.ok_or_else(unknown)?;
        let refuse = |why: String| Err(ErrorCode::BadRequest.because(why));
        let found = match motion.edit.change.clone() {
            Change::Amend(Amendment::SetIssuer { code, issuer, .. }) => Amendment::SetIssuer {
                code,
                issuer,
                replaces: None,
            },
            Change::Amend(amendment @ Amendment::AddAsset(_)) => amendment,
            _ => return refuse("the motion names no issuer".into()),
        };
        if found != *asked {
            return refuse(format!(
                "the motion is not what you asked for; it would {found}"
            ));
        }
        let is_named = motion.edit.change.incoming_keys().contains(&row.address.0);
        match self.books.seeds().key(row.seed, &row.id) {
            Some(key) if is_named && motion.edit.network == self.books.network() => {
                Ok(motion.signed_by(&key))
            }
            _ => refuse(format!(
                "the motion does not make {} an issuer in this network",
                row.address
            )),
        }
    }

    /// Moves all customers to the newest seed that has a file. Returns its number, and the gateway key that it gives.
    pub async fn rotate(&self) -> Result<(u32, PublicKey), SetupError> {
        self.books.adopt_seeds().await?;
        self.books.count_decision().await?;
        let (seeds, newest) = (self.books.seeds().all(), self.books.seeds().newest());
        if newest == 0 {
            let next = self.books.seeds().file(1);
            return Err(SetupError::file(
                &next,
                "there is no such file; put the new seed there",
            ));
        }
        Ok((newest, seeds[newest as usize].identity().public()))
    }

    /// From an SQLite file to the PostgreSQL database at `url`.
    pub async fn move_books(&self, url: &str) -> Result<(), SetupError> {
        self.books.move_to(&Database::postgres(url)?).await
    }

    async fn read_genesis(&self, rescan: &mut Rescan) -> Result<(), SetupError> {
        for index in 0..self.books.genesis_chunks() {
            let download = move |node: Client| async move { node.genesis_chunk(index).await };
            let bytes = self.nodes.ask(download).await?;
            self.books.rescan_genesis(rescan, index, &bytes).await?;
        }
        Ok(())
    }

    async fn read_again(&self, rescan: &mut Rescan, count: u64) -> Result<(), SetupError> {
        let (first, network) = (rescan.ledger() + 1, self.books.network());
        let download = |sequence| {
            self.nodes
                .ask(move |node| async move { node.ledger(sequence).await })
        };
        let mut ledgers = stream::iter(first..first + count)
            .map(download)
            .buffered(CHECKS_AT_ONCE);
        while let Some(ledger) = ledgers.try_next().await? {
            self.books
                .rescan(rescan, AppliedLedger::of(ledger, &network))
                .await?;
        }
        Ok(())
    }

    /// The books' last ledger, once none of the deposits up to it is waiting.
    async fn credited_ledger(&self) -> Result<u64, ApiError> {
        let ledger = self.books.progress().await?.ledger;
        self.books.credit_deferred(ledger).await?;
        Ok(ledger)
    }

    async fn compare_all(
        &self,
        holders: Vec<Holder>,
        differences: &mut Vec<Difference>,
    ) -> Result<(), ApiError> {
        let ledger = self.credited_ledger().await?;
        let checks = stream::iter(holders).map(|holder| self.compare(holder, ledger));
        differences.extend(checks.buffered(CHECKS_AT_ONCE).try_concat().await?);
        differences.truncate(MAX_DIFFERENCES);
        Ok(())
    }

    pub(crate) async fn positions(&self, day: Day) -> Result<Positions, ApiError> {
        Ok(Positions {
            day,
            positions: self.books.positions(day).await?,
        })
    }

    async fn compare(&self, holder: Holder, ledger: u64) -> Result<Vec<Difference>, ApiError> {
        let mut owners = BTreeSet::from_iter(self.books.seeds().addresses(&holder.id));
        owners.insert(holder.address.0);
        let found = self
            .nodes
            .ask(|node| all_on_ledger(node, &owners, ledger))
            .await;
        let found = found.map_err(|error| {
            ErrorCode::TryLater.because(format!("no node gave a balance: {error}"))
        })?;
        let mut differences = Vec::new();
        for holding in self.books.holdings(&holder.id, ledger).await? {
            let expected = found.get(&holding.asset).copied().unwrap_or(0);
            for (what, books) in [
                ("balance by entries", holding.by_entries),
                ("balance by outputs", holding.by_outputs()),
            ] {
                differences.extend(self.books.difference(
                    what,
                    Some(&holder.id),
                    holding.asset,
                    books,
                    expected,
                ));
            }
        }
        Ok(differences)
    }
}

/// The same for all of a customer's addresses together. A node that lacks `ledger` says to try later.
async fn all_on_ledger(
    node: Client,
    owners: &BTreeSet<PublicKey>,
    ledger: u64,
) -> Result<BTreeMap<AssetId, i128>, ClientError> {
    let mut total = BTreeMap::new();
    for owner in owners {
        for (asset, amount) in on_ledger(node.not_before(ledger), *owner, ledger).await? {
            *total.entry(asset).or_default() += amount;
        }
    }
    Ok(total)
}

/// An address's balances after `ledger`, by a node's word. A node that is further on has its later history taken off again,
/// so the two can be compared while payments go on, and while the gateway is stopped.
async fn on_ledger(
    node: Client,
    owner: PublicKey,
    ledger: u64,
) -> Result<BTreeMap<AssetId, i128>, ClientError> {
    let now = node.balances(&owner).await?;
    let mut balances = BTreeMap::from_iter(
        now.balances
            .iter()
            .map(|held| (held.asset, i128::from(held.amount.0))),
    );
    let (mut cursor, mut has_later) = (None, now.as_of > ledger);
    while has_later {
        let page = node
            .history(
                &owner,
                cursor.as_deref(),
                if cursor.is_some() { 1_000 } else { 4 },
            )
            .await?;
        let later = page
            .entries
            .iter()
            .filter(|entry| (ledger + 1..=now.as_of).contains(&entry.ledger));
        for movement in later.flat_map(|entry| &entry.movements) {
            *balances.entry(movement.asset).or_default() -= movement.net();
        }
        has_later = page.more
            && page
                .entries
                .last()
                .is_some_and(|entry| entry.ledger > ledger);
        cursor = page.entries.last().map(|entry| entry.cursor.clone());
    }
    Ok(balances)
}
