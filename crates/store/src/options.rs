//! What differs from one store to the next.

use std::sync::Arc;

use trellis_ledger::snapshot::Schedule;
use trellis_ledger::trust::Restarts;
use trellis_ledger::{Domain, Hash, SecretKey};

use crate::Disk;
use crate::archive::{Archive, FOLDER_LEDGERS};

const SALT: Domain = Domain::new("trellis/store-salt");

#[derive(Clone)]
pub struct Options {
    /// That of the node whose votes the journal holds. It also signs the snapshots that go to the archive.
    pub key: SecretKey,
    /// Known to this node alone. It spreads the checkpoints of nodes that share a disk, and marks the log's records,
    /// so that a search for the next record after a damaged one cannot be fooled by a payment that looks like one.
    pub salt: Hash,
    /// A segment of the log takes no further record once it is this long.
    pub log_segment_bytes: u32,
    /// A checkpoint is due when the log has grown by this much, or by `checkpoint_ledgers`. They bound a restart.
    pub checkpoint_bytes: u64,
    pub checkpoint_ledgers: u64,
    /// How many outputs go into a segment. It must stay the same for the life of a folder.
    pub segment_outputs: u32,
    /// How many ledgers have their headers in one file, and leave the folder together. It must divide 65,536, and stay
    /// the same for the life of a folder.
    pub volume_ledgers: u64,
    /// The size of each of the vote journal's two files.
    pub journal_bytes: u64,
    /// Where the journal's mark is kept: a folder that no backup of the store's own puts back. A node that votes must
    /// have one, or it cannot tell that its journal is old or has lost its last write.
    pub vote_mark: Option<Arc<dyn Disk>>,
    /// Without it, the node neither makes snapshots nor fetches them.
    pub snapshots: Option<Schedule>,
    /// Skipped ledgers before this one are fetched only while they are recent, or to make a damaged output again.
    pub fetch_history_from: u64,
    /// Without it, the folder keeps all history.
    pub archive: Option<Arc<dyn Archive>>,
    /// The restarts of the network that a restore from an archive may follow.
    pub restarts: Restarts,
}

impl Options {
    pub fn new(key: &SecretKey) -> Options {
        Options {
            key: key.clone(),
            salt: SALT.hash_of(&key.sign(&SALT.hash(&[]))),
            log_segment_bytes: 128 << 20,
            checkpoint_bytes: 128 << 20,
            checkpoint_ledgers: 256,
            segment_outputs: 1 << 20,
            volume_ledgers: FOLDER_LEDGERS,
            journal_bytes: 1 << 20,
            vote_mark: None,
            snapshots: Some(Schedule::default()),
            fetch_history_from: 1,
            archive: None,
            restarts: Restarts::default(),
        }
    }

    /// Sizes at which a few ledgers are enough to roll segments, take checkpoints and compact, for tests.
    pub fn tiny(key: &SecretKey) -> Options {
        Options {
            log_segment_bytes: 8 << 10,
            checkpoint_bytes: 32 << 10,
            checkpoint_ledgers: 6,
            segment_outputs: 16,
            volume_ledgers: 16,
            journal_bytes: 48 << 10,
            snapshots: None,
            ..Options::new(key)
        }
    }
}
