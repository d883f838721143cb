//! Answering clients from the tip.

use trellis_ledger::{Hash, Output, Payment, PaymentView, Rejection};

use crate::{Answer, Halt, Now, Replica, TryLater};

/// With a blocking set this many ledgers ahead, and a tip this old, a client is better off with another node. The
/// count alone would not do: where ledgers come faster than a round trip, a distant node is always a few behind.
const TOO_FAR_BEHIND: u64 = 3;
const TOO_OLD_MS: u64 = 3_000;
/// After this many reminders' time without a ledger, a client is better off with another node.
const STALLED_AFTER: u64 = 3;
/// A node that was itself stopped needs this long to learn whether its peers have been silent.
const LISTENING_MS: u64 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutputState {
    Unspent(Output),
    Spent,
    NotYet,
}

/// What a client says of a payment that it sends. It matters only in a rush.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Try {
    First,
    /// It was sent before, here or elsewhere, and can wait for the room that first tries leave.
    Again,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Sender {
    Client(Try),
    /// It has kept to an allowance of its own, and passes over a lane that is left out. Its client would never hear of
    /// our refusal.
    Watcher,
}

impl Replica {
    /// The caller has checked that every signer signed `id`. After [`Answer::Pending`], an
    /// [`Effect::Answers`](crate::Effect::Answers) follows.
    pub fn submit(
        &mut self,
        now: Now,
        payment: Payment,
        id: Hash,
        which: Try,
    ) -> Result<Answer, Halt> {
        self.take_on(now, payment, id, Sender::Client(which))
    }

    pub(crate) fn take_over(&mut self, now: Now, payment: Payment, id: Hash) -> Result<(), Halt> {
        self.take_on(now, payment, id, Sender::Watcher).map(drop)
    }

    fn take_on(
        &mut self,
        now: Now,
        payment: Payment,
        id: Hash,
        sender: Sender,
    ) -> Result<Answer, Halt> {
        if !self.is_serving() {
            return Ok(Answer::TryLater(TryLater::NotInSync));
        }
        if self.pending.answer(&id) == Some(Answer::Pending) {
            return Ok(Answer::Pending);
        }
        if let Some(answer) = self.verdict(now, &payment, &id)? {
            self.pending.conclude(&id, answer);
            return Ok(answer);
        }
        let contested = || {
            self.pending
                .contested_input(&payment)
                .map(|input| TryLater::InputPending { input })
        };
        let (refusal, bytes) = (
            self.refusal_to(now, sender).or_else(contested),
            payment.bytes().len() as u64,
        );
        match (sender, refusal) {
            (Sender::Client(which), None) => self.allowance.note_taken(which, bytes),
            (Sender::Client(which), Some(TryLater::Overloaded)) => {
                self.allowance
                    .note_refused(now, which, bytes, &self.genesis.charter)
            }
            _ => {}
        }
        if let Some(why) = refusal {
            return Ok(Answer::TryLater(why));
        }
        self.lane.push(now, id, &payment);
        self.pending.insert(id, payment);
        Ok(Answer::Pending)
    }

    /// Why a payment's first try would be turned away now.
    pub fn refusal(&self, now: Now) -> Option<TryLater> {
        self.refusal_to(now, Sender::Client(Try::First))
    }

    /// For payments whose signatures have not been checked, one after another: why each is refused, unless it may be
    /// worth the check and [`Replica::submit`].
    pub fn screen(&mut self, now: Now) -> impl FnMut(PaymentView, &Hash, Try) -> Option<TryLater> {
        let unfit = self.unfitness(now, Sender::Client(Try::First));
        let [first, again] =
            [Try::First, Try::Again].map(|which| self.room_to(now, Sender::Client(which)));
        let mut let_through = 0;
        move |payment, id, which| {
            // A copy of a confirmed payment has spent inputs, and those are much cheaper to look up than its id.
            if payment
                .inputs()
                .any(|input| self.state.spent().is_spent(input))
                || self.pending.answer(id).is_some()
            {
                return None;
            }
            let (room, bytes) = (
                if which == Try::First { first } else { again },
                payment.bytes().len() as u64,
            );
            if unfit.is_none() && let_through >= room {
                self.allowance
                    .note_refused(now, which, bytes, &self.genesis.charter);
                return Some(TryLater::Overloaded);
            }
            let_through += bytes;
            unfit
        }
    }

    fn refusal_to(&self, now: Now, sender: Sender) -> Option<TryLater> {
        self.unfitness(now, sender)
            .or_else(|| (self.room_to(now, sender) == 0).then_some(TryLater::Overloaded))
    }

    fn room_to(&self, now: Now, sender: Sender) -> u64 {
        match sender {
            Sender::Client(which) => self.room_for(now, which),
            Sender::Watcher => self
                .genesis
                .charter
                .max_firm_bytes
                .saturating_sub(self.pending.bytes()),
        }
    }

    /// Why no payment would get from here into a ledger soon.
    fn unfitness(&self, now: Now, sender: Sender) -> Option<TryLater> {
        let tip_is_old = now.wall_ms.abs_diff(self.state.tip().close_time_ms) > TOO_OLD_MS;
        let has_listened = || {
            self.resumed_ms(now)
                .is_none_or(|at_ms| now.steady_ms >= at_ms + LISTENING_MS)
        };
        let is_cut_off = || self.is_overdue(now, 1) && has_listened() && !self.hears_a_quorum();
        if !self.is_serving() || tip_is_old && self.is_behind_by(TOO_FAR_BEHIND) {
            Some(TryLater::NotInSync)
        } else if self.is_overdue(now, STALLED_AFTER) || is_cut_off() || self.reach.is_cut_off() {
            Some(TryLater::Stalled)
        } else if sender != Sender::Watcher && self.is_left_out() {
            Some(TryLater::LeftOut)
        } else if self.seat.validator().is_none() && self.packer().is_none() {
            Some(TryLater::NoValidator)
        } else {
            None
        }
    }

    /// Whether a quorum has said anything since the open slot was due. A node that is cut off finds out this way well
    /// before the slot counts as stalled, and every payment that it takes meanwhile costs its client a timeout.
    fn hears_a_quorum(&self) -> bool {
        let heard = self.peers.heard_since(self.open.due_ms);
        self.seat
            .me
            .is_some_and(|me| self.seat.roster.fbas().satisfies(me, &heard.with(me)))
    }

    /// What to say of a payment that the next ledger could not take, or `None` if it could.
    pub(super) fn verdict(
        &mut self,
        now: Now,
        payment: &Payment,
        id: &Hash,
    ) -> Result<Option<Answer>, Halt> {
        let (charter, expiry_ms) = (&self.genesis.charter, payment.view().expiry_ms());
        // Expiry is judged by close times alone. Our clock only spares a payment from being called too early.
        let opens_ms = expiry_ms
            .saturating_sub(charter.max_lifetime_ms)
            .min(now.wall_ms);
        let soonest_ms = self
            .state
            .tip()
            .close_time_ms
            .saturating_add(1)
            .max(opens_ms);
        let storage = &mut self.storage;
        let Err(rejection) =
            self.state
                .judge(&self.genesis, payment.view(), soonest_ms, |input| {
                    storage.output(input)
                })?
        else {
            return Ok(None);
        };
        Ok(Some(match rejection {
            // A copy of a confirmed payment fails in just these ways.
            Rejection::SpentInput { .. } | Rejection::Expired => match self.recent.look_up(id) {
                Some(answer) => answer,
                None if !self.recent.covers(expiry_ms, charter) => Answer::Unknown,
                None if rejection == Rejection::Expired => Answer::Expired,
                None => Answer::Rejected(rejection),
            },
            _ if rejection.is_for_good() => Answer::Rejected(rejection),
            _ => self
                .recent
                .look_up(id)
                .unwrap_or(Answer::TryLater(TryLater::NotYet(rejection))),
        }))
    }

    /// What we know of a payment by its id alone.
    pub fn payment(&self, id: &Hash) -> Answer {
        if !self.is_serving() {
            return Answer::TryLater(TryLater::NotInSync);
        }
        self.pending
            .answer(id)
            .or_else(|| self.recent.look_up(id))
            .unwrap_or(Answer::Unknown)
    }

    pub fn output(&mut self, number: u64) -> Result<OutputState, Halt> {
        Ok(if number >= self.state.tip().output_count {
            OutputState::NotYet
        } else if self.state.spent().is_spent(number) {
            OutputState::Spent
        } else {
            OutputState::Unspent(self.storage.output(number)?)
        })
    }
}
