//! Files that are written and read from end to end, with a checksum after their last byte. An old network's state has
//! over a hundred megabytes, so neither way holds the whole file in memory.

use std::io::{self, BufReader, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_replica::StorageError;

use super::{Files, Handle};
use crate::{FORMAT_VERSION, Name};

const PIECE_BYTES: usize = 1 << 20;
const CHECKSUM_BYTES: u64 = 4;

impl Files {
    /// Durably replaces a file by the format's version, `item`, and a checksum of both.
    pub fn save(&self, name: Name, item: &impl BorshSerialize) -> Result<(), StorageError> {
        let draft = self.draft(name)?;
        write(&draft, |writer| (FORMAT_VERSION, item).serialize(writer))?;
        self.publish(&draft)?;
        self.sync_names()
    }

    /// What [`Files::save`] wrote, unless it is missing or damaged.
    pub fn load<T: BorshDeserialize>(&self, name: Name) -> Result<Option<T>, StorageError> {
        let Some(file) = self.open(name)? else {
            return Ok(None);
        };
        // The first pass keeps damaged bytes from the decoder.
        let item = match read(&file, |reader| u8::deserialize_reader(reader).ok())?.flatten() {
            Some(FORMAT_VERSION) => read(&file, |reader| {
                borsh::from_reader::<_, (u8, T)>(reader).ok()
            })?
            .flatten()
            .map(|(_, item)| item),
            Some(version) => return Err(crate::other_format(name, version)),
            None => None,
        };
        if item.is_none() {
            tracing::warn!("{name} is damaged");
        }
        Ok(item)
    }
}

/// Writes what `fill` gives it to an empty file.
fn write(
    file: &Handle,
    fill: impl FnOnce(&mut Writer) -> io::Result<()>,
) -> Result<(), StorageError> {
    let mut writer = Writer {
        file,
        offset: 0,
        piece: Vec::new(),
        checksum: crc32fast::Hasher::new(),
    };
    fill(&mut writer).map_err(storage_error)?;
    writer.checksum.update(&writer.piece);
    writer
        .piece
        .extend(writer.checksum.finalize().to_le_bytes());
    file.write_through(writer.offset, &writer.piece)
}

/// What `parse` makes of the file's bytes. `None` if those are damaged.
fn read<T>(
    file: &Handle,
    parse: impl FnOnce(&mut BufReader<Reader>) -> T,
) -> Result<Option<T>, StorageError> {
    let Some(end) = file.size()?.checked_sub(CHECKSUM_BYTES) else {
        return Ok(None);
    };
    let reader = Reader {
        file,
        offset: 0,
        end,
        checksum: crc32fast::Hasher::new(),
        failure: None,
    };
    let mut reader = BufReader::with_capacity(PIECE_BYTES.min(end as usize), reader);
    let parsed = parse(&mut reader);
    let is_read = io::copy(&mut reader, &mut io::sink()).is_ok();
    let reader = reader.into_inner();
    reader.failure.map_or(Ok(()), Err)?;
    let found = file.read_vec(end, CHECKSUM_BYTES as usize)?;
    let is_sound = found.is_some_and(|it| it == reader.checksum.finalize().to_le_bytes());
    Ok((is_read && is_sound).then_some(parsed))
}

fn storage_error(error: io::Error) -> StorageError {
    let failed = |other: io::Error| StorageError::Failed(other.to_string());
    error.downcast().unwrap_or_else(failed)
}

pub(super) struct Writer<'a> {
    file: &'a Handle,
    offset: u64,
    piece: Vec<u8>,
    checksum: crc32fast::Hasher,
}

impl Write for Writer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.piece.len() == PIECE_BYTES {
            self.flush()?;
        }
        let taken = bytes.len().min(PIECE_BYTES - self.piece.len());
        self.piece.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        let written = self.file.write_through(self.offset, &self.piece);
        // Waiting for each piece keeps the disk's queue short, so the log's syncs do not wait behind the whole file.
        (written.and_then(|()| self.file.sync())).map_err(io::Error::other)?;
        self.checksum.update(&self.piece);
        self.offset += self.piece.len() as u64;
        self.piece.clear();
        Ok(())
    }
}

pub(super) struct Reader<'a> {
    file: &'a Handle,
    offset: u64,
    end: u64,
    checksum: crc32fast::Hasher,
    /// An error of the disk that is not damage. It must not get a sound file taken for a damaged one.
    failure: Option<StorageError>,
}

impl Read for Reader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = buffer.len().min((self.end - self.offset) as usize);
        let piece = &mut buffer[..length];
        if length > 0 {
            let outcome = self.file.read(self.offset, piece);
            if outcome != Ok(true) {
                self.failure = self.failure.take().or(outcome.err());
                return Err(io::ErrorKind::InvalidData.into());
            }
        }
        self.checksum.update(piece);
        self.offset += length as u64;
        Ok(length)
    }
}
