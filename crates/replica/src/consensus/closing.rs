//! From a slot that is decided to the next slot.

use std::ops::Range;

use trellis_ledger::Ledger;

use super::Consensus;
use super::open_slot::OpenSlot;
use crate::context::{Context, View};

impl OpenSlot {
    /// Says where the time went in a slot that needed a second leader or a second ballot.
    fn log_if_slow(&self, view: &View, ledger: &Ledger, arrived_ms: u64) {
        let (roster, proposer) = (view.roster(), ledger.proposal.value.proposer);
        if !self.scp.decided_on_first_ballot() || proposer != view.key_of(self.leaders[0]) {
            tracing::info!(
                ledger = ledger.header.sequence,
                expected = roster.node(self.leaders[0]).name,
                proposer = roster.id(&proposer).map(|node| &roster.node(node).name),
                proposals = self.proposals.len(),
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
    /// Updates counters and leaders' reputations from the first open slot. Its `ledger` has been applied, but the
    /// membership is still that of the slot.
    pub fn review_slot(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        arrived_ms: u64,
        has_left_out_much: bool,
    ) {
        cx.counters.first_ballot_ledgers += u64::from(self.first().scp.decided_on_first_ballot());
        self.first().log_if_slow(cx, ledger, arrived_ms);
        self.judge_leaders(cx, ledger, arrived_ms, has_left_out_much);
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
            .valid_proposal(&ledger.header.value)
            .filter(|_| closed.scp.externalized().is_some());
        self.pacer
            .on_ledger(view, &ledger.proposal.value, agreed.map(|it| it.start));
        self.are_leaders_stale = true;
        let opened = self.fill_window(view);
        self.suspect_the_silent(view, closed.due_ms);
        opened
    }

    pub(super) fn fill_window(&mut self, view: &View) -> Range<u64> {
        let opened = view.tip() + 1 + self.slots.len() as u64..view.state.last_open_slot() + 1;
        for sequence in opened.clone() {
            let open = OpenSlot::new(view, sequence, self.journal.vote_in(sequence));
            if self.heard.statements(sequence).next().is_some() {
                self.pacer.want(view, sequence);
            }
            self.slots.push_back(open);
        }
        opened
    }
}
