//! A wallet as its callers see it.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use futures_util::TryFutureExt;
use futures_util::future::Either;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use trellis_ledger::{Genesis, Hash, SecretKey, Verifier};

use super::claims::Claims;
use super::clock::read_genesis;
use super::journal::Journal;
use super::shared::{Shared, joined};
use super::signing::Signed;
use super::{MAX_KEY_BYTES, Nodes, Notary, Order, Paid, WalletError};
use crate::api::Address;

/// Share it by reference or in an `Arc`: the more payments are asked for at once, the more go in each ledger.
/// Dropping it stops all sending, which the next [`Wallet::open`] takes up again.
pub struct Wallet {
    shared: Arc<Shared>,
    _alive: watch::Sender<()>,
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
        let genesis = read_genesis(&nodes, network).await?;
        Wallet::open_with(key, &genesis, Verifier::new(&genesis, ""), nodes, folder).await
    }

    /// The same, for a caller that keeps its trust maps, or has been given restarts of the network. Both are in `verifier`.
    /// A confirmation from before one of those restarts is proved again before it is repeated.
    pub async fn open_with(
        key: SecretKey,
        genesis: &Genesis,
        verifier: Verifier,
        nodes: Nodes,
        folder: &Path,
    ) -> Result<Wallet, WalletError> {
        let (owner, network, folder) = (key.public(), genesis.hash(), folder.to_owned());
        let nodes = nodes.on_network(network);
        let described = nodes.network(genesis).await?;
        let journal = joined(spawn_blocking(move || {
            Journal::open(&folder, network, owner)
        }))
        .await?;
        let (_alive, alive) = watch::channel(());
        let shared = Arc::new(Shared {
            key,
            owner,
            key_made_ms: OnceLock::new(),
            network,
            genesis: genesis.clone(),
            notary: Notary::new(nodes.clone(), genesis, verifier),
            nodes,
            journal,
            described: Mutex::new(described),
            accounts: Mutex::default(),
            claims: Claims::default(),
            alive,
        });
        // A follower takes up a leader that nothing is sending, so all are claimed before any is sent.
        let mut unanswered = Vec::new();
        for (key, record) in shared.worth_sending()? {
            unanswered.push((shared.claims.claim(key).await, record));
        }
        for (claim, record) in unanswered {
            shared.resend(claim, record);
        }
        Ok(Wallet { shared, _alive })
    }

    /// The address that the wallet pays from, and that others can pay to.
    pub fn address(&self) -> Address {
        Address(self.shared.owner)
    }

    /// Carries out `order` at most once under `idempotency_key`, and returns the final answer, now and on every later
    /// call with that key. It waits out a stalled network. To stop waiting, drop the future: that leaves the payment
    /// either never signed or on its way, and calling again with the same key is right in both cases.
    pub async fn pay(&self, idempotency_key: &str, order: &Order) -> Result<Paid, WalletError> {
        if !(1..=MAX_KEY_BYTES).contains(&idempotency_key.len()) {
            return Err(WalletError::KeyLength);
        }
        let shared = &self.shared;
        loop {
            let claim = shared.claims.claim(idempotency_key.into()).await;
            if let Some(record) = shared.journal.get(&claim.key)? {
                return match record.order == *order {
                    true => shared.answer(claim, record).await,
                    false => Err(WalletError::KeyReused(idempotency_key.into())),
                };
            }
            let send = |signed| match signed {
                Signed::Leader(record, followers) => {
                    Either::Left(joined(shared.lead(claim, record, followers)).map_ok(Some))
                }
                Signed::Follower(record) => Either::Right(joined(shared.follow(claim, record))),
            };
            if let Some(paid) = shared.sign_order(order, send).await?.await? {
                return Ok(paid);
            }
        }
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

    /// Says when the key was made, in milliseconds since 1970. A new journal must see all that the key has ever paid, and with
    /// this, a node that has forgotten older ledgers will do.
    pub fn note_key_made(&self, time_ms: u64) {
        _ = self.shared.key_made_ms.set(time_ms);
    }
}
