//! The indexes: payments by id, and each owner's outputs and history.
//!
//! They are fed from the durable log by a thread of low priority, so they are never on the way to "confirmed". They
//! hold nothing that the log does not: when they are missing or damaged, they are made again.
//!
//! Nothing is ever changed or deleted. A ledger adds one entry for each payment and one for each owner that it touches
//! ([`entries`]), all in one sorted table. What an owner holds is worked out when somebody asks, by reading its entries
//! in order ([`holdings`]). So every read can be exact for the ledger that its caller names, however far the feed has
//! gone since. The first outputs, of which there may be tens of millions, have a file of their own ([`founders`]).
//!
//! Only indexes with a budget ever forget, by being written anew without their older half ([`fold`]). Those may also
//! start from a snapshot ([`seed`]).

mod entries;
mod feed;
mod fold;
mod founders;
mod history;
mod holdings;
mod keys;
mod lists;
mod reader;
mod seed;
mod tables;
#[cfg(test)]
mod tests;

pub use entries::OwnedOutput;
pub use feed::Index;
pub use history::{Cursor, Entry, Movement, Order, Origin, Statement};
pub use holdings::{Balance, BySize, Holdings, Largest};
pub use keys::Place;
pub use lists::check_lists;
pub use reader::Reader;

use trellis_replica::StorageError;

#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    #[error("this node's indexes are behind its ledgers; try again shortly, or try another node")]
    Behind,
    #[error("this node is still indexing the genesis; try again shortly, or try another node")]
    IndexingGenesis,
    #[error("this node's indexes are unusable ({0}) and are being made again; try another node")]
    Unusable(String),
    #[error(
        "this node's indexes no longer reach back to ledger {0}; ask for something later, or ask a node that keeps all history"
    )]
    Forgotten(u64),
    #[error(transparent)]
    Log(#[from] StorageError),
}

impl From<fjall::Error> for IndexError {
    fn from(error: fjall::Error) -> IndexError {
        IndexError::Unusable(error.to_string())
    }
}

impl From<std::io::Error> for IndexError {
    fn from(error: std::io::Error) -> IndexError {
        IndexError::Unusable(error.to_string())
    }
}

/// Lets agreement have the processor first. Threads that the calling one starts inherit this.
fn yield_to_agreement() {
    // Only Linux gives each thread a priority of its own.
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 10) {
        tracing::debug!(%error, "the indexes run at normal priority");
    }
}
