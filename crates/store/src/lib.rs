//! A node's disk: the log, the outputs and the vote journal.
//!
//! ```text
//! write_genesis(disk, &genesis, &outputs)?;   // or GenesisWriter, or link_genesis(from, to)
//! Store::init(disk, owner)?;                  // once, when the network is founded: the first vote journal
//! let Opened { store, recovered, writer, maintenance, .. } = Store::open(disk, Options::new(&key))?;
//! Replica::start(config, Box::new(store), recovered, now)
//! ```
//!
//! The store starts no threads. The replica's writes are made and synced by whoever runs the [`Writer`]. Whatever else is slow
//! is left in [`Maintenance`]: a node calls `maintenance.run()` on a thread of
//! its own, which returns once the store is dropped, and a simulator calls `maintenance.run_one()` when it likes.
//! No maintenance task stands between a ledger and "confirmed".
//!
//! The log is the truth. The indexes, the checkpoints and the outputs all follow from it, are synced only by a
//! checkpoint, and are made again from it where they turn out to be damaged. Nothing in the log is ever overwritten:
//! a damaged ledger is fetched from a peer and appended anew, and the index then points there. Only an [`Archiver`] removes
//! old segments, once the archive has given their ledgers back, and after them the headers of those ledgers. They are then
//! read from there.
//!
//! What clients search by, payments' ids and owners, is apart from all that, in [`index`]. It has threads of its own,
//! and reads the store only through its `History`.

mod archive;
mod archiver;
mod catalog;
mod checkpoint;
mod compaction;
mod damage;
mod disk;
mod error;
mod founding;
mod gaps;
mod identity;
pub mod index;
mod inspection;
mod journal;
mod log;
mod maintenance;
mod name;
mod open;
mod options;
mod outputs;
mod pruning;
mod restore;
mod restore_point;
mod scrub;
mod search;
mod shared_store;
mod snapshots;
mod snapshotting;
mod span;
mod store;
mod table;
mod task_queue;
mod writer;

pub use archive::{Archive, ArchivedHistory, Unfinished};
pub use archiver::Archiver;
pub use disk::{Disk, File, Folder, Mapping};
pub use error::OpenError;
pub use founding::{GenesisWriter, link_genesis, link_history, read_genesis, write_genesis};
pub use inspection::{ArchiveFlaw, inspect};
pub use maintenance::Maintenance;
pub use open::{Opened, read_history};
pub use options::Options;
pub use outputs::CHUNKS_PER_FILE;
pub use restore::{RestoreError, Restored, restore};
pub use store::Store;
pub use writer::{Stage, Writer};

use name::Name;
use trellis_replica::StorageError;

/// Changes whenever the layout of any file does.
const FORMAT_VERSION: u8 = 3;

fn other_format(name: Name, version: u8) -> StorageError {
    StorageError::Failed(format!(
        "{name} has format {version}, but this program reads format {FORMAT_VERSION}; run the version that wrote it"
    ))
}
