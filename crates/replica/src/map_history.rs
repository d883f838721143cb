//! Every trust map that was ever in force, worked out from the log. Like serving history, it runs apart from the replica.
//!
//! The newest snapshot lists the changes before it. After that, a header shows that the map changed, and the edit that
//! changed it is in that ledger or shortly before.

use std::sync::Arc;

use trellis_ledger::trust::{Edit, MAX_PENDING_MS, MapChange, Notice, TrustMap};
use trellis_ledger::{Hash, Header, MAX_WINDOW};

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
        let known = history.known_map_changes();
        let mut maps = MapHistory {
            history,
            read_to: 0,
            latest: (first.hash(), first.clone()),
            changes: Vec::new(),
            whole_maps: vec![first],
        };
        for (header, edit) in known.changes {
            let Some(map) = edit.leading_to(&maps.latest.1, &header) else {
                return maps;
            };
            maps.push(header, edit, map);
        }
        maps.read_to = known.up_to;
        maps
    }

    /// Every change up to ledger `sequence`, or `None` if this node lacks a ledger that it would need to tell.
    pub fn all_up_to(
        &mut self,
        sequence: u64,
    ) -> Result<Option<Vec<(Header, Edit)>>, StorageError> {
        self.read_up_to(sequence)?;
        let changes = &self.changes[..self.changes_up_to(sequence)];
        Ok((self.read_to >= sequence).then(|| changes.to_vec()))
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
                let Some((edit, map)) = self.find_edit(&header)? else {
                    break;
                };
                self.push(header, edit, map);
            } else {
                self.read_to += 1;
            }
        }
        Ok(())
    }

    fn push(&mut self, header: Header, edit: Edit, map: TrustMap) {
        (self.read_to, self.latest) = (header.sequence, (header.trust_map, map));
        self.changes.push((header, edit));
        if self.changes.len().is_multiple_of(CHANGES_BETWEEN_MAPS) {
            self.whole_maps.push(self.latest.1.clone());
        }
    }

    /// An edit that leads from the latest map to that of `changed`. Were there two, either would do. `None` if
    /// it may be in a ledger that this node has yet to fetch.
    fn find_edit(&self, changed: &Header) -> Result<Option<(Edit, TrustMap)>, StorageError> {
        for sequence in (1..=changed.sequence).rev() {
            let Some(ledger) = self.history.ledger(sequence)? else {
                return Ok(None);
            };
            // A restart does not lapse, but is enacted within a window.
            if changed.close_time_ms - ledger.header.close_time_ms > MAX_PENDING_MS
                && changed.sequence - sequence >= MAX_WINDOW
            {
                break;
            }
            for notice in ledger.batches.iter().flat_map(|batch| batch.notices()) {
                if let Notice::Edit(signed) = notice
                    && let Some(map) = signed.edit.leading_to(&self.latest.1, changed)
                {
                    return Ok(Some((signed.edit.clone(), map)));
                }
            }
        }
        Err(StorageError::Damaged(format!(
            "the trust edit behind ledger {}",
            changed.sequence
        )))
    }
}
