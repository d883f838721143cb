//! The objects that hold headers alone, so that a node can drop its own copies.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use trellis_ledger::{Header, encode};
use trellis_replica::StorageError;

use super::bundle::{FORMAT, decode};
use super::recent::Recent;
use super::{Archive, get, highest_in_names, list, put_and_verify};

pub(crate) const HEADERS: &str = "headers";
/// A full one takes 19 MB.
const CACHED_VOLUMES: usize = 2;

/// Consecutive ledgers of one volume, and usually all of it. Whoever trusts this can check each of their headers.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Volume {
    pub first: u64,
    pub last: Header,
}

impl Volume {
    pub fn ledgers(&self) -> RangeInclusive<u64> {
        self.first..=self.last.sequence
    }

    pub fn name(&self) -> String {
        let (first, last, hash) = (self.first, self.last.sequence, self.last.hash());
        format!("{HEADERS}/{first:012}-{last:012}-{hash}")
    }

    pub fn list_names(archive: &dyn Archive) -> Result<BTreeSet<String>, StorageError> {
        Ok(list(archive, HEADERS)?.into_iter().collect())
    }

    pub fn last_header(archive: &dyn Archive) -> Result<Option<u64>, StorageError> {
        highest_in_names(archive, HEADERS, 1)
    }

    pub fn has(&self, headers: &[Header]) -> bool {
        let is_linked = |pair: &[Header]| pair[1].parent == pair[0].hash();
        headers.iter().map(|it| it.sequence).eq(self.ledgers())
            && headers.last() == Some(&self.last)
            && headers.windows(2).all(is_linked)
    }

    /// The volume that an object's bytes make up, if they are linked headers.
    pub fn of(bytes: &[u8]) -> Option<Volume> {
        let headers = decode::<Vec<Header>>(bytes)?;
        let (first, last) = (headers.first()?.sequence, headers.last()?.clone());
        Some(Volume { first, last }).filter(|it| it.has(&headers))
    }

    /// `headers` are those that it [`Volume::has`].
    pub fn put(&self, archive: &dyn Archive, headers: &[Header]) -> Result<(), StorageError> {
        put_and_verify(archive, &self.name(), &encode(&(FORMAT, headers)))
    }

    /// `None` if they are gone or damaged.
    pub fn get(&self, archive: &dyn Archive) -> Result<Option<Vec<Header>>, StorageError> {
        let headers = get(archive, &self.name())?.and_then(|bytes| decode::<Vec<Header>>(&bytes));
        Ok(headers.filter(|headers| self.has(headers)))
    }
}

#[derive(Default)]
pub(crate) struct VolumeCache {
    /// The headers that were last read.
    read: Recent<Vec<Header>, CACHED_VOLUMES>,
    /// The last one that a reader could not wait for, or did not get.
    wanted: Mutex<Option<Volume>>,
}

impl VolumeCache {
    /// `sequence` is in `volume`. Unless the header is at hand, the volume is then wanted.
    pub fn header_at_hand(&self, volume: &Volume, sequence: u64) -> Option<Header> {
        let headers = self.cached(volume);
        if headers.is_none() {
            *self.wanted.lock() = Some(volume.clone());
        }
        Some(headers?[(sequence - volume.first) as usize].clone())
    }

    fn cached(&self, volume: &Volume) -> Option<Arc<Vec<Header>>> {
        self.read.find(|headers| {
            headers[0].sequence == volume.first && headers.last() == Some(&volume.last)
        })
    }

    /// `None` if they are gone or damaged.
    pub fn get(
        &self,
        archive: &dyn Archive,
        volume: &Volume,
    ) -> Result<Option<Arc<Vec<Header>>>, StorageError> {
        if let Some(cached) = self.cached(volume) {
            return Ok(Some(cached));
        }
        let headers = volume.get(archive)?.map(Arc::new);
        if let Some(headers) = &headers {
            self.read.add(headers.clone());
        }
        Ok(headers)
    }

    pub fn on_checkpoint(&self) {
        self.read.on_checkpoint();
    }

    pub fn take_wanted(&self) -> Option<Volume> {
        self.wanted.lock().take()
    }
}
