//! The payments that this node has taken on, and where each one is.

use std::collections::{BTreeMap, VecDeque};

use hashbrown::{DefaultHashBuilder, HashMap};
use indexmap::IndexMap;
use trellis_ledger::{Checked, Hash, Ledger, Payment, PublicKey};

use super::limits::MAX_REFUSALS;
use crate::context::View;
use crate::{Answer, TryLater};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Location {
    /// Waiting for our next batch or handoff.
    Queue,
    /// Waiting for room in that queue.
    Backlog,
    /// In our batch of this number.
    Batch(u64),
    HandedTo(PublicKey),
    /// At a node that has no lane, and nobody to hand it to for now.
    Aside,
}

/// Where a payment comes into the lane's queue from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Client,
    /// A watcher of our own firm.
    Watcher,
    OtherFirm,
    Backlog,
}

/// What has spent an input of a pending payment.
#[derive(Clone, Copy)]
pub(super) enum Spender {
    Itself {
        first_output: u64,
    },
    /// A rival, or a copy with other signatures.
    Other,
}

pub(super) struct Entry {
    pub payment: Payment,
    /// The checks that it has passed here. One that was taken on early has not had its funding checked.
    pub checked: Checked,
    pub location: Location,
    /// From this location it has reached the network, and waits only for a slot.
    pub has_arrived: bool,
    pub spent_by: Option<Spender>,
    /// The tip and the time when it came to this location.
    pub moved_at: u64,
    pub moved_ms: u64,
    /// When we took it on, and when it first left in a batch or a handoff.
    pub taken_ms: u64,
    pub first_left_ms: Option<u64>,
    /// From when on its time to arrive counts: since we took it on, or since it left the backlog.
    pub since_ms: u64,
    pub origin: Origin,
    /// We were cut off and sent its clients elsewhere, but told them that it is still pending here.
    is_kept: bool,
}

impl Entry {
    fn backlog_bytes(&self) -> u64 {
        u64::from(self.location == Location::Backlog) * self.payment.bytes().len() as u64
    }

    fn in_flight_bytes(&self) -> u64 {
        match self.location {
            Location::Batch(_) | Location::HandedTo(_) if !self.has_arrived => {
                self.payment.bytes().len() as u64
            }
            _ => 0,
        }
    }

    fn arrived_bytes(&self) -> u64 {
        u64::from(self.has_arrived) * self.payment.bytes().len() as u64
    }
}

#[derive(Default)]
pub(super) struct Pending {
    /// Its order follows from the insertions and removals alone, so the hasher's random seed never shows.
    entries: IndexMap<Hash, Entry, DefaultHashBuilder>,
    /// Their inputs. With one payment for each, nobody can fill our lane with rivals that cost them nothing.
    inputs: HashMap<u64, Hash>,
    /// Those that are actions, by their accounts. They need no inputs, so this stands in for those.
    actions: HashMap<PublicKey, Vec<Hash>>,
    bytes: u64,
    backlog_bytes: u64,
    /// Of those that have arrived.
    arrived_bytes: u64,
    /// Of those that are in our batches or handed off, and have not.
    in_flight_bytes: u64,
    /// The payments that we lately rejected or found expired, and their order from the oldest.
    refusals: BTreeMap<Hash, Answer>,
    refusal_order: VecDeque<Hash>,
}

impl Pending {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }

    /// Of those that are queued or on their way.
    pub fn waiting_bytes(&self) -> u64 {
        self.bytes - self.backlog_bytes - self.arrived_bytes
    }

    pub fn in_flight_bytes(&self) -> u64 {
        self.in_flight_bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Hash, &Entry)> {
        self.entries.iter()
    }

    pub fn get(&self, id: &Hash) -> Option<&Entry> {
        self.entries.get(id)
    }

    pub fn bytes_in_backlog(&self, id: &Hash) -> Option<u64> {
        self.get(id).map(Entry::backlog_bytes).filter(|it| *it > 0)
    }

    pub fn contains(&self, id: &Hash) -> bool {
        self.entries.contains_key(id)
    }

    pub fn answer(&self, id: &Hash) -> Option<Answer> {
        if self.contains(id) {
            Some(Answer::Pending)
        } else {
            self.refusals.get(id).copied()
        }
    }

    pub fn contested_input(&self, payment: &Payment) -> Option<u64> {
        payment
            .view()
            .inputs()
            .find(|input| self.inputs.contains_key(input))
    }

    pub fn actions_of(&self, account: &PublicKey) -> usize {
        self.actions.get(account).map_or(0, Vec::len)
    }

    pub fn insert(&mut self, now_ms: u64, checked: Checked, payment: Payment, origin: Origin) {
        let id = checked.id();
        if let Some(account) = payment.view().account() {
            self.actions.entry(account).or_default().push(id);
        }
        self.inputs
            .extend(payment.view().inputs().map(|input| (input, id)));
        self.bytes += payment.bytes().len() as u64;
        let entry = Entry {
            payment,
            checked,
            location: Location::Queue,
            has_arrived: false,
            spent_by: None,
            moved_at: 0,
            moved_ms: 0,
            taken_ms: now_ms,
            since_ms: now_ms,
            origin,
            first_left_ms: None,
            is_kept: false,
        };
        self.entries.insert(id, entry);
    }

    /// Marks the payments whose inputs `ledger` has spent, and the actions that it has accepted. It goes through the ledger and not through them, so a long
    /// queue does not make each ledger slower.
    pub fn note_spends(&mut self, ledger: &Ledger) {
        for (applied, first_output) in ledger.applied() {
            for id in applied.inputs().filter_map(|input| self.inputs.get(&input)) {
                let entry = &mut self.entries[id];
                if entry.payment.bytes() == applied.bytes() {
                    entry.spent_by = Some(Spender::Itself { first_output });
                    break;
                }
                entry.spent_by = Some(Spender::Other);
            }
            let siblings = applied.account().and_then(|it| self.actions.get(&it));
            for id in siblings.into_iter().flatten() {
                let entry = &mut self.entries[id];
                if entry.payment.view().body() == applied.body() {
                    entry.spent_by = Some(Spender::Itself { first_output });
                }
            }
        }
    }

    pub fn queued(&self, id: &Hash) -> Option<&Entry> {
        self.entries
            .get(id)
            .filter(|entry| entry.location == Location::Queue)
    }

    pub fn handed_to(&self, packer: &PublicKey) -> Vec<Hash> {
        let handed = self
            .iter()
            .filter(|(_, entry)| entry.location == Location::HandedTo(*packer));
        handed.map(|(id, _)| *id).collect()
    }

    pub fn is_kept(&self, id: &Hash) -> bool {
        self.entries.get(id).is_some_and(|entry| entry.is_kept)
    }

    /// Marks every payment as one that we keep although its clients are being sent elsewhere.
    pub fn keep_all(&mut self) {
        for entry in self.entries.values_mut() {
            entry.is_kept = true;
            // Its packer is not to blame for losing it.
            if let Location::HandedTo(_) = entry.location {
                self.in_flight_bytes -= entry.in_flight_bytes();
                entry.location = Location::Aside;
            }
        }
    }

    /// The same answer for every payment.
    pub fn answer_all(&self, why: TryLater) -> Vec<(Hash, Answer)> {
        self.entries
            .keys()
            .map(|id| (*id, Answer::TryLater(why)))
            .collect()
    }

    pub fn move_to(&mut self, view: &View, id: &Hash, location: Location) {
        if let Some(entry) = self.entries.get_mut(id) {
            self.in_flight_bytes -= entry.in_flight_bytes();
            self.backlog_bytes -= entry.backlog_bytes();
            self.arrived_bytes -= entry.arrived_bytes();
            if entry.location == Location::Backlog {
                (entry.origin, entry.since_ms) = (Origin::Backlog, view.now.steady_ms);
            }
            (entry.location, entry.has_arrived) = (location, false);
            self.in_flight_bytes += entry.in_flight_bytes();
            self.backlog_bytes += entry.backlog_bytes();
            entry.moved_at = view.tip();
            entry.moved_ms = view.now.steady_ms;
            if let Location::Batch(_) | Location::HandedTo(_) = location {
                entry.first_left_ms.get_or_insert(view.now.steady_ms);
            }
        }
    }

    /// Returns the payment's bytes if that is news, and its location is one that the word `is_about`.
    pub fn note_arrival(&mut self, id: &Hash, is_about: impl Fn(Location) -> bool) -> u64 {
        let entry = self.entries.get_mut(id);
        let Some(entry) = entry.filter(|it| !it.has_arrived && is_about(it.location)) else {
            return 0;
        };
        self.in_flight_bytes -= entry.in_flight_bytes();
        entry.has_arrived = true;
        self.arrived_bytes += entry.arrived_bytes();
        entry.arrived_bytes()
    }

    /// Drops the payment if it is pending, and remembers an answer that refuses it for good.
    pub fn conclude(&mut self, id: &Hash, answer: Answer) {
        if let Some(entry) = self.entries.swap_remove(id) {
            for input in entry.payment.view().inputs() {
                self.inputs.remove(&input);
            }
            if let Some(account) = entry.payment.view().account()
                && let Some(ids) = self.actions.get_mut(&account)
            {
                ids.retain(|it| it != id);
                if ids.is_empty() {
                    self.actions.remove(&account);
                }
            }
            self.bytes -= entry.payment.bytes().len() as u64;
            self.arrived_bytes -= entry.arrived_bytes();
            self.in_flight_bytes -= entry.in_flight_bytes();
            self.backlog_bytes -= entry.backlog_bytes();
        }
        if matches!(answer, Answer::Rejected(_) | Answer::Expired)
            && self.refusals.insert(*id, answer).is_none()
        {
            self.refusal_order.push_back(*id);
            if self.refusal_order.len() > MAX_REFUSALS
                && let Some(oldest) = self.refusal_order.pop_front()
            {
                self.refusals.remove(&oldest);
            }
        }
    }
}
