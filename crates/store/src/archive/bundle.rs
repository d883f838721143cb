//! The objects that hold ledgers, those that hold seals which came later, and those that hold what a stopped node had for its open slots.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Batch, Domain, Hash, Header, Ledger, Proposal, Seal, encode};
use trellis_replica::StorageError;

use super::recent::Recent;
use super::{Archive, get, highest_in_names, list, put_and_verify};

/// The first byte of each of these objects. It changes whenever their layout does.
pub(super) const FORMAT: u8 = 1;
/// A bundle stays within one folder of this many ledgers, so that a short listing finds it.
pub(crate) const FOLDER_LEDGERS: u64 = 65_536;
const LEDGERS: &str = "ledgers";
pub(crate) const UNFINISHED: &str = "unfinished";
/// Readers mostly go through the ledgers in order, and seldom more than a few at a time.
const CACHED_BUNDLES: usize = 3;
pub(crate) const OBJECT: Domain = Domain::new("trellis/archive-object");

/// All that a bundle's name says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct BundleId {
    pub first: u64,
    pub last: u64,
    pub hash: Hash,
}

impl BundleId {
    pub fn name(&self) -> String {
        let BundleId { first, last, hash } = self;
        format!("{}/{first:012}-{last:012}-{hash}", folder_of(*first))
    }

    fn parse(name: &str) -> Option<BundleId> {
        let mut fields = name.rsplit('/').next()?.split('-');
        let id = BundleId {
            first: fields.next()?.parse().ok()?,
            last: fields.next()?.parse().ok()?,
            hash: fields.next()?.parse().ok()?,
        };
        (id.name() == name).then_some(id)
    }

    pub fn contains(&self, sequence: u64) -> bool {
        (self.first..=self.last).contains(&sequence)
    }

    /// In order.
    pub fn list_all(archive: &dyn Archive) -> Result<Vec<BundleId>, StorageError> {
        BundleId::list_in(archive, LEDGERS)
    }

    /// Those in the folder of this ledger, in order.
    pub fn list_near(archive: &dyn Archive, sequence: u64) -> Result<Vec<BundleId>, StorageError> {
        BundleId::list_in(archive, &folder_of(sequence))
    }

    fn list_in(archive: &dyn Archive, folder: &str) -> Result<Vec<BundleId>, StorageError> {
        let names = list(archive, folder)?;
        let mut ids: Vec<_> = names
            .iter()
            .filter_map(|name| BundleId::parse(name))
            .collect();
        ids.sort();
        Ok(ids)
    }
}

fn folder_of(sequence: u64) -> String {
    format!("{LEDGERS}/{:08}", sequence / FOLDER_LEDGERS)
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub ledger: Ledger,
    /// As the node had them, so readers verify them.
    pub seals: Vec<Seal>,
}

/// Consecutive ledgers. Their headers are linked and their bodies match, so whoever trusts the last can trust them all.
pub(crate) struct Bundle {
    pub id: BundleId,
    entries: Vec<Entry>,
}

impl Bundle {
    /// `entries` are consecutive, and not empty.
    pub fn put(archive: &dyn Archive, entries: &[Entry]) -> Result<BundleId, StorageError> {
        let bytes = encode(&(FORMAT, entries));
        let first = entries[0].ledger.header.sequence;
        let id = BundleId {
            first,
            last: first + entries.len() as u64 - 1,
            hash: OBJECT.hash(&bytes),
        };
        put_and_verify(archive, &id.name(), &bytes).map(|()| id)
    }

    /// `None` if it is gone, damaged or malformed.
    pub fn get(archive: &dyn Archive, id: BundleId) -> Result<Option<Bundle>, StorageError> {
        let bytes = get(archive, &id.name())?.filter(|bytes| OBJECT.hash(bytes) == id.hash);
        let bundle = bytes
            .and_then(|bytes| decode(&bytes))
            .map(|entries| Bundle { id, entries });
        Ok(bundle.filter(Bundle::is_well_formed))
    }

    fn is_well_formed(&self) -> bool {
        let ledgers = || self.entries.iter().map(|entry| &entry.ledger);
        let mut pairs = ledgers().zip(ledgers().skip(1));
        ledgers()
            .map(|it| it.header.sequence)
            .eq(self.id.first..=self.id.last)
            && pairs.all(|(parent, next)| next.header.parent == parent.header.hash())
            && ledgers().all(|ledger| ledger.check_body().is_ok())
    }

    pub fn headers(&self) -> impl Iterator<Item = &Header> {
        self.entries.iter().map(|entry| &entry.ledger.header)
    }

    pub fn entry(&self, sequence: u64) -> Option<&Entry> {
        self.entries
            .get(usize::try_from(sequence.checked_sub(self.id.first)?).ok()?)
    }
}

pub(super) fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(bytes.strip_prefix(&[FORMAT])?).ok()
}

/// The bundles that were last read.
#[derive(Default)]
pub(crate) struct BundleCache(Recent<Bundle, CACHED_BUNDLES>);

impl BundleCache {
    pub fn on_checkpoint(&self) {
        self.0.on_checkpoint();
    }

    pub fn get(
        &self,
        archive: &dyn Archive,
        id: BundleId,
    ) -> Result<Option<Arc<Bundle>>, StorageError> {
        if let Some(cached) = self.0.find(|bundle| bundle.id == id) {
            return Ok(Some(cached));
        }
        let bundle = Bundle::get(archive, id)?.map(Arc::new);
        if let Some(bundle) = &bundle {
            self.0.add(bundle.clone());
        }
        Ok(bundle)
    }

    /// Shows `look` the ledger whose header has this hash, from whichever bundle has it.
    pub fn find<T>(
        &self,
        archive: &dyn Archive,
        sequence: u64,
        hash: Hash,
        look: impl FnOnce(&Entry) -> T,
    ) -> Result<Option<T>, StorageError> {
        let has_it = |bundle: &Bundle| {
            (bundle.entry(sequence)).is_some_and(|it| it.ledger.header.hash() == hash)
        };
        let mut found = self.0.find(has_it);
        if found.is_none() {
            let mut listed = BundleId::list_near(archive, sequence)?;
            listed.retain(|id| id.contains(sequence));
            while let Some(id) = listed.pop().filter(|_| found.is_none()) {
                found = self.get(archive, id)?.filter(|it| has_it(it));
            }
        }
        Ok(found.and_then(|bundle| bundle.entry(sequence).map(look)))
    }
}

/// What a node that was stopped held for its open slots. Vote journals may bind their nodes to these proposals, so a
/// network that is rebuilt from its archives might not be able to go on without them.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Unfinished {
    pub proposals: Vec<Proposal>,
    pub batches: Vec<Batch>,
}

impl Unfinished {
    pub(crate) fn put(&self, archive: &dyn Archive, tip: u64) -> Result<(), StorageError> {
        let bytes = encode(&(FORMAT, self));
        let name = format!("{UNFINISHED}/{tip:012}-{}", OBJECT.hash(&bytes));
        put_and_verify(archive, &name, &bytes)
    }

    /// The last ledger of the node that went furthest before it was stopped. It had archived them all.
    pub(super) fn furthest_tip(archive: &dyn Archive) -> Result<Option<u64>, StorageError> {
        highest_in_names(archive, UNFINISHED, 0)
    }

    /// Together, those of all nodes that were stopped at ledger `least_tip` or later. Nothing in them is checked.
    pub(crate) fn get_since(
        archive: &dyn Archive,
        least_tip: u64,
    ) -> Result<Unfinished, StorageError> {
        let (mut all, first_name) = (
            Unfinished::default(),
            format!("{UNFINISHED}/{least_tip:012}"),
        );
        for name in list(archive, UNFINISHED)?
            .iter()
            .filter(|name| **name >= first_name)
        {
            let found: Unfinished = get(archive, name)?
                .and_then(|bytes| decode(&bytes))
                .unwrap_or_default();
            all.proposals.extend(found.proposals);
            all.batches.extend(found.batches);
        }
        Ok(all)
    }
}
