//! Who owns the first outputs.
//!
//! A small genesis is searched whole. For a large one, a file says which chunks to search: a sorted list of eight-byte
//! entries, each the start of an owner's key and a chunk's number, in checksummed pages. It is made the first time that
//! somebody asks about an address, depends on the genesis alone, and never changes, so nodes may share it.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, Hash, OUTPUT_BYTES, Output, PublicKey};
use trellis_replica::History;

use super::IndexError;
use super::entries::OwnedOutput;

/// A genesis of no more chunks than this needs no file.
const FEW_CHUNKS: u64 = 4;
const PAGE_BYTES: usize = 4096;
/// The last eight bytes of a page are its checksum. The last page is filled up with its last entry.
const PAGE_ENTRIES: usize = PAGE_BYTES / 8 - 1;

#[derive(Clone)]
pub(super) struct Founders {
    path: PathBuf,
    history: Arc<dyn History>,
    network: Hash,
    chunks: u64,
    making: Arc<AtomicBool>,
}

impl Founders {
    pub fn new(path: PathBuf, history: Arc<dyn History>) -> Founders {
        let genesis = history.genesis();
        Founders {
            path,
            history,
            network: genesis.hash(),
            chunks: genesis.chunks.len() as u64,
            making: Arc::default(),
        }
    }

    /// The owner's first outputs, spent or not.
    pub fn outputs_of(&self, owner: &PublicKey) -> Result<Vec<OwnedOutput>, IndexError> {
        let chunks = if self.chunks <= FEW_CHUNKS {
            Ok((0..self.chunks).collect())
        } else {
            self.chunks_of(owner)
        };
        let chunks = chunks.map_err(|_| self.make_in_background())?;
        let mut outputs = Vec::new();
        for chunk in chunks {
            let numbered = (chunk * GENESIS_CHUNK_OUTPUTS..).zip(self.chunk(chunk)?);
            let owned = numbered.filter(|(_, output)| output.owner == *owner);
            outputs.extend(owned.map(|(number, output)| OwnedOutput {
                number,
                asset: output.asset,
                amount: output.amount,
            }));
        }
        Ok(outputs)
    }

    fn chunk(&self, index: u64) -> Result<Vec<Output>, IndexError> {
        let bytes = self
            .history
            .genesis_chunk(index)?
            .ok_or(IndexError::IndexingGenesis)?;
        Ok(bytes
            .as_chunks::<OUTPUT_BYTES>()
            .0
            .iter()
            .map(Output::from_bytes)
            .collect())
    }

    /// The bits of an entry that hold the chunk's number.
    fn chunk_mask(&self) -> u64 {
        self.chunks.next_power_of_two() - 1
    }

    fn entry(&self, owner: &PublicKey, chunk: u64) -> u64 {
        u64::from_be_bytes(owner.0.as_chunks().0[0]) & !self.chunk_mask() | chunk
    }

    fn chunks_of(&self, owner: &PublicKey) -> io::Result<Vec<u64>> {
        let file = File::open(&self.path)?;
        let pages = (file.metadata()?.len() / PAGE_BYTES as u64).max(1);
        let wanted = self.entry(owner, 0)..=self.entry(owner, self.chunk_mask());
        // The last page that begins below what is wanted, or else the first.
        let (mut low, mut high) = (0, pages);
        while high - low > 1 {
            let middle = low.midpoint(high);
            *(if self.page(&file, middle, pages)?[0] < *wanted.start() {
                &mut low
            } else {
                &mut high
            }) = middle;
        }
        let mut chunks = Vec::new();
        for page in low..pages {
            let entries = self.page(&file, page, pages)?;
            chunks.extend(
                entries
                    .iter()
                    .filter(|entry| wanted.contains(entry))
                    .map(|entry| entry & self.chunk_mask()),
            );
            if entries[PAGE_ENTRIES - 1] > *wanted.end() {
                break;
            }
        }
        chunks.dedup();
        Ok(chunks)
    }

    fn page(&self, file: &File, page: u64, pages: u64) -> io::Result<Vec<u64>> {
        let mut bytes = [0; PAGE_BYTES];
        file.read_exact_at(&mut bytes, page * PAGE_BYTES as u64)?;
        let (entries, checksum) = bytes.split_at(8 * PAGE_ENTRIES);
        if checksum != self.checksum(entries, page, pages) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(entries
            .as_chunks()
            .0
            .iter()
            .map(|entry| u64::from_be_bytes(*entry))
            .collect())
    }

    /// It covers the network and the file's length too, so a file that is cut short or is another's fails everywhere.
    fn checksum(&self, entries: &[u8], page: u64, pages: u64) -> [u8; 8] {
        let mut hasher = blake3::Hasher::new_keyed(&self.network.0);
        hasher
            .update(entries)
            .update(&page.to_le_bytes())
            .update(&pages.to_le_bytes());
        hasher.finalize().as_bytes().as_chunks().0[0]
    }

    fn make_in_background(&self) -> IndexError {
        if !self.making.swap(true, Ordering::AcqRel) {
            let founders = self.clone();
            let spawned = std::thread::Builder::new().name("index-genesis".into()).spawn(move || {
                super::yield_to_agreement();
                if let Err(error) = founders.make() {
                    tracing::warn!(%error, "cannot index the genesis; it is tried again at the next request");
                }
                founders.making.store(false, Ordering::Release);
            });
            if spawned.is_err() {
                self.making.store(false, Ordering::Release);
            }
        }
        IndexError::IndexingGenesis
    }

    fn make(&self) -> Result<(), IndexError> {
        let mut entries = Vec::new();
        for chunk in 0..self.chunks {
            let outputs = self.chunk(chunk)?;
            entries.extend(
                outputs
                    .chunk_by(|a, b| a.owner == b.owner)
                    .map(|run| self.entry(&run[0].owner, chunk)),
            );
        }
        entries.sort_unstable();
        entries.dedup();
        let pages = entries.len().div_ceil(PAGE_ENTRIES) as u64;
        let unfinished = self.path.with_extension("new");
        self.path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let mut file = BufWriter::new(File::create(&unfinished)?);
        for (page, entries) in (0..).zip(entries.chunks(PAGE_ENTRIES)) {
            let filled = entries
                .iter()
                .chain(entries.last().into_iter().cycle())
                .take(PAGE_ENTRIES);
            let bytes: Vec<u8> = filled.flat_map(|entry| entry.to_be_bytes()).collect();
            file.write_all(&bytes)?;
            file.write_all(&self.checksum(&bytes, page, pages))?;
        }
        // It needs no sync: pages that a power cut loses fail their checksums, and the file is made again.
        file.flush()?;
        Ok(fs::rename(unfinished, &self.path)?)
    }
}
