//! Why an edit is ill-formed, or lacks the signatures that it needs.

use super::MapError;
use crate::{MAX_SIGNERS, PublicKey, RulebookError};

/// Room for a quorum set that names every firm of the largest network.
pub const MAX_EDIT_BYTES: usize = 48 * 1024;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EditError {
    #[error("the edit was made for another network; make it again for this one")]
    Network,
    #[error(
        "the edit is over the limit of {MAX_EDIT_BYTES} bytes or {MAX_SIGNERS} new keys, or its groups are nested too deep; simplify it"
    )]
    TooLarge,
    #[error("a number in the edit, such as an asset's decimals, is out of range; make it again")]
    OutOfRange,
    #[error("the edit has expired; make it again")]
    Expired,
    #[error("firm {firm} has already used serial {latest}; make the edit again with a higher one")]
    Serial { firm: String, latest: u64 },
    #[error("the serial is too far above {latest}, which {firm} used last; make the edit again")]
    SerialTooHigh { firm: String, latest: u64 },
    #[error("the edit does not follow the firms' last decision; make it and sign it again")]
    Superseded,
    #[error("the edit was not drafted for the issuer that {0} has now; make it again")]
    OtherIssuer(String),
    #[error("{0:?} is not a firm of this network")]
    UnknownFirm(String),
    #[error("firm {firm} has no node called {node:?}")]
    UnknownNode { firm: String, node: String },
    #[error("the edit lacks the signature of {0}; have that key sign it")]
    Unsigned(String),
    #[error("this edit needs the admin keys of a quorum of firms; collect more signatures")]
    NoQuorumOfAdmins,
    #[error(
        "replacing an issuer needs {0} of its present keys, or else the admin keys of a quorum of firms; collect more signatures"
    )]
    NoIssuer(u8),
    #[error("the restart is for another trust map; plan it again")]
    OtherMap,
    #[error("the restart was judged for a safety margin below the charter's {0}; plan it again")]
    MarginTooLow(u32),
    #[error("the edit must leave out at least one firm")]
    NobodyGone,
    #[error("key {0} signed twice, or has no say in this edit; remove its signature")]
    StraySigner(PublicKey),
    #[error("the signature of key {0} is not for this edit; have it sign again")]
    Signature(PublicKey),
    #[error(transparent)]
    Map(#[from] MapError),
    #[error(transparent)]
    Rulebook(#[from] RulebookError),
}
