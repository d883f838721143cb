//! How a store knows its archive from any other.
//!
//! A location proves nothing: a folder can be moved away, a disk can be left unmounted, and a bucket's name can be
//! mistyped. So the store leaves a mark in its archive, which is an object with a random name, and looks for it before it
//! writes or prunes. Each store has a mark of its own, so nodes that share an archive need not agree on one.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::Hash;
use trellis_replica::StorageError;

use crate::Name;
use crate::archive::{Archive, get, put_and_verify, unreachable};
use crate::disk::Files;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Identity {
    mark: Hash,
}

impl Identity {
    pub fn load(files: &Files) -> Result<Option<Identity>, StorageError> {
        files.load(Name::ArchiveIdentity)
    }

    /// Marks `archive`, and makes it the folder's own.
    pub fn create(files: &Files, archive: &dyn Archive) -> Result<Identity, StorageError> {
        let identity = Identity {
            mark: Hash(rand::random()),
        };
        put_and_verify(archive, &identity.object(), &identity.mark.0)?;
        files.save(Name::ArchiveIdentity, &identity)?;
        Ok(identity)
    }

    fn object(&self) -> String {
        format!("marks/{}", self.mark)
    }

    pub fn is_of(&self, archive: &dyn Archive) -> Result<bool, StorageError> {
        Ok(get(archive, &self.object())?.is_some())
    }

    pub fn mismatch() -> StorageError {
        let why = format!(
            "the node's mark is not there, so this is not the archive that the node has filled. Bring that one back. If it is lost \
             for good, stop the node and remove the file {} from its store",
            Name::ArchiveIdentity
        );
        unreachable("marks", why)
    }
}
