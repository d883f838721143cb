//! Every trust map that was ever in force, worked out from the log. Like serving history, it runs apart from the replica.
//!
//! Nothing is stored for it. A header shows that the map changed, and the edit that changed it is in that ledger or
//! shortly before.

use std::sync::Arc;

use trellis_ledger::trust::{Edit, MAX_PENDING_MS, MapChange, Notice, TrustMap};
use trellis_ledger::{Hash, Header, Ledger};

use crate::{History, StorageError};

/// A map is some hundred times the size of an edit, so only one in this many is kept whole.
const CHANGES_BETWEEN_MAPS: usize = 64;

pub struct MapHistory {
    history: Arc<dyn History>,
    /// The last ledger looked at, and the map that it left.
    read_to: u64,
    latest: (Hash, TrustMap),
    changes: Vec<(Header, Edit)>,
    /// The map before each run of [`CHANGES_BETWEEN_MAPS`] changes.
    whole_maps: Vec<TrustMap>,
}

impl MapHistory {
    pub fn new(history: Arc<dyn History>) -> MapHistory {
        let first = history.genesis().map.clone();
        MapHistory {
            history,
            read_to: 0,
            latest: (first.hash(), first.clone()),
            changes: Vec::new(),
            whole_maps: vec![first],
        }
    }

    /// The map that ledger `sequence` left, or `None` if this node does not hold that ledger.
    pub fn map_after(&mut self, sequence: u64) -> Result<Option<TrustMap>, StorageError> {
        self.read_up_to(sequence)?;
        if sequence > self.read_to {
            return Ok(None);
        }
        let count = self.changes_up_to(sequence);
        let whole = self.whole_maps[count / CHANGES_BETWEEN_MAPS].clone();
        let since = &self.changes[count - count % CHANGES_BETWEEN_MAPS..count];
        Ok(since
            .iter()
            .try_fold(whole, |map, (header, edit)| edit.leading_to(&map, header)))
    }

    /// The first `limit` changes in the ledgers after `after`, up to and including `until`.
    pub fn changes(
        &mut self,
        after: u64,
        until: u64,
        limit: usize,
    ) -> Result<Vec<MapChange>, StorageError> {
        self.read_up_to(until)?;
        let sealed = |(header, edit): &(Header, Edit)| {
            Ok(MapChange {
                header: header.clone(),
                edit: edit.clone(),
                seals: self.history.seals(header.sequence)?,
            })
        };
        self.changes[..self.changes_up_to(until)]
            .iter()
            .skip(self.changes_up_to(after))
            .take(limit)
            .map(sealed)
            .collect()
    }

    fn changes_up_to(&self, sequence: u64) -> usize {
        self.changes
            .partition_point(|(header, _)| header.sequence <= sequence)
    }

    fn read_up_to(&mut self, sequence: u64) -> Result<(), StorageError> {
        while self.read_to < sequence {
            let Some(header) = self.history.header(self.read_to + 1)? else {
                break;
            };
            if header.trust_map != self.latest.0 {
                let (edit, map) = self.find_edit(&header)?;
                self.latest = (header.trust_map, map);
                self.changes.push((header, edit));
                if self.changes.len().is_multiple_of(CHANGES_BETWEEN_MAPS) {
                    self.whole_maps.push(self.latest.1.clone());
                }
            }
            self.read_to += 1;
        }
        Ok(())
    }

    /// An edit that leads from the latest map to that of `changed`. Were there two, either would do.
    fn find_edit(&self, changed: &Header) -> Result<(Edit, TrustMap), StorageError> {
        for sequence in (1..=changed.sequence).rev() {
            let recent = |ledger: &Ledger| {
                changed.close_time_ms - ledger.header.close_time_ms <= MAX_PENDING_MS
            };
            let Some(ledger) = self.history.ledger(sequence)?.filter(recent) else {
                break;
            };
            for notice in ledger.batches.iter().flat_map(|batch| batch.notices()) {
                if let Notice::Edit(signed) = notice
                    && let Some(map) = signed.edit.leading_to(&self.latest.1, changed)
                {
                    return Ok((signed.edit.clone(), map));
                }
            }
        }
        Err(StorageError::Damaged(format!(
            "the trust edit behind ledger {}",
            changed.sequence
        )))
    }
}
