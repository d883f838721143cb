//! Why the follower stops reading from a node.

use trellis_client::ClientError;

use crate::database::DatabaseError;

#[derive(Debug, thiserror::Error)]
pub enum FollowError {
    #[error(transparent)]
    Node(#[from] ClientError),
    #[error(transparent)]
    Database(#[from] DatabaseError),
    #[error("it showed no new ledger")]
    Quiet,
    #[error("another node gave the same ledgers first")]
    Overtaken { took: std::time::Duration },
    #[error("the books are not where those ledgers would leave them")]
    Elsewhere,
    #[error("the books have stopped")]
    Stopped,
    #[error("it has too few seals on the ledgers after {0}")]
    Unsealed(u64),
    #[error(
        "its ledger {0} is not the one that follows from those before, or not the one in its header"
    )]
    Forged(u64),
    #[error("its ledger {0} is larger than any charter allows")]
    TooLarge(u64),
    #[error("it gave no proven list of the assets as of ledger {0} or later")]
    UnprovenAssets(u64),
}
