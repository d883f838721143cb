//! Reconciliation: checking the books against themselves and against a node, while payments go on.
//!
//! | These must agree to the unit | Or else |
//! | --- | --- |
//! | A day's entries, and what that day did to the account and the unswept deposits | An entry is lost or changed |
//! | All balances, and the account with the unswept deposits (the law) | A balance is |
//! | Each customer's balance, and its entries | One of the two is |
//! | All balances, and their checksum | Money was moved between customers in the database |
//! | The account in the books, and on a node | The books are not of this chain |
//! | Each customer's unswept deposits, and what a node has at its addresses | The books have missed some money |

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;
use trellis_books::records::net_of_moves;
use trellis_books::rows::{Alarm, Head};
use trellis_client::api::MAX_PAGE;
use trellis_client::wallet::Nodes;
use trellis_client::{Client, ClientError};
use trellis_ledger::accounts::Effect;
use trellis_ledger::{AssetId, Hash, Ledger, PublicKey};

use crate::books::{Books, ByAsset, ShowProgress};
use crate::error::{ApiError, ErrorCode, SetupError};
use crate::model::{AuditCheck, Balance, Day, Difference, Positions, Reconciliation};

const ACTIVE_CUSTOMERS: usize = 2_000;
/// With more addresses than this, reading every balance is too slow for a page.
const SMALL_BOOKS: u64 = 100_000;
const FORGED: &str = "the balances do not match their checksum, so they were changed in the database, or by an older release over a day after the upgrade; stop the gateways, and run `trellis gateway rebuild` or restore a backup";
const CUSTOMERS_IN_A_PAGE: usize = 1_000;
const PAGES_AT_ONCE: usize = 8;
/// Of each page.
const CUSTOMERS_AT_ONCE: usize = 8;
const LEDGERS_AT_ONCE: usize = 8;
const MAX_DIFFERENCES: usize = 1_000;

type Reply<T> = Result<T, ApiError>;

/// Whose balances are checked one by one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Coverage<'a> {
    /// The first 2,000 customers with an entry that day, which is quick enough for a page.
    Active,
    /// All in the books, and these ids from the firm's own records. An address follows from an id and cannot be recognised
    /// without it, so only this finds the money of a customer whom the books never had.
    EveryoneAnd(&'a [String]),
}

struct Depositor {
    id: String,
    addresses: Vec<PublicKey>,
    /// By the books.
    unswept: ByAsset,
}

pub struct Office {
    pub(crate) books: Arc<Books>,
    pub(crate) nodes: Nodes,
}

impl Office {
    pub(crate) fn new(books: Arc<Books>, nodes: Nodes) -> Office {
        Office { books, nodes }
    }

    /// Returns the new file in that `folder`.
    pub async fn write_checkpoint(
        &self,
        folder: &Path,
        show: ShowProgress<'_>,
    ) -> Result<PathBuf, SetupError> {
        self.books.write_checkpoint(folder, show).await
    }

    /// Puts what an operator is about to do in the audit log, if there is one.
    pub async fn announce(
        &self,
        user: &str,
        action: &str,
        detail: &serde_json::Value,
    ) -> Reply<()> {
        let actor = format!("operator {user}");
        self.books.audit(&actor, action, detail).await
    }

    pub async fn check_audit(&self) -> Reply<AuditCheck> {
        self.books.check_audit().await
    }

    /// Only the assets that the customer holds.
    pub async fn balances(&self, customer_id: &str) -> Reply<Vec<Balance>> {
        self.books.balances(customer_id).await
    }

    /// The oldest 1,000 that no operator has seen.
    pub async fn alarms(&self) -> Reply<Vec<Alarm>> {
        Ok(self.books.unseen_alarms().await?)
    }

    pub(crate) async fn positions(&self, day: Day) -> Reply<Positions> {
        let positions = self.books.positions(day).await?;
        Ok(Positions { day, positions })
    }

    pub async fn reconcile(&self, day: Day, coverage: Coverage<'_>) -> Reply<Reconciliation> {
        let totals = self.books.day_totals(day).await?;
        let mut differences = totals.differences;
        differences.extend(self.check_account(&self.books.head().await?).await?);
        let (checked, complete) = match coverage {
            Coverage::Active => {
                let ids = self
                    .books
                    .customer_ids(Some(day), "", ACTIVE_CUSTOMERS + 1)
                    .await?;
                let first = ids[..ids.len().min(ACTIVE_CUSTOMERS)].to_vec();
                let pages = stream::iter([Ok(first)]);
                (
                    self.check_pages(pages, &mut differences).await?,
                    ids.len() <= ACTIVE_CUSTOMERS,
                )
            }
            Coverage::EveryoneAnd(others) => {
                (self.check_everyone(others, &mut differences).await?, true)
            }
        };
        let mut alarms = Vec::from_iter(self.alarms().await?.iter().map(Alarm::to_string));
        let reads_all = coverage != Coverage::Active || totals.head.addresses <= SMALL_BOOKS;
        if reads_all && self.books.has_forged_balances().await? {
            alarms.push(FORGED.into());
        }
        Ok(Reconciliation {
            day,
            ledger: totals.head.last.sequence,
            day_is_over: Day::of(totals.head.close_time_ms) > day,
            balanced: differences.is_empty() && alarms.is_empty(),
            assets: totals.assets,
            customers_checked: checked as u64,
            complete,
            differences,
            alarms,
        })
    }

    async fn check_account(&self, head: &Head) -> Reply<Vec<Difference>> {
        let network = self.books.network();
        let found = self
            .nodes
            .ask(|node| account_on_ledger(node, network, head.address, head.last.sequence));
        let found = found.await.map_err(no_balance)?;
        let kept = head.account.as_ref().map(|it| it.balances.clone());
        Ok(self.compare("the account", None, &kept.unwrap_or_default(), &found))
    }

    async fn check_everyone(
        &self,
        others: &[String],
        differences: &mut Vec<Difference>,
    ) -> Reply<usize> {
        let mut others = BTreeSet::from_iter(others.iter().cloned());
        let pages = stream::try_unfold(String::new(), |after| async move {
            let ids = self
                .books
                .customer_ids(None, &after, CUSTOMERS_IN_A_PAGE)
                .await?;
            Ok(ids.last().cloned().map(|last| (ids, last)))
        });
        let pages = pages.inspect_ok(|ids| ids.iter().for_each(|id| _ = others.remove(id)));
        let known = self.check_pages(pages.boxed(), differences).await?;
        let pages = stream::iter(others).chunks(CUSTOMERS_IN_A_PAGE).map(Ok);
        Ok(known + self.check_pages(pages.boxed(), differences).await?)
    }

    /// Returns how many customers they had.
    async fn check_pages(
        &self,
        pages: impl Stream<Item = Reply<Vec<String>>> + Unpin,
        differences: &mut Vec<Difference>,
    ) -> Reply<usize> {
        let checks =
            pages.map_ok(|ids| async move { Ok((ids.len(), self.check_customers(ids).await?)) });
        let (mut checks, mut checked) = (checks.try_buffered(PAGES_AT_ONCE), 0);
        while let Some((count, found)) = checks.try_next().await? {
            checked += count;
            differences.extend(found);
            differences.truncate(MAX_DIFFERENCES);
        }
        Ok(checked)
    }

    /// Nearly every address is empty, by the books and by the node. Only the rest are asked about one by one.
    async fn check_customers(&self, ids: Vec<String>) -> Reply<Vec<Difference>> {
        let (kept, books) = (self.books.holders(&ids).await?, self.books.clone());
        let derive = move |(id, unswept): (String, ByAsset)| Depositor {
            addresses: books.seeds().addresses(&id),
            id,
            unswept,
        };
        let derived = spawn_blocking(move || Vec::from_iter(kept.unswept.into_iter().map(derive)));
        let mut customers = derived.await.expect("deriving never panics");
        let all = Vec::from_iter(customers.iter().flat_map(|it| &it.addresses).copied());
        let holders = self
            .nodes
            .ask(|node| holders_among(node.not_before(kept.ledger), &all));
        let holders = holders.await.map_err(no_balance)?;
        customers.retain(|it| {
            it.unswept.values().any(|amount| *amount != 0)
                || it.addresses.iter().any(|it| holders.contains(it))
        });
        let checks = stream::iter(customers).map(|it| self.check_addresses(it, kept.ledger));
        let mut differences = kept.differences;
        differences.extend(checks.buffered(CUSTOMERS_AT_ONCE).try_concat().await?);
        Ok(differences)
    }

    async fn check_addresses(&self, customer: Depositor, ledger: u64) -> Reply<Vec<Difference>> {
        let Depositor {
            id,
            addresses,
            unswept,
        } = customer;
        let found = self
            .nodes
            .ask(|node| all_on_ledger(node, &addresses, ledger));
        let found = found.await.map_err(no_balance)?;
        Ok(self.compare("unswept deposits", Some(&id), &unswept, &found))
    }

    fn compare(
        &self,
        what: &str,
        customer: Option<&str>,
        books: &ByAsset,
        ledger: &ByAsset,
    ) -> Vec<Difference> {
        let assets = BTreeSet::from_iter(books.keys().chain(ledger.keys()));
        Vec::from_iter(assets.into_iter().filter_map(|asset| {
            let [books, ledger] = [books, ledger].map(|it| it.get(asset).copied().unwrap_or(0));
            self.books.difference(what, customer, *asset, books, ledger)
        }))
    }
}

fn no_balance(error: impl std::fmt::Display) -> ApiError {
    ErrorCode::TryLater.because(format!("no node gave a balance: {error}"))
}

/// An account's balances after `ledger`, by a node's word. Nodes keep no history by account, so one that is further on has its
/// later ledgers read and taken off again.
async fn account_on_ledger(
    node: Client,
    network: Hash,
    address: PublicKey,
    ledger: u64,
) -> Result<ByAsset, ClientError> {
    let now = node.not_before(ledger).account(&address).await?;
    let balances = now.account.balances.iter();
    let mut balances = ByAsset::from_iter(balances.map(|it| (it.asset, i128::from(it.amount.0))));
    let later = stream::iter(ledger + 1..=now.as_of).map(|sequence| node.ledger(sequence));
    let mut later = later.buffered(LEDGERS_AT_ONCE);
    while let Some(ledger) = later.try_next().await? {
        for (asset, amount) in account_change(&ledger, &network, &address) {
            *balances.entry(asset).or_default() -= amount;
        }
    }
    Ok(balances)
}

fn account_change(ledger: &Ledger, network: &Hash, address: &PublicKey) -> Vec<(AssetId, i128)> {
    let mut changes = Vec::new();
    for effect in ledger.effects(network) {
        match effect {
            Effect::Credited { output, .. } if output.owner == *address => {
                changes.push((output.asset, output.amount.into()))
            }
            Effect::Settled { transfer, .. } => {
                changes.extend(net_of_moves(&transfer.terms, address))
            }
            Effect::Applied { payment, .. } if payment.account() == Some(*address) => {
                let supplies = payment.supply_changes();
                changes.extend(
                    supplies.map(|it| (it.asset, i128::from(it.issued) - i128::from(it.redeemed))),
                );
            }
            _ => {}
        }
    }
    changes
}

async fn holders_among(
    node: Client,
    owners: &[PublicKey],
) -> Result<BTreeSet<PublicKey>, ClientError> {
    let mut holders = BTreeSet::new();
    for some in owners.chunks(MAX_PAGE as usize) {
        holders.extend(node.holders(some).await?.holders.iter().map(|it| it.0));
    }
    Ok(holders)
}

/// What all of a customer's addresses hold together. A node that lacks `ledger` says to try later.
async fn all_on_ledger(
    node: Client,
    owners: &[PublicKey],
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
