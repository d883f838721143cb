//! Every payment that the wallet has signed, by its idempotency key. Nothing is sent before it is synced here.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trellis_ledger::{Hash, Payment, PublicKey, encode};

use super::purse::Coin;
use super::{Order, Outcome, WalletError};

const VERSION: u8 = 1;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Record {
    pub order: Order,
    pub payment: Payment,
    /// Its inputs, with their amounts, for the wallet to take back if it fails.
    pub coins: Vec<Coin>,
    pub outcome: Option<Outcome>,
}

pub(super) struct Journal {
    database: Database,
    records: Keyspace,
    /// The keys of the records that have no outcome yet.
    open: Keyspace,
    written: AtomicU64,
    synced: Mutex<u64>,
}

impl Journal {
    pub fn open(folder: &Path, network: Hash, owner: PublicKey) -> Result<Journal, WalletError> {
        let database = Database::builder(folder)
            .worker_threads(1)
            .open()
            .map_err(|error| match error {
                fjall::Error::Locked => WalletError::InUse(folder.into()),
                error => error.into(),
            })?;
        let keyspace = |name| database.keyspace(name, KeyspaceCreateOptions::default);
        let (about, identity) = (keyspace("about")?, encode(&(VERSION, network, owner)));
        match about.get("identity")? {
            None => about.insert("identity", identity)?,
            Some(found) if *found == *identity => {}
            Some(_) => return Err(WalletError::ForeignJournal(folder.into())),
        }
        let (records, open) = (keyspace("records")?, keyspace("open")?);
        // A process that died before its sync left records that can be read, but would not outlast a power cut.
        database.persist(PersistMode::SyncAll)?;
        Ok(Journal {
            database,
            records,
            open,
            written: AtomicU64::new(0),
            synced: Mutex::new(0),
        })
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Record>, WalletError> {
        Ok(self
            .records
            .get(key)?
            .map(|json| serde_json::from_slice(&json))
            .transpose()?)
    }

    pub fn unanswered(&self) -> Result<Vec<(Vec<u8>, Record)>, WalletError> {
        let mut unanswered = Vec::new();
        for entry in self.open.iter() {
            let key = entry.key()?.to_vec();
            unanswered.extend(self.get(&key)?.map(|record| (key, record)));
        }
        Ok(unanswered)
    }

    /// Blocks until the record is on disk. Callers that arrive during one sync share the next.
    pub fn put(&self, key: &[u8], record: &Record) -> Result<(), WalletError> {
        let mut batch = self.database.batch();
        batch.insert(&self.records, key, serde_json::to_vec(record)?);
        match record.outcome {
            None => batch.insert(&self.open, key, []),
            Some(_) => batch.remove(&self.open, key),
        }
        batch.commit()?;
        let ticket = self.written.fetch_add(1, Ordering::SeqCst) + 1;
        let mut synced = self.synced.lock();
        if *synced < ticket {
            let covered = self.written.load(Ordering::SeqCst);
            self.database.persist(PersistMode::SyncAll)?;
            *synced = covered;
        }
        Ok(())
    }
}
