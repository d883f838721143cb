//! A firm's posted books, in its gateway's folder. It answers whatever decides an order, and customers' histories and events.
//!
//! The ledger is its write-ahead log: after a kill the store is as its last save left it, and the gateway posts the rest again.
//!
//! | In `books/` | Has |
//! | --- | --- |
//! | `tables/` | An LSM tree (fjall), with every table of the books, the indexes of lists, and the caller's own [`Notes`] |
//! | `rows/` | Answers, refusals and received remittances, written once. The tree has only their places |
//! | `history/` | Entries and events, likewise |
//!
//! Customers are also in memory, 160 bytes each, as a cache.
//!
//! **A store that lost an idempotency key would pay it again,** since the ledger does not know keys. So damage must never read as
//! "there is no such row":
//!
//! | What happens | What notices it |
//! | --- | --- |
//! | A block or a record changes | Its checksum, when it is read |
//! | A list of tables is damaged, or a file is missing or cut short | [`Store::open`] |
//! | A journal is cut, and keyspaces are left with different saves | [`Store::open`], by a mark that each save leaves in each |
//! | The tree itself drops a key, or brings back an old value | [`Store::scrub`], by a count and a sum of hashes that each save updates |
//!
//! `journal/book-store.md` has the reasons and the figures.

mod disk;
mod error;
mod files;
mod folder;
mod layout;
mod lists;
mod loader;
mod marks;
mod residents;
mod saving;
mod scrubbing;
mod slot;
mod state;
mod store;
#[cfg(test)]
mod tests;

pub use error::StoreError;
pub use layout::EntryCursor;
pub use loader::Loader;
pub use saving::{MOST_NOTE_KEY_BYTES, Notes};
pub use store::{Memory, Store};
