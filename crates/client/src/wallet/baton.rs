//! How the ledger itself stops a wallet whose journal, or memory, is out of date.
//!
//! In each asset the journal names one of the wallet's outputs, the *baton*. The next payment, the *leader*, must spend it, and
//! its first change is the next baton. A copy of the journal that lacks a leader names a baton that is spent, or about to be, so
//! at most one of the two payments is ever applied. A journal without a baton takes the key's oldest unspent output, which
//! is the same for every such journal, and which strangers cannot change.
//!
//! One leader a ledger would be slow. So orders that wait together become *followers*, which spend other outputs. They are
//! signed before their leader and recorded with it, and no node sees them until it is confirmed. So a copy that lacks a
//! follower lacks its leader too.

use serde::{Deserialize, Serialize};

use super::purse::Coin;

/// What the journal keeps for one asset.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Baton {
    pub coin: Option<Coin>,
    /// Release 0.2.0 signed followers after their leader. None of those that the journal may lack expires later than this.
    pub followers_expire_ms: u64,
}
