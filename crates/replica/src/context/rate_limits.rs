//! A token bucket for each peer, so that none can make us spend more than a few percent of a core on it.
//!
//! A bucket belongs to the peer's key and outlasts its links. What a peer sent may be handled after its link has ended,
//! and a new link must not bring new tokens.
//!
//! Nor must more keys. The nodes of a large firm each have an equal part of one allowance, and beyond that draw on a
//! bucket that they have in common. So one of them can use its whole limit, and none can starve another.
//!
//! A few percent of a core may be more than a busy machine has left. But a busy node needs its honest relays most, so it
//! does not lower their limits. It bounds the two things that they hardly cause: checks that fail, by sender and signer,
//! and checks that pass, by signer. Only a liar has more fresh signatures than the pace of slots explains.
//!
//! What no slot waits for also comes out of a second, much smaller bucket, while we are busy or the peer floods.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use trellis_ledger::{MAX_WINDOW, PublicKey};

use super::limits::{
    BUSY_SURCHARGE, BYTES_PER_TOKEN, CHECKS_KEPT_FOR_STATEMENTS, CHECKS_PER_SIGNER_AND_SLOT,
    COLLEAGUE_TOKENS_PER_SECOND, FIRM_COMMON_TOKENS_PER_SECOND, FIRM_DIVIDED_TOKENS_PER_SECOND,
    FORGER_MS, LEAST_CHECKS_PER_SIGNER, MAX_FORGERIES, PACKED_BYTES_PER_TOKEN, RESERVED_TOKENS,
    SPARE_TOKENS_PER_SECOND, TOKEN_BURST_MS, TOKENS_PER_SECOND,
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
    /// We relay a statement or a seal for it. These stop sooner than other work for third parties. Quick ledgers
    /// bring more of them than may be relayed, and they would leave nothing for the batches that its clients wait for.
    Chatter,
}

/// What a peer has passed on, under another node's signature.
#[derive(Clone, Copy)]
pub(crate) enum Relayed {
    /// A statement in a slot that is open here.
    Statement,
    /// One in any other slot. A liar may hold many true ones that we have never heard.
    DistantStatement,
    /// A seal, or evidence. A signer has only one good seal on each ledger, and we may need many ledgers' at once.
    Proof,
    /// A seal on an old ledger that catching up does not need. A liar holds true ones without end.
    OldSeal,
    /// A batch that we did not ask for. Its message has paid for the check.
    Batch,
}

impl Cost {
    pub const SIGNATURE: Cost = Cost(1);
    pub const SURCHARGE: Cost = Cost(BUSY_SURCHARGE);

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
            | Message::HeldUp { .. }
            | Message::FarBehind
            | Message::Carrying { .. }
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
            Message::Holding { batches, .. } | Message::Have(batches) => {
                1 + batches.len() as u64 / 256
            }
            Message::WantProposal(_)
            | Message::WantBatches(_)
            | Message::WantOutlined(_)
            | Message::WantSeals(_)
            | Message::WantSnapshots { .. }
            | Message::WantInstalled { .. }
            | Message::Pledge(_) => 5,
            Message::WantCommits(_) | Message::WantLaterEdits { .. } => 5 + MAX_WINDOW,
            Message::Summary(_) => 4 + MAX_WINDOW,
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

    /// One message of this size, which we send again or pass on.
    pub fn of_a_copy(bytes: usize) -> Cost {
        Cost(1 + Cost::of_sending(bytes).0)
    }

    pub fn of_relaying(copies: usize, bytes: usize, per_second: u64) -> Cost {
        let least = TOKENS_PER_SECOND.div_ceil(per_second);
        Cost((copies as u64).max(least) + Cost::of_sending(copies * bytes).0)
    }

    pub fn of_sending(bytes: usize) -> Cost {
        Cost(bytes as u64 / BYTES_PER_TOKEN)
    }
}

/// A peer's firm: its admin's key, and how many nodes it has.
#[derive(Clone, Copy)]
pub(super) struct Firm {
    pub admin: PublicKey,
    pub nodes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Account {
    Peer,
    /// The peer's equal part of its firm's allowance.
    PartOfFirm,
    /// What a firm's nodes have in common, under its admin's key.
    Firm,
    /// The handoffs of a node of our own firm.
    Colleague,
    /// The good signatures of one node that others have passed on.
    Signer,
    /// What we can spare for the peer, of work that no slot of ours waits for.
    Spare,
}

#[derive(Default)]
pub(super) struct RateLimits {
    buckets: HashMap<(PublicKey, Account), TokenBucket>,
    /// By sender and supposed signer, how many bad signatures have come lately, and until when they count.
    forgeries: HashMap<(PublicKey, PublicKey), (u32, u64)>,
    /// Peers whose own messages have gone over their limit since this was last taken. Nobody else can put a peer here.
    pub overrun: BTreeSet<PublicKey>,
    /// While we are short of processor time, the time between slots.
    pub busy_interval_ms: Option<u64>,
}

impl RateLimits {
    /// Forgets what no longer makes a difference, such as the buckets that have filled up again.
    pub fn prune(&mut self, now: Now) {
        (self.buckets).retain(|_, bucket| !bucket.has_rested(now, TOKEN_BURST_MS));
        (self.forgeries).retain(|_, (_, until_ms)| now.steady_ms < *until_ms);
    }

    fn bucket(
        &mut self,
        now: Now,
        key: &PublicKey,
        account: Account,
        per_second: u64,
    ) -> &mut TokenBucket {
        let bucket = (self.buckets.entry((*key, account))).or_insert(TokenBucket::full(now));
        bucket.refill(now, per_second, TOKEN_BURST_MS);
        bucket
    }

    pub fn charge(
        &mut self,
        now: Now,
        peer: &PublicKey,
        firm: Option<Firm>,
        Cost(tokens): Cost,
        cause: Cause,
    ) -> bool {
        let reserve = match cause {
            Cause::Sender => 0,
            Cause::Fetch => RESERVED_TOKENS / 2,
            Cause::ThirdParty => RESERVED_TOKENS,
            Cause::Chatter => 2 * RESERVED_TOKENS,
        };
        if !(self.bucket(now, peer, Account::Peer, TOKENS_PER_SECOND)).take(tokens, reserve) {
            if matches!(cause, Cause::Sender) {
                self.overrun.insert(*peer);
            }
            return false;
        }
        let firms_limit = FIRM_COMMON_TOKENS_PER_SECOND + FIRM_DIVIDED_TOKENS_PER_SECOND;
        let Some(firm) = firm.filter(|firm| firm.nodes * TOKENS_PER_SECOND > firms_limit) else {
            return true;
        };
        let part = FIRM_DIVIDED_TOKENS_PER_SECOND / firm.nodes;
        (self.bucket(
            now,
            &firm.admin,
            Account::Firm,
            FIRM_COMMON_TOKENS_PER_SECOND,
        ))
        .take(tokens, reserve)
            || (self.bucket(now, peer, Account::PartOfFirm, part))
                .take(tokens, reserve * part / TOKENS_PER_SECOND)
    }

    pub fn charge_colleague(&mut self, now: Now, peer: &PublicKey, Cost(tokens): Cost) -> bool {
        (self.bucket(now, peer, Account::Colleague, COLLEAGUE_TOKENS_PER_SECOND)).take(tokens, 0)
    }

    pub fn charge_spare(
        &mut self,
        now: Now,
        peer: &PublicKey,
        firm: Option<Firm>,
        Cost(tokens): Cost,
    ) -> bool {
        let nodes = firm.map_or(1, |firm| firm.nodes);
        let per_second = 3 * SPARE_TOKENS_PER_SECOND / nodes.max(3);
        (self.bucket(now, peer, Account::Spare, per_second)).take(tokens, 0)
    }

    /// What is left of the checks that `signer` may cause, and how many of them this kind must leave. `None` is no limit.
    pub fn allowance_of(
        &mut self,
        now: Now,
        signer: &PublicKey,
        relayed: Relayed,
    ) -> Option<(&mut TokenBucket, u64)> {
        let reserve = match relayed {
            Relayed::Proof | Relayed::OldSeal => return None,
            Relayed::Statement => 0,
            Relayed::DistantStatement | Relayed::Batch => CHECKS_KEPT_FOR_STATEMENTS,
        };
        let paced = 1_000 * CHECKS_PER_SIGNER_AND_SLOT / self.busy_interval_ms?;
        let per_second = paced.max(LEAST_CHECKS_PER_SIGNER);
        Some((
            self.bucket(now, signer, Account::Signer, per_second),
            reserve,
        ))
    }

    pub fn has_forged(&self, now: Now, from: &PublicKey, signer: &PublicKey) -> bool {
        (self.forgeries.get(&(*from, *signer)))
            .is_some_and(|(count, until_ms)| *count >= MAX_FORGERIES && now.steady_ms < *until_ms)
    }

    pub fn note_forgery(&mut self, now: Now, from: &PublicKey, signer: &PublicKey) {
        let (count, until_ms) = self.forgeries.entry((*from, *signer)).or_default();
        *count = if now.steady_ms < *until_ms {
            *count + 1
        } else {
            1
        };
        *until_ms = now.steady_ms + FORGER_MS;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRM: Firm = Firm {
        admin: PublicKey([9; 32]),
        nodes: 8,
    };

    /// What each of the first so many nodes of the firm gets in a second, once it has spent its burst.
    fn tokens_a_second(nodes: u8) -> Vec<usize> {
        let (mut limits, mut spent) = (RateLimits::default(), Vec::new());
        for steady_ms in [0, 1_000] {
            let now = Now {
                steady_ms,
                wall_ms: 0,
            };
            let spend = |node| {
                let peer = PublicKey([node; 32]);
                let mut charge = || limits.charge(now, &peer, Some(FIRM), Cost(1), Cause::Sender);
                (0..).take_while(|_| charge()).count()
            };
            spent = (0..nodes).map(spend).collect();
        }
        spent
    }

    #[test]
    fn a_firm_gains_little_by_more_nodes_and_none_of_them_can_starve_another() {
        assert_eq!(tokens_a_second(1), [500]);
        let each = tokens_a_second(8);
        assert!(each.iter().sum::<usize>() <= 1_500, "{each:?}");
        assert!(each.iter().all(|tokens| *tokens >= 125), "{each:?}");
    }

    #[test]
    fn third_parties_leave_a_node_of_a_large_firm_as_much_for_itself_as_any_other() {
        let mut limits = RateLimits::default();
        let mut spend = |node, cause| {
            let peer = PublicKey([node; 32]);
            let mut charge = || limits.charge(Now::default(), &peer, Some(FIRM), Cost(1), cause);
            (0..).take_while(|_| charge()).count() as u64
        };
        (0..8).for_each(|node| _ = spend(node, Cause::ThirdParty));
        let left = spend(7, Cause::Sender);
        assert!(left >= RESERVED_TOKENS, "it had {left} tokens left");
    }
}
