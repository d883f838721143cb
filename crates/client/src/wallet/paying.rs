//! The way of a payment through the wallet: claim its key, reserve and sign, record, deliver, settle.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, watch};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::timeout;
use trellis_ledger::{
    AssetId, Genesis, Hash, KeySet, Output, PaymentBuilder, PublicKey, SecretKey, SupplyChange,
};

use super::account::Account;
use super::clock::{is_postdated, read_genesis};
use super::guard::{Guard, Role};
use super::journal::{Journal, Record};
use super::order::MAX_PARTS;
use super::purse::{Choice, Coin, Need};
use super::{MAX_KEY_BYTES, Nodes, Order, Paid, WalletError};
use crate::ClientError;
use crate::api::{Address, Keys, Network};

/// A payer that waits for the baton looks this often whether an error has left its carrier without a sender.
const BATON_PATIENCE: Duration = Duration::from_secs(1);

/// Share it by reference or in an `Arc`: the more payments are asked for at once, the more go in each ledger.
/// Dropping it stops all sending, which the next [`Wallet::open`] takes up again.
pub struct Wallet {
    shared: Arc<Shared>,
    key: SecretKey,
    claims: Mutex<HashMap<Vec<u8>, Weak<tokio::sync::Mutex<()>>>>,
    alive: watch::Sender<()>,
}

struct Shared {
    network: Hash,
    genesis: Genesis,
    nodes: Nodes,
    journal: Journal,
    /// As a node last described it. Assets can be added, and issuers replaced, while the wallet is open.
    described: Mutex<Network>,
    accounts: Mutex<HashMap<AssetId, Arc<Account>>>,
    owner: PublicKey,
}

/// The sole right to act under one idempotency key.
struct Claim {
    key: Vec<u8>,
    _held: OwnedMutexGuard<()>,
}

impl Wallet {
    /// `folder` holds the record of this key's payments on this network, and only one folder may.
    /// Payments that it shows to be unanswered are sent again at once.
    pub async fn open(
        key: SecretKey,
        network: Hash,
        nodes: Nodes,
        folder: &Path,
    ) -> Result<Wallet, WalletError> {
        let (owner, folder) = (key.public(), folder.to_owned());
        let genesis = read_genesis(&nodes, network).await?;
        let nodes = nodes.on_network(network);
        let described = nodes.network(&genesis).await?;
        let journal = joined(spawn_blocking(move || {
            Journal::open(&folder, network, owner)
        }))
        .await?;
        let shared = Arc::new(Shared {
            network,
            genesis,
            nodes,
            journal,
            described: Mutex::new(described),
            accounts: Mutex::default(),
            owner,
        });
        let wallet = Wallet {
            shared,
            key,
            claims: Mutex::default(),
            alive: watch::Sender::new(()),
        };
        for (key, record) in wallet.shared.worth_sending()? {
            wallet.shared.account(&record.order).reserve(&record);
            wallet.send(wallet.claim(key).await, record);
        }
        Ok(wallet)
    }

    /// The address that the wallet pays from, and that others can pay to.
    pub fn address(&self) -> Address {
        Address(self.key.public())
    }

    /// Carries out `order` at most once under `idempotency_key`, and returns the final answer, now and on every later
    /// call with that key. It waits out a stalled network. To stop waiting, drop the future: that leaves the payment
    /// either never signed or on its way, and calling again with the same key is right in both cases.
    pub async fn pay(&self, idempotency_key: &str, order: &Order) -> Result<Paid, WalletError> {
        if !(1..=MAX_KEY_BYTES).contains(&idempotency_key.len()) {
            return Err(WalletError::KeyLength);
        }
        let claim = self.claim(idempotency_key.into()).await;
        let record = match self.shared.journal.get(&claim.key)? {
            Some(record) if record.order != *order => {
                return Err(WalletError::KeyReused(idempotency_key.into()));
            }
            Some(Record {
                outcome: Some(outcome),
                payment,
                ..
            }) => {
                return Ok(Paid {
                    id: payment.view().id(&self.shared.network),
                    outcome,
                });
            }
            // Whatever was sending it held the claim, and abandoned it before letting go.
            Some(unanswered) => {
                self.shared.account(order).reserve(&unanswered);
                unanswered
            }
            None => match self.reserve_and_sign(order).await {
                Ok(record) => record,
                Err(error) => {
                    // It may have been the last of a rush.
                    let account = self.shared.accounts.lock().get(&order.asset).cloned();
                    if let Some(account) = account {
                        self.shared.rest(&account).await?;
                    }
                    return Err(error);
                }
            },
        };
        joined(self.send(claim, record)).await
    }

    /// Goes on after [`WalletError::JournalBehind`], and gives the newest payments that the journal lacks. Their idempotency
    /// keys stay unknown, and would be paid again. So first find out from the address's history which orders they were.
    pub async fn resume(&self) -> Result<Vec<Hash>, WalletError> {
        let unrecorded = self.shared.guard().accept_history().await?;
        self.shared
            .accounts
            .lock()
            .values()
            .for_each(|it| it.doubt());
        self.shared.sync_standing().await?;
        Ok(unrecorded)
    }

    /// Names payments of this key that were signed outside the wallet, and under no idempotency key, such as drafts. To find
    /// them in the history is then no sign that the journal is behind. Name them each time that the wallet is opened.
    pub fn expect(&self, ids: impl IntoIterator<Item = Hash>) {
        self.shared.journal.expected.lock().extend(ids);
    }

    async fn claim(&self, key: Vec<u8>) -> Claim {
        let _held = self.lock_of(&key).lock_owned().await;
        Claim { key, _held }
    }

    fn lock_of(&self, key: &[u8]) -> Arc<tokio::sync::Mutex<()>> {
        let mut claims = self.claims.lock();
        if claims.len() == claims.capacity() {
            claims.retain(|_, lock| lock.strong_count() > 0);
        }
        let lock = claims.get(key).and_then(Weak::upgrade).unwrap_or_default();
        claims.insert(key.into(), Arc::downgrade(&lock));
        lock
    }

    /// Sees through the payments in `asset` that an error left without an answer, since they tie up outputs. Says whether
    /// there were any.
    async fn resume_abandoned(&self, asset: AssetId) -> Result<bool, WalletError> {
        let mut were_any = false;
        for (key, record) in self.shared.worth_sending()? {
            if record.order.asset == asset
                && let Ok(_held) = self.lock_of(&key).try_lock_owned()
                // It may have been answered since it was listed.
                && self.shared.journal.get(&key)?.is_some_and(|it| it.outcome.is_none())
            {
                self.shared.account(&record.order).reserve(&record);
                let has_baton = self.shared.guard().carried_by(&record).is_some();
                match joined(self.send(Claim { key, _held }, record)).await {
                    Ok(_) => were_any = true,
                    // Nothing shows whether this payment spent the baton, or one that the journal lacks.
                    Err(WalletError::Unknown { .. }) if has_baton => {
                        return Err(WalletError::JournalBehind(Vec::new()));
                    }
                    // Its inputs are spent, so it ties up nothing.
                    Err(WalletError::Unknown { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(were_any)
    }

    /// Nothing awaits between reserving and returning, so a caller that gives up leaves no output reserved.
    async fn reserve_and_sign(&self, order: &Order) -> Result<Record, WalletError> {
        let Shared {
            network,
            genesis,
            nodes,
            ..
        } = &*self.shared;
        let (spend, supply_change) = order.cost()?;
        let needs_issuer = supply_change.is_some() || order.freezes().is_some();
        let issuer = self.shared.issuer(order.asset, needs_issuer).await?;
        let is_issuer = issuer.need == 1 && issuer.keys.contains(&self.address());
        let account = self.shared.account(order);
        if needs_issuer && !is_issuer {
            return Err(WalletError::NotIssuer);
        } else if order
            .freezes()
            .is_some_and(|it| it.owner == self.shared.owner)
        {
            return Err(WalletError::Order(
                "an issuer that froze itself would have no output to spend on the thaw",
            ));
        }
        // Issuing spends an output too, so an issuer that spent its last could never issue again.
        let keep = u64::from(is_issuer);
        let (mut turn, mut just_listed) = (account.queue().await, false);
        let guard = self.shared.guard();
        guard.outwait_followers(&account).await?;
        let mut has_doubted = false;
        loop {
            let expiry_ms = turn.clock.expiry_ms(nodes, genesis).await?;
            let least = turn.clock.junk.min_amount(order.asset);
            if order.payees.iter().any(|(_, amount)| *amount < least) {
                return Err(WalletError::BelowLeastAmount {
                    asset: order.asset,
                    least,
                });
            }
            if account.needs_listing(&turn) {
                account.list(&mut turn, nodes).await?;
                just_listed = true;
            }
            let role = guard.role(&account, expiry_ms).await?;
            let baton = match role {
                Role::Leader(baton) => Some(baton),
                _ => None,
            };
            // A listing without the baton is stale or false, so the next node gets one try.
            if !has_doubted && baton.is_some_and(|baton| account.listing_misses(baton)) {
                has_doubted = true;
                account.doubt();
                continue;
            }
            let need = Need {
                baton,
                spend,
                keep,
                least,
                room: MAX_PARTS - order.payees.len(),
                waiting: account.waiting(),
            };
            let choice = match role {
                Role::Leader(_) | Role::Follower => account.choose(&need),
                Role::Again => continue,
                Role::EmptyHanded if !account.has_in_flight() => Choice::Short { available: 0 },
                Role::Waiting | Role::EmptyHanded => {
                    if timeout(BATON_PATIENCE, account.change_came_back())
                        .await
                        .is_err()
                    {
                        self.resume_abandoned(order.asset).await?;
                    }
                    continue;
                }
            };
            if baton.is_some() && matches!(choice, Choice::Spend { .. } | Choice::Merge { .. }) {
                guard.lead(&account, expiry_ms)?;
            }
            match choice {
                Choice::Spend { coins, change } => {
                    let record = self.sign(order.clone(), supply_change, coins, &change, expiry_ms);
                    account.reserve(&record);
                    return Ok(record);
                }
                Choice::Merge { coins, total } => {
                    let record = self.sign(
                        Order::pay(self.address(), order.asset, total),
                        None,
                        coins,
                        &[],
                        expiry_ms,
                    );
                    // No caller's key, being UTF-8, begins with this byte.
                    let claim = self
                        .claim([&[0xff], &record.payment.view().id(network).0[..]].concat())
                        .await;
                    account.reserve(&record);
                    self.send(claim, record);
                }
                Choice::Wait => account.change_came_back().await,
                Choice::ListMore => account.list_more(&mut turn, nodes).await?,
                Choice::Short { available } if just_listed => {
                    if self.resume_abandoned(order.asset).await? {
                        continue;
                    }
                    return Err(WalletError::Insufficient {
                        asset: order.asset,
                        // If it has the amount itself, what it lacks is enough for change.
                        needed: spend.saturating_add(if available < spend {
                            keep
                        } else {
                            keep.max(least)
                        }),
                        available,
                    });
                }
                Choice::Short { .. } => {
                    account.expect_ledger(nodes.network(genesis).await?.as_of);
                    account.list(&mut turn, nodes).await?;
                    just_listed = true;
                }
            }
        }
    }

    fn sign(
        &self,
        order: Order,
        supply: Option<SupplyChange>,
        coins: Vec<Coin>,
        change: &[u64],
        expiry_ms: u64,
    ) -> Record {
        let change = change.iter().map(|amount| Output {
            owner: self.key.public(),
            asset: order.asset,
            amount: *amount,
        });
        let builder = PaymentBuilder {
            expiry_ms,
            inputs: coins.iter().map(|coin| coin.number).collect(),
            outputs: order.outputs().chain(change).collect(),
            supply_changes: supply.into_iter().collect(),
            freezes: order.freezes().into_iter().collect(),
            reference: order.reference.clone(),
            // Equal orders, as from two journals, must not be one payment. The key of this set does not sign, so it spends nothing.
            key_sets: vec![KeySet::single(PublicKey(rand::random()))],
            ..PaymentBuilder::default()
        };
        let payment = builder.sign(&self.shared.network, &[&self.key]);
        Record {
            payment: payment.expect("the order and the purse keep every count in range"),
            order,
            coins,
            outcome: None,
        }
    }

    /// Sees a reserved payment through in a task of its own, which outlasts the caller but not the wallet.
    fn send(&self, claim: Claim, record: Record) -> JoinHandle<Result<Paid, WalletError>> {
        let (shared, mut alive) = (self.shared.clone(), self.alive.subscribe());
        tokio::spawn(async move {
            tokio::select! {
                paid = shared.see_through(&claim, record) => paid,
                _ = alive.changed() => Err(WalletError::Stopped),
            }
        })
    }
}

impl Shared {
    fn guard(&self) -> Guard<'_> {
        Guard {
            nodes: &self.nodes,
            journal: &self.journal,
            genesis: &self.genesis,
            owner: &self.owner,
        }
    }

    async fn sync_standing(self: &Arc<Shared>) -> Result<(), WalletError> {
        let shared = self.clone();
        joined(spawn_blocking(move || shared.journal.sync_standing())).await
    }

    fn account(&self, order: &Order) -> Arc<Account> {
        let open = || {
            let inherited_ms = self.journal.baton(order.asset).followers_expire_ms;
            let account = Account::new(self.owner, order.asset, inherited_ms);
            account.expect_ledger(self.described.lock().as_of);
            Arc::new(account)
        };
        self.accounts
            .lock()
            .entry(order.asset)
            .or_insert_with(open)
            .clone()
    }

    /// The unanswered payments, but for any that was signed under a false time. The inputs of that one are better left free:
    /// spending them is the only way to make it void.
    fn worth_sending(&self) -> Result<Vec<(Vec<u8>, Record)>, WalletError> {
        let mut unanswered = self.journal.unanswered()?;
        let latest = self.described.lock();
        unanswered.retain(|(_, record)| {
            !is_postdated(record.payment.view().expiry_ms(), &latest, &self.genesis)
        });
        Ok(unanswered)
    }

    /// It asks a node if the asset is new to us, or if `afresh`.
    async fn issuer(&self, asset: AssetId, afresh: bool) -> Result<Keys, WalletError> {
        let known = || {
            Some(
                self.described
                    .lock()
                    .assets
                    .get(usize::from(asset))?
                    .issuer
                    .clone(),
            )
        };
        if afresh || known().is_none() {
            let described = self.nodes.network(&self.genesis).await?;
            *self.described.lock() = described;
        }
        known().ok_or(WalletError::UnknownAsset(asset))
    }

    /// After an error the outputs stay reserved, since the payment may be on disk or with a node all the same.
    async fn see_through(
        self: Arc<Shared>,
        claim: &Claim,
        record: Record,
    ) -> Result<Paid, WalletError> {
        let paid = self.record_and_deliver(claim, &record).await;
        let account = self.account(&record.order);
        match &paid {
            Ok(paid) => account.settle(&record, paid.outcome),
            Err(_) => account.abandon(&record),
        }
        self.rest(&account).await?;
        paid
    }

    async fn rest(self: &Arc<Shared>, account: &Account) -> Result<(), WalletError> {
        if self.guard().rest(account)? {
            self.sync_standing().await?;
        }
        Ok(())
    }

    async fn record_and_deliver(
        self: &Arc<Shared>,
        claim: &Claim,
        record: &Record,
    ) -> Result<Paid, WalletError> {
        let id = record.payment.view().id(&self.network);
        self.write(claim, record.clone()).await?;
        let outcome = self
            .nodes
            .deliver(&record.payment)
            .await
            .map_err(|cause| match cause {
                ClientError::Forgotten { .. } => WalletError::Unknown { id },
                cause => WalletError::Undelivered { id, cause },
            })?;
        let account = self.account(&record.order);
        self.guard().admit(&account, record, outcome).await?;
        let answered = Record {
            outcome: Some(outcome),
            ..record.clone()
        };
        self.write(claim, answered).await?;
        Ok(Paid { id, outcome })
    }

    async fn write(self: &Arc<Shared>, claim: &Claim, record: Record) -> Result<(), WalletError> {
        let (shared, key) = (self.clone(), claim.key.clone());
        joined(spawn_blocking(move || shared.journal.put(&key, &record))).await
    }
}

async fn joined<T>(task: JoinHandle<Result<T, WalletError>>) -> Result<T, WalletError> {
    task.await.unwrap_or(Err(WalletError::Stopped))
}
