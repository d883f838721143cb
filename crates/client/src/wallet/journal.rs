//! Every payment that the wallet has signed, by its idempotency key. Nothing is sent before it is synced here.

use std::fs::{self, File};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trellis_ledger::{Hash, Payment, PublicKey, encode};

use super::purse::Coin;
use super::{Order, Outcome, WalletError};

const VERSION: u8 = 1;
/// Within the wallet's folder.
const DATABASE: &str = "journal";
const ABOUT: &str = "about";
const RECORDS: &str = "records";
const OPEN: &str = "open";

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

fn open_database(path: &Path) -> fjall::Result<Database> {
    Database::builder(path).worker_threads(1).open()
}

/// A database that was killed while it was being made could never be opened. So it is made aside, and moved into place.
fn create(folder: &Path, path: &Path) -> fjall::Result<()> {
    fs::create_dir_all(folder)?;
    let aside = tempfile::tempdir_in(folder)?;
    let database = open_database(aside.path())?;
    for name in [ABOUT, RECORDS, OPEN] {
        database.keyspace(name, KeyspaceCreateOptions::default)?;
    }
    database.persist(PersistMode::SyncAll)?;
    drop(database);
    // Another process may have got there first.
    if let Err(error) = fs::rename(aside.path(), path)
        && !path.exists()
    {
        return Err(error.into());
    }
    Ok(File::open(folder)?.sync_all()?)
}

impl Journal {
    pub fn open(folder: &Path, network: Hash, owner: PublicKey) -> Result<Journal, WalletError> {
        let path = folder.join(DATABASE);
        if !path.try_exists().map_err(fjall::Error::Io)? {
            create(folder, &path)?;
        }
        let database = open_database(&path).map_err(|error| match error {
            fjall::Error::Locked => WalletError::InUse(folder.into()),
            error => error.into(),
        })?;
        let keyspace = |name| database.keyspace(name, KeyspaceCreateOptions::default);
        let (about, identity) = (keyspace(ABOUT)?, encode(&(VERSION, network, owner)));
        match about.get("identity")? {
            None => about.insert("identity", identity)?,
            Some(found) if *found == *identity => {}
            Some(_) => return Err(WalletError::ForeignJournal(folder.into())),
        }
        let (records, open) = (keyspace(RECORDS)?, keyspace(OPEN)?);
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
