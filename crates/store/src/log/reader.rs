//! Reading records by their places. `None` means that the record is damaged, or that its segment was pruned.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use trellis_ledger::{Batch, Ledger, Seal, Value};
use trellis_replica::{Certificate, StorageError};

use super::{Kind, LedgerEntry, LedgerRecord, Place, SealsRecord, frame};
use crate::Name;
use crate::disk::{Files, Handle};

/// Batches this close together are fetched by one read.
const BRIDGED_GAP_BYTES: u64 = 256 << 10;

pub(crate) struct Reader {
    pub files: Files,
}

impl Reader {
    pub fn segment(&self, number: u32) -> Result<Option<Handle>, StorageError> {
        self.files.open(Name::Log(number.into()))
    }

    /// The ledger, if all of it is what the entry's header commits to.
    pub fn ledger(&self, entry: &LedgerEntry) -> Result<Option<Ledger>, StorageError> {
        let Some(record) = self.record::<LedgerRecord>(Kind::Ledger, entry.place)? else {
            return Ok(None);
        };
        let Some(batches) = self.batches(&record.batches)? else {
            return Ok(None);
        };
        let ledger = Ledger {
            header: record.header,
            proposal: record.proposal,
            batches,
            results: record.results,
        };
        Ok((ledger.header == entry.header && ledger.check_body().is_ok()).then_some(ledger))
    }

    pub fn certificate(&self, entry: &LedgerEntry) -> Result<Option<Certificate>, StorageError> {
        let record = self.record::<LedgerRecord>(Kind::Ledger, entry.place)?;
        Ok(record.and_then(|record| record.certificate))
    }

    pub fn value(&self, entry: &LedgerEntry) -> Result<Option<Value>, StorageError> {
        let record = self.record::<LedgerRecord>(Kind::Ledger, entry.place)?;
        Ok(record.map(|record| record.proposal.value))
    }

    /// Each signer's last seal, as far back as the chain can be read.
    pub fn seals(&self, sequence: u64, mut next: Option<Place>) -> Result<Vec<Seal>, StorageError> {
        let mut seals = BTreeMap::new();
        while let Some(place) = next {
            let record = self.record::<SealsRecord>(Kind::Seals, place)?;
            let Some(record) = record.filter(|record| record.sequence == sequence) else {
                break;
            };
            for seal in record.seals.into_iter().rev() {
                seals.entry(seal.signer).or_insert(seal);
            }
            next = record.earlier.filter(|earlier| *earlier < place);
        }
        Ok(seals.into_values().collect())
    }

    pub fn batch(&self, place: Place) -> Result<Option<Batch>, StorageError> {
        Ok(self
            .record::<(u64, Batch)>(Kind::Batch, place)?
            .map(|(_, batch)| batch))
    }

    fn batches(&self, places: &[Place]) -> Result<Option<Vec<Batch>>, StorageError> {
        let mut in_log_order = places.to_vec();
        in_log_order.sort();
        let near = |one: &Place, next: &Place| {
            one.start.segment == next.start.segment
                && u64::from(next.start.offset) <= one.end() + BRIDGED_GAP_BYTES
        };
        let mut batches = BTreeMap::new();
        for run in in_log_order.chunk_by(near) {
            let start = run[0].start;
            let end = run
                .iter()
                .map(|place| place.end())
                .max()
                .unwrap_or_default();
            let Some(bytes) = self.bytes(Place {
                start,
                length: (end - u64::from(start.offset)) as u32,
            })?
            else {
                // A bad sector between two batches must cost neither.
                for place in run {
                    batches.extend(self.batch(*place)?.map(|batch| (*place, batch)));
                }
                continue;
            };
            for place in run {
                let record =
                    &bytes[(place.start.offset - start.offset) as usize..][..place.length as usize];
                batches.extend(
                    decode::<(u64, Batch)>(Kind::Batch, *place, record)
                        .map(|(_, batch)| (*place, batch)),
                );
            }
        }
        Ok(places
            .iter()
            .map(|place| batches.get(place).cloned())
            .collect())
    }

    fn record<T: BorshDeserialize>(
        &self,
        kind: Kind,
        place: Place,
    ) -> Result<Option<T>, StorageError> {
        Ok(self
            .bytes(place)?
            .and_then(|bytes| decode(kind, place, &bytes)))
    }

    fn bytes(&self, place: Place) -> Result<Option<Vec<u8>>, StorageError> {
        let Some(segment) = self.segment(place.start.segment)? else {
            return Ok(None);
        };
        segment.read_vec(place.start.offset.into(), place.length as usize)
    }
}

fn decode<T: BorshDeserialize>(kind: Kind, place: Place, record: &[u8]) -> Option<T> {
    borsh::from_slice(frame::body(place.start, kind, record)?).ok()
}
