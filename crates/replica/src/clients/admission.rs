//! Answering clients from the tip.

use trellis_ledger::{Hash, Output, Payment, PaymentView, Rejection};

use crate::{Answer, Halt, Now, Replica, TryLater};

/// With a blocking set this many ledgers ahead, and a tip this old, a client is better off with another node. The
/// count alone would not do: where ledgers come faster than a round trip, a distant node is always a few behind.
const TOO_FAR_BEHIND: u64 = 3;
const TOO_OLD_MS: u64 = 3_000;
/// After this many reminders' time without a ledger, a client is better off with another node.
const STALLED_AFTER: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutputState {
    Unspent(Output),
    Spent,
    NotYet,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Sender {
    Client,
    /// It has kept to an allowance of its own, and passes over a lane that is left out. Its client would never hear of
    /// our refusal.
    Watcher,
}

impl Replica {
    /// The caller has checked that every signer signed `id`. After [`Answer::Pending`], an
    /// [`Effect::Answers`](crate::Effect::Answers) follows.
    pub fn submit(&mut self, now: Now, payment: Payment, id: Hash) -> Result<Answer, Halt> {
        self.take_on(now, payment, id, Sender::Client)
    }

    pub(crate) fn take_over(&mut self, now: Now, payment: Payment, id: Hash) -> Result<(), Halt> {
        self.take_on(now, payment, id, Sender::Watcher).map(drop)
    }

    fn take_on(&mut self, now: Now, payment: Payment, id: Hash, sender: Sender) -> Result<Answer, Halt> {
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
        let contested = || self.pending.contested_input(&payment).map(|input| TryLater::InputPending { input });
        if let Some(why) = self.refusal_to(now, sender).or_else(contested) {
            return Ok(Answer::TryLater(why));
        }
        self.lane.push(now, id, &payment);
        self.pending.insert(id, payment);
        Ok(Answer::Pending)
    }

    /// Why a new payment would be turned away now.
    pub fn refusal(&self, now: Now) -> Option<TryLater> {
        self.refusal_to(now, Sender::Client)
    }

    /// Whether [`Replica::submit`] might have more to say of it than a refusal. This is much cheaper to find out.
    pub fn may_know(&self, payment: PaymentView, id: &Hash) -> bool {
        payment.inputs().any(|input| self.state.spent().is_spent(input)) || self.pending.answer(id).is_some()
    }

    fn refusal_to(&self, now: Now, sender: Sender) -> Option<TryLater> {
        let most_bytes = match sender {
            Sender::Client => self.most_pending_bytes(now),
            Sender::Watcher => self.genesis.charter.max_firm_bytes,
        };
        let tip_is_old = now.wall_ms.abs_diff(self.state.tip().close_time_ms) > TOO_OLD_MS;
        if !self.is_serving() || tip_is_old && self.is_behind_by(TOO_FAR_BEHIND) {
            Some(TryLater::NotInSync)
        } else if self.is_overdue(now, STALLED_AFTER) || self.is_overdue(now, 1) && !self.hears_a_quorum() {
            Some(TryLater::Stalled)
        } else if sender == Sender::Client && self.is_left_out() {
            Some(TryLater::LeftOut)
        } else if self.seat.me.is_some() && self.pending.bytes() >= most_bytes {
            Some(TryLater::Overloaded)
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
        self.seat.me.is_some_and(|me| self.seat.roster.fbas().satisfies(me, &heard.with(me)))
    }

    /// What to say of a payment that the next ledger could not take, or `None` if it could.
    pub(super) fn verdict(&mut self, now: Now, payment: &Payment, id: &Hash) -> Result<Option<Answer>, Halt> {
        let (charter, expiry_ms) = (&self.genesis.charter, payment.view().expiry_ms());
        // Expiry is judged by close times alone. Our clock only spares a payment from being called too early.
        let opens_ms = expiry_ms.saturating_sub(charter.max_lifetime_ms).min(now.wall_ms);
        let soonest_ms = self.state.tip().close_time_ms.saturating_add(1).max(opens_ms);
        let storage = &mut self.storage;
        let Err(rejection) =
            self.state.judge(&self.genesis, payment.view(), soonest_ms, |input| storage.output(input))?
        else {
            return Ok(None);
        };
        Ok(Some(match rejection {
            // A copy of a confirmed payment fails in just these ways.
            Rejection::SpentInput { .. } | Rejection::Expired => match self.recent.confirmed(id) {
                Some(confirmed) => confirmed,
                None if !self.recent.covers(expiry_ms, charter) => Answer::Unknown,
                None if rejection == Rejection::Expired => Answer::Expired,
                None => Answer::Rejected(rejection),
            },
            _ if rejection.is_for_good() => Answer::Rejected(rejection),
            _ => self.recent.confirmed(id).unwrap_or(Answer::TryLater(TryLater::NotYet(rejection))),
        }))
    }

    /// What we know of a payment by its id alone.
    pub fn payment(&self, id: &Hash) -> Answer {
        if !self.is_serving() {
            return Answer::TryLater(TryLater::NotInSync);
        }
        self.pending.answer(id).or_else(|| self.recent.confirmed(id)).unwrap_or(Answer::Unknown)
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
