//! A token bucket for each peer, so that none can make us spend more than a few percent of a core on it.
//!
//! A bucket belongs to the peer's key and outlasts its links. What a peer sent may be handled after its link has ended,
//! and a new link must not bring new tokens.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use trellis_ledger::{MAX_WINDOW, PublicKey};

use super::limits::{
    BYTES_PER_TOKEN, PACKED_BYTES_PER_TOKEN, RESERVED_TOKENS, TOKEN_BURST_MS, TOKENS_PER_SECOND,
};
use crate::token_bucket::TokenBucket;
use crate::{Message, Now};

/// Work that a peer makes us do, in tokens.
#[derive(Clone, Copy)]
pub(crate) struct Cost(u64);

/// Who made a peer send a message.
#[derive(Clone, Copy)]
pub(crate) enum Cause {
    Sender,
    /// Another node or a client may have. Such work cannot use the sender's last tokens. Otherwise a liar could empty
    /// the bucket that one honest node has with another, whose batches and proposals would then be dropped.
    ThirdParty,
    /// It asks for part of a body, or answers our request for one. A lying leader can list thousands of batches, so this
    /// cannot use the very last tokens either. But slots wait for it, so it may go on where a third party's work stops.
    Fetch,
}

impl Cost {
    pub const SIGNATURE: Cost = Cost(1);

    pub fn of(message: &Message) -> Cost {
        Cost(match message {
            // These are charged for only where they turn out to need a signature check.
            Message::Statement(_)
            | Message::Closed { .. }
            | Message::Seals { .. }
            | Message::Commits(_)
            | Message::LaterEdits(_)
            | Message::Pong { .. } => 0,
            // We asked for these, and they are checked against headers that we trust.
            Message::HistoryReply(_) => 0,
            Message::Batch(_)
            | Message::Certificate { .. }
            | Message::RoundTrips(_)
            | Message::Handoff(_)
            | Message::Ping(_)
            | Message::HistoryRequest(_)
            | Message::Spread { .. }
            | Message::Region(_)
            | Message::WantDirect { .. }
            | Message::LeavingOut
            | Message::FarBehind
            | Message::CanRun(_)
            | Message::Installed(_)
            | Message::Due(_)
            | Message::WantSeal(_)
            | Message::Overload(_) => 1,
            Message::Edit(signed) | Message::NewerSet(signed) => 1 + signed.approvals.len() as u64,
            Message::Proposal(_)
            | Message::RecoveryResponse(_)
            | Message::RecoveryRequest { .. }
            | Message::Snapshots(_) => 2,
            Message::Forwarded(batches) => batches.len().max(1) as u64,
            Message::Outline(outline) => 5 + outline.batches.len() as u64 / 256,
            Message::Holding { batches, .. } => 1 + batches.len() as u64 / 256,
            Message::WantProposal(_)
            | Message::WantBatches(_)
            | Message::WantOutlined(_)
            | Message::WantSeals(_)
            | Message::WantSnapshots { .. }
            | Message::WantInstalled { .. }
            | Message::Waiting { .. } => 5,
            Message::WantCommits(_) | Message::WantLaterEdits { .. } => 5 + MAX_WINDOW,
            Message::WantCertificates { progress, .. } => 5 + progress.len() as u64,
        })
    }

    /// Signatures that are checked together cost a fraction of what they do one by one.
    pub fn of_checking(signatures: usize) -> Cost {
        Cost(signatures.div_ceil(2) as u64)
    }

    /// Another firm's payments cost their checks, or else their bytes, which come out of our share of links and ledgers.
    pub fn of_packing(signatures: usize, bytes: usize) -> Cost {
        let of_bytes = bytes as u64 / PACKED_BYTES_PER_TOKEN;
        Cost(Cost::of_checking(signatures).0.max(of_bytes))
    }

    pub fn of_passing_on(messages: usize) -> Cost {
        Cost(messages as u64)
    }

    pub fn of_relaying(copies: usize, bytes: usize, per_second: u64) -> Cost {
        let least = TOKENS_PER_SECOND.div_ceil(per_second);
        Cost((copies as u64).max(least) + Cost::of_sending(copies * bytes).0)
    }

    pub fn of_sending(bytes: usize) -> Cost {
        Cost(bytes as u64 / BYTES_PER_TOKEN)
    }
}

#[derive(Default)]
pub(super) struct RateLimits {
    buckets: HashMap<PublicKey, TokenBucket>,
    /// Peers whose own messages have gone over their limit since this was last taken. Nobody else can put a peer here.
    pub overrun: BTreeSet<PublicKey>,
}

impl RateLimits {
    /// Forgets the buckets that have filled up again, which are no different from new ones.
    pub fn prune(&mut self, now: Now) {
        (self.buckets).retain(|_, bucket| !bucket.has_rested(now, TOKEN_BURST_MS));
    }

    pub fn charge(&mut self, now: Now, peer: &PublicKey, Cost(tokens): Cost, cause: Cause) -> bool {
        let bucket = self.buckets.entry(*peer).or_insert(TokenBucket::full(now));
        let reserve = match cause {
            Cause::Sender => 0,
            Cause::Fetch => RESERVED_TOKENS / 2,
            Cause::ThirdParty => RESERVED_TOKENS,
        };
        bucket.refill(now, TOKENS_PER_SECOND, TOKEN_BURST_MS);
        let is_allowed = bucket.take(tokens, reserve);
        if !is_allowed && matches!(cause, Cause::Sender) {
            self.overrun.insert(*peer);
        }
        is_allowed
    }
}
