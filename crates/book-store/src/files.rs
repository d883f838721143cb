//! Records that are written once, to a series of plain files. The embedded store would rewrite them at every merge.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::encode;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::error::{Result, damaged, decode};

/// A file takes no more records once it is this long.
const FILE_BYTES: u32 = if cfg!(test) { 1 << 11 } else { 1 << 30 };

pub struct Series(pub PathBuf);

/// How much of each file counts. What follows is from a save that was cut short, and is overwritten.
pub type Lengths = Vec<u32>;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Place {
    file: u32,
    offset: u32,
    length: u32,
}

/// The records of one save.
pub struct Appending<'a> {
    lengths: &'a mut Lengths,
    /// For each file, where they begin, and their bytes.
    pieces: Vec<(Place, Vec<u8>)>,
}

impl Place {
    /// It covers the place too, so that no record passes for another.
    fn checksum(self, record: &[u8]) -> [u8; 4] {
        let seed = u64::from(self.file) << 32 | u64::from(self.offset);
        (xxh3_64_with_seed(record, seed) as u32).to_le_bytes()
    }
}

impl<'a> Appending<'a> {
    pub fn after(lengths: &'a mut Lengths) -> Self {
        let pieces = Vec::new();
        Appending { lengths, pieces }
    }

    /// Returns its place, for [`Series::read`].
    pub fn add(&mut self, record: &[u8]) -> Vec<u8> {
        if self.lengths.last().is_none_or(|it| *it >= FILE_BYTES) {
            self.lengths.push(0);
        }
        let file = self.lengths.len() - 1;
        let place = Place {
            file: file as u32,
            offset: self.lengths[file],
            length: record.len() as u32,
        };
        if self.pieces.last().is_none_or(|it| it.0.file != place.file) {
            self.pieces.push((place, Vec::new()));
        }
        let (_, bytes) = self.pieces.last_mut().expect("it has just been added");
        bytes.extend_from_slice(record);
        bytes.extend(place.checksum(record));
        self.lengths[file] += place.length + 4;
        encode(&place)
    }
}

impl Series {
    fn path(&self, file: u32) -> PathBuf {
        self.0.join(format!("{file:08}"))
    }

    pub fn write_and_sync(&self, appending: Appending) -> Result<()> {
        for (start, bytes) in appending.pieces {
            let is_new = start.offset == 0;
            let mut options = File::options();
            options.write(true).create(is_new).truncate(is_new);
            let file = options.open(self.path(start.file))?;
            file.write_all_at(&bytes, start.offset.into())?;
            file.sync_data()?;
            if is_new {
                sync(&self.0)?;
            }
        }
        Ok(())
    }

    pub fn read(&self, place: &[u8]) -> Result<Vec<u8>> {
        let place: Place = decode(place)?;
        let (path, mut record) = (self.path(place.file), vec![0; place.length as usize + 4]);
        File::open(&path)?.read_exact_at(&mut record, place.offset.into())?;
        if record.split_off(place.length as usize) != place.checksum(&record) {
            let (path, offset) = (path.display(), place.offset);
            return Err(damaged(format!("{path} has changed at byte {offset}")));
        }
        Ok(record)
    }

    pub fn check_lengths(&self, lengths: &Lengths) -> Result<()> {
        for (file, length) in (0..).zip(lengths) {
            let path = self.path(file);
            if fs::metadata(&path).map_or(0, |it| it.len()) < u64::from(*length) {
                return Err(damaged(format!(
                    "{} is missing or cut short",
                    path.display()
                )));
            }
        }
        Ok(())
    }

    pub fn copy_to(&self, copy: &Series, lengths: &Lengths) -> Result<()> {
        for file in 0..lengths.len() as u32 {
            fs::copy(self.path(file), copy.path(file))?;
            sync(&copy.path(file))?;
        }
        sync(&copy.0)
    }
}

pub fn sync(path: &Path) -> Result<()> {
    Ok(File::open(path)?.sync_all()?)
}
