//! What the HTTP API takes and gives. The node serializes these very types, and its OpenAPI document comes from them.
//!
//! Amounts are strings of digits in the asset's smallest unit, because JSON numbers lose digits above 2^53. Every
//! read has an `as_of`: the sequence of the ledger that it reflects.

mod account;
mod address;
mod answer;
mod error;
mod ledger;
mod margins;
mod node;
mod text;
mod trust;

pub use account::{
    AccountBalance, AccountInfo, AccountPage, AccountReply, ActionInfo, ActionKind, EffectInfo,
    EffectKind, EffectPage, MoveInfo, Progress, ProgressQuery, ProgressReply, SealedAccountsReply,
    TransferInfo,
};
pub use address::{
    Balance, Balances, FrozenOwners, HistoryEntry, HistoryPage, Holders, HoldersQuery,
    LargestOutputs, Movement, OutputInfo, OutputPage, OutputReply, OutputStatus,
};
pub use answer::{Answer, AnswerLine, Delay, PaymentStatus, SubmitMany, SubmitOne};
pub use error::{ApiError, ErrorCode};
pub use ledger::{
    AssetTotal, FreezeInfo, HeaderPage, LedgerInfo, LedgerTotals, PaymentInfo, PaymentPage,
    PaymentReply, ReceiptReply, SealedHeader, SpentOutput, SupplyChangeInfo,
};
pub use margins::{FirmMargin, Margin, Margins};
pub use node::{
    Activity, AssetInfo, CatchUpStatus, Counters, DiskStatus, EvidenceInfo, EvidenceKind,
    EvidenceList, IndexStatus, Keys, LedgerRange, Minute, Network, NodeStatus, RulebookReply,
    SlotStatus, SnapshotProgress, Stage, Wait, WrongClock,
};
pub use text::{Address, Amount};
pub use trust::{
    EditInfo, EditList, EditState, EditSubmitted, MapChangePage, MotionsReply, RecoveryInfo,
    TrustMapReply,
};

/// The most payments in one request.
pub const MAX_SUBMIT_PAYMENTS: usize = 4_096;
/// The most appends whose progress one request asks for.
pub const MAX_PROGRESS_IDS: usize = 256;
/// The longest body of any request.
pub const MAX_BODY_BYTES: usize = 2 << 20;
/// A longer `wait_ms` is cut to this.
pub const MAX_WAIT_MS: u64 = 60_000;
/// A larger `limit` is cut to this.
pub const MAX_PAGE: u32 = 1_000;
/// The header by which replies that are not JSON name the ledger that they reflect.
pub const AS_OF_HEADER: &str = "trellis-as-of";
/// The header by which a request names the earliest ledger that its reply may reflect.
pub const MIN_LEDGER_HEADER: &str = "trellis-min-ledger";
/// The header by which a reply names the node's newest ledger, for the next request's [`MIN_LEDGER_HEADER`].
pub const TIP_HEADER: &str = "trellis-tip";
/// The header by which a reply names the node's network: the hash of its genesis.
pub const NETWORK_HEADER: &str = "trellis-network";
/// The content coding in which a whole ledger can be had: its length in four bytes, lowest first, and then one LZ4 block.
pub const PACKED_CODING: &str = "trellis-lz4";
