//! What a store does about an output that it cannot read, and what it asks its peers for.

use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, Hash, Output};
use trellis_replica::{History, Missing, Storage, StorageError, is_read_at_start};

use crate::outputs::recreate;
use crate::{Name, Store};

impl Store {
    /// Takes the output from the log instead, and puts its file right.
    pub(super) fn recreate(&mut self, number: u64) -> Result<Output, StorageError> {
        if let Some(output) = self
            .recreated
            .as_ref()
            .and_then(|recreated| recreated.get(number))
        {
            return Ok(output);
        }
        tracing::warn!("output {number} is damaged; making it again from the log");
        self.sync_log()?;
        let recreated = match recreate(&*self.shared, number)? {
            Ok(recreated) => recreated,
            Err(lacking) => return Err(self.want(Name::WantedLedger(lacking.ledger), number)?),
        };
        let packed = self.created.write(recreated.first, &recreated.outputs)?;
        self.shared.damage.lock().segments.extend(packed);
        let output = self.recreated.insert(recreated).get(number);
        output.ok_or_else(|| StorageError::Damaged(format!("output {number}")))
    }

    pub(super) fn want_chunk_of(&mut self, number: u64) -> Result<StorageError, StorageError> {
        self.shared
            .damage
            .lock()
            .note_chunk(number / GENESIS_CHUNK_OUTPUTS);
        self.want(Name::WantedChunk(number / GENESIS_CHUNK_OUTPUTS), number)
    }

    /// Leaves a marker file, so that the next start fetches the piece before it reads the output again.
    fn want(&mut self, marker: Name, number: u64) -> Result<StorageError, StorageError> {
        self.shared.files.open_or_create(marker)?;
        self.shared.files.sync_names()?;
        self.wanted.insert(marker);
        Ok(StorageError::Damaged(format!("output {number}")))
    }

    pub(super) fn no_longer_want(&mut self, marker: Name) -> Result<(), StorageError> {
        if self.wanted.remove(&marker) {
            self.shared.files.remove(marker)
        } else {
            Ok(())
        }
    }

    pub(super) fn list_missing(&mut self, limit: usize) -> Result<Vec<Missing>, StorageError> {
        for marker in self.wanted.clone() {
            if let Name::WantedLedger(sequence) = marker
                && !self.shared.damage.lock().ledgers.contains(&sequence)
                && self.shared.ledger(sequence)?.is_some()
            {
                self.no_longer_want(marker)?;
            }
        }
        let (mut missing, ledgers): (Vec<_>, Vec<_>) = {
            let damage = self.shared.damage.lock();
            let chunks = damage
                .chunks
                .iter()
                .take(limit)
                .copied()
                .map(Missing::Chunk);
            (
                chunks.collect(),
                damage.ledgers.iter().rev().take(limit).copied().collect(),
            )
        };
        for sequence in ledgers.into_iter().take(limit - missing.len()) {
            missing.extend(
                self.header_hash(sequence)?
                    .map(|header| Missing::Ledger { sequence, header }),
            );
        }
        if missing.len() < limit {
            missing.extend(self.gap_to_fill()?);
        }
        Ok(missing)
    }

    /// As much of the newest gap as the node is to have.
    fn gap_to_fill(&self) -> Result<Option<Missing>, StorageError> {
        let Some(gap) = self.shared.gaps.lock().all().last().cloned() else {
            return Ok(None);
        };
        let from = self.shared.options.fetch_history_from;
        let is_wanted =
            |marker: &Name| matches!(marker, Name::WantedLedger(at) if self.shared.is_in_gap(*at));
        let first = if gap.last >= from {
            gap.first.max(from)
        } else if self.shared.pruned_volume(gap.last + 1).is_none()
            && is_read_at_start(&*self.shared, gap.last + 1, self.shared.tip())?
            || self.wanted.iter().any(is_wanted)
        {
            gap.first
        } else {
            return Ok(None);
        };
        Ok(Some(Missing::Gap {
            first,
            last: gap.last,
            header: gap.last_hash,
        }))
    }

    /// If the next header is lost too, asking for it notes that, and so a run of them is mended from its end.
    fn header_hash(&self, sequence: u64) -> Result<Option<Hash>, StorageError> {
        if sequence == self.tip.sequence {
            return Ok(Some(self.tip.hash()));
        }
        match self.shared.header_at_hand(sequence)? {
            Some(header) => Ok(Some(header.hash())),
            None => Ok(self
                .shared
                .header_at_hand(sequence + 1)?
                .map(|next| next.parent)),
        }
    }
}
