//! Admission control: whether this node takes a payment on now, or sends its client away to try again.
//!
//! It refuses while no payment would get from here into a ledger soon, and while a queue of its own stands.

use trellis_ledger::{Checked, Hash, Payment, PaymentView, Rejection};

use super::Replica;
use crate::chain::LAST_WINDOWS;
use crate::context::View;
use crate::mempool::Origin;
use crate::{Answer, Halt, Now, Try, TryLater};

/// With a blocking set ahead by this much time's worth of ledgers...
const TOO_FAR_BEHIND_MS: u64 = 1_500;
/// ...and by this many at least, since at a slow pace some node is always a ledger or two ahead...
const TOO_FAR_BEHIND_LEDGERS: u64 = 3;
/// ...and a tip this old, a client is better off with another node.
const TOO_OLD_MS: u64 = 3_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Submitter {
    Client(Try),
    /// A watcher of our firm. It refuses by its own queue, and its client would never hear of our refusal.
    Watcher,
    /// Another firm's watcher, which gets the room that a client would.
    OtherFirm,
}

impl Replica {
    /// `checked` must have found the payment signed, and may have been through [`crate::mark_funded`]. After
    /// [`Answer::Pending`], an [`crate::Effect::Answers`] follows.
    pub fn submit(
        &mut self,
        now: Now,
        payment: Payment,
        checked: Checked,
        attempt: Try,
    ) -> Result<Answer, Halt> {
        assert!(checked.is_signed(), "only a signed payment is submitted");
        self.shared.set_time(now);
        if self.shared.writes().is_slow(now) {
            return Ok(Answer::TryLater(TryLater::SlowDisk));
        }
        self.admit(payment, checked, Submitter::Client(attempt))
    }

    pub(super) fn admit(
        &mut self,
        payment: Payment,
        mut checked: Checked,
        submitter: Submitter,
    ) -> Result<Answer, Halt> {
        if !self.is_serving() {
            return Ok(Answer::TryLater(TryLater::NotInSync));
        }
        let cx = &mut self.shared.context();
        match self.mempool.answer_at_once(cx, &payment, &mut checked)? {
            // The watcher may have a ledger that we lack, and our batch can only go into a later one. It may also be lying,
            // so `checked` still says that nobody has looked at the payment's owners and sums.
            Some(Answer::TryLater(TryLater::NotYet(
                Rejection::UnknownInput { .. } | Rejection::TooEarly,
            ))) if submitter == Submitter::Watcher => {}
            // Its client would wait in vain.
            Some(Answer::Pending) if self.liveness.is_stalled() => {
                return Ok(Answer::TryLater(TryLater::Stalled));
            }
            Some(Answer::Pending) if self.was_behind => {
                return Ok(Answer::TryLater(TryLater::NotInSync));
            }
            Some(answer) => return Ok(answer),
            None => {}
        }
        let view = &self.shared.view();
        let refusal = (self.unfitness(view))
            .or_else(|| (self.room_for(view, submitter) == 0).then_some(TryLater::Overloaded))
            .or_else(|| self.mempool.conflict(&payment));
        if let Some(why) = refusal {
            return Ok(Answer::TryLater(why));
        }
        let origin = match submitter {
            Submitter::Client(Try::First) => Origin::Client,
            Submitter::Client(Try::Again) => Origin::Backlog,
            Submitter::Watcher => Origin::Watcher,
            Submitter::OtherFirm => Origin::OtherFirm,
        };
        self.mempool.take_on(view, checked, payment, origin);
        Ok(Answer::Pending)
    }

    /// Why a payment's first try would be turned away now.
    pub fn refusal(&self, now: Now) -> Option<TryLater> {
        if self.shared.writes().is_slow(now) {
            return Some(TryLater::SlowDisk);
        }
        let view = &self.shared.view_at(now);
        let is_full = self.room_for(view, Submitter::Client(Try::First)) == 0;
        self.unfitness(view)
            .or(is_full.then_some(TryLater::Overloaded))
    }

    /// A filter for payments whose signatures have not been checked, so that an overloaded node need not check them all.
    /// It gives the reason to refuse each, or `None` if that one should be checked and go to [`Replica::submit`].
    pub fn screen(&self, now: Now) -> impl FnMut(PaymentView, &Hash, Try) -> Option<TryLater> {
        let view = self.shared.view_at(now);
        let (unfit, mut let_through) = (self.unfitness(&view), [0; 2]);
        let rooms = [Try::First, Try::Again].map(|it| self.room_for(&view, Submitter::Client(it)));
        move |payment, id, attempt| {
            if self.mempool.may_have_answer(&view, payment, id) {
                return None;
            }
            let is_full = let_through[attempt as usize] >= rooms[attempt as usize];
            let_through[attempt as usize] += payment.bytes().len() as u64;
            unfit.or(is_full.then_some(TryLater::Overloaded))
        }
    }

    /// Whether payments may be refused for want of room even while [`Replica::refusal`] gives no reason.
    pub fn is_overloaded(&self) -> bool {
        self.mempool.is_overloaded()
    }

    /// Other nodes may have confirmed long ago what our clients wait for, and we would tell them only once we are level.
    pub(super) fn send_clients_on_if_behind(&mut self) {
        let is_behind = self.is_behind(&self.shared.view());
        if !std::mem::replace(&mut self.was_behind, is_behind) && is_behind {
            (self.mempool).turn_clients_away(&mut self.shared.context(), TryLater::NotInSync);
        }
    }

    fn is_behind(&self, view: &View) -> bool {
        let ledger_time_ms = view.chain.clock().now_ms(view.now);
        let ledgers = TOO_FAR_BEHIND_MS / self.consensus.interval_ms();
        let ledgers = ledgers.min(view.windows(LAST_WINDOWS));
        ledger_time_ms.saturating_sub(view.state.tip().close_time_ms) > TOO_OLD_MS
            && view.is_behind_by_ledgers(ledgers.max(TOO_FAR_BEHIND_LEDGERS))
    }

    /// Why no payment would get from here into a ledger soon.
    fn unfitness(&self, view: &View) -> Option<TryLater> {
        if !self.is_serving() || self.is_behind(view) {
            Some(TryLater::NotInSync)
        } else if self.liveness.is_stalled() {
            Some(TryLater::Stalled)
        } else {
            self.mempool
                .lacks_packer(view)
                .then_some(TryLater::NoValidator)
        }
    }

    /// The bytes that may still be taken on.
    fn room_for(&self, view: &View, submitter: Submitter) -> u64 {
        match submitter {
            Submitter::Client(attempt) => self.mempool.room_for(view, attempt),
            Submitter::Watcher => self.mempool.room_in_ledgers(view, Try::First),
            Submitter::OtherFirm => self.mempool.room_for(view, Try::First),
        }
    }
}
