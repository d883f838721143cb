//! Our own lane: when to cut a batch.
//!
//! Every batch costs every node a message and a signature check, so few are best. But a payment that just misses a
//! proposal waits a whole ledger. So a lane cuts at leisure, and once more just in time to reach the leader.

use trellis_ledger::trust::{Notice, SignedEdit};
use trellis_ledger::{Batch, Checked, Hash, MAX_BATCH_BYTES, Payment};
use trellis_quorum::NodeSet;

use super::Mempool;
use super::limits::{
    EARLY_CUT_MS, HANDOFF_MS, PING_AHEAD_MS, SHORT_LEDGER_CUT_MS, SHORT_LEDGER_MS,
};
use super::pending::Place;
use crate::context::Context;
use crate::pool::Held;
use crate::progress::NextProposal;
use crate::{Halt, Message, Now};

/// The cuts that a lane times for the proposals of one slot, in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum TimedCut {
    /// A little earlier than need be. If the next is held up and misses, only what came after this one waits.
    Early,
    FirstLeader,
    /// The first leader has not been heard from.
    SecondLeader,
}

#[derive(Default)]
pub(super) struct Lane {
    /// Pending payments that are in no batch yet, their size, and when the first came.
    queue: Vec<Hash>,
    bytes: usize,
    oldest_ms: u64,
    /// The number of our last batch.
    last_number: u64,
    /// The last one in the open slot.
    timed_cut: Option<TimedCut>,
    has_pinged_leader: bool,
}

impl Lane {
    pub fn push(&mut self, now: Now, id: Hash, payment: &Payment) {
        if self.queue.is_empty() {
            self.oldest_ms = now.steady_ms;
        }
        self.queue.push(id);
        self.bytes += payment.bytes().len();
    }

    pub fn numbered_up_to(&mut self, number: u64) {
        self.last_number = self.last_number.max(number);
    }

    pub fn begin_slot(&mut self) {
        self.timed_cut = None;
        self.has_pinged_leader = false;
    }

    /// Measures the delay to the leader, at a quiet moment shortly before it proposes.
    fn ping_leader(&mut self, cx: &mut Context, next: NextProposal) {
        if !self.has_pinged_leader && cx.is_due(next.due_ms.saturating_sub(PING_AHEAD_MS)) {
            self.has_pinged_leader = true;
            cx.send_to(
                NodeSet::EMPTY.with(next.first_leader),
                Message::Ping(cx.now.wall_ms),
            );
        }
    }

    /// True once for each proposal that we expect, at the last moment at which a batch can still reach its leader.
    fn take_timed_cut(&mut self, cx: &mut Context, next: NextProposal) -> bool {
        let tuning = cx.config.tuning;
        let (cut, leader, proposal_ms) = match self.timed_cut {
            _ if next.has_arrived => return false,
            None => (
                TimedCut::Early,
                next.first_leader,
                next.due_ms.saturating_sub(EARLY_CUT_MS),
            ),
            Some(TimedCut::Early) => (TimedCut::FirstLeader, next.first_leader, next.due_ms),
            Some(TimedCut::FirstLeader) => (
                TimedCut::SecondLeader,
                next.second_leader,
                next.due_ms + tuning.timing.first_round_ms,
            ),
            Some(TimedCut::SecondLeader) => return false,
        };
        let lead_ms = cx.peers.one_way_ms(&cx.key_of(leader)) + tuning.cut_margin_ms;
        let is_now = cx.is_due(proposal_ms.saturating_sub(lead_ms));
        if is_now {
            self.timed_cut = Some(cut);
            // The next one has no timer yet.
            cx.wake_at(cx.now.steady_ms + 1);
        }
        is_now
    }
}

impl Mempool {
    /// Whether the queued payments should go out now: from a validator by [`Mempool::cut`], and from a watcher by
    /// [`Mempool::hand_off`].
    pub fn is_cut_due(&mut self, cx: &mut Context, next: NextProposal) -> bool {
        let (lane, tuning, is_validator) = (
            &mut self.lane,
            cx.config.tuning,
            cx.membership.is_validator(),
        );
        if is_validator {
            lane.ping_leader(cx, next);
        }
        let is_timed = is_validator && lane.take_timed_cut(cx, next);
        let longest_ms = match cx.charter().ledger_ms {
            _ if !is_validator => HANDOFF_MS,
            ..SHORT_LEDGER_MS => SHORT_LEDGER_CUT_MS,
            _ => tuning.cut_age_ms,
        };
        !lane.queue.is_empty()
            && (is_timed
                || lane.bytes >= tuning.cut_bytes
                || cx.is_due(lane.oldest_ms + longest_ms))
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

    /// Packs all queued payments into batches and sends them out, directly to the firms of the coming `leaders`.
    pub fn cut(&mut self, cx: &mut Context, leaders: NodeSet) -> Result<(), Halt> {
        for run in self.take_runs() {
            self.cut_batch(cx, Vec::new(), &run, leaders)?;
        }
        Ok(())
    }

    /// Sends out a batch with no payments.
    pub fn cut_notices(
        &mut self,
        cx: &mut Context,
        notices: Vec<Notice>,
        leaders: NodeSet,
    ) -> Result<(), Halt> {
        self.cut_batch(cx, notices, &[], leaders)
    }

    /// Puts a trust edit in our lane, or if we are a watcher, sends it to a validator of our firm.
    pub fn carry_edit(
        &mut self,
        cx: &mut Context,
        signed: SignedEdit,
        leaders: NodeSet,
    ) -> Result<(), Halt> {
        if cx.membership.is_validator() {
            self.cut_notices(cx, vec![Notice::Edit(Box::new(signed))], leaders)?;
        } else if let Some(packer) = self.packer(cx) {
            cx.send(packer, Message::Edit(Box::new(signed)));
        }
        Ok(())
    }

    fn cut_batch(
        &mut self,
        cx: &mut Context,
        notices: Vec<Notice>,
        run: &[(Hash, Payment)],
        leaders: NodeSet,
    ) -> Result<(), Halt> {
        // Numbers come from the clock, so they rise across a restart or a lost disk without a sync for each batch.
        let last = self.lane.last_number.max(cx.state.lane_tip(&cx.key));
        let number = cx.now.wall_ms.max(last.saturating_add(1));
        self.lane.last_number = number;
        let payments: Vec<&[u8]> = run
            .iter()
            .map(|(_, payment)| &payment.bytes()[..])
            .collect();
        let batch = Batch::sign(
            cx.network,
            &cx.config.key,
            number,
            notices,
            payments.concat(),
        )
        .expect("a run of whole payments, an edit, or a list of endorsements fits a batch");
        for (id, _) in run {
            self.pending.place(cx, id, Place::Batch(number));
        }
        cx.disk.keep_batch(&batch)?;
        self.spreading.publish(cx, &batch, leaders);
        // Each payment's signatures and inputs were checked at admission.
        let checked = run.iter().map(|(id, _)| Checked {
            id: *id,
            signed: true,
            funded: true,
        });
        self.pool.insert(Held {
            checked: Some(checked.collect()),
            authentic: Some(true),
            delivered_ms: Some(cx.now.steady_ms),
            ..Held::new(batch, cx.tip())
        });
        cx.counters.batches_cut += 1;
        Ok(())
    }
}
