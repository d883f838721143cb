//! All that a component may touch outside itself: a read-only [`View`], and a [`Context`] that adds ways to queue work.
//!
//! Nothing that is queued leaves the replica before the end of the turn, and most of it waits for that turn's write.

mod limits;
pub(crate) mod peers;
mod policies;
mod shared;
#[cfg(test)]
mod tests;
mod view;
pub(crate) mod writes;

use std::ops::Deref;

use trellis_ledger::PublicKey;
use trellis_quorum::NodeSet;

use self::policies::carrying::Carrying;
use self::policies::disk_shares::DiskShares;
use self::policies::piggyback::Piggyback;
use crate::basics::rng::SeededRng;
use crate::durable::disk::Disk;
use crate::scheduling::Shares;
use crate::{Counters, Effect, Message};

pub(crate) use crate::scheduling::{Class, Cost};
pub(crate) use limits::{OVERDUE_MS, PING_ALL_MS};
pub(crate) use policies::charging::Relayed;
pub(crate) use policies::disk_shares::Share;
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
    shares: Shares,
    is_busy: bool,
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

    pub fn disk_shares(&self) -> &DiskShares {
        &self.outbox.disk_shares
    }

    pub fn note_free_bytes(&mut self, bytes: Option<u64>) {
        self.outbox.disk_shares.free_bytes = bytes;
    }

    /// Counts `bytes` that we store against the firm of `node`.
    pub fn charge_disk(&mut self, share: Share, node: &PublicKey, bytes: usize) {
        (self.outbox.disk_shares).charge(&self.view, share, node, bytes);
    }

    /// How many times as long as on an idle machine work takes here.
    pub fn slowdown(&self) -> u64 {
        self.outbox.shares.slowdown()
    }

    /// Whether we are short of processor time, and so cannot blame our links for what is late.
    pub fn is_busy(&self) -> bool {
        self.outbox.is_busy
    }

    /// Whether we are busy in a network that is large enough for forwarders. Most of its work goes by the slot and the batch,
    /// so fewer batches relieve it, and fewer payments hardly do.
    pub fn is_crowded(&self) -> bool {
        self.is_busy() && self.spreads()
    }
}
