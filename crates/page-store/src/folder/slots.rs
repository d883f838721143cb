//! The flat file of keys, and the index of phone numbers over it. These are all that an erasure must take out of the folder.
//!
//! Fjall would keep a deleted value until it next merges that table, so secrets have a file of their own. New ones go at its
//! end, and an ended one is overwritten with zeros. The index is only in memory, so that no file has an erased number's hash.

use std::fs::File;
use std::io::{BufReader, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use hashbrown::HashTable;
use trellis_ledger::Hash;
use trellis_pages::{Held, PhoneTag};

use crate::columns::Fallible;

/// A secret, a phone number's tag or zeros, and their CRC-32. A slot that has been wiped is all zeros.
const SLOT_BYTES: usize = 32 + 16 + 4;
type Bytes = [u8; SLOT_BYTES];
const WIPED: Bytes = [0; SLOT_BYTES];

pub type Slot = u32;

pub struct KeyFile(File);

/// For each slot with a number, four bytes of its tag.
#[derive(Default)]
pub struct Numbers(HashTable<(u32, Slot)>);

impl KeyFile {
    /// It has `count` slots. Those of a write that never ended are cut off, and the `ended` ones are wiped again.
    pub fn open(path: &Path, count: Slot, ended: &[Slot]) -> Fallible<(KeyFile, Numbers)> {
        let mut options = File::options();
        let file = KeyFile(
            options
                .read(true)
                .write(true)
                .create(true)
                .mode(0o600)
                .open(path)?,
        );
        if file.0.metadata()?.len() < offset(count) {
            return Err("its file of keys is cut short".into());
        }
        file.0.set_len(offset(count))?;
        file.wipe(ended)?;
        let (mut reader, mut numbers, mut bytes) = (
            BufReader::with_capacity(1 << 20, &file.0),
            Numbers::default(),
            WIPED,
        );
        for slot in 0..count {
            reader.read_exact(&mut bytes)?;
            if bytes != WIPED {
                numbers.add(decode(&bytes)?.1, slot);
            }
        }
        Ok((file, numbers))
    }

    pub fn read(&self, slot: Slot) -> Fallible<(Hash, Option<PhoneTag>)> {
        let mut bytes = WIPED;
        self.0.read_exact_at(&mut bytes, offset(slot))?;
        decode(&bytes)
    }

    pub fn append(&self, first: Slot, new: &[&Held]) -> Fallible<()> {
        let mut all = Vec::with_capacity(new.len() * SLOT_BYTES);
        for held in new {
            let start = all.len();
            all.extend(held.key.secret.0);
            all.extend(held.phone.map_or([0; 16], |it| it.0));
            all.extend(crc32fast::hash(&all[start..]).to_le_bytes());
        }
        self.0.write_all_at(&all, offset(first))?;
        Ok(self.0.sync_data()?)
    }

    pub fn wipe(&self, slots: &[Slot]) -> Fallible<()> {
        (slots.iter()).try_for_each(|it| self.0.write_all_at(&WIPED, offset(*it)))?;
        Ok(self.0.sync_data()?)
    }
}

impl Numbers {
    pub fn add(&mut self, phone: Option<PhoneTag>, slot: Slot) {
        if let Some(short) = phone.map(shortened) {
            (self.0).insert_unique(spread(short), (short, slot), |it| spread(it.0));
        }
    }

    pub fn remove(&mut self, phone: Option<PhoneTag>, slot: Slot) {
        let found = phone
            .map(shortened)
            .map(|short| self.0.find_entry(spread(short), |it| it.1 == slot));
        if let Some(Ok(entry)) = found {
            entry.remove();
        }
    }

    /// Among 90 million numbers, one search in 50 also gives the slot of another.
    pub fn candidates(&self, phone: PhoneTag) -> impl Iterator<Item = Slot> {
        let short = shortened(phone);
        (self.0.iter_hash(spread(short))).filter_map(move |it| (it.0 == short).then_some(it.1))
    }
}

fn shortened(phone: PhoneTag) -> u32 {
    u32::from_le_bytes(phone.0.as_chunks().0[0])
}

/// The table goes by a hash's lowest bits and by its highest.
fn spread(short: u32) -> u64 {
    u64::from(short).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn offset(slot: Slot) -> u64 {
    u64::from(slot) * SLOT_BYTES as u64
}

fn decode(bytes: &Bytes) -> Fallible<(Hash, Option<PhoneTag>)> {
    let (secret, phone, check): (Hash, [u8; 16], u32) = borsh::from_slice(bytes)?;
    if crc32fast::hash(&bytes[..SLOT_BYTES - 4]) != check {
        return Err("its file of keys is damaged".into());
    }
    Ok((secret, (phone != [0; 16]).then_some(PhoneTag(phone))))
}
