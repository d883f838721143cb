//! Reading an archive with no node's folder beside it. Nothing here is proved: seals must do that.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use trellis_ledger::snapshot::{Part, Schedule, Snapshot};
use trellis_ledger::{Commit, Genesis, Header, Ledger, MapChanges, Output, Seal, State};
use trellis_replica::{History, StorageError};

use super::{
    Abandoned, Archive, BundleCache, BundleId, Entry, FOLDER_LEDGERS, ForkNotes, GENESIS, LOST,
    LateId, Unfinished, Volume, add_late_seals, get, get_genesis_chunk, most_commits, unreachable,
};

/// The archive as it was when this was opened. A ledger that is read twice is the same both times, or the read fails.
pub struct ArchivedHistory {
    archive: Arc<dyn Archive>,
    genesis: Arc<Genesis>,
    /// In order, and without those of a chain that was given up.
    bundles: Vec<BundleId>,
    late_seals: Vec<LateId>,
    commits: Vec<LateId>,
    cache: BundleCache,
    /// Whether each bundle was sound when it was first read. Otherwise an archive could show one chain to be proved, and
    /// then another to be used.
    was_sound: Mutex<BTreeMap<BundleId, bool>>,
}

impl ArchivedHistory {
    pub fn open(archive: Arc<dyn Archive>) -> Result<ArchivedHistory, StorageError> {
        let genesis = get(&*archive, GENESIS)?
            .and_then(|bytes| borsh::from_slice::<Genesis>(&bytes).ok())
            .filter(|genesis| genesis.check().is_ok());
        let mut bundles = BundleId::list_all(&*archive)?;
        let abandoned = Abandoned::list(&*archive)?;
        bundles.retain(|id| !abandoned.contains(id));
        Ok(ArchivedHistory {
            genesis: Arc::new(genesis.ok_or_else(|| unreachable(GENESIS, LOST))?),
            bundles,
            late_seals: LateId::list_all::<Seal>(&*archive)?,
            commits: LateId::list_all::<Commit>(&*archive)?,
            cache: BundleCache::default(),
            was_sound: Mutex::default(),
            archive,
        })
    }

    /// The last ledger that the archive should have. It is past the tip if the newest bundles are lost, and other objects
    /// still name their ledgers.
    pub fn last_named(&self) -> Result<u64, StorageError> {
        let archive = &*self.archive;
        let named = Volume::last_header(archive)?.max(Unfinished::furthest_tip(archive)?);
        // The name may also be of a chain that was given up, or have come since this was opened.
        let bundles = BundleId::list_all(archive)?;
        let lost = named.filter(|last| bundles.iter().all(|it| it.last < *last));
        Ok(lost.unwrap_or(self.tip()))
    }

    /// The ledger at which the archive's node found a fork, while nothing shows that the firms have kept this chain.
    pub fn open_fork(&self) -> Result<Option<u64>, StorageError> {
        Ok(ForkNotes::list(&*self.archive)?.open_at())
    }

    /// From the sound bundle that begins nearest before it.
    fn read<T>(
        &self,
        sequence: u64,
        look: impl Fn(&Entry) -> T,
    ) -> Result<Option<T>, StorageError> {
        let begun = &self.bundles[..self.bundles.partition_point(|id| id.first <= sequence)];
        let near = (begun.iter().rev())
            .take_while(|id| id.first / FOLDER_LEDGERS == sequence / FOLDER_LEDGERS);
        for id in near.filter(|id| id.contains(sequence)) {
            let bundle = self.cache.get(&*self.archive, *id)?;
            if *self.was_sound.lock().entry(*id).or_insert(bundle.is_some()) {
                let bundle = bundle.ok_or_else(|| unreachable(&id.name(), LOST))?;
                return Ok(bundle.entry(sequence).map(look));
            }
        }
        Ok(None)
    }

    /// The seals on this header. Those that came late are found even if the archive lacks the ledger.
    pub(crate) fn seals_on(&self, header: &Header) -> Result<Vec<Seal>, StorageError> {
        let (sequence, network) = (header.sequence, self.genesis.hash());
        let read = |entry: &Entry| (entry.ledger.header == *header).then(|| entry.seals.clone());
        let mut seals = self.read(sequence, read)?.flatten().unwrap_or_default();
        add_late_seals(
            &*self.archive,
            &self.late_seals,
            &network,
            header,
            &mut seals,
        )?;
        Ok(seals)
    }
}

impl History for ArchivedHistory {
    fn genesis(&self) -> Arc<Genesis> {
        self.genesis.clone()
    }

    fn genesis_chunk(&self, index: u64) -> Result<Option<Vec<u8>>, StorageError> {
        get_genesis_chunk(&*self.archive, &self.genesis, index)
    }

    fn tip(&self) -> u64 {
        self.bundles.iter().map(|id| id.last).max().unwrap_or(0)
    }

    fn outputs_at_hand(&self, numbers: &[u64]) -> Result<Vec<Option<Output>>, StorageError> {
        Ok(vec![None; numbers.len()])
    }

    fn header(&self, sequence: u64) -> Result<Option<Header>, StorageError> {
        match sequence {
            0 => Ok(Some(State::at_genesis(&self.genesis).tip().clone())),
            _ => self.read(sequence, |entry| entry.ledger.header.clone()),
        }
    }

    fn ledger(&self, sequence: u64) -> Result<Option<Ledger>, StorageError> {
        self.read(sequence, |entry| entry.ledger.clone())
    }

    fn stranded_ledger(&self, _: u64) -> Result<Option<Ledger>, StorageError> {
        Ok(None)
    }

    fn seals(&self, sequence: u64) -> Result<Vec<Seal>, StorageError> {
        let header = self.read(sequence, |entry| entry.ledger.header.clone())?;
        header.map_or(Ok(Vec::new()), |header| self.seals_on(&header))
    }

    fn commits(&self, sequence: u64) -> Result<Vec<Commit>, StorageError> {
        most_commits(&*self.archive, &self.commits, sequence)
    }

    fn seals_at_hand(&self, _: u64) -> Result<Vec<Seal>, StorageError> {
        Ok(Vec::new())
    }

    fn gaps(&self) -> Vec<RangeInclusive<u64>> {
        Vec::new()
    }

    fn snapshot_schedule(&self) -> Option<Schedule> {
        None
    }

    fn snapshots(&self) -> Vec<Snapshot> {
        Vec::new()
    }

    fn snapshot_part(&self, _: u64, _: Part) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(None)
    }

    /// This replays every ledger up to `sequence`.
    fn map_changes(&self, sequence: u64) -> Result<MapChanges, StorageError> {
        let mut state = State::at_genesis(&self.genesis);
        for next in 1..=sequence {
            let applied = self.ledger(next)?.and_then(|it| state.replay(&it).ok());
            applied.ok_or_else(|| unreachable(&format!("ledger {next}"), LOST))?;
        }
        Ok(state.map_changes().clone())
    }
}
