//! Why a wallet could not do what it was asked. A payment that a ledger refuses is an outcome, not an error.

use std::path::PathBuf;

use trellis_ledger::{AddressError, AssetId, Hash};

use crate::ClientError;

/// The longest idempotency key.
pub const MAX_KEY_BYTES: usize = 200;

/// Why a wallet has no final answer to give.
#[derive(Debug, thiserror::Error)]
pub enum WalletError {
    /// No payment could carry out the order, for the reason given.
    #[error("the order cannot be a payment: {0}")]
    Order(&'static str),
    /// Anyone could take what the order pays.
    #[error(transparent)]
    Payee(#[from] AddressError),
    /// The order names an asset that the network lacks.
    #[error("the network has no asset {0}")]
    UnknownAsset(AssetId),
    /// The order issues or redeems an asset that this key alone cannot.
    #[error(
        "only an asset's issuer can issue, redeem or freeze it; use the issuer's key, or a draft if several keys must sign"
    )]
    NotIssuer,
    /// The wallet holds too little.
    #[error(
        "the wallet needs {needed} units of asset {asset} but has {available}; nothing was sent"
    )]
    Insufficient {
        /// The asset's id.
        asset: AssetId,
        /// What the order takes, in the asset's smallest unit.
        needed: u64,
        /// What the wallet has.
        available: u64,
    },
    /// An output would be smaller than the network's rules allow.
    #[error(
        "the network allows no output of less than {least} units of asset {asset}; nothing was sent"
    )]
    BelowLeastAmount {
        /// The asset's id.
        asset: AssetId,
        /// The least that an output of it may hold.
        least: u64,
    },
    /// The idempotency key is empty, or too long.
    #[error("an idempotency key needs 1 to {MAX_KEY_BYTES} bytes")]
    KeyLength,
    /// This idempotency key was first used for another order.
    #[error(
        "the idempotency key {0:?} was used for a different order; give each order a key of its own"
    )]
    KeyReused(String),
    /// A node serves another network than the wallet was opened for.
    #[error("{url} belongs to network {found}, not {expected}; use a node of your own network")]
    WrongNetwork {
        /// The node's URL.
        url: String,
        /// The hash of the node's genesis.
        found: Hash,
        /// The hash that the wallet was given.
        expected: Hash,
    },
    /// The payment is recorded and may yet be confirmed.
    #[error(
        "no node will look at payment {id} ({cause}); mend that, then pay again with the same idempotency key"
    )]
    Undelivered {
        /// The payment's id.
        id: Hash,
        /// Why the nodes would not look at it.
        cause: ClientError,
    },
    /// The payment can no longer be applied, and none of the wallet's nodes remembers whether it was.
    #[error(
        "none of the wallet's nodes remembers whether payment {id} was confirmed; add a node that indexes all history, then pay again with the same idempotency key"
    )]
    Unknown {
        /// The payment's id.
        id: Hash,
    },
    /// The payment may be recorded, and if so it will be sent.
    #[error(
        "the wallet stopped before it had an answer; open it and pay again with the same idempotency key"
    )]
    Stopped,
    /// Another process has the wallet's folder open.
    #[error("another program is paying from {}; wait for it to finish", .0.display())]
    InUse(PathBuf),
    /// The folder is that of another wallet.
    #[error("{} records the payments of another key, network or version; use another folder", .0.display())]
    ForeignJournal(PathBuf),
    /// The wallet's folder cannot be read or written.
    #[error("the wallet's record of payments cannot be read or written: {0}")]
    Disk(#[from] fjall::Error),
    /// A record in the wallet's folder cannot be decoded.
    #[error("the wallet's record of payments is damaged: {0}")]
    Damaged(#[from] serde_json::Error),
    /// The wallet has signed a payment under this idempotency key, and its record of that payment is gone.
    #[error(
        "the wallet has signed a payment under the idempotency key {0:?}, but damage to its folder has destroyed the record. \
         Look in the address's history for what was paid before you order it under another key"
    )]
    Forgotten(String),
    /// The key has made payments that the journal lacks. These are the newest, if a node has shown any.
    #[error(
        "this key has made payments that the wallet's journal lacks{}, so the order may have been paid already. The journal was \
         restored or cleared, or the key also pays from elsewhere, or no node remembers enough to rule that out. Look in the \
         address's history for what was paid, and then tell the wallet to resume",
        .0.first().map(|id| format!(", such as {id}")).unwrap_or_default()
    )]
    JournalBehind(Vec<Hash>),
    /// No node gave what the wallet needed to know.
    #[error(transparent)]
    Node(#[from] ClientError),
}
