//! All that a component may touch outside itself: a read-only [`View`], and a [`Context`] that adds ways to queue work.
//!
//! Nothing that is queued leaves the replica before the end of the turn, and most of it waits for that turn's write.

mod carrying;
mod disk_shares;
mod limits;
mod piggyback;
mod rate_limits;
mod shared;
#[cfg(test)]
mod tests;
mod view;

use std::ops::Deref;

use trellis_ledger::PublicKey;
use trellis_quorum::NodeSet;

use self::carrying::Carrying;
use self::disk_shares::DiskShares;
use self::piggyback::Piggyback;
use self::rate_limits::{Firm, RateLimits};
use crate::disk::Disk;
use crate::rng::SeededRng;
use crate::{Counters, Effect, Message};

pub(crate) use disk_shares::Share;
pub(crate) use limits::{BUSY_LATENESS_US, MAX_RELAYED_PER_SECOND, OVERDUE_MS, PING_ALL_MS};
pub(crate) use rate_limits::{Cause, Cost, Relayed};
pub(crate) use shared::Shared;
pub(crate) use view::View;

/// It dereferences to the [`View`].
pub(crate) struct Context<'a> {
    view: View<'a>,
    outbox: &'a mut Outbox,
    pub disk: Disk<'a>,
    pub rng: &'a mut SeededRng,
    pub counters: &'a mut Counters,
}

/// What is waiting to leave, and the limits on what peers can make us do and send.
struct Outbox {
    effects: Vec<Effect>,
    piggyback: Piggyback,
    /// When the next turn must come, if no input comes first.
    wake_ms: u64,
    rate_limits: RateLimits,
    disk_shares: DiskShares,
    carrying: Carrying,
}

impl<'a> Deref for Context<'a> {
    type Target = View<'a>;

    fn deref(&self) -> &View<'a> {
        &self.view
    }
}

impl View<'_> {
    /// The effect that sends `message` to those of `nodes` that we have a link with and that can use it, if there are any.
    fn addressed(&self, nodes: NodeSet, message: Message) -> Option<Effect> {
        let linked = match message.is_live() {
            true => (nodes & self.peers.linked()) - self.peers.far_behind(self.now),
            false => nodes & self.peers.linked(),
        };
        let to: Vec<PublicKey> = linked.iter().map(|node| self.key_of(node)).collect();
        (!to.is_empty()).then_some(Effect::Send { to, message })
    }
}

impl Context<'_> {
    pub fn emit(&mut self, effect: Effect) {
        self.outbox.effects.push(effect);
    }

    pub fn send(&mut self, to: PublicKey, message: Message) {
        self.emit(Effect::Send {
            to: vec![to],
            message,
        });
    }

    /// Sends to those of `nodes` that we have a link with.
    pub fn send_to(&mut self, nodes: NodeSet, message: Message) {
        self.outbox.piggyback.note_sent(nodes, &message);
        let send = self.addressed(nodes, message);
        self.outbox.effects.extend(send);
    }

    /// Like [`Context::send_to`], but the message waits up to `wait_ms` for another to the same peer.
    pub fn piggyback_to(&mut self, nodes: NodeSet, message: Message, wait_ms: u64) {
        let until_ms = self.now.steady_ms + wait_ms;
        match wait_ms {
            0 => self.send_to(nodes, message),
            _ => self.outbox.piggyback.hold(nodes, message, until_ms),
        }
    }

    /// Queues the piggybacked messages that may leave by `by_ms`. They go ahead of this turn's, which are newer.
    fn release_piggybacked(&mut self, by_ms: u64) {
        let (view, released) = (self.view, self.outbox.piggyback.release(by_ms));
        let address = |(nodes, message)| view.addressed(nodes, message);
        (self.outbox.effects).splice(..0, released.into_iter().filter_map(address));
        if let Some(deadline_ms) = self.outbox.piggyback.next_deadline() {
            self.wake_at(deadline_ms);
        }
    }

    pub fn broadcast(&mut self, message: Message) {
        self.send_to(self.peers.linked(), message);
    }

    /// Asks for a turn no later than `at_ms`. Every turn must ask again, so no timer is ever cancelled.
    pub fn wake_at(&mut self, at_ms: u64) {
        self.outbox.wake_ms = self.outbox.wake_ms.min(at_ms);
    }

    /// Whether `at_ms` has come. If not, the replica wakes for it.
    pub fn is_due(&mut self, at_ms: u64) -> bool {
        let due = at_ms <= self.now.steady_ms;
        if !due {
            self.wake_at(at_ms);
        }
        due
    }

    /// Whether `peer`'s rate limit allows work of this cost. If not, drop its message like one that was lost.
    pub fn charge(&mut self, peer: &PublicKey, cost: Cost, cause: Cause) -> bool {
        let firm = self.firm_of(peer);
        *peer == self.key
            || (self.outbox.rate_limits).charge(self.view.now, peer, firm, cost, cause)
    }

    /// Treats `peer` as if it had overrun its rate limit. It must be for something that nobody else can have made it send.
    pub fn note_flood(&mut self, peer: &PublicKey) {
        self.outbox.rate_limits.overrun.insert(*peer);
    }

    /// Whether we can spare `peer` work of this cost, for which no slot of ours waits. It comes on top of the rate limit.
    pub fn can_spare(&mut self, peer: &PublicKey, cost: Cost) -> bool {
        let firm = self.firm_of(peer);
        !(self.is_busy() || self.peers.is_flooding(self.now, peer))
            || (self.outbox.rate_limits).charge_spare(self.view.now, peer, firm, cost)
    }

    fn firm_of(&self, peer: &PublicKey) -> Option<Firm> {
        let roster = self.view.roster();
        let firm = &roster.map().firms[roster.firm_index(roster.id(peer)?)];
        Some(Firm {
            admin: firm.admin,
            nodes: firm.nodes.len() as u64,
        })
    }

    pub fn disk_shares(&self) -> &DiskShares {
        &self.outbox.disk_shares
    }

    /// Counts `bytes` that we store against the firm of `node`.
    pub fn charge_disk(&mut self, share: Share, node: &PublicKey, bytes: usize) {
        (self.outbox.disk_shares).charge(&self.view, share, node, bytes);
    }

    /// Whether `from` may have us check and pack payments of this cost. It may not for a while after a few bad ones.
    pub fn charge_handoff(&mut self, from: &PublicKey, cost: Cost) -> bool {
        let (now, limits) = (self.view.now, &mut self.outbox.rate_limits);
        if limits.has_forged(now, from, from) {
            return false;
        }
        match self.view.membership.is_colleague(from) {
            true => limits.charge_colleague(now, from, cost),
            false => self.charge(from, cost, Cause::ThirdParty),
        }
    }

    /// Whether `from` has lately given us too many bad signatures of `signer` for more to be worth a check.
    pub fn has_forged(&self, from: &PublicKey, signer: &PublicKey) -> bool {
        (self.outbox.rate_limits).has_forged(self.view.now, from, signer)
    }

    /// For what a node checks before it sends it, such as a handoff or a certificate, it counts as the signer itself.
    pub fn note_forgery(&mut self, from: &PublicKey, signer: &PublicKey) {
        (self.outbox.rate_limits).note_forgery(self.view.now, from, signer);
    }

    /// Whether we are short of processor time.
    pub fn is_busy(&self) -> bool {
        self.outbox.rate_limits.busy_interval_ms.is_some()
    }

    /// Whether `from` can pay for a check that is seldom of use. That costs more while we are short of processor time.
    pub fn charge_for_rare_check(&mut self, from: &PublicKey) -> bool {
        !self.is_busy() || self.charge(from, Cost::SURCHARGE, Cause::ThirdParty)
    }

    /// Runs `is_signed` on something of `signer` that `from` has passed on, unless its rate limit forbids that, or it has
    /// lately passed on bad signatures of that signer. Honest nodes pass on what a liar gave them unchecked, so a bad one
    /// says nothing about what else they relay. Only a good one counts against the signer, or anyone could silence it.
    pub fn check_relayed(
        &mut self,
        from: &PublicKey,
        signer: &PublicKey,
        relayed: Relayed,
        is_signed: impl FnOnce(&View) -> bool,
    ) -> bool {
        let (now, is_paid_for) = (self.view.now, matches!(relayed, Relayed::Batch));
        let allowance = self.outbox.rate_limits.allowance_of(now, signer, relayed);
        if allowance.is_some_and(|(left, reserve)| !left.holds(1 + reserve))
            || self.has_forged(from, signer)
            || matches!(relayed, Relayed::OldSeal) && !self.can_spare(from, Cost::SIGNATURE)
            || !(is_paid_for || self.charge(from, Cost::SIGNATURE, Cause::ThirdParty))
        {
            return false;
        }
        if !is_signed(&self.view) {
            self.note_forgery(from, signer);
            return false;
        }
        let allowance = self.outbox.rate_limits.allowance_of(now, signer, relayed);
        allowance.is_none_or(|(left, reserve)| left.take(1, reserve))
    }
}
