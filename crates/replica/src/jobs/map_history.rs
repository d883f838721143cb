//! Every trust map that was ever in force, worked out from the first one and the list of changes. Like serving history,
//! it runs apart from the replica.

use std::sync::Arc;

use trellis_ledger::trust::{Edit, MapChange, TrustMap};
use trellis_ledger::{Header, MapChanges};

use crate::{History, StorageError};

/// A map is some hundred times the size of an edit, so only one in this many is kept whole.
const CHANGES_BETWEEN_MAPS: usize = 64;

pub struct MapHistory {
    history: Arc<dyn History>,
    /// All changes up to the ledger `read_to`, and perhaps later ones.
    changes: MapChanges,
    read_to: u64,
    /// The map before each run of [`CHANGES_BETWEEN_MAPS`] changes, as far as any has been asked for.
    whole_maps: Vec<TrustMap>,
}

impl MapHistory {
    pub fn new(history: Arc<dyn History>) -> MapHistory {
        MapHistory {
            changes: MapChanges::default(),
            read_to: 0,
            whole_maps: vec![history.genesis().map.clone()],
            history,
        }
    }

    /// The map that ledger `sequence` left, or `None` if this node has not come so far.
    pub fn map_after(&mut self, sequence: u64) -> Result<Option<TrustMap>, StorageError> {
        if sequence > self.history.tip() {
            return Ok(None);
        }
        let count = self.count_up_to(sequence)?;
        loop {
            let run = (count / CHANGES_BETWEEN_MAPS).min(self.whole_maps.len() - 1);
            let first = run * CHANGES_BETWEEN_MAPS;
            let end = count.min(first + CHANGES_BETWEEN_MAPS);
            let map = (self.changes[first..end].iter())
                .try_fold(self.whole_maps[run].clone(), |map, (header, edit)| {
                    edit.leading_to(&map, header)
                });
            match map {
                Some(map) if end < count => self.whole_maps.push(map),
                map => return Ok(map),
            }
        }
    }

    /// The first `limit` changes in the ledgers after `after`, up to and including `until`.
    pub fn changes(
        &mut self,
        after: u64,
        until: u64,
        limit: usize,
    ) -> Result<Vec<MapChange>, StorageError> {
        let count = self.count_up_to(until)?;
        let sealed = |(header, edit): &(Header, Edit)| {
            Ok(MapChange {
                header: header.clone(),
                edit: edit.clone(),
                seals: self.history.seals(header.sequence)?,
                commits: self.history.commits(header.sequence)?,
            })
        };
        (self.changes[..count].iter())
            .skip_while(|(header, _)| header.sequence <= after)
            .take(limit)
            .map(sealed)
            .collect()
    }

    /// How many changes there are up to ledger `sequence`.
    fn count_up_to(&mut self, sequence: u64) -> Result<usize, StorageError> {
        if sequence > self.read_to {
            (self.changes, self.read_to) = (self.history.map_changes(sequence)?, sequence);
        }
        Ok((self.changes).partition_point(|(header, _)| header.sequence <= sequence))
    }
}
