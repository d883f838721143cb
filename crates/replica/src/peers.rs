//! What we know of each peer that we have a link with. It guides whom we ask and whom we wait for, never what we decide.

use std::collections::BTreeMap;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Header, PublicKey};
use trellis_quorum::{NodeId, NodeSet};

use crate::credit::Credit;
use crate::{Message, Now};

/// The way to a peer until it is measured, and the most that it is believed to be.
const UNMEASURED_MS: u64 = 150;
const LONGEST_WAY_MS: u64 = 600;
const CREDIT_A_SECOND: u64 = 500;
const CREDIT_SAVED_MS: u64 = 4_000;
/// What work for others leaves a peer for its own messages.
const OWN_RESERVE: u64 = 500;

/// Work that a peer makes us do, in signature checks or the like. No peer gets more than a few percent of a core.
#[derive(Clone, Copy)]
pub(crate) struct Cost(u64);

impl Cost {
    pub const SIGNATURE: Cost = Cost(1);

    pub fn of(message: &Message) -> Cost {
        Cost(match message {
            // These are charged for only where they turn out to need a signature check.
            Message::Statement(_)
            | Message::Closed { .. }
            | Message::Seals { .. }
            | Message::Pong(_) => 0,
            // Anyone's are checked against headers that we trust, and we asked for them.
            Message::HistoryReply(_) => 0,
            Message::Batch(_)
            | Message::Handoff(_)
            | Message::Ping(_)
            | Message::HistoryRequest(_) => 1,
            Message::Spread(_)
            | Message::WantDirect { .. }
            | Message::LeavingOut
            | Message::Rationing(_) => 1,
            Message::Edit(signed) | Message::NewerSet(signed) => 1 + signed.approvals.len() as u64,
            Message::Proposal(_)
            | Message::Testimony(_)
            | Message::Ask { .. }
            | Message::Equivocated(_) => 2,
            Message::Holding { batches, .. } => 1 + batches.len() as u64 / 256,
            Message::WantProposal(_)
            | Message::WantBatches(_)
            | Message::WantSeals(_)
            | Message::Waiting { .. } => 5,
        })
    }

    pub fn of_passing_on(messages: usize) -> Cost {
        Cost(messages as u64)
    }

    /// However few the copies, one peer can have no more than 50 messages a second relayed.
    pub fn of_relaying(copies: usize, bytes: usize) -> Cost {
        Cost((copies as u64).max(CREDIT_A_SECOND / 50) + Cost::of_sending(copies * bytes).0)
    }

    pub fn of_sending(bytes: usize) -> Cost {
        Cost(bytes as u64 / (32 << 10))
    }
}

struct Peer {
    id: Option<NodeId>,
    /// The last ledger that it claims to have applied.
    closed: u64,
    /// When that last rose.
    moved_ms: u64,
    /// Of the last ledger that it announced.
    close_time_ms: u64,
    can_lead: bool,
    /// It says that it leaves our lane out, and that holds while our tip is below this.
    leaves_us_out_until: u64,
    heard_ms: u64,
    /// By its clock when a message arrives, less ours when it was sent.
    way_ms: u64,
    /// In units of [`Cost`].
    credit: Credit,
}

#[derive(Default)]
pub(crate) struct Peers {
    by_key: BTreeMap<PublicKey, Peer>,
    linked: NodeSet,
    highest: u64,
}

impl Peers {
    pub fn link_up(&mut self, now: Now, key: PublicKey, roster: &Roster) {
        let peer = self.by_key.entry(key).or_insert(Peer {
            id: roster.id(&key),
            closed: 0,
            close_time_ms: 0,
            moved_ms: now.steady_ms,
            can_lead: false,
            leaves_us_out_until: 0,
            heard_ms: now.steady_ms,
            way_ms: UNMEASURED_MS,
            credit: Credit::full(now),
        });
        if let Some(id) = peer.id {
            self.linked.insert(id);
        }
    }

    pub fn link_down(&mut self, key: &PublicKey) {
        self.by_key.remove(key);
        self.linked = self.those(|_| true);
        self.highest = self
            .by_key
            .values()
            .map(|peer| peer.closed)
            .max()
            .unwrap_or(0);
    }

    pub fn renumber(&mut self, roster: &Roster) {
        self.by_key
            .iter_mut()
            .for_each(|(key, peer)| peer.id = roster.id(key));
        self.linked = self.those(|_| true);
    }

    pub fn heard_from(&mut self, now: Now, key: &PublicKey) {
        if let Some(peer) = self.by_key.get_mut(key) {
            peer.heard_ms = now.steady_ms;
        }
    }

    pub fn reached(&mut self, key: &PublicKey, sequence: u64) {
        if let Some(peer) = self.by_key.get_mut(key) {
            if sequence > peer.closed {
                (peer.closed, peer.moved_ms) = (sequence, peer.heard_ms);
            }
            self.highest = self.highest.max(sequence);
        }
    }

    pub fn closed(&mut self, key: &PublicKey, header: &Header, can_lead: bool) {
        self.reached(key, header.sequence);
        if let Some(peer) = self.by_key.get_mut(key) {
            (peer.can_lead, peer.close_time_ms) =
                (can_lead, peer.close_time_ms.max(header.close_time_ms));
        }
    }

    /// Notes that a peer leaves our lane out, and returns all that do at `tip`.
    pub fn leaves_us_out(&mut self, key: &PublicKey, until: u64, tip: u64) -> NodeSet {
        if let Some(peer) = self.by_key.get_mut(key) {
            peer.leaves_us_out_until = until;
        }
        self.those(|peer| peer.leaves_us_out_until > tip)
    }

    pub fn measured(&mut self, key: &PublicKey, way_ms: u64) {
        if let Some(peer) = self.by_key.get_mut(key) {
            peer.way_ms = way_ms.min(LONGEST_WAY_MS);
        }
    }

    /// Whether the peer can afford `cost`. If not, its message is dropped like one that was lost.
    pub fn charge(&mut self, now: Now, key: &PublicKey, cost: Cost) -> bool {
        self.charge_down_to(now, key, cost, 0)
    }

    /// For work that others asked for.
    pub fn charge_if_spare(&mut self, now: Now, key: &PublicKey, cost: Cost) -> bool {
        self.charge_down_to(now, key, cost, OWN_RESERVE)
    }

    fn charge_down_to(
        &mut self,
        now: Now,
        key: &PublicKey,
        Cost(cost): Cost,
        reserve: u64,
    ) -> bool {
        let Some(peer) = self.by_key.get_mut(key) else {
            return true;
        };
        peer.credit.earn(now, CREDIT_A_SECOND, CREDIT_SAVED_MS);
        peer.credit.spend(cost, reserve)
    }

    pub fn linked(&self) -> NodeSet {
        self.linked
    }

    pub fn is_linked(&self, key: &PublicKey) -> bool {
        self.by_key.contains_key(key)
    }

    pub fn has_reached(&self, key: &PublicKey, sequence: u64) -> bool {
        self.by_key
            .get(key)
            .is_some_and(|peer| peer.closed >= sequence)
    }

    /// The furthest ledger that any peer claims, truly or not.
    pub fn highest(&self) -> u64 {
        self.highest
    }

    pub fn at_least(&self, sequence: u64) -> NodeSet {
        if self.highest < sequence {
            NodeSet::EMPTY
        } else {
            self.those(|peer| peer.closed >= sequence)
        }
    }

    /// Like [`Peers::at_least`], but with peers of a later map than ours too.
    pub fn keys_at_least(&self, sequence: u64) -> impl Iterator<Item = PublicKey> {
        self.by_key
            .iter()
            .filter(move |(_, peer)| peer.closed >= sequence)
            .map(|(key, _)| *key)
    }

    /// Those who are short of `sequence`, and have closed a ledger since `since_ms`.
    pub fn coming_up_to(&self, sequence: u64, since_ms: u64) -> NodeSet {
        self.those(|peer| peer.closed < sequence && peer.moved_ms >= since_ms)
    }

    pub fn closed_since(&self, close_time_ms: u64) -> NodeSet {
        self.those(|peer| peer.close_time_ms >= close_time_ms)
    }

    pub fn willing_to_lead(&self) -> NodeSet {
        self.those(|peer| peer.can_lead)
    }

    pub fn heard_since(&self, since_ms: u64) -> NodeSet {
        self.those(|peer| peer.heard_ms >= since_ms)
    }

    pub fn one_way_ms(&self, key: &PublicKey) -> u64 {
        self.by_key
            .get(key)
            .map_or(UNMEASURED_MS, |peer| peer.way_ms)
    }

    fn those(&self, test: impl Fn(&Peer) -> bool) -> NodeSet {
        self.by_key
            .values()
            .filter(|peer| test(peer))
            .filter_map(|peer| peer.id)
            .collect()
    }
}
