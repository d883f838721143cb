//! Which idempotency keys the wallet has used, kept apart from the database that holds their records.
//!
//! The database takes damage to its log for a write that a crash cut short, and drops all that follows without a word. A key
//! that it has lost looks new, and would be paid again. So a plain file lists a hash of each key. Its entries have one size and
//! no framing, so damage to one does not reach the others.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use parking_lot::Mutex;
use trellis_ledger::Domain;

const USED_KEY: Domain = Domain::new("trellis/wallet-used-key");
const ENTRY_BYTES: usize = 16;

type Entry = [u8; ENTRY_BYTES];

pub(super) struct UsedKeys {
    file: File,
    entries: Mutex<HashSet<Entry>>,
}

impl UsedKeys {
    /// The caller must hold the database's lock.
    pub fn open(path: &Path) -> io::Result<UsedKeys> {
        let mut options = File::options();
        let mut file = options.read(true).append(true).create(true).open(path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let (entries, torn) = bytes.as_chunks::<ENTRY_BYTES>();
        file.set_len((bytes.len() - torn.len()) as u64)?;
        file.sync_all()?;
        Ok(UsedKeys {
            file,
            entries: Mutex::new(entries.iter().copied().collect()),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.entries.lock().is_empty()
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.entries.lock().contains(&entry(key))
    }

    /// Blocks until they are on disk. Their records must be there already, or a crash would look like damage.
    pub fn add(&self, keys: &[Vec<u8>]) -> io::Result<()> {
        let mut new = Vec::from_iter(keys.iter().map(|key| entry(key)));
        new.retain(|entry| self.entries.lock().insert(*entry));
        if new.is_empty() {
            return Ok(());
        }
        (&self.file).write_all(new.as_flattened())?;
        self.file.sync_data()
    }
}

fn entry(key: &[u8]) -> Entry {
    let hash = USED_KEY.hash(key);
    std::array::from_fn(|place| hash.0[place])
}
