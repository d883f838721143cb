//! Finding out when pending payments have *arrived*: the network has carried and checked them, and they wait only for a slot.
//!
//! A batch of our lane has arrived once nearly all voters have acknowledged it. A quorum would not do, since each lane might
//! have another, and a slot needs one that holds every lane's batches. A payment that we handed off has arrived once it comes
//! back to us in a batch, since its packer's window has then let it out. A ledger stands in for any word that is lost or withheld.

use std::collections::BTreeMap;

use trellis_ledger::{Batch, Checked, Hash, PublicKey};
use trellis_quorum::{NodeId, NodeSet};

use super::Mempool;
use super::limits::{ACKNOWLEDGING_MS, CHECKING_MS, CROWDED_MS, MOST_LAG_MS, QUEUE_MS};
use super::pending::{Location, Pending};
use crate::Message;
use crate::common::progress::Pace;
use crate::context::{Context, View};
use crate::wire::message::{ShortHash, short_hash};

#[derive(Default)]
pub(super) struct Flights {
    /// Our batches that have yet to arrive.
    batches: BTreeMap<ShortHash, Flight>,
    /// When each voter last acknowledged any.
    acknowledged_ms: BTreeMap<NodeId, u64>,
}

struct Flight {
    batch: Batch,
    /// The voters that have been sent it a second time.
    resent: NodeSet,
    location: Location,
    payments: Vec<Hash>,
    holders: NodeSet,
}

impl Flights {
    pub fn begin(&mut self, view: &View, batch: &Batch, payments: &[Checked]) {
        let flight = Flight {
            batch: batch.clone(),
            resent: NodeSet::EMPTY,
            location: Location::Batch(batch.number()),
            payments: payments.iter().map(Checked::id).collect(),
            holders: view.membership.only_me(),
        };
        self.batches.insert(short_hash(&batch.hash()), flight);
    }

    /// Forgets those whose payments have all been answered or queued again, and all of them once nodes have new numbers.
    pub fn on_ledger(&mut self, view: &View, pending: &Pending) {
        if view.chain.has_just_changed_map() {
            *self = Flights::default();
        }
        self.batches.retain(|_, flight| {
            let is_aboard = |id| {
                pending
                    .get(id)
                    .is_some_and(|it| it.location == flight.location)
            };
            flight.payments.iter().any(is_aboard)
        });
    }

    /// A link keeps batches in order. So a voter that holds the batch numbered `held` has lost any earlier one that it has not
    /// acknowledged, and is sent that again, as in TCP's fast retransmit. One that has its quorum will be listed, and then fetched.
    fn resend_lost(&mut self, cx: &mut Context, voter: NodeId, held: u64) {
        for flight in self.batches.values_mut() {
            if flight.batch.number() < held
                && !(flight.holders | flight.resent).contains(voter)
                && !cx.membership.federation.holds_a_quorum(&flight.holders)
            {
                flight.resent.insert(voter);
                cx.send(cx.key_of(voter), Message::Batch(flight.batch.clone()));
            }
        }
    }

    /// It takes a quorum, and all the voters that are acknowledging our batches but for as many firms as may lie.
    fn suffice(&self, view: &View, holders: &NodeSet) -> bool {
        let is_recent = |ms: u64| view.now.steady_ms < ms + ACKNOWLEDGING_MS;
        let recent = self.acknowledged_ms.iter().filter(|it| is_recent(*it.1));
        let lacking = NodeSet::from_iter(recent.map(|it| *it.0)) - *holders;
        view.could_all_lie(lacking) && view.membership.federation.holds_a_quorum(holders)
    }
}

impl Mempool {
    /// How long a payment may take to arrive. Our own queues on the links add to the latency of slots, and would allow
    /// themselves to grow. So that counts only where a ledger or a packer must bring the word.
    pub(super) fn patience_ms(&self, cx: &Context, pace: Pace) -> u64 {
        let view = &**cx;
        let round_trip_ms = (pace.round_trip_ms).min(least_round_trip_ms(view) + MOST_LAG_MS);
        let heard = view.recently_heard() | view.membership.only_me();
        let way_ms = match self.has_lane(view) && view.membership.federation.holds_a_quorum(&heard)
        {
            true => QUEUE_MS.max(round_trip_ms + CHECKING_MS),
            false => QUEUE_MS + round_trip_ms + pace.latency_ms,
        };
        pace.interval_ms + way_ms + u64::from(cx.is_crowded()) * CROWDED_MS
    }

    pub fn on_have(&mut self, cx: &mut Context, from: &PublicKey, batches: &[ShortHash]) {
        let (view, mut newest) = (&{ **cx }, 0);
        let voters = view.membership.federation.voters();
        let Some(voter) = view.roster().id(from).filter(|it| voters.contains(*it)) else {
            return;
        };
        (self.flights.acknowledged_ms).insert(voter, view.now.steady_ms);
        for batch in batches {
            let Some(flight) = self.flights.batches.get_mut(batch) else {
                continue;
            };
            newest = flight.batch.number().max(newest);
            flight.holders.insert(voter);
            let holders = flight.holders;
            if self.flights.suffice(view, &holders)
                && let Some(flight) = self.flights.batches.remove(batch)
            {
                for id in &flight.payments {
                    let bytes = self.pending.note_arrival(id, |it| it == flight.location);
                    self.window.on_arrival(bytes);
                }
            }
        }
        // Forwarders do not keep the order.
        if !cx.spreads() {
            self.flights.resend_lost(cx, voter, newest);
        }
    }

    /// The payments of another lane's batch.
    pub fn on_checked(&mut self, view: &View, checked: &[Checked]) {
        if self.has_lane(view) || self.pending.len() == 0 {
            return;
        }
        for payment in checked.iter().filter(|it| it.is_signed()) {
            let is_handed = |it| matches!(it, Location::HandedTo(_));
            let bytes = self.pending.note_arrival(&payment.id(), is_handed);
            self.window.on_arrival(bytes);
            if let Some(entry) = self.pending.get(&payment.id()).filter(|_| bytes > 0) {
                self.packers.on_return(view, entry);
            }
        }
    }
}

/// The length of the way to the median voter, however busy it is now.
fn least_round_trip_ms(view: &View) -> u64 {
    let voters = view.membership.federation.voters().iter();
    let mut all = Vec::from_iter(voters.map(|it| view.peers.least_round_trip_ms(&view.key_of(it))));
    all.sort_unstable();
    all.get(all.len() / 2).copied().unwrap_or(0)
}
