//! The payments that we have taken on, until a ledger settles them.
//!
//! A validator packs them into its *lane*, the series of signed batches that it cuts. A watcher has no
//! lane, and hands them to a validator.

#[cfg(test)]
mod action_tests;
mod arrivals;
mod backlog;
mod handoff;
mod limits;
mod own_lane;
mod pending;
mod room;
mod settling;
#[cfg(test)]
mod tests;
mod trace;
mod window;

use trellis_ledger::{Batch, Checked, Hash, Payment, PaymentView, PublicKey};

use self::arrivals::Flights;
use self::backlog::Backlog;
use self::handoff::Packers;
use self::limits::{LOST_MS, MAX_PENDING_ACTIONS};
use self::own_lane::Lane;
use self::pending::{Location, Pending};
use self::room::Room;
use self::window::Window;
use crate::context::{Context, View};
use crate::{Answer, Halt, TryLater};

pub(crate) use own_lane::Cut;
pub(crate) use pending::Origin;
pub use room::Try;

#[derive(Default)]
pub(crate) struct Mempool {
    pending: Pending,
    lane: Lane,
    flights: Flights,
    window: Window,
    backlog: Backlog,
    room: Room,
    packers: Packers,
    /// When we last took on a payment that was no retry, or had no room for one.
    last_new_ms: u64,
    /// Since when no pending payment has had an answer.
    last_settled_ms: u64,
}

impl Mempool {
    /// `batches` are those in the log that no ledger has taken.
    pub fn new<'a>(view: &View, batches: impl Iterator<Item = &'a Batch>) -> Mempool {
        let mut mempool = Mempool::default();
        for batch in batches.filter(|batch| batch.lane() == view.key) {
            mempool.lane.numbered_up_to(batch.number());
        }
        mempool
    }

    /// The answer to a payment that is pending already, or that the next ledger could not take.
    pub fn answer_at_once(
        &mut self,
        cx: &mut Context,
        payment: &Payment,
        checked: &mut Checked,
    ) -> Result<Option<Answer>, Halt> {
        let id = &checked.id();
        if self.pending.contains(id) {
            return Ok(Some(Answer::Pending));
        }
        let (chain, now) = (cx.chain, cx.now);
        let answer = chain.judge(&mut cx.disk, now, payment, checked)?;
        if let Some(answer) = answer {
            self.pending.conclude(id, answer);
        }
        Ok(answer)
    }

    /// A cheap test of whether a payment may be answered without being taken on. A copy of a confirmed payment has
    /// spent inputs, and those are much cheaper to look up than its id. An action or a transfer has none.
    pub fn may_have_answer(&self, view: &View, payment: PaymentView, id: &Hash) -> bool {
        view.chain.has_spent_input(payment)
            || self.answer(id).is_some()
            || payment.inputs().len() == 0 && view.chain.look_up(id).is_some()
    }

    /// The answer to a payment that is pending here, or that we lately refused for good.
    pub fn answer(&self, id: &Hash) -> Option<Answer> {
        self.pending.answer(id)
    }

    /// The refusal for a payment that spends an input of a pending one, or whose account has too many actions pending.
    pub fn conflict(&self, payment: &Payment) -> Option<TryLater> {
        if let Some(input) = self.pending.contested_input(payment) {
            return Some(TryLater::InputPending { input });
        }
        let pending = self.pending.actions_of(&payment.view().account()?);
        // A thief of an account's key must not keep out its replacement.
        let is_full = pending >= 2 * MAX_PENDING_ACTIONS
            || pending >= MAX_PENDING_ACTIONS && payment.view().append().is_some();
        is_full.then_some(TryLater::AccountBusy)
    }

    /// Takes a payment on. An [`crate::Effect::Answers`] will follow.
    pub fn take_on(&mut self, view: &View, checked: Checked, payment: Payment, origin: Origin) {
        if self.pending.len() == 0 {
            self.last_settled_ms = view.now.steady_ms;
        }
        self.pending
            .insert(view.now.steady_ms, checked, payment, origin);
        if origin == Origin::Backlog {
            return self.put_in_backlog(view, checked.id());
        }
        self.last_new_ms = view.now.steady_ms;
        self.window.on_payment(view.now);
        self.queue_again(view, checked.id());
    }

    pub fn pending_count(&self) -> usize {
        self.pending.len()
    }

    /// Whether we have a use for more ledgers, to show that a payment was lost, or to end an account's entry that has lapsed.
    pub fn wants_ledgers(&self, cx: &mut Context) -> bool {
        let now_ms = cx.chain.clock().now_ms(cx.now);
        let lapse_ms = cx.state.accounts().next_lapse_ms();
        self.pending.len() > 0 && cx.is_due(self.last_settled_ms + LOST_MS)
            || lapse_ms.is_some_and(|ms| cx.is_due(cx.now.steady_ms + ms.saturating_sub(now_ms)))
    }

    pub fn on_link_down(&mut self, view: &View, peer: &PublicKey) {
        for id in self.pending.handed_to(peer) {
            self.queue_again(view, id);
        }
    }

    fn queue_again(&mut self, view: &View, id: Hash) {
        self.pending.move_to(view, &id, Location::Queue);
        if let Some(entry) = self.pending.get(&id) {
            self.lane.push(view.now, entry.since_ms, id, &entry.payment);
        }
    }
}
