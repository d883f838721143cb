//! What a wallet's callers share with the tasks that send its payments.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::{JoinHandle, spawn_blocking};
use trellis_ledger::{AssetId, Genesis, Hash, PublicKey, SecretKey};

use super::account::Account;
use super::claims::Claims;
use super::clock::is_postdated;
use super::guard::Guard;
use super::history::History;
use super::journal::{Journal, Record};
use super::{Nodes, Notary, Order, WalletError};
use crate::api::{Keys, Network};

pub(super) struct Shared {
    pub key: SecretKey,
    pub owner: PublicKey,
    pub key_made_ms: OnceLock<u64>,
    pub network: Hash,
    pub genesis: Genesis,
    pub nodes: Nodes,
    pub notary: Notary,
    pub journal: Journal,
    /// As a node last described it. Assets can be added, and issuers replaced, while the wallet is open.
    pub described: Mutex<Network>,
    pub accounts: Mutex<HashMap<AssetId, Arc<Account>>>,
    pub claims: Claims,
    /// It closes when the wallet is dropped.
    pub alive: watch::Receiver<()>,
}

impl Shared {
    pub fn guard(&self) -> Guard<'_> {
        let history = History {
            nodes: &self.nodes,
            notary: &self.notary,
            journal: &self.journal,
            owner: &self.owner,
            key_made_ms: self.key_made_ms.get().copied(),
        };
        Guard {
            history,
            genesis: &self.genesis,
        }
    }

    pub async fn write(
        self: &Arc<Shared>,
        records: Vec<(Vec<u8>, Record)>,
    ) -> Result<(), WalletError> {
        let shared = self.clone();
        joined(spawn_blocking(move || shared.journal.put(&records))).await
    }

    pub async fn sync_standing(self: &Arc<Shared>) -> Result<(), WalletError> {
        let shared = self.clone();
        joined(spawn_blocking(move || shared.journal.sync_standing())).await
    }

    pub fn account(&self, order: &Order) -> Arc<Account> {
        let open = || {
            let account = Account::new(self.owner, order.asset);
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
    pub fn worth_sending(&self) -> Result<Vec<(Vec<u8>, Record)>, WalletError> {
        let mut unanswered = self.journal.unanswered()?;
        let latest = self.described.lock();
        unanswered.retain(|(_, record)| {
            !is_postdated(record.payment.view().expiry_ms(), &latest, &self.genesis)
        });
        Ok(unanswered)
    }

    /// It asks a node if the asset is new to us, or if `afresh`.
    pub async fn issuer(&self, asset: AssetId, afresh: bool) -> Result<Keys, WalletError> {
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
}

pub(super) async fn joined<T>(task: JoinHandle<Result<T, WalletError>>) -> Result<T, WalletError> {
    task.await.unwrap_or(Err(WalletError::Stopped))
}
