//! What a replica needs of its disk.
//!
//! What is appended need not outlast a power cut until a [`Write`] that covers it is durable. The replica hands that over
//! and goes on, and holds back whatever depends on it.

use std::ops::RangeInclusive;
use std::sync::Arc;

use trellis_ledger::snapshot::{Manifest, Part, Schedule, Snapshot};
use trellis_ledger::trust::SignedEdit;
use trellis_ledger::{
    Applied, Batch, Commit, Genesis, Hash, Header, Ledger, MapChanges, Output, Proposal, Seal,
    State, Value,
};

use crate::{Certificate, Journal, JournalEntry, WriteNumber};

/// A batch that is in no ledger must come back from a restart until this many more windows of ledgers have been appended.
pub const LOOSE_BATCH_WINDOWS: u64 = 8;

/// Any of these stops the replica. Reopening the store repairs what can be repaired.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    #[error(
        "the disk is full ({0}); nothing confirmed is lost: make room, then start the node again"
    )]
    Full(String),
    #[error("{0} is damaged; it is repaired from the log or from peers when the node starts again")]
    Damaged(String),
    #[error("the disk failed ({0}); check it, then start the node again")]
    Failed(String),
    #[error(
        "no file could be opened for ten minutes ({0}); raise the limit on open files, then start the node again"
    )]
    OutOfFiles(String),
    /// Only reads of old history meet this, and whoever can do without them should go on.
    #[error("the archive cannot be used ({0}); check it, and its address in the configuration")]
    Unreachable(String),
}

/// What one turn needs on the disk.
pub struct Write {
    pub number: WriteNumber,
    /// Whether it covers all that has been appended to the log.
    pub syncs_log: bool,
    /// For the vote journal. They must not reach it before the log is durable as far as this write and earlier ones cover it.
    /// If there was no usable journal, the first is [`JournalEntry::Amnesia`], and it must never be possible to find the new
    /// journal without that entry.
    pub entries: Vec<JournalEntry>,
}

/// How far the writes have come. Each number stands for that write and all before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Written {
    /// Its part of the log is synced.
    pub logged: WriteNumber,
    /// So are its entries in the journal, and the vote mark that names them.
    pub durable: WriteNumber,
}

pub trait Storage: Send {
    /// Asked only for outputs that exist and are unspent.
    fn output(&mut self, number: u64) -> Result<Output, StorageError>;

    /// Appends a batch to the log as it arrives, ahead of any ledger that names it.
    fn keep_batch(&mut self, batch: &Batch) -> Result<(), StorageError>;

    /// Appends a proposal for an open slot. It must come back from a restart until that slot's ledger is appended.
    fn keep_proposal(&mut self, proposal: &Proposal) -> Result<(), StorageError>;

    /// Appends the next ledger, with those of its batches that were not kept before, and the outputs that it created.
    /// `state` is the state that it leaves, for checkpoints and compaction. Its slot's commit `certificate` must be
    /// durable whenever the ledger is, since we say no more in that slot, and a peer may be unable to close it otherwise.
    fn append_ledger(
        &mut self,
        ledger: &Ledger,
        certificate: Option<&Certificate>,
        applied: &Applied,
        state: &State,
    ) -> Result<(), StorageError>;

    /// Adds to the seals of a ledger that was appended earlier. A signer's later seal replaces its earlier one.
    fn append_seals(&mut self, sequence: u64, seals: &[Seal]) -> Result<(), StorageError>;

    /// Keeps seals on the ledger that is about to be appended. It waits until they are synced, so that no power cut can keep
    /// the ledger without them.
    fn keep_seals_ahead(&mut self, sequence: u64, seals: &[Seal]) -> Result<(), StorageError>;

    /// Keeps for good the commit of ledger `sequence`, which changes the trust map, in place of any earlier ones.
    fn keep_commits(&mut self, sequence: u64, commits: &[Commit]) -> Result<(), StorageError>;

    /// Hands the next write over, without waiting for the disk.
    fn write(&mut self, write: Write);

    /// Fails from the moment that any write has.
    fn written(&self) -> Result<Written, StorageError>;

    /// Lets [`History`] show what the writes up to `last` cover. They must be logged.
    fn publish(&mut self, last: WriteNumber) -> Result<(), StorageError>;

    /// How much of the log is only in memory.
    fn unwritten_bytes(&self) -> usize;

    fn history(&self) -> Arc<dyn History>;

    /// Up to `limit` pieces that were never fetched or were found damaged, the most pressing first.
    fn missing(&mut self, limit: usize) -> Result<Vec<Missing>, StorageError>;

    /// False while a missing piece holds unspent outputs. Until then the replica can only replay sealed ledgers.
    fn has_all_outputs(&self) -> bool;

    /// `outputs` have the hash that the genesis lists for this chunk.
    fn mend_chunk(&mut self, index: u64, outputs: &[u8]) -> Result<(), StorageError>;

    /// `ledger` has the header that [`Missing::Ledger`] named, and a body that matches it.
    fn mend_ledger(&mut self, ledger: &Ledger) -> Result<(), StorageError>;

    /// `ledgers` go backward from the one that [`Missing::Gap`] named. Their links and bodies have been checked.
    fn fill_gap(&mut self, ledgers: &[Ledger]) -> Result<(), StorageError>;

    /// Prepares for a proved snapshot that is past the tip. Returns the chunks that the store lacks.
    fn begin_snapshot(
        &mut self,
        state: &State,
        manifest: &Manifest,
    ) -> Result<Vec<u32>, StorageError>;

    /// `outputs` have the hash that the manifest lists for this chunk.
    fn keep_snapshot_chunk(&mut self, index: u32, outputs: &[u8]) -> Result<(), StorageError>;

    /// Once all those chunks are kept. When the store is next opened, its tip is the snapshot's ledger.
    fn finish_snapshot(
        &mut self,
        contents: Vec<u8>,
        manifest: Manifest,
    ) -> Result<(), StorageError>;
}

/// Something that a store should hold, and can get only from a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Missing {
    Chunk(u64),
    Ledger {
        sequence: u64,
        header: Hash,
    },
    /// Ledgers that a snapshot skipped or that were lost with their headers, with the hash of the last one's header.
    Gap {
        first: u64,
        last: u64,
        header: Hash,
    },
}

/// The durable ledgers, readable from any thread. `None` means that this node does not hold the thing.
pub trait History: Send + Sync {
    fn genesis(&self) -> Arc<Genesis>;

    /// The bytes that `Genesis::chunks[index]` is the hash of.
    fn genesis_chunk(&self, index: u64) -> Result<Option<Vec<u8>>, StorageError>;

    /// The sequence of the last durable ledger.
    fn tip(&self) -> u64;

    /// For each number its output, if a durable ledger made it and it can be read. It may well be spent.
    fn outputs_at_hand(&self, numbers: &[u64]) -> Result<Vec<Option<Output>>, StorageError>;

    /// Ledger 0 has a header, but no body.
    fn header(&self, sequence: u64) -> Result<Option<Header>, StorageError>;

    /// Without waiting for an archive, which the replica's own thread must never do. If only the archive has the header,
    /// it is read in the background, so that whoever asks again a little later finds it.
    fn header_at_hand(&self, sequence: u64) -> Result<Option<Header>, StorageError> {
        self.header(sequence)
    }

    fn ledger(&self, sequence: u64) -> Result<Option<Ledger>, StorageError>;

    /// Whether reading this ledger, or its header or seals, may have to wait for an archive. If not, no later one does.
    fn is_only_archived(&self, _sequence: u64) -> Result<bool, StorageError> {
        Ok(false)
    }

    /// Without the archive, for whoever cannot wait until that is back. One that only the archive has is fetched from peers.
    fn ledger_at_hand(&self, sequence: u64) -> Result<Option<Ledger>, StorageError> {
        self.ledger(sequence)
    }

    /// The commit certificate that was appended with a ledger. It is not kept in archives.
    fn certificate(&self, _sequence: u64) -> Result<Option<Certificate>, StorageError> {
        Ok(None)
    }

    /// A ledger's value, without reading its batches, and without the archive.
    fn value_at_hand(&self, sequence: u64) -> Result<Option<Value>, StorageError> {
        Ok(self.ledger_at_hand(sequence)?.map(|it| it.proposal.value))
    }

    /// What [`Storage::keep_commits`] was given for this change of the trust map. Readers verify them.
    fn commits(&self, _sequence: u64) -> Result<Vec<Commit>, StorageError> {
        Ok(Vec::new())
    }

    /// Without those that only an archive has, for which the replica's own thread must never wait.
    fn commits_at_hand(&self, sequence: u64) -> Result<Vec<Commit>, StorageError> {
        self.commits(sequence)
    }

    /// The signed edit by which a firm changed its keys in this ledger. A node that skipped it has it once the gap is filled.
    fn change_of_keys(&self, _sequence: u64) -> Result<Option<SignedEdit>, StorageError> {
        Ok(None)
    }

    /// A ledger above the tip, which a damaged one before it cut off. It is as good as any, and may be the last copy.
    fn stranded_ledger(&self, sequence: u64) -> Result<Option<Ledger>, StorageError>;

    /// As they were appended. A signer may have sent a bad signature of its own, so readers verify them.
    fn seals(&self, sequence: u64) -> Result<Vec<Seal>, StorageError>;

    /// Without those that were moved to an archive, for which the replica's own thread must never wait.
    fn seals_at_hand(&self, sequence: u64) -> Result<Vec<Seal>, StorageError>;

    /// The ledgers that snapshots skipped, and that have not been fetched since. Oldest first.
    fn gaps(&self) -> Vec<RangeInclusive<u64>>;

    /// Whether this ledger was skipped, and is too old for the node to fetch.
    fn is_left_out(&self, _sequence: u64) -> bool {
        false
    }

    /// `None` if this node neither makes snapshots nor fetches them.
    fn snapshot_schedule(&self) -> Option<Schedule>;

    /// Those that it can serve, newest first.
    fn snapshots(&self) -> Vec<Snapshot>;

    fn snapshot_part(&self, sequence: u64, part: Part) -> Result<Option<Vec<u8>>, StorageError>;

    /// Every change of the trust map up to ledger `sequence`, and perhaps later ones. It fails rather than leave one out.
    fn map_changes(&self, sequence: u64) -> Result<MapChanges, StorageError>;
}

/// What a store found on its disk, all of it durable by now.
pub struct Recovered {
    /// The state that the last ledger of the log leaves.
    pub state: State,
    /// Batches that no ledger has taken, each with the sequence of the last ledger at the time that it was kept.
    pub batches: Vec<(Batch, u64)>,
    /// Proposals kept for slots after the last ledger.
    pub proposals: Vec<Proposal>,
    /// `None` if it is missing or damaged, which means amnesia. Only founding a network writes a first, empty one.
    pub journal: Option<Journal>,
}
