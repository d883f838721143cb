//! From a decided value to a body that can be applied, and on to the next slot.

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
        let Some(checked) = pool.checks(&body.proposal.manifest) else {
            if !std::mem::replace(&mut self.checks_hurried, true) {
                cx.emit(Effect::HurryChecks);
            }
            return None;
        };
        let batches = pool.batches(&body.proposal.manifest)?;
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
    /// Draws the lessons of the open slot. Its `ledger` has been applied, but the membership and the pool are still
    /// those of the slot.
    pub fn review_slot(&mut self, cx: &mut Context, pool: &Pool, ledger: &Ledger, arrived_ms: u64) {
        cx.counters.first_ballot_ledgers += u64::from(self.open.scp.decided_on_first_ballot());
        self.open.log_if_slow(cx, ledger, arrived_ms);
        self.judge_leaders(cx, pool, ledger, arrived_ms);
        self.can_lead = self.open.voting;
    }

    /// Opens the slot after a new tip. `proposed_ms` is when the tip's proposal reached us, unless we fetched the
    /// ledger. [`Consensus::restart_scp`] must follow.
    pub fn open_next(&mut self, view: &View, proposed_ms: Option<u64>) {
        self.paths = self.paths();
        self.open = OpenSlot::new(view, super::pacing::next_due_ms(view, proposed_ms));
        let sequence = self.open.sequence;
        for (_, proposal) in self
            .early_proposals
            .extract_if(.., |_, early| early.value.sequence <= sequence)
        {
            self.open.admit_proposal(view, proposal);
        }
    }
}
