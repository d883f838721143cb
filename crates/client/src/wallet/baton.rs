//! How the ledger itself stops a wallet whose journal is out of date.
//!
//! In each asset the journal names one of the wallet's outputs, the *baton*. The next payment, the *leader*, must spend it, and
//! its first change is the next baton. A copy of the journal that lacks a leader names a baton that is spent, or about to be, so
//! at most one of the two payments is ever applied. A journal without a baton takes the key's oldest unspent output, which
//! is the same for every such journal, and which strangers cannot change.
//!
//! One leader a ledger would be slow. So a leader that finds others waiting asks for a *lease*: once it is confirmed, *followers*
//! may go without the baton, if they expire by the lease's end. The journal holds that time before the leader is sent, so any copy
//! that could lack followers either lacks their leader too, or knows how long to wait for them.

use serde::{Deserialize, Serialize};

use super::purse::Coin;

/// What the journal keeps for one asset.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Baton {
    pub coin: Option<Coin>,
    /// No follower that the journal may lack expires later. It is 0 if there can be none.
    pub followers_expire_ms: u64,
}

/// What an open wallet knows besides.
#[derive(Default)]
pub(super) struct Lease {
    /// [`Baton::followers_expire_ms`] as the journal had it when it was opened, until a ledger has closed after that.
    pub inherited_ms: u64,
    /// The end that the leader in flight has asked for.
    pub asked_ms: u64,
    pub ends_ms: u64,
}

impl Lease {
    /// A lease ends this part of a payment's lifetime after its leader expires.
    pub const LIFETIME_PARTS: u64 = 8;

    pub fn end(&mut self) {
        (self.asked_ms, self.ends_ms) = (0, 0);
    }
}
