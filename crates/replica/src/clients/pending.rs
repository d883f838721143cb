//! The payments that this node has taken on. It sees each into a ledger, packing it again if it is passed over.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use trellis_ledger::{Hash, Ledger, MAX_BATCH_BYTES, Payment, PublicKey};

use crate::{Answer, Effect, Halt, Now, Replica, TryLater};

/// How many refusals are remembered for clients that ask by id.
const MOST_REFUSALS: usize = 1 << 15;
/// A batch that two ledgers with room have left out, over at least this long, is taken for lost.
const LOST_LEDGERS: u64 = 2;
const LOST_MS: u64 = 1_500;
/// To give up on its last packer is to turn all clients away, so a watcher hands it a payment this many times first.
const LAST_PACKER_TRIES: u8 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Place {
    Queue,
    /// In our batch of this number.
    Batch(u64),
    HandedTo(PublicKey),
    /// At a watcher that has nobody to hand it to for now.
    Aside,
}

struct Entry {
    payment: Payment,
    place: Place,
    /// The tip and the time when it got there.
    placed_at: u64,
    placed_ms: u64,
    lost_handoffs: u8,
    /// Its clients were sent elsewhere, and told that we keep it.
    is_kept: bool,
}

#[derive(Default)]
pub(crate) struct Pending {
    entries: BTreeMap<Hash, Entry>,
    /// Their inputs. With one payment for each, nobody can fill our lane with rivals that cost them nothing.
    inputs: BTreeSet<u64>,
    bytes: u64,
    refusals: BTreeMap<Hash, Answer>,
    refusal_order: VecDeque<Hash>,
}

impl Pending {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn answer(&self, id: &Hash) -> Option<Answer> {
        if self.entries.contains_key(id) {
            Some(Answer::Pending)
        } else {
            self.refusals.get(id).copied()
        }
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn contested_input(&self, payment: &Payment) -> Option<u64> {
        payment
            .view()
            .inputs()
            .find(|input| self.inputs.contains(input))
    }

    pub(super) fn insert(&mut self, id: Hash, payment: Payment) {
        self.inputs.extend(payment.view().inputs());
        self.bytes += payment.bytes().len() as u64;
        let entry = Entry {
            payment,
            place: Place::Queue,
            placed_at: 0,
            placed_ms: 0,
            lost_handoffs: 0,
            is_kept: false,
        };
        self.entries.insert(id, entry);
    }

    pub fn queued(&self, id: &Hash) -> Option<&Payment> {
        self.entries
            .get(id)
            .filter(|entry| entry.place == Place::Queue)
            .map(|entry| &entry.payment)
    }

    pub fn is_kept(&self, id: &Hash) -> bool {
        self.entries.get(id).is_some_and(|entry| entry.is_kept)
    }

    pub fn place(&mut self, id: &Hash, place: Place, tip: u64, now: Now) {
        if let Some(entry) = self.entries.get_mut(id) {
            (entry.place, entry.placed_at, entry.placed_ms) = (place, tip, now.steady_ms);
        }
    }

    /// Returns how many of its handoffs have come to nothing, with this one.
    fn count_lost_handoff(&mut self, id: &Hash) -> u8 {
        self.entries.get_mut(id).map_or(0, |entry| {
            entry.lost_handoffs = entry.lost_handoffs.saturating_add(1);
            entry.lost_handoffs
        })
    }

    pub(super) fn conclude(&mut self, id: &Hash, answer: Answer) {
        if let Some(entry) = self.entries.remove(id) {
            for input in entry.payment.view().inputs() {
                self.inputs.remove(&input);
            }
            self.bytes -= entry.payment.bytes().len() as u64;
        }
        if matches!(answer, Answer::Rejected(_) | Answer::Expired)
            && self.refusals.insert(*id, answer).is_none()
        {
            self.refusal_order.push_back(*id);
            if self.refusal_order.len() > MOST_REFUSALS {
                self.refusal_order
                    .pop_front()
                    .and_then(|oldest| self.refusals.remove(&oldest));
            }
        }
    }
}

impl Replica {
    /// Answers what the new tip has settled, and queues again what it has passed over.
    pub(crate) fn settle_pending(&mut self, now: Now, ledger: &Ledger) -> Result<(), Halt> {
        self.allowance
            .note_ledger(now, ledger, &self.genesis.charter);
        self.note_reach(ledger);
        let crowded = self.is_crowded(ledger);
        let (tip, lane_tip) = (self.tip(), self.state.lane_tip(&self.key));
        let on_last_packer = self.seat.validator().is_none() && self.fit_packers().len() == 1;
        let patience = if crowded {
            3 * LOST_LEDGERS
        } else {
            LOST_LEDGERS
        };
        let mut failed_packers = BTreeSet::new();
        let (mut answers, mut doubtful, mut batch_lost) = (Vec::new(), Vec::new(), false);
        for (id, entry) in &self.pending.entries {
            let waited = tip - entry.placed_at.min(tip);
            let lost = waited >= patience && now.steady_ms >= entry.placed_ms + LOST_MS;
            let again = match entry.place {
                Place::Queue => false,
                Place::Batch(number) => number <= lane_tip || lost,
                Place::HandedTo(_) | Place::Aside => lost,
            };
            batch_lost |= lost && matches!(entry.place, Place::Batch(number) if number > lane_tip);
            // A watcher cannot see which batch its payment went into, but it can see its inputs go to a rival.
            let beaten = || {
                entry
                    .payment
                    .view()
                    .inputs()
                    .any(|input| self.state.spent().is_spent(input))
            };
            match self.recent.confirmed_by_tip(id) {
                Some(confirmed) => answers.push((*id, confirmed)),
                None if again || beaten() => {
                    doubtful.push((*id, entry.payment.clone(), entry.place))
                }
                None => {}
            }
        }
        // Ledgers can come on time from leaders that we have no link with, so no overdue slot will bring a relay.
        if batch_lost && !crowded {
            self.ask_for_relays(now);
        }
        for (id, payment, place) in doubtful {
            match self.verdict(now, &payment, &id)? {
                Some(answer) => answers.push((id, answer)),
                None => {
                    if let Place::HandedTo(packer) = place
                        && (self.pending.count_lost_handoff(&id) >= LAST_PACKER_TRIES
                            || !on_last_packer)
                    {
                        failed_packers.insert(packer);
                    }
                    self.queue_again(now, id, &payment);
                }
            }
        }
        if !crowded {
            self.lane.packers.rest(failed_packers, tip);
        }
        self.finish(answers);
        Ok(())
    }

    /// Whether `ledger` had no room for more of ours.
    fn is_crowded(&self, ledger: &Ledger) -> bool {
        let (roster, charter) = (&self.seat.roster, &self.genesis.charter);
        let (mut all, mut firm) = (0, 0);
        for batch in &ledger.batches {
            let size = batch.size() as u64;
            all += size;
            firm += if roster
                .id(&batch.lane())
                .is_some_and(|node| self.seat.colleagues.contains(node))
            {
                size
            } else {
                0
            };
        }
        let nearly = |bytes: u64, ceiling: u64| bytes + MAX_BATCH_BYTES as u64 > ceiling;
        nearly(all, charter.max_ledger_bytes) || nearly(firm, charter.max_firm_bytes)
    }

    pub(crate) fn take_back_handoffs(&mut self, now: Now, validator: &PublicKey) {
        let handed = self
            .pending
            .entries
            .iter()
            .filter(|(_, entry)| entry.place == Place::HandedTo(*validator));
        let handed: Vec<(Hash, Payment)> = handed
            .map(|(id, entry)| (*id, entry.payment.clone()))
            .collect();
        for (id, payment) in handed {
            self.queue_again(now, id, &payment);
        }
    }

    /// They may still get into a ledger, which is why the answer is not final.
    pub(crate) fn give_up_pending(&mut self, why: TryLater) {
        self.finish(
            self.pending
                .entries
                .keys()
                .map(|id| (*id, Answer::TryLater(why)))
                .collect(),
        );
    }

    /// Those who wait are told to try elsewhere. We keep their payments all the same, since some clients did not wait.
    pub(super) fn release_clients(&mut self, why: TryLater) {
        for entry in self.pending.entries.values_mut() {
            entry.is_kept = true;
            // Its packer is not to blame for losing it.
            if let Place::HandedTo(_) = entry.place {
                entry.place = Place::Aside;
            }
        }
        let answers = self
            .pending
            .entries
            .keys()
            .map(|id| (*id, Answer::TryLater(why)))
            .collect();
        self.effects.push(Effect::Answers(answers));
    }

    fn queue_again(&mut self, now: Now, id: Hash, payment: &Payment) {
        self.pending
            .place(&id, Place::Queue, self.state.tip().sequence, now);
        self.lane.push(now, id, payment);
    }

    pub(crate) fn finish(&mut self, answers: Vec<(Hash, Answer)>) {
        for (id, answer) in &answers {
            self.pending.conclude(id, *answer);
        }
        if !answers.is_empty() {
            self.effects.push(Effect::Answers(answers));
        }
    }
}
