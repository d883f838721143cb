//! What ties a firm's private log to the ledger.

use borsh::{BorshDeserialize, BorshSerialize};

/// The newest page of the firm's private log when an append was written. Every append has one from version 2 of the records on,
/// so the ledger tells a restored database which pages it lacks. The default stands for a log with no page.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Anchor {
    pub height: u64,
    pub page: [u8; 16],
}
