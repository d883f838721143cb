//! What proves a ledger that changed the trust map. No later ledger can, and its seals and commit certificates may go on
//! arriving after its bundle was written. So they are objects of their own.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Commit, Hash, Header, Seal, encode};
use trellis_replica::StorageError;

use super::bundle::{FORMAT, OBJECT, decode};
use super::{Archive, get, list, put_and_verify};

/// What such an object is a list of.
pub(crate) trait Late: BorshSerialize + BorshDeserialize + PartialEq {
    const FOLDER: &str;
}

impl Late for Seal {
    const FOLDER: &str = "seals";
}

impl Late for Commit {
    const FOLDER: &str = "commits";
}

/// The name of such an object.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LateId {
    folder: &'static str,
    sequence: u64,
    hash: Hash,
}

impl LateId {
    pub fn of<T: Late>(sequence: u64, items: &[T]) -> LateId {
        LateId {
            folder: T::FOLDER,
            sequence,
            hash: OBJECT.hash(&encode(&(FORMAT, items))),
        }
    }

    fn name(&self) -> String {
        format!("{}/{:012}-{}", self.folder, self.sequence, self.hash)
    }

    pub fn list_all<T: Late>(archive: &dyn Archive) -> Result<Vec<LateId>, StorageError> {
        let parse = |name: &String| {
            let (sequence, hash) = name.rsplit('/').next()?.split_once('-')?;
            Some(LateId {
                folder: T::FOLDER,
                sequence: sequence.parse().ok()?,
                hash: hash.parse().ok()?,
            })
        };
        Ok(list(archive, T::FOLDER)?.iter().filter_map(parse).collect())
    }

    /// Empty if it is gone or malformed. No signature is checked.
    pub fn get<T: Late>(&self, archive: &dyn Archive) -> Result<Vec<T>, StorageError> {
        let bytes = get(archive, &self.name())?;
        Ok(bytes.and_then(|bytes| decode(&bytes)).unwrap_or_default())
    }

    /// `items` are those that it is [`LateId::of`].
    pub fn put<T: Late>(&self, archive: &dyn Archive, items: &[T]) -> Result<(), StorageError> {
        put_and_verify(archive, &self.name(), &encode(&(FORMAT, items)))
    }
}

/// Adds to `seals` the valid ones on `header` in the `listed` objects.
pub(crate) fn add_late_seals(
    archive: &dyn Archive,
    listed: &[LateId],
    network: &Hash,
    header: &Header,
    seals: &mut Vec<Seal>,
) -> Result<(), StorageError> {
    for id in listed.iter().filter(|id| id.sequence == header.sequence) {
        // A bad seal must not take the place of its signer's good one.
        for seal in id.get::<Seal>(archive)? {
            if !seals.contains(&seal) && seal.is_for(network, header) {
                seals.retain(|held| held.signer != seal.signer);
                seals.push(seal);
            }
        }
    }
    Ok(())
}

/// A node archives a ledger's commits again when it has gathered more. These are the most that a `listed` object has.
pub(crate) fn most_commits(
    archive: &dyn Archive,
    listed: &[LateId],
    sequence: u64,
) -> Result<Vec<Commit>, StorageError> {
    let mut most = Vec::new();
    for id in listed.iter().filter(|id| id.sequence == sequence) {
        most = std::cmp::max_by_key(most, id.get(archive)?, Vec::len);
    }
    Ok(most)
}
