//! Snapshots in an archive, and what proves one to the node that put it there.
//!
//! No header commits to the contents of the unspent outputs, so seals cannot prove a snapshot, and after a disaster there
//! are no peers to sign it. A node therefore signs the snapshots that it archives, and restores only from those. They are
//! as good as its own disk was.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::snapshot::{Snapshot, part_hash};
use trellis_ledger::{Domain, Hash, PublicKey, SecretKey, Signature, encode};
use trellis_replica::StorageError;

use crate::FORMAT_VERSION;
use crate::archive::{Archive, get, list, put_and_verify};
use crate::gaps::Gaps;

pub(crate) const RESTORE_POINTS: &str = "restore-points";
pub(crate) const SNAPSHOTS: &str = "snapshots";
const SIGNED: Domain = Domain::new("trellis/restore-point");

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RestorePoint {
    pub snapshot: Snapshot,
    /// Every ledger up to the snapshot's is in one of these. The pruned volumes are in the archive.
    pub gaps: Gaps,
}

fn folder_of(owner: &PublicKey) -> String {
    format!("{RESTORE_POINTS}/{owner}")
}

impl RestorePoint {
    fn digest(&self) -> Hash {
        SIGNED.hash_of(&(FORMAT_VERSION, self))
    }

    /// The archive must have all that it names.
    pub fn put(&self, archive: &dyn Archive, key: &SecretKey) -> Result<(), StorageError> {
        let (folder, sequence) = (folder_of(&key.public()), self.snapshot.header.sequence);
        let bytes = encode(&(self, key.sign(&self.digest())));
        put_and_verify(archive, &format!("{folder}/{sequence:012}"), &bytes)
    }

    pub fn signed_by(owner: &PublicKey, bytes: &[u8]) -> Option<RestorePoint> {
        let (point, signature) = borsh::from_slice::<(RestorePoint, Signature)>(bytes).ok()?;
        owner.verifies(&point.digest(), &signature).then_some(point)
    }

    /// Of those that `owner` has signed for a ledger below `end`.
    pub fn newest(
        archive: &dyn Archive,
        owner: &PublicKey,
        end: u64,
    ) -> Result<Option<RestorePoint>, StorageError> {
        let mut names = list(archive, &folder_of(owner))?;
        names.sort();
        for name in names.iter().rev() {
            let bytes = get(archive, name)?.unwrap_or_default();
            if let Some(point) = RestorePoint::signed_by(owner, &bytes)
                && point.snapshot.header.sequence < end
            {
                return Ok(Some(point));
            }
        }
        Ok(None)
    }
}

pub(crate) fn part_name(sequence: u64, hash: Hash) -> String {
    format!("{SNAPSHOTS}/{sequence:012}/{hash}")
}

pub(crate) fn put_part(
    archive: &dyn Archive,
    sequence: u64,
    bytes: &[u8],
) -> Result<(), StorageError> {
    put_and_verify(archive, &part_name(sequence, part_hash(bytes)), bytes)
}

/// `None` if it is gone or damaged.
pub(crate) fn get_part(
    archive: &dyn Archive,
    sequence: u64,
    hash: Hash,
) -> Result<Option<Vec<u8>>, StorageError> {
    Ok(get(archive, &part_name(sequence, hash))?.filter(|bytes| part_hash(bytes) == hash))
}
