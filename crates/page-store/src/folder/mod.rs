//! The private log in a gateway's folder.
//!
//! A write syncs its new keys, if it has any. Then it commits one batch of fjall's, which makes it whole. Last it wipes the keys
//! that have ended, and the next start does that again.

mod lockers;
mod shelf;
mod slots;

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use trellis_books::Text;
use trellis_ledger::{Hash, encode};
use trellis_pages::{
    Epoch, Failure, Folder, FolderWrite, Lineage, Locker, PageName, Sealed, Summary,
};

use self::lockers::{Lockers, Slots};
use self::shelf::Shelf;
use crate::columns::Fallible;

const CACHE_BYTES: u64 = 256 << 20;
const STATE: &[u8] = b"state";

/// Its calls block on the disk, so give the log a thread of its own.
#[derive(Clone)]
pub struct DiskFolder(Arc<Parts>);

struct Parts {
    database: Database,
    shelf: Shelf,
    lockers: Lockers,
    notes: Keyspace,
    /// It may have left keys unwiped, which only a start looks for.
    has_failed: AtomicBool,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct State {
    summary: Summary,
    slots: Slots,
}

/// A customer, and the hash of its details.
pub type Claims = Vec<(Text, Hash)>;

impl DiskFolder {
    /// It reads all keys, to index their phone numbers.
    pub fn open(path: &Path) -> Result<DiskFolder, Failure> {
        let parts = Parts::open(path).map_err(Failure::Folder)?;
        Ok(DiskFolder(parts.into()))
    }

    /// For each number, those whose lockers have it. With them comes the last ending, as it was once they had been read.
    pub fn claims(&self, numbers: &[Text]) -> Result<(Vec<Claims>, Epoch), Failure> {
        let claims = each(numbers, |it| self.0.lockers.claims(it))?;
        let state = read_state(&self.0.notes).map_err(Failure::Folder)?;
        Ok((claims, state.summary.last_ending))
    }
}

impl Parts {
    fn open(path: &Path) -> Fallible<Parts> {
        let builder = Database::builder(path.join("pages")).cache_size(CACHE_BYTES);
        let database = builder.journal_compression(CompressionType::None).open()?;
        let notes = database.keyspace("notes", KeyspaceCreateOptions::default)?;
        let lockers = Lockers::open(&database, &path.join("keys"), &read_state(&notes)?.slots)?;
        File::open(path)?.sync_all()?;
        Ok(Parts {
            shelf: Shelf::open(&database)?,
            database,
            lockers,
            notes,
            has_failed: false.into(),
        })
    }

    fn write(&self, write: FolderWrite) -> Fallible<Summary> {
        if self.has_failed.swap(true, Ordering::SeqCst) {
            return Err("an earlier write has failed; start the gateway again".into());
        }
        let State {
            mut summary,
            mut slots,
        } = read_state(&self.notes)?;
        let mut batch = self
            .database
            .batch()
            .durability(Some(PersistMode::SyncData));
        summary.lacked_pages = self.shelf.add(&write, summary.lacked_pages, &mut batch)?;
        (summary.tips, summary.last_ending) = (write.tips, write.last_ending);
        let staged = (self.lockers).stage(
            write.lockers,
            &mut slots,
            &mut summary.lacked_contacts,
            &mut batch,
        )?;
        let state = State { summary, slots };
        batch.insert(&self.notes, STATE, encode(&state));
        batch.commit()?;
        self.lockers.finish(staged)?;
        self.has_failed.store(false, Ordering::SeqCst);
        Ok(state.summary)
    }
}

impl Folder for DiskFolder {
    async fn summary(&self) -> Result<Summary, Failure> {
        (read_state(&self.0.notes).map(|it| it.summary)).map_err(Failure::Folder)
    }

    async fn has(&self, names: &[PageName]) -> Result<Vec<bool>, Failure> {
        each(names, |it| self.0.shelf.has(it))
    }

    async fn pages(&self, names: &[PageName]) -> Result<Vec<Vec<u8>>, Failure> {
        each(names, |it| self.0.shelf.bytes(it))
    }

    async fn lineages(&self, top: PageName, most: usize) -> Result<Vec<Lineage>, Failure> {
        self.0.shelf.lineages(&top, most).map_err(Failure::Folder)
    }

    async fn lockers(&self, customers: &[Text]) -> Result<Vec<Locker>, Failure> {
        each(customers, |it| self.0.lockers.read(it))
    }

    async fn items(&self, names: &[Hash]) -> Result<Vec<Vec<Sealed>>, Failure> {
        each(names, |it| self.0.shelf.items(it))
    }

    async fn write(&self, write: FolderWrite) -> Result<Summary, Failure> {
        self.0.write(write).map_err(Failure::Folder)
    }
}

fn read_state(notes: &Keyspace) -> Fallible<State> {
    Ok((notes.get(STATE)?).map_or(Ok(State::default()), |it| borsh::from_slice(&it))?)
}

fn each<K, V>(keys: &[K], read: impl Fn(&K) -> Fallible<V>) -> Result<Vec<V>, Failure> {
    (keys.iter().map(read).collect::<Fallible<_>>()).map_err(Failure::Folder)
}
