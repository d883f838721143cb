//! An archive: a network's history as objects that need nothing else to be read and checked.
//!
//! `README.txt`, which every archive gets a copy of, describes them. Objects never change and are named for their
//! content, so a firm's nodes may share one location.

mod abandoned;
mod bundle;
mod fork_notes;
mod history;
mod late;
mod recent;
mod volume;

use std::io;

use trellis_ledger::Genesis;
use trellis_replica::StorageError;

pub(crate) use abandoned::Abandoned;
pub use bundle::Unfinished;
pub(crate) use bundle::{Bundle, BundleCache, BundleId, Entry, FOLDER_LEDGERS, OBJECT, UNFINISHED};
pub(crate) use fork_notes::ForkNotes;
pub use history::ArchivedHistory;
pub(crate) use late::{Late, LateId, add_late_seals, most_commits};
pub(crate) use volume::{HEADERS, Volume, VolumeCache};

pub(crate) const README: &str = "README.txt";
pub(crate) const README_TEXT: &str = include_str!("README.txt");
pub(crate) const GENESIS: &str = "genesis";
pub(crate) const LOST: &str = "it is missing or damaged";

/// A place for objects. Calls may block for long.
pub trait Archive: Send + Sync {
    /// Returns once the object is durable.
    fn put(&self, object: &str, bytes: Vec<u8>) -> io::Result<()>;

    /// `None` if there is no such object.
    fn get(&self, object: &str) -> io::Result<Option<Vec<u8>>>;

    /// The full names of all objects under a folder, however deep, in any order.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;
}

pub(crate) fn genesis_chunk_name(index: u64) -> String {
    format!("genesis-outputs/{index:08}")
}

/// `None` if it is gone or damaged.
pub(crate) fn get_genesis_chunk(
    archive: &dyn Archive,
    genesis: &Genesis,
    index: u64,
) -> Result<Option<Vec<u8>>, StorageError> {
    let listed = genesis.chunks.get(index as usize);
    let bytes = get(archive, &genesis_chunk_name(index))?;
    Ok(bytes.filter(|bytes| listed == Some(&Genesis::chunk_hash(bytes))))
}

pub(crate) fn unreachable(object: &str, why: impl std::fmt::Display) -> StorageError {
    StorageError::Unreachable(format!("{object}: {why}"))
}

pub(crate) fn get(archive: &dyn Archive, object: &str) -> Result<Option<Vec<u8>>, StorageError> {
    archive
        .get(object)
        .map_err(|error| unreachable(object, error))
}

pub(crate) fn list(archive: &dyn Archive, folder: &str) -> Result<Vec<String>, StorageError> {
    archive
        .list(folder)
        .map_err(|error| unreachable(folder, error))
}

/// The names in `folder` have fields between hyphens. This is the highest number in the field at that place.
fn highest_in_names(
    archive: &dyn Archive,
    folder: &str,
    place: usize,
) -> Result<Option<u64>, StorageError> {
    let field = |name: &String| name.rsplit('/').next()?.split('-').nth(place)?.parse().ok();
    Ok(list(archive, folder)?.iter().filter_map(field).max())
}

/// Succeeds only once the archive has given the same bytes back.
pub(crate) fn put_and_verify(
    archive: &dyn Archive,
    object: &str,
    bytes: &[u8],
) -> Result<(), StorageError> {
    archive
        .put(object, bytes.to_vec())
        .map_err(|error| unreachable(object, error))?;
    if get(archive, object)?.as_deref() != Some(bytes) {
        return Err(unreachable(
            object,
            "it gave back other bytes than it was given",
        ));
    }
    Ok(())
}
