//! Which bundles are of a chain that was given up, after a fork or an unproved restart.
//!
//! Nothing leaves an archive. A node that finds a sound bundle at odds with its own ledgers leaves a note instead, and
//! readers pass that bundle over. A node whose chain it is can take the note back, with another.

use std::collections::BTreeMap;

use trellis_ledger::Hash;
use trellis_replica::StorageError;

use super::{Archive, BundleId, list, put_and_verify};

const ABANDONED: &str = "abandoned";

/// By the hash of a bundle, the number of the last note on it. An odd one says that it is abandoned.
pub(crate) struct Abandoned(BTreeMap<Hash, u32>);

impl Abandoned {
    pub fn list(archive: &dyn Archive) -> Result<Abandoned, StorageError> {
        let parse = |name: &String| {
            let (hash, number) = name.rsplit('/').next()?.split_once('-')?;
            Some((hash.parse().ok()?, number.parse().ok()?))
        };
        let mut notes: Vec<_> = list(archive, ABANDONED)?.iter().filter_map(parse).collect();
        notes.sort();
        Ok(Abandoned(notes.into_iter().collect()))
    }

    pub fn contains(&self, id: &BundleId) -> bool {
        self.0.get(&id.hash).is_some_and(|number| number % 2 == 1)
    }

    pub fn set(
        &mut self,
        archive: &dyn Archive,
        id: &BundleId,
        is_abandoned: bool,
    ) -> Result<(), StorageError> {
        if self.contains(id) != is_abandoned {
            let number = self.0.get(&id.hash).map_or(1, |it| it.saturating_add(1));
            let name = format!("{ABANDONED}/{}-{number}", id.hash);
            put_and_verify(archive, &name, id.name().as_bytes())?;
            self.0.insert(id.hash, number);
        }
        Ok(())
    }
}
