//! From a decided value to a body that can be applied, and on to the next slot.

use std::ops::Range;

use trellis_ledger::{Batch, Checked, Hash, Ledger, Proposal};

use super::Consensus;
use super::open_slot::OpenSlot;
use crate::Effect;
use crate::context::{Context, View};
use crate::pool::Pool;

/// All that applying the decided value needs.
pub(crate) struct Decided {
    pub proposal: Proposal,
    pub batches: Vec<Batch>,
    /// The checks of all the batches' payments, in order.
    pub checked: Vec<Checked>,
    /// When the proposal reached us.
    pub arrived_ms: u64,
}

impl OpenSlot {
    /// The decided body, once the signatures of all its payments have been checked.
    pub(super) fn ready_to_apply(
        &mut self,
        cx: &mut Context,
        pool: &Pool,
        value: &Hash,
    ) -> Option<Decided> {
        let body = self.valid_body(value)?;
        let Some(checked) = pool.checks(cx.state, &body.proposal.manifest) else {
            if !std::mem::replace(&mut self.checks_hurried, true) {
                cx.emit(Effect::HurryChecks);
            }
            return None;
        };
        let batches = pool.batches(cx.state, &body.proposal.manifest)?;
        Some(Decided {
            proposal: body.proposal.clone(),
            batches,
            checked,
            arrived_ms: body.arrived_ms,
        })
    }

    /// Says where the time went in a slot that needed a second leader or a second ballot.
    fn log_if_slow(&self, view: &View, ledger: &Ledger, arrived_ms: u64) {
        let (roster, proposer) = (view.roster(), ledger.proposal.value.proposer);
        if !self.scp.decided_on_first_ballot() || proposer != view.key_of(self.leaders[0]) {
            tracing::info!(
                ledger = ledger.header.sequence,
                expected = roster.node(self.leaders[0]).name,
                proposer = roster.id(&proposer).map(|node| &roster.node(node).name),
                proposals = self.bodies.len(),
                round = self.scp.round(),
                counter = self.scp.counter(),
                proposal_after_due_ms = arrived_ms as i64 - self.due_ms as i64,
                decided_after_due_ms = view.now.steady_ms as i64 - self.due_ms as i64,
                "a slow slot"
            );
        }
    }
}

impl Consensus {
    /// Updates counters and leaders' reputations from the first open slot. Its `ledger` has been applied, but the membership and the pool are
    /// still those of the slot.
    pub fn review_slot(&mut self, cx: &mut Context, pool: &Pool, ledger: &Ledger, arrived_ms: u64) {
        cx.counters.first_ballot_ledgers += u64::from(self.first().scp.decided_on_first_ballot());
        self.first().log_if_slow(cx, ledger, arrived_ms);
        self.judge_leaders(cx, pool, ledger, arrived_ms);
        // Peers must hear of it before they order that slot's leaders. So it is past those that are open, and those that
        // may open while the news is on its way.
        let soonest = ledger.header.sequence + cx.windows(2) - 1;
        self.leads_from = self
            .first()
            .voting
            .then(|| self.leads_from.unwrap_or(soonest));
    }

    /// Moves the window past a new tip. Returns the slots that this opens, for [`Consensus::restart_scp`].
    pub fn on_ledger(&mut self, view: &View, ledger: &Ledger) -> Range<u64> {
        let closed = self
            .slots
            .pop_front()
            .expect("the slot after the tip is always open");
        self.paths = self.paths | closed.scp.paths();
        let agreed = closed
            .valid_body(&ledger.header.value)
            .filter(|_| closed.scp.externalized().is_some());
        self.pacer
            .on_ledger(view, &ledger.proposal.value, agreed.map(|body| body.start));
        self.are_leaders_stale = true;
        self.slots.iter_mut().for_each(OpenSlot::reconsider_bodies);
        let opened = self.fill_window(view);
        self.suspect_the_silent(view, closed.due_ms);
        opened
    }

    pub(super) fn fill_window(&mut self, view: &View) -> Range<u64> {
        let opened = view.tip() + 1 + self.slots.len() as u64..view.state.last_open_slot() + 1;
        for sequence in opened.clone() {
            let mut open = OpenSlot::new(view, sequence, self.journal.vote_in(sequence));
            for proposal in self.heard.take_proposals(sequence) {
                open.admit_proposal(view, proposal);
            }
            if !open.bodies.is_empty() || self.heard.statements(sequence).next().is_some() {
                self.pacer.want(view, sequence);
            }
            self.slots.push_back(open);
        }
        opened
    }
}
