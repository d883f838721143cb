//! The folder's pages, and the index of their items. Nothing here can be read without a key, so none of it is ever deleted.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::BorshDeserialize;
use fjall::config::CompressionPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, OwnedWriteBatch};
use trellis_ledger::Hash;
use trellis_pages::{FolderWrite, Lineage, PageName, Sealed};

use crate::columns::{
    Bytes, Fallible, NAME_BYTES, name_bytes, read_lineage, read_name, tips_bytes,
};

/// A page is kept in pieces, so that reading an item takes one or two of them.
const PIECE_BYTES: usize = 4_000;
/// The index goes by this much of an item's name. An item that shares it by chance is told apart when it is read.
const INDEXED_BYTES: usize = 12;

pub struct Shelf {
    /// By a page's name and the piece's number. Keys rise, so fjall hardly ever writes a piece again.
    pieces: Keyspace,
    /// The parents of each page that the folder has.
    lineages: Keyspace,
    /// An item's name, its page's name and its start there, and then its end.
    items: Keyspace,
    /// The names of the pages that the ledger names, and the folder lacks.
    lacked: Keyspace,
}

impl Shelf {
    pub fn open(database: &Database) -> Fallible<Shelf> {
        let options = || {
            KeyspaceCreateOptions::default()
                .data_block_compression_policy(CompressionPolicy::disabled())
        };
        Ok(Shelf {
            pieces: database.keyspace("pieces", options)?,
            lineages: database.keyspace("lineages", options)?,
            items: database.keyspace("items", options)?,
            lacked: database.keyspace("lacked", options)?,
        })
    }

    pub fn has(&self, name: &PageName) -> Fallible<bool> {
        Ok(self.lineages.contains_key(name_bytes(name))?)
    }

    pub fn bytes(&self, name: &PageName) -> Fallible<Bytes> {
        let mut bytes = Vec::new();
        for piece in self.pieces.prefix(name_bytes(name)) {
            bytes.extend_from_slice(&piece.value()?);
        }
        Ok(bytes)
    }

    pub fn lineages(&self, top: &PageName, most: usize) -> Fallible<Vec<Lineage>> {
        let highest = self.lineages.range(..=name_bytes(top)).rev().take(most);
        highest
            .map(|it| {
                it.into_inner()
                    .map(|(name, parents)| read_lineage(&name, &parents))?
            })
            .collect()
    }

    pub fn items(&self, name: &Hash) -> Fallible<Vec<Sealed>> {
        let mut items = Vec::new();
        for entry in self.items.prefix(&name.0[..INDEXED_BYTES]) {
            let (key, end) = entry.into_inner()?;
            let place = key
                .get(INDEXED_BYTES..)
                .and_then(|it| it.split_at_checked(NAME_BYTES));
            let (page, start) = place.ok_or("the index of items is damaged")?;
            let [start, end] = [start, &end].map(|it| it.try_into().map(u32::from_be_bytes));
            let bytes = self.part(&read_name(page)?, start? as usize..end? as usize)?;
            items.extend(Some(Sealed::try_from_slice(&bytes)?).filter(|it| it.name == *name));
        }
        Ok(items)
    }

    fn part(&self, page: &PageName, range: Range<usize>) -> Fallible<Bytes> {
        let (first, mut bytes) = (range.start / PIECE_BYTES, Vec::new());
        for number in first..range.end.div_ceil(PIECE_BYTES) {
            let piece = self.pieces.get(piece_key(page, number))?;
            bytes.extend_from_slice(&piece.ok_or("a piece of a page is missing")?);
        }
        let part = bytes.get(range.start - first * PIECE_BYTES..range.end - first * PIECE_BYTES);
        Ok(part.ok_or("a piece of a page is cut short")?.into())
    }

    /// Returns how many pages are lacking after that, if `lacking` were before.
    pub fn add(
        &self,
        write: &FolderWrite,
        mut lacking: u64,
        batch: &mut OwnedWriteBatch,
    ) -> Fallible<u64> {
        for (page, bytes) in &write.pages {
            let name = name_bytes(&page.lineage.name);
            for (number, piece) in bytes.chunks(PIECE_BYTES).enumerate() {
                batch.insert(&self.pieces, piece_key(&page.lineage.name, number), piece);
            }
            for (item, range) in page.item_ranges() {
                let [start, end] =
                    [range.start, range.end].map(|it| u32::try_from(it).map(u32::to_be_bytes));
                batch.insert(
                    &self.items,
                    [&item.0[..INDEXED_BYTES], &name, &start?].concat(),
                    end?,
                );
            }
            if lacking > 0 && self.lacked.contains_key(&name)? {
                lacking -= 1;
                batch.remove(&self.lacked, &name[..]);
            }
            batch.insert(&self.lineages, name, tips_bytes(&page.lineage.parents));
        }
        for name in BTreeSet::from_iter(write.lacked.iter().map(name_bytes)) {
            if !self.lacked.contains_key(&name)? {
                lacking += 1;
                batch.insert(&self.lacked, name, []);
            }
        }
        Ok(lacking)
    }
}

fn piece_key(page: &PageName, number: usize) -> Bytes {
    [name_bytes(page), (number as u32).to_be_bytes().into()].concat()
}
