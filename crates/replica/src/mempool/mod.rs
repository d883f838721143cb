//! Payments on their way to a ledger: those that we have taken on, and every lane's batches.
//!
//! A *lane* is the series of signed batches that one validator cuts. Each payment travels once, in the lane of the
//! validator that admitted it, to every node, ahead of consensus. A proposal then lists batches by hash.

mod exclusion;
mod forwarding;
mod handoff;
mod limits;
mod own_lane;
mod pending;
mod receiving;
mod region;
mod settling;
mod spreading;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use trellis_ledger::{Batch, BatchRef, Checked, Hash, Payment, PaymentView, PublicKey};

use self::exclusion::Exclusion;
use self::forwarding::Forwarding;
use self::handoff::Packers;
use self::limits::{LOST_MS, MAX_UNVERIFIED_MS};
use self::own_lane::Lane;
use self::pending::{Location, Pending};
use self::region::Survey;
use self::spreading::Spreading;
use crate::context::{Context, View};
use crate::pool::{Held, Pool};
use crate::{Answer, Effect, Halt, Message, TryLater};

pub(crate) use settling::Settlement;

#[derive(Default)]
pub(crate) struct Mempool {
    pool: Pool,
    pending: Pending,
    lane: Lane,
    packers: Packers,
    spreading: Spreading,
    forwarding: Forwarding,
    /// Batches from forwarders, whose signatures have yet to be checked, and when the first came.
    unverified: Vec<Batch>,
    unverified_since_ms: u64,
    survey: Survey,
    exclusion: Exclusion,
    /// Since when no pending payment has had an answer.
    last_settled_ms: u64,
}

impl Mempool {
    /// `batches` are those in the log that no ledger has taken, each with the tip at the time that it was kept.
    pub fn new(cx: &mut Context, batches: Vec<(Batch, u64)>) -> Mempool {
        let mut mempool = Mempool::default();
        for (batch, kept_at) in batches {
            let held = Held::new(batch, kept_at);
            if held.is_current(cx.state) && cx.config.restarts.allow_batch(&held.batch) {
                if held.batch.lane() == cx.key {
                    mempool.lane.numbered_up_to(held.batch.number());
                }
                cx.emit(Effect::Check(held.batch.clone()));
                mempool.pool.insert(held);
            }
        }
        mempool
    }

    pub fn pool(&self) -> &Pool {
        &self.pool
    }

    /// The answer to a payment that is pending already, or that the next ledger could not take.
    pub fn answer_at_once(
        &mut self,
        cx: &mut Context,
        payment: &Payment,
        id: &Hash,
        funded: bool,
    ) -> Result<Option<Answer>, Halt> {
        if self.pending.contains(id) {
            return Ok(Some(Answer::Pending));
        }
        let (chain, now) = (cx.chain, cx.now);
        let answer = chain.judge(&mut cx.disk, now, payment, id, funded)?;
        if let Some(answer) = answer {
            self.pending.conclude(id, answer);
        }
        Ok(answer)
    }

    /// A cheap test of whether a payment may be answered without being taken on. A copy of a confirmed payment has
    /// spent inputs, and those are much cheaper to look up than its id.
    pub fn may_have_answer(&self, view: &View, payment: PaymentView, id: &Hash) -> bool {
        view.chain.has_spent_input(payment) || self.answer(id).is_some()
    }

    /// The answer to a payment that is pending here, or that we lately refused for good.
    pub fn answer(&self, id: &Hash) -> Option<Answer> {
        self.pending.answer(id)
    }

    /// The refusal for a payment that spends an input of a pending one.
    pub fn conflict(&self, payment: &Payment) -> Option<TryLater> {
        self.pending
            .contested_input(payment)
            .map(|input| TryLater::InputPending { input })
    }

    /// Takes a payment on. An [`Effect::Answers`] will follow.
    pub fn insert(&mut self, view: &View, id: Hash, payment: Payment) {
        if self.pending.len() == 0 {
            self.last_settled_ms = view.now.steady_ms;
        }
        self.lane.push(view.now, id, &payment);
        self.pending.insert(id, payment);
    }

    pub fn pending_count(&self) -> usize {
        self.pending.len()
    }

    pub fn pending_bytes(&self) -> u64 {
        self.pending.bytes()
    }

    pub fn on_checked(&mut self, batch: &Hash, checked: Vec<Checked>) {
        self.pool.record_check(batch, checked);
    }

    /// Checks every batch's own signature. A manifest that we propose or vote for must hold none that others could refuse.
    pub fn authenticate(&mut self, view: &View) {
        self.pool.authenticate(view.network);
    }

    /// We are about to vote for `manifest` in `slot`. Its batches must stay until that is over, and their payments are
    /// checked while the votes go round.
    pub fn on_listed(
        &mut self,
        cx: &mut Context,
        slot: u64,
        manifest: &[BatchRef],
    ) -> Result<(), Halt> {
        // A stale entry is never checked against its batch, so a liar could put any hash there.
        let state = cx.state;
        for entry in manifest.iter().filter(|entry| state.is_fresh(entry)) {
            let Some(listed) = self.pool.list(cx.state, slot, &entry.hash) else {
                continue;
            };
            if listed.needs_keeping {
                cx.disk.keep_batch(listed.batch)?;
            }
            if listed.needs_checking {
                cx.emit(Effect::Check(listed.batch.clone()));
            }
        }
        cx.emit(Effect::HurryChecks);
        Ok(())
    }

    /// Whether we have a use for more ledgers: to take waiting batches, to show that a payment was lost, or to let our
    /// lane or a watcher's last packer back in.
    pub fn wants_ledgers(&self, cx: &mut Context) -> bool {
        self.pool.has_unlisted(cx.state)
            || self.is_left_out(cx)
            || self.has_given_up_on_packers(cx)
            || self.pending.len() > 0 && cx.is_due(self.last_settled_ms + LOST_MS)
    }

    /// The bytes that were checked of each lane since the last call.
    pub fn take_checked_bytes(&mut self) -> BTreeMap<PublicKey, u64> {
        self.pool.take_checked_bytes()
    }

    /// Updates the lanes' reputations after a ledger that we saw agreed. `listed` are the batches that held up its
    /// slot.
    pub fn judge_lanes<'a>(&mut self, cx: &mut Context, listed: impl Iterator<Item = &'a Hash>) {
        let withholders = self
            .spreading
            .find_withholders(cx, self.pool.undelivered_lanes(listed));
        self.pool.judge_lanes(cx.state, withholders);
    }

    /// The lanes that we leave out of our proposals, and why.
    pub fn passed_over(&self) -> impl Iterator<Item = (&PublicKey, &'static str)> {
        let why = "its lane carries bad signatures, or keeps batches from us";
        self.pool.passed_over().map(move |lane| (lane, why))
    }

    /// Passes on the batches that we were given to forward in this turn, and keeps peers told of our region.
    pub fn step_spreading(&mut self, cx: &mut Context) -> Result<(), Halt> {
        self.forwarding.flush(cx);
        self.survey.step(cx);
        if !self.unverified.is_empty() && cx.is_due(self.unverified_since_ms + MAX_UNVERIFIED_MS) {
            self.verify_forwarded(cx)?;
        }
        Ok(())
    }

    /// An announcement of our region may have been lost, and no change may ever bring another.
    pub fn repeat_region(&self, cx: &mut Context) {
        if let Some(region) = self.survey.region() {
            cx.broadcast(Message::Region(region));
        }
    }

    /// Sends a peer those of our batches that no ledger has taken, since it may have missed them.
    pub fn on_link_up(&self, cx: &mut Context, peer: PublicKey) {
        self.survey.tell(cx, peer);
        let mut ours: Vec<&Batch> = self
            .pool
            .iter()
            .filter(|batch| batch.lane() == cx.key)
            .collect();
        ours.sort_by_key(|batch| batch.number());
        for batch in ours {
            cx.send(peer, Message::Batch(batch.clone()));
        }
    }

    pub fn on_link_down(&mut self, view: &View, peer: &PublicKey) {
        self.exclusion.forget(peer);
        for (id, payment) in self.pending.handed_to(peer) {
            self.queue_again(view, id, &payment);
        }
    }

    fn queue_again(&mut self, view: &View, id: Hash, payment: &Payment) {
        self.pending.move_to(view, &id, Location::Queue);
        self.lane.push(view.now, id, payment);
    }
}
