//! Our own lane: when to cut a batch, and for a watcher, handing payments to a validator.
//!
//! Every batch costs every node a message and a signature check, so few are best. But a payment that just misses a
//! proposal waits a whole ledger. So a lane cuts at leisure, and once more just in time to reach the leader.

use std::collections::BTreeMap;

use trellis_ledger::trust::Notice;
use trellis_ledger::{Batch, Checked, Hash, MAX_BATCH_BYTES, Payment, PublicKey, check_payments};
use trellis_quorum::NodeSet;

use super::pool::Held;
use crate::clients::Place;
use crate::{Answer, Halt, Message, Now, Replica, TryLater};

/// How long a watcher gathers payments for one handoff.
const HANDOFF_MS: u64 = 5;
/// How much a watcher hands to one validator before it turns to the next. A quiet watcher so keeps one lane cutting
/// batches, not all of its firm's, and a busy one shares out the upload.
const STINT_BYTES: usize = 16 << 10;
/// If none of its validators is level, a watcher makes do with one this far behind, which may be many short ledgers.
const PACKER_LAG_MS: u64 = 2_000;
const PACKER_REST_LEDGERS: u64 = 6;
/// With ledgers closer than this, a slot ends about when the next is due, and nobody can tell when that will be
/// proposed. A lane then cuts often instead.
const HURRIED_LEDGER_MS: u64 = 1_000;
const HURRIED_CUT_MS: u64 = 50;
const SPARE_CUT_MS: u64 = 200;

/// The proposals that a lane may cut a batch for during one slot, in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LastCall {
    /// A little earlier than need be. If the last cut is held up and misses, only what came after this one waits.
    Spare,
    FirstLeader,
    /// The first leader has not been heard from.
    SecondLeader,
}

#[derive(Default)]
pub(crate) struct Lane {
    /// Pending payments that are in no batch yet.
    queue: Vec<Hash>,
    bytes: usize,
    oldest_ms: u64,
    last_number: u64,
    /// All that a watcher has handed off.
    handed_bytes: usize,
    /// Validators that lost what a watcher handed them, each with the tip until which it hands them no more.
    resting: BTreeMap<PublicKey, u64>,
    /// Leaders leave this lane out while the tip is below this.
    pub(super) left_out_until: u64,
}

impl Lane {
    pub fn push(&mut self, now: Now, id: Hash, payment: &Payment) {
        if self.queue.is_empty() {
            self.oldest_ms = now.steady_ms;
        }
        self.queue.push(id);
        self.bytes += payment.bytes().len();
    }

    pub fn rest_packers(&mut self, failed: impl IntoIterator<Item = PublicKey>, tip: u64) {
        self.resting.retain(|_, until| *until > tip);
        self.resting.extend(failed.into_iter().map(|packer| (packer, tip + PACKER_REST_LEDGERS)));
    }

    pub(super) fn numbered_up_to(&mut self, number: u64) {
        self.last_number = self.last_number.max(number);
    }
}

impl Replica {
    pub(crate) fn step_lane(&mut self, now: Now) -> Result<(), Halt> {
        let tuning = self.config.tuning;
        let is_validator = self.seat.validator().is_some();
        let last_call = is_validator && self.is_last_call(now);
        if self.lane.queue.is_empty() {
            return Ok(());
        }
        let longest_ms = match self.genesis.charter.ledger_ms {
            _ if !is_validator => HANDOFF_MS,
            ..HURRIED_LEDGER_MS => HURRIED_CUT_MS,
            _ => tuning.cut_age_ms,
        };
        if last_call || self.lane.bytes >= tuning.cut_bytes || self.is_due(now, self.lane.oldest_ms + longest_ms) {
            if is_validator { self.cut(now)? } else { self.hand_off(now) }
        }
        Ok(())
    }

    /// True for each proposal that we expect, at the last moment at which a batch can still reach its leader.
    fn is_last_call(&mut self, now: Now) -> bool {
        self.ping_leader(now);
        let open = &self.open;
        let before = |proposal_ms: u64, place: usize| {
            let leader = self.key_of(open.leaders[place.min(open.leaders.len() - 1)]);
            proposal_ms.saturating_sub(self.peers.one_way_ms(&leader) + self.config.tuning.cut_margin_ms)
        };
        let (call, at_ms) = match open.last_call {
            _ if open.has_valid_body() => return false,
            None => (LastCall::Spare, before(open.due_ms.saturating_sub(SPARE_CUT_MS), 0)),
            Some(LastCall::Spare) => (LastCall::FirstLeader, before(open.due_ms, 0)),
            Some(_) => (LastCall::SecondLeader, before(open.due_ms + self.config.tuning.timing.first_round_ms, 1)),
        };
        let is_now = self.open.last_call < Some(call) && self.is_due(now, at_ms);
        if is_now {
            self.open.last_call = Some(call);
            // The next call has no timer yet.
            self.wake_at(now.steady_ms + 1);
        }
        is_now
    }

    /// Empties the queue into runs of payments that each fit a batch, leaving out any that were answered meanwhile.
    fn take_runs(&mut self) -> Vec<Vec<(Hash, Payment)>> {
        let (mut runs, mut bytes) = (Vec::<Vec<_>>::new(), usize::MAX);
        self.lane.bytes = 0;
        for id in std::mem::take(&mut self.lane.queue) {
            let Some(payment) = self.pending.queued(&id) else { continue };
            bytes = bytes.saturating_add(payment.bytes().len());
            if bytes > MAX_BATCH_BYTES {
                runs.push(Vec::new());
                bytes = payment.bytes().len();
            }
            runs.last_mut().expect("the first payment began a run").push((id, payment.clone()));
        }
        runs
    }

    pub(crate) fn cut(&mut self, now: Now) -> Result<(), Halt> {
        self.take_runs().iter().try_for_each(|run| self.cut_batch(now, Vec::new(), run))
    }

    pub(crate) fn cut_batch(&mut self, now: Now, notices: Vec<Notice>, run: &[(Hash, Payment)]) -> Result<(), Halt> {
        // Numbers come from the clock, so they rise across a restart or a lost disk without a sync for each batch.
        let last = self.lane.last_number.max(self.state.lane_tip(&self.key));
        let number = now.wall_ms.max(last.saturating_add(1));
        self.lane.last_number = number;
        let bytes = run.iter().map(|(_, payment)| &payment.bytes()[..]).collect::<Vec<_>>().concat();
        let batch = Batch::sign(&self.network, &self.config.key, number, notices, bytes)
            .expect("a run of whole payments, an edit, or a list of endorsements fits a batch");
        for (id, _) in run {
            self.pending.place(id, Place::Batch(number), self.state.tip().sequence, now);
        }
        self.storage.keep_batch(&batch)?;
        self.publish(now, &batch);
        // Each payment's signatures and inputs were checked at admission.
        let checked = Some(run.iter().map(|(id, _)| Checked { id: *id, signed: true, funded: true }).collect());
        self.pool.insert(Held {
            batch,
            checked,
            check_put_off: false,
            authentic: Some(true),
            passed_on: false,
            kept_at: self.tip(),
            delivered_ms: Some(now.steady_ms),
            is_outdated: false,
        });
        self.counters.batches_cut += 1;
        Ok(())
    }

    pub(crate) fn resend_lane(&mut self, to: PublicKey) {
        let ours = self.pool.held.values().map(|held| &held.batch).filter(|batch| batch.lane() == self.key);
        let mut batches: Vec<Batch> = ours.cloned().collect();
        batches.sort_by_key(Batch::number);
        for batch in batches {
            self.send(to, Message::Batch(batch));
        }
    }

    /// The validators of our firm that a watcher could hand payments to.
    pub(crate) fn fit_packers(&self) -> NodeSet {
        let unfit = self.lane.resting.keys().chain(self.pool.passed_over()).filter_map(|key| self.seat.roster.id(key));
        let mut packers = self.present() & self.seat.colleagues;
        if packers.is_empty() {
            let since_ms = self.state.tip().close_time_ms.saturating_sub(PACKER_LAG_MS);
            packers = self.peers.closed_since(since_ms) & self.seat.colleagues & self.seat.roster.validators();
        }
        packers - unfit.collect()
    }

    /// The one that they go to for now.
    pub(crate) fn packer(&self) -> Option<PublicKey> {
        let present = self.fit_packers();
        let in_step = present & self.peers.willing_to_lead();
        let able = if in_step.is_empty() { present } else { in_step };
        let turn = (self.lane.handed_bytes / STINT_BYTES).checked_rem(able.len())?;
        able.iter().nth(turn).map(|validator| self.key_of(validator))
    }

    fn hand_off(&mut self, now: Now) {
        let Some(packer) = self.packer() else { return self.give_up_queued(TryLater::NoValidator) };
        for run in self.take_runs() {
            for (id, payment) in &run {
                self.lane.handed_bytes = self.lane.handed_bytes.wrapping_add(payment.bytes().len());
                self.pending.place(id, Place::HandedTo(packer), self.state.tip().sequence, now);
            }
            self.send(packer, Message::Handoff(run.into_iter().map(|(_, payment)| payment).collect()));
        }
    }

    fn give_up_queued(&mut self, why: TryLater) {
        let ids: Vec<Hash> = self.take_runs().into_iter().flatten().map(|(id, _)| id).collect();
        self.finish(ids.into_iter().map(|id| (id, Answer::TryLater(why))).collect());
    }

    pub(crate) fn on_handoff(&mut self, now: Now, from: &PublicKey, payments: Vec<Payment>) -> Result<(), Halt> {
        let from_colleague = self.seat.roster.id(from).is_some_and(|node| self.seat.colleagues.contains(node));
        if !from_colleague || self.seat.validator().is_none() {
            return Ok(());
        }
        let checked = check_payments(&self.network, &payments.iter().map(Payment::view).collect::<Vec<_>>());
        for (payment, checked) in payments.into_iter().zip(checked).filter(|(_, checked)| checked.signed) {
            self.take_over(now, payment, checked.id)?;
        }
        Ok(())
    }
}
