//! Our own lane: when to cut a batch.
//!
//! Every batch costs every node a message and a signature check, so few are best. But a payment that just misses a
//! proposal waits a whole ledger. So a lane cuts at leisure, and once more just in time to reach the leader.

use trellis_ledger::trust::Notice;
use trellis_ledger::{Batch, Checked, Hash, MAX_BATCH_BYTES, Payment, PublicKey};

use super::handing_off::Packers;
use super::pool::Held;
use crate::clients::Place;
use crate::{Halt, Message, Now, Replica};

/// How long a watcher gathers payments for one handoff.
const HANDOFF_MS: u64 = 5;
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
    pub packers: Packers,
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
        if last_call
            || self.lane.bytes >= tuning.cut_bytes
            || self.is_due(now, self.lane.oldest_ms + longest_ms)
        {
            if is_validator {
                self.cut(now)?
            } else {
                self.hand_off(now)
            }
        }
        Ok(())
    }

    /// True for each proposal that we expect, at the last moment at which a batch can still reach its leader.
    fn is_last_call(&mut self, now: Now) -> bool {
        self.ping_leader(now);
        let open = &self.open;
        let before = |proposal_ms: u64, place: usize| {
            let leader = self.key_of(open.leaders[place.min(open.leaders.len() - 1)]);
            proposal_ms
                .saturating_sub(self.peers.one_way_ms(&leader) + self.config.tuning.cut_margin_ms)
        };
        let (call, at_ms) = match open.last_call {
            _ if open.has_valid_body() => return false,
            None => (
                LastCall::Spare,
                before(open.due_ms.saturating_sub(SPARE_CUT_MS), 0),
            ),
            Some(LastCall::Spare) => (LastCall::FirstLeader, before(open.due_ms, 0)),
            Some(_) => (
                LastCall::SecondLeader,
                before(open.due_ms + self.config.tuning.timing.first_round_ms, 1),
            ),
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
    pub(super) fn take_runs(&mut self) -> Vec<Vec<(Hash, Payment)>> {
        let (mut runs, mut bytes) = (Vec::<Vec<_>>::new(), usize::MAX);
        self.lane.bytes = 0;
        for id in std::mem::take(&mut self.lane.queue) {
            let Some(payment) = self.pending.queued(&id) else {
                continue;
            };
            bytes = bytes.saturating_add(payment.bytes().len());
            if bytes > MAX_BATCH_BYTES {
                runs.push(Vec::new());
                bytes = payment.bytes().len();
            }
            runs.last_mut()
                .expect("the first payment began a run")
                .push((id, payment.clone()));
        }
        runs
    }

    pub(crate) fn cut(&mut self, now: Now) -> Result<(), Halt> {
        self.take_runs()
            .iter()
            .try_for_each(|run| self.cut_batch(now, Vec::new(), run))
    }

    pub(crate) fn cut_batch(
        &mut self,
        now: Now,
        notices: Vec<Notice>,
        run: &[(Hash, Payment)],
    ) -> Result<(), Halt> {
        // Numbers come from the clock, so they rise across a restart or a lost disk without a sync for each batch.
        let last = self.lane.last_number.max(self.state.lane_tip(&self.key));
        let number = now.wall_ms.max(last.saturating_add(1));
        self.lane.last_number = number;
        let bytes = run
            .iter()
            .map(|(_, payment)| &payment.bytes()[..])
            .collect::<Vec<_>>()
            .concat();
        let batch = Batch::sign(&self.network, &self.config.key, number, notices, bytes)
            .expect("a run of whole payments, an edit, or a list of endorsements fits a batch");
        for (id, _) in run {
            self.pending
                .place(id, Place::Batch(number), self.state.tip().sequence, now);
        }
        self.storage.keep_batch(&batch)?;
        self.publish(now, &batch);
        // Each payment's signatures and inputs were checked at admission.
        let checked = Some(
            run.iter()
                .map(|(id, _)| Checked {
                    id: *id,
                    signed: true,
                    funded: true,
                })
                .collect(),
        );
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
        let ours = self
            .pool
            .held
            .values()
            .map(|held| &held.batch)
            .filter(|batch| batch.lane() == self.key);
        let mut batches: Vec<Batch> = ours.cloned().collect();
        batches.sort_by_key(Batch::number);
        for batch in batches {
            self.send(to, Message::Batch(batch));
        }
    }
}
