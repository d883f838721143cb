//! The journal's writes, cut into sectors that can each be checked and placed alone.
//!
//! ```text
//! version 1 | generation 8 | write 4 | part 4 | the write's length 4 | 487 of its bytes | CRC 4
//! ```

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_replica::StorageError;

use crate::{FORMAT_VERSION, Name};

const SECTOR_BYTES: usize = 512;
const LABEL_BYTES: usize = 21;
const PART_BYTES: usize = SECTOR_BYTES - LABEL_BYTES - 4;
/// Each copy has pages of its own, so that no write can tear an earlier one, and one lost page never takes both.
pub(super) const PAGE_BYTES: usize = 4096;

#[derive(BorshSerialize, BorshDeserialize)]
struct Label {
    version: u8,
    generation: u64,
    write: u32,
    part: u32,
    length: u32,
}

/// How much [`encode`] makes of a write of this length.
pub(super) fn encoded_length(length: usize) -> u64 {
    2 * (length.div_ceil(PART_BYTES) * SECTOR_BYTES).next_multiple_of(PAGE_BYTES) as u64
}

/// Two copies of one write.
pub(super) fn encode(generation: u64, write: u32, bytes: &[u8]) -> Vec<u8> {
    let mut sectors = Vec::new();
    for (part, content) in (0..).zip(bytes.chunks(PART_BYTES)) {
        let start = sectors.len();
        let label = Label {
            version: FORMAT_VERSION,
            generation,
            write,
            part,
            length: bytes.len() as u32,
        };
        sectors.extend(trellis_ledger::encode(&label));
        sectors.extend_from_slice(content);
        sectors.resize(start + SECTOR_BYTES - 4, 0);
        sectors.extend(crc32fast::hash(&sectors[start..]).to_le_bytes());
    }
    sectors.resize(sectors.len().next_multiple_of(PAGE_BYTES), 0);
    sectors.repeat(2)
}

/// The sound sectors of one write, from either copy.
#[derive(Default)]
pub(super) struct Parts<'a> {
    length: usize,
    parts: BTreeMap<u32, &'a [u8]>,
}

impl Parts<'_> {
    pub fn join(&self) -> Option<Vec<u8>> {
        let parts =
            (0..self.length.div_ceil(PART_BYTES) as u32).map(|part| self.parts.get(&part).copied());
        let mut bytes = parts.collect::<Option<Vec<_>>>()?.concat();
        bytes.truncate(self.length);
        Some(bytes)
    }
}

/// A generation's writes, by their numbers.
pub(super) type Writes<'a> = BTreeMap<u32, Parts<'a>>;

/// Every generation of which a file holds a sound sector.
pub(super) fn gather(name: Name, file: &[u8]) -> Result<BTreeMap<u64, Writes<'_>>, StorageError> {
    let mut generations = BTreeMap::<u64, Writes>::new();
    for sector in file.as_chunks::<SECTOR_BYTES>().0 {
        let (mut content, check) = sector.split_at(SECTOR_BYTES - 4);
        if crc32fast::hash(content).to_le_bytes() != check {
            continue;
        }
        let Ok(label) = Label::deserialize(&mut content) else {
            continue;
        };
        if label.version != FORMAT_VERSION {
            return Err(crate::other_format(name, label.version));
        }
        let write = generations
            .entry(label.generation)
            .or_default()
            .entry(label.write)
            .or_default();
        write.length = label.length as usize;
        write.parts.insert(label.part, content);
    }
    Ok(generations)
}
