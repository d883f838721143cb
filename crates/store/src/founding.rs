//! Putting a genesis into a store's folder.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, Genesis, Hash, OUTPUT_BYTES};
use trellis_replica::StorageError;

use crate::disk::{Files, Handle};
use crate::outputs::{ChunkPlace, chunk_place, record};
use crate::{Disk, Folder, Name};

/// Writes the first outputs chunk by chunk, in any order and from many threads at once. Threads run side by side
/// best when they are [`crate::CHUNKS_PER_FILE`] chunks apart.
pub struct GenesisWriter {
    files: Files,
    drafts: Mutex<BTreeMap<u64, Handle>>,
}

impl GenesisWriter {
    pub fn new(disk: Arc<dyn Disk>) -> GenesisWriter {
        GenesisWriter {
            files: Files(disk),
            drafts: Mutex::default(),
        }
    }

    /// `outputs` are laid end to end. Returns the entry for `Genesis::chunks[index]`.
    pub fn write_chunk(&self, index: u64, outputs: &[u8]) -> Result<Hash, StorageError> {
        let ChunkPlace { file, offset } = chunk_place(index);
        let draft = match self.drafts.lock().entry(file) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => entry
                .insert(self.files.draft(Name::GenesisOutputs(file))?)
                .clone(),
        };
        let mut records = Vec::new();
        record::encode(index * GENESIS_CHUNK_OUTPUTS, outputs, &mut records);
        draft.write_through(offset, &records)?;
        Ok(Genesis::chunk_hash(outputs))
    }

    /// Makes it all durable. Write every chunk first, or none: a node fetches the first outputs if it has none.
    pub fn finish(self, genesis: &Genesis) -> Result<(), StorageError> {
        self.drafts
            .into_inner()
            .values()
            .try_for_each(|draft| self.files.publish(draft))?;
        self.files.sync_names()?;
        self.files.save(Name::Genesis, genesis)
    }
}

/// Writes a genesis with the first outputs that [`Genesis::fund`] returned, or with none for a node that joins.
pub fn write_genesis(
    disk: Arc<dyn Disk>,
    genesis: &Genesis,
    outputs: &[u8],
) -> Result<(), StorageError> {
    let writer = GenesisWriter::new(disk);
    for (index, chunk) in (0..).zip(outputs.chunks(GENESIS_CHUNK_OUTPUTS as usize * OUTPUT_BYTES)) {
        writer.write_chunk(index, chunk)?;
    }
    writer.finish(genesis)
}

/// `None` if there is none, or it is damaged.
pub fn read_genesis(disk: Arc<dyn Disk>) -> Result<Option<Genesis>, StorageError> {
    Files(disk).load(Name::Genesis)
}

/// Gives the store in `to` the genesis that was written to `from`, by hard link where the file system allows.
pub fn link_genesis(from: &Path, to: &Path) -> io::Result<()> {
    share(from, to, |name| {
        matches!(name, Name::Genesis | Name::GenesisOutputs(_)).then_some(Sharing::Link)
    })
}

/// Gives the store in `to` all that the closed store in `from` holds, but for its votes. Files that will never change
/// again are shared by hard link where the file system allows.
pub fn link_history(from: &Path, to: &Path) -> io::Result<()> {
    let last_outputs = (fs::read_dir(from)?.flatten())
        .filter_map(|entry| Name::parse(entry.file_name().to_str()?))
        .filter(|name| matches!(name, Name::Outputs(_)))
        .max();
    share(from, to, |name| match name {
        Name::Votes(_) => None,
        Name::LedgerIndex(_) | Name::SealIndex(_) | Name::Catalog(_) => Some(Sharing::Copy),
        _ if Some(name) == last_outputs => Some(Sharing::Copy),
        _ => Some(Sharing::Link),
    })
}

enum Sharing {
    Link,
    Copy,
}

fn share(from: &Path, to: &Path, how: impl Fn(Name) -> Option<Sharing>) -> io::Result<()> {
    let target = Folder::new(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        let Some(sharing) = name.to_str().and_then(Name::parse).and_then(&how) else {
            continue;
        };
        let (from, to) = (from.join(&name), to.join(&name));
        // Copying over an earlier link would empty the original.
        target.remove(&name.to_string_lossy())?;
        if !matches!(sharing, Sharing::Link) || fs::hard_link(&from, &to).is_err() {
            fs::copy(&from, &to)?;
            fs::File::open(&to)?.sync_all()?;
        }
    }
    target.sync_names()
}
