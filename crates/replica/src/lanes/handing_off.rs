//! A watcher has no lane that a leader would list. It hands its payments to a validator of its firm, the packer.

use std::collections::BTreeMap;

use trellis_ledger::{Hash, Payment, PublicKey, check_payments};
use trellis_quorum::NodeSet;

use crate::clients::Place;
use crate::{Answer, Halt, Message, Now, Replica, TryLater};

/// How much a watcher hands to one validator before it turns to the next. A quiet watcher so keeps one lane cutting
/// batches, not all of its firm's, and a busy one shares out the upload.
const STINT_BYTES: usize = 16 << 10;
/// If none of its validators is level, a watcher makes do with one this far behind, which may be many short ledgers.
const PACKER_LAG_MS: u64 = 2_000;
const PACKER_REST_LEDGERS: u64 = 6;

#[derive(Default)]
pub(crate) struct Packers {
    /// All that a watcher has handed off.
    handed_bytes: usize,
    /// Validators that lost what a watcher handed them, each with the tip until which it hands them no more.
    resting: BTreeMap<PublicKey, u64>,
}

impl Packers {
    pub fn rest(&mut self, failed: impl IntoIterator<Item = PublicKey>, tip: u64) {
        self.resting.retain(|_, until| *until > tip);
        self.resting.extend(
            failed
                .into_iter()
                .map(|packer| (packer, tip + PACKER_REST_LEDGERS)),
        );
    }
}

impl Replica {
    /// The validators of our firm that a watcher could hand payments to.
    pub(crate) fn fit_packers(&self) -> NodeSet {
        let unfit = self
            .lane
            .packers
            .resting
            .keys()
            .chain(self.pool.passed_over())
            .filter_map(|key| self.seat.roster.id(key));
        let mut packers = self.present() & self.seat.colleagues;
        if packers.is_empty() {
            let since_ms = self.state.tip().close_time_ms.saturating_sub(PACKER_LAG_MS);
            packers = self.peers.closed_since(since_ms)
                & self.seat.colleagues
                & self.seat.roster.validators();
        }
        packers - unfit.collect()
    }

    /// The one that they go to for now.
    pub(crate) fn packer(&self) -> Option<PublicKey> {
        let present = self.fit_packers();
        let in_step = present & self.peers.willing_to_lead();
        let able = if in_step.is_empty() { present } else { in_step };
        let turn = (self.lane.packers.handed_bytes / STINT_BYTES).checked_rem(able.len())?;
        able.iter()
            .nth(turn)
            .map(|validator| self.key_of(validator))
    }

    pub(super) fn hand_off(&mut self, now: Now) {
        let Some(packer) = self.packer().filter(|_| !self.reach.is_cut_off()) else {
            return self.do_without_packer(now);
        };
        for run in self.take_runs() {
            for (id, payment) in &run {
                self.lane.packers.handed_bytes = self
                    .lane
                    .packers
                    .handed_bytes
                    .wrapping_add(payment.bytes().len());
                self.pending
                    .place(id, Place::HandedTo(packer), self.state.tip().sequence, now);
            }
            self.send(
                packer,
                Message::Handoff(run.into_iter().map(|(_, payment)| payment).collect()),
            );
        }
    }

    fn do_without_packer(&mut self, now: Now) {
        let ids = self.take_runs().into_iter().flatten().map(|(id, _)| id);
        let (kept, given_up): (Vec<Hash>, Vec<Hash>) = ids.partition(|id| self.pending.is_kept(id));
        kept.iter().for_each(|id| {
            self.pending
                .place(id, Place::Aside, self.state.tip().sequence, now)
        });
        self.finish(
            given_up
                .into_iter()
                .map(|id| (id, Answer::TryLater(TryLater::NoValidator)))
                .collect(),
        );
    }

    pub(crate) fn on_handoff(
        &mut self,
        now: Now,
        from: &PublicKey,
        payments: Vec<Payment>,
    ) -> Result<(), Halt> {
        let from_colleague = self
            .seat
            .roster
            .id(from)
            .is_some_and(|node| self.seat.colleagues.contains(node));
        if !from_colleague || self.seat.validator().is_none() {
            return Ok(());
        }
        let checked = check_payments(
            &self.network,
            &payments.iter().map(Payment::view).collect::<Vec<_>>(),
        );
        for (payment, checked) in payments
            .into_iter()
            .zip(checked)
            .filter(|(_, checked)| checked.signed)
        {
            self.take_over(now, payment, checked.id)?;
        }
        Ok(())
    }
}
