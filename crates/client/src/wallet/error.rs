//! Why a wallet could not do what it was asked. A payment that a ledger refuses is an outcome, not an error.

use std::path::PathBuf;

use trellis_ledger::{AssetId, Hash};

use crate::ClientError;

/// The longest idempotency key.
pub const MAX_KEY_BYTES: usize = 200;

#[derive(Debug, thiserror::Error)]
pub enum WalletError {
    #[error("the order cannot be a payment: {0}")]
    Order(&'static str),
    #[error("the network has no asset {0}")]
    UnknownAsset(AssetId),
    #[error(
        "only an asset's issuer can issue, redeem or freeze it; use the issuer's key, or a draft if several keys must sign"
    )]
    NotIssuer,
    #[error(
        "the wallet needs {needed} units of asset {asset} but has {available}; nothing was sent"
    )]
    Insufficient {
        asset: AssetId,
        needed: u64,
        available: u64,
    },
    #[error(
        "the network allows no output of less than {least} units of asset {asset}; nothing was sent"
    )]
    BelowLeastAmount { asset: AssetId, least: u64 },
    #[error("an idempotency key needs 1 to {MAX_KEY_BYTES} bytes")]
    KeyLength,
    #[error(
        "the idempotency key {0:?} was used for a different order; give each order a key of its own"
    )]
    KeyReused(String),
    #[error("{url} belongs to network {found}, not {expected}; use a node of your own network")]
    WrongNetwork {
        url: String,
        found: Hash,
        expected: Hash,
    },
    /// The payment is recorded and may yet be confirmed.
    #[error(
        "no node will look at payment {id} ({cause}); mend that, then pay again with the same idempotency key"
    )]
    Undelivered { id: Hash, cause: ClientError },
    /// The payment may be recorded, and if so it will be sent.
    #[error(
        "the wallet stopped before it had an answer; open it and pay again with the same idempotency key"
    )]
    Stopped,
    #[error("another program is paying from {}; wait for it to finish", .0.display())]
    InUse(PathBuf),
    #[error("{} records the payments of another key, network or version; use another folder", .0.display())]
    ForeignJournal(PathBuf),
    #[error("the wallet's record of payments cannot be read or written: {0}")]
    Disk(#[from] fjall::Error),
    #[error("the wallet's record of payments is damaged: {0}")]
    Damaged(#[from] serde_json::Error),
    #[error(transparent)]
    Node(#[from] ClientError),
}
