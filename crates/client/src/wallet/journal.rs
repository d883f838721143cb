//! Every payment that the wallet has signed, by its idempotency key. Nothing is sent before it is synced here.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trellis_ledger::{AssetId, Hash, Payment, PublicKey, encode};

use super::baton::Baton;
use super::following::Crossing;
use super::purse::Coin;
use super::used_keys::UsedKeys;
use super::{Order, Outcome, WalletError};
use crate::folders;

const VERSION: u8 = 1;
/// Within the wallet's folder.
const DATABASE: &str = "journal";
const USED_KEYS: &str = "used-keys";
/// Within the database.
const ABOUT: &str = "about";
const RECORDS: &str = "records";
const OPEN: &str = "open";
/// Within [`ABOUT`].
const STANDING: &str = "standing";
/// Begins the key under which a confirmation is kept by its payment's id. No caller's key, being UTF-8, does.
const BY_ID: u8 = 0xfe;
/// Survivors close a window or two of ledgers before one enacts their restart. This is four of the widest windows.
const RESTART_LEDGERS: u64 = 64;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Record {
    pub order: Order,
    pub payment: Payment,
    /// Its inputs, with their amounts, for the wallet to take back if it fails.
    pub coins: Vec<Coin>,
    pub outcome: Option<Outcome>,
    /// The key of the payment that must be confirmed before any node sees this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leader: Option<Vec<u8>>,
    /// The restarts of the network that came before its outcome, by the maps that they halted.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub crossed: BTreeSet<Hash>,
}

/// How far the journal is known to agree with the ledger. Older versions kept none.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Standing {
    /// Up to this ledger, the key's payments are in the journal, or the user has accepted that they are not.
    pub checked: u64,
    /// The same, by the word of several nodes and not of one. Release 0.2.0 kept none, so `checked` stands in.
    pub witnessed: Option<u64>,
    /// Since `witnessed`, a node had forgotten some of the history before the wallet could read it.
    #[serde(default)]
    pub has_gap: bool,
    pub batons: BTreeMap<AssetId, Baton>,
    /// The restarts after which these ledgers are counted.
    #[serde(default)]
    crossings: BTreeSet<Crossing>,
}

impl Standing {
    /// A restart can give ledgers up, and use their numbers again. So all from each new one on must be read anew.
    pub fn cross(&mut self, crossings: &BTreeSet<Crossing>) {
        for &(halted, enacted) in crossings {
            if self.crossings.insert((halted, enacted)) {
                let shared = enacted.saturating_sub(RESTART_LEDGERS).max(1);
                self.checked = self.checked.min(shared);
                self.witnessed = self.witnessed.map(|it| it.min(shared));
            }
        }
    }
}

pub(super) struct Journal {
    network: Hash,
    database: Database,
    about: Keyspace,
    standing: Mutex<Standing>,
    /// The ids of all records, read when first needed. Version 0.1.0 kept no confirmations by id.
    all_ids: Mutex<Option<HashSet<Hash>>>,
    /// See [`super::Wallet::expect`].
    pub expected: Mutex<HashSet<Hash>>,
    records: Keyspace,
    /// The keys of the records that have no outcome yet.
    open: Keyspace,
    used: UsedKeys,
    /// The keys that were written since the last sync began.
    unsynced: Mutex<Vec<Vec<u8>>>,
    /// After a failed write nobody knows what the disk holds, until the journal is opened again.
    has_failed: AtomicBool,
    written: AtomicU64,
    synced: Mutex<u64>,
}

fn confirmation_key(id: Hash) -> Vec<u8> {
    [&[BY_ID], &id.0[..]].concat()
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
    Ok(())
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
        let used = UsedKeys::open(&folder.join(USED_KEYS)).map_err(fjall::Error::Io)?;
        folders::make_durably(folder).map_err(fjall::Error::Io)?;
        let standing = about.get(STANDING)?.map(|it| serde_json::from_slice(&it));
        let journal = Journal {
            network,
            database,
            about,
            standing: Mutex::new(standing.transpose()?.unwrap_or_default()),
            all_ids: Mutex::default(),
            expected: Mutex::default(),
            records,
            open,
            used,
            unsynced: Mutex::default(),
            has_failed: AtomicBool::new(false),
            written: AtomicU64::new(0),
            synced: Mutex::new(0),
        };
        journal.list_unlisted_keys()?;
        Ok(journal)
    }

    /// A crash can come between a record and its entry in the list of used keys, and older versions kept no such list.
    fn list_unlisted_keys(&self) -> fjall::Result<()> {
        let keyspace = if self.used.is_empty() {
            &self.records
        } else {
            &self.open
        };
        let keys = keyspace.iter().map(|entry| Ok(entry.key()?.to_vec()));
        Ok(self.used.add(&keys.collect::<fjall::Result<Vec<_>>>()?)?)
    }

    fn check_usable(&self) -> fjall::Result<()> {
        if self.has_failed.load(Ordering::SeqCst) {
            let advice = "an earlier write failed; mend the disk, open the wallet again, and pay with the same idempotency key";
            return Err(std::io::Error::other(advice).into());
        }
        Ok(())
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Record>, WalletError> {
        self.check_usable()?;
        match self.records.get(key)? {
            Some(json) => Ok(Some(serde_json::from_slice(&json)?)),
            None if self.used.contains(key) => {
                Err(WalletError::Forgotten(String::from_utf8_lossy(key).into()))
            }
            None => Ok(None),
        }
    }

    /// Those of `ids` that no record has.
    pub fn lacking(&self, mut ids: Vec<Hash>) -> Result<Vec<Hash>, WalletError> {
        // A payment is listed by its id when it stops being unanswered, so this order misses none.
        if !ids.is_empty() {
            let unanswered = self.unanswered()?;
            let unanswered: HashSet<Hash> =
                unanswered.iter().map(|(_, it)| self.id_of(it)).collect();
            ids.retain(|id| !unanswered.contains(id));
        }
        let mut lacking = Vec::new();
        for id in ids {
            if !self.records.contains_key(confirmation_key(id))? && !self.was_ever_recorded(id)? {
                lacking.push(id);
            }
        }
        Ok(lacking)
    }

    fn was_ever_recorded(&self, id: Hash) -> Result<bool, WalletError> {
        let mut all_ids = self.all_ids.lock();
        if all_ids.is_none() {
            let mut ids = HashSet::new();
            for entry in self.records.iter() {
                let (key, json) = entry.into_inner()?;
                if key.first() != Some(&BY_ID) {
                    ids.insert(self.id_of(&serde_json::from_slice(&json)?));
                }
            }
            *all_ids = Some(ids);
        }
        Ok(all_ids.as_ref().is_some_and(|ids| ids.contains(&id)))
    }

    pub fn id_of(&self, record: &Record) -> Hash {
        record.payment.view().id(&self.network)
    }

    pub fn standing(&self) -> Standing {
        self.standing.lock().clone()
    }

    pub fn baton(&self, asset: AssetId) -> Baton {
        let standing = self.standing.lock();
        standing.batons.get(&asset).copied().unwrap_or_default()
    }

    /// The change is on disk no later than the next record, or after [`Journal::sync_standing`].
    pub fn change_standing(&self, change: impl FnOnce(&mut Standing)) -> Result<(), WalletError> {
        self.check_usable()?;
        let mut standing = self.standing.lock();
        let before = standing.clone();
        change(&mut standing);
        if *standing != before {
            let written = self.about.insert(STANDING, serde_json::to_vec(&*standing)?);
            written.inspect_err(|_| self.has_failed.store(true, Ordering::SeqCst))?;
        }
        Ok(())
    }

    pub fn sync_standing(&self) -> Result<(), WalletError> {
        let synced = self.database.persist(PersistMode::SyncAll);
        Ok(synced.inspect_err(|_| self.has_failed.store(true, Ordering::SeqCst))?)
    }

    pub fn unanswered(&self) -> Result<Vec<(Vec<u8>, Record)>, WalletError> {
        self.check_usable()?;
        let mut unanswered = Vec::new();
        for entry in self.open.iter() {
            let key = entry.key()?.to_vec();
            unanswered.extend(self.get(&key)?.map(|record| (key, record)));
        }
        Ok(unanswered)
    }

    /// Blocks until the records are on disk, all or none. Callers that arrive during one sync share the next.
    pub fn put(&self, records: &[(Vec<u8>, Record)]) -> Result<(), WalletError> {
        self.check_usable()?;
        self.write_and_sync(records)
            .inspect_err(|_| self.has_failed.store(true, Ordering::SeqCst))
    }

    fn write_and_sync(&self, records: &[(Vec<u8>, Record)]) -> Result<(), WalletError> {
        let mut batch = self.database.batch();
        for (key, record) in records {
            let key = key.as_slice();
            batch.insert(&self.records, key, serde_json::to_vec(record)?);
            match record.outcome {
                None => batch.insert(&self.open, key, []),
                Some(_) => batch.remove(&self.open, key),
            }
            if let Some(outcome @ Outcome::Confirmed { .. }) = &record.outcome {
                let by_id = confirmation_key(self.id_of(record));
                batch.insert(&self.records, by_id, serde_json::to_vec(outcome)?);
            }
        }
        batch.commit()?;
        (self.unsynced.lock()).extend(records.iter().map(|(key, _)| key.clone()));
        let ticket = self.written.fetch_add(1, Ordering::SeqCst) + 1;
        let mut synced = self.synced.lock();
        if *synced < ticket {
            self.check_usable()?;
            let covered = self.written.load(Ordering::SeqCst);
            // The next to hold the lock must see the failure, since its key may be among those that were taken.
            self.sync()
                .inspect_err(|_| self.has_failed.store(true, Ordering::SeqCst))?;
            *synced = covered;
        }
        Ok(())
    }

    fn sync(&self) -> fjall::Result<()> {
        let keys = std::mem::take(&mut *self.unsynced.lock());
        self.database.persist(PersistMode::SyncAll)?;
        Ok(self.used.add(&keys)?)
    }
}
