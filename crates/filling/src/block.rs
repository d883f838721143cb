//! All that one fill adds to the books, as two values. They cost a database less than their rows would.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_books::{EncodedChange, Posted, Tables};
use trellis_ledger::encode;
use xxhash_rust::xxh3::xxh3_128;

use crate::error::{FillError, Result};

pub struct Block {
    pub changes: Vec<u8>,
    pub history: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Change {
    New(Vec<u8>),
    Replaced(Vec<u8>),
    /// It has the key, where the others have the row.
    Removed(Vec<u8>),
}

impl Block {
    pub fn pack(changes: &Tables, posted: &[Posted]) -> Block {
        let change = |it: EncodedChange| match it.row {
            Some(row) if it.is_new => Change::New(row),
            Some(row) => Change::Replaced(row),
            None => Change::Removed(it.key),
        };
        let tables = changes.named().map(|(name, table)| {
            let changes = table.encoded_changes().into_iter().map(change);
            (name, Vec::from_iter(changes))
        });
        Block {
            changes: compress(&Vec::from_iter(tables.filter(|it| !it.1.is_empty()))),
            history: compress(&posted),
        }
    }

    /// The checksum of all blocks up to this one.
    pub fn checksum_after(&self, earlier: u128) -> u128 {
        let own = [&self.changes, &self.history].map(|it| xxh3_128(it));
        xxh3_128(&encode(&(earlier, own)))
    }

    pub fn changes(&self) -> Result<Tables> {
        let damaged = |_| FillError::NotWhole("filled_changes");
        let packed: Vec<(String, Vec<Change>)> = expand(&self.changes).map_err(damaged)?;
        let mut tables = Tables::default();
        for (name, changes) in packed {
            let found = tables.named_mut().find(|it| it.0 == name);
            let (_, table) = found.ok_or(FillError::UnknownTable(name))?;
            let noted = changes.iter().try_for_each(|change| match change {
                Change::New(row) => table.note_encoded(row),
                Change::Replaced(row) => table.note_replacement(row),
                Change::Removed(key) => table.note_removal(key),
            });
            noted.map_err(damaged)?;
        }
        Ok(tables)
    }

    pub fn posted(&self) -> Result<Vec<Posted>> {
        expand(&self.history).map_err(|_| FillError::NotWhole("filled_history"))
    }
}

fn compress(value: &impl BorshSerialize) -> Vec<u8> {
    lz4_flex::compress_prepend_size(&encode(value))
}

fn expand<T: BorshDeserialize>(bytes: &[u8]) -> io::Result<T> {
    borsh::from_slice(&lz4_flex::decompress_size_prepended(bytes).map_err(io::Error::other)?)
}
