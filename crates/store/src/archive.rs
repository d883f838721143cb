//! Moving old segments of the log elsewhere, and reading them there.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::Domain;
use trellis_replica::StorageError;

use crate::Name;
use crate::disk::Files;

const SEGMENT: Domain = Domain::new("trellis/archived-segment");

/// A place for objects that never change. Calls may block for long.
pub trait Archive: Send + Sync {
    /// Returns once the object is durable.
    fn put(&self, object: &str, bytes: Vec<u8>) -> io::Result<()>;

    /// `None` if there is no such object.
    fn read(&self, object: &str, offset: u64, length: usize) -> io::Result<Option<Vec<u8>>>;
}

#[derive(Clone)]
pub struct Archiving {
    pub archive: Arc<dyn Archive>,
    /// How much of the newest history stays in the folder, besides what a start needs.
    pub keep_bytes: u64,
}

/// What stays behind. An object is named for its content, so that nodes can share an archive, and one that starts
/// again from an empty disk overwrites nothing.
#[derive(BorshSerialize, BorshDeserialize)]
struct Stub {
    object: String,
    size: u64,
}

pub(crate) struct Archived {
    archive: Arc<dyn Archive>,
    stub: Stub,
}

fn unreachable(object: &str, error: io::Error) -> StorageError {
    StorageError::Unreachable(format!("{object}: {error}"))
}

impl Archived {
    pub fn open(
        files: &Files,
        archive: Option<&Arc<dyn Archive>>,
        segment: u64,
    ) -> Result<Option<Archived>, StorageError> {
        let Some(stub) = files.load::<Stub>(Name::Archived(segment))? else {
            return Ok(None);
        };
        let archive = archive.ok_or_else(|| {
            unreachable(&stub.object, io::Error::other("no archive is configured"))
        })?;
        Ok(Some(Archived {
            archive: archive.clone(),
            stub,
        }))
    }

    pub fn size(&self) -> u64 {
        self.stub.size
    }

    pub fn read(&self, offset: u64, length: usize) -> Result<Option<Vec<u8>>, StorageError> {
        let bytes = self.archive.read(&self.stub.object, offset, length);
        Ok(bytes
            .map_err(|error| unreachable(&self.stub.object, error))?
            .filter(|bytes| bytes.len() == length))
    }
}

impl Archiving {
    /// Moves the oldest segment below `needed_from`, if it is old enough. Returns whether it did.
    pub(crate) fn move_oldest(
        &self,
        files: &Files,
        needed_from: u64,
    ) -> Result<bool, StorageError> {
        let mut segments = Vec::new();
        for name in files.list()? {
            if let Name::Log(number) = name
                && let Some(file) = files.open(name)?
            {
                segments.push((number, file.size()?));
            }
        }
        let [(oldest, _), newer @ ..] = &segments[..] else {
            return Ok(false);
        };
        if *oldest >= needed_from
            || newer.iter().map(|(_, size)| size).sum::<u64>() < self.keep_bytes
        {
            return Ok(false);
        }
        self.move_segment(files, *oldest).map(|()| true)
    }

    /// The folder's copy goes only after the archive has given the same bytes back.
    fn move_segment(&self, files: &Files, segment: u64) -> Result<(), StorageError> {
        let name = Name::Log(segment);
        let Some(file) = files.open(name)? else {
            return Ok(());
        };
        let bytes = file.read_vec(0, file.size()? as usize)?;
        let bytes = bytes.ok_or_else(|| {
            unreachable(&name.to_string(), io::Error::other("it has a bad sector"))
        })?;
        let (hash, size) = (SEGMENT.hash(&bytes), bytes.len());
        if size > 0 {
            let object = format!("{name}-{hash}");
            let stored = self
                .archive
                .put(&object, bytes)
                .and_then(|()| self.archive.read(&object, 0, size));
            if stored
                .map_err(|error| unreachable(&object, error))?
                .map(|bytes| SEGMENT.hash(&bytes))
                != Some(hash)
            {
                return Err(unreachable(
                    &object,
                    io::Error::other("it gave back other bytes than it was given"),
                ));
            }
            files.save(
                Name::Archived(segment),
                &Stub {
                    object,
                    size: size as u64,
                },
            )?;
        }
        files.remove(name)
    }
}
