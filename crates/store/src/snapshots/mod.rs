//! Snapshots on disk: those that this node serves, and one that it is fetching.
//!
//! A snapshot's file holds only its state and its manifest. Its outputs are read from the ordinary segments, from which
//! compaction drops nothing that the oldest snapshot still needs. So making one costs a read and a hash, and no copy.

mod held;
mod staging;

pub(crate) use held::{HeldSnapshot, HeldSnapshots, SnapshotFile};
pub(crate) use staging::{Staging, discard_staged, move_staged_into_place, staged_sequence};
