//! The outputs, each found by its number with one read.
//!
//! The first outputs are the genesis's, and stay, as history, unless the archive has them and room is short. Later ones
//! go into segments of a fixed range of numbers.
//! They repeat what the log says, so they are never synced on the way to "confirmed", and any that is lost is made again
//! from the log. A finished segment that is mostly spent is packed, or removed.

mod ahead;
mod bulk;
mod created;
mod first;
mod prefetch;
pub(crate) mod record;
mod recreate;
pub(crate) mod segment;
mod write_back;

pub(crate) use ahead::Readers;
pub(crate) use bulk::{read_or_recreate, read_outputs};
pub(crate) use created::{Created, Layout};
pub use first::CHUNKS_PER_FILE;
pub(crate) use first::{ChunkPlace, First, chunk_place, chunks_of, numbers_of, read_chunk};
pub(crate) use recreate::{Lacking, Reach, Recreated, recreate};
