//! From a slot that is decided to the next slot.

use std::ops::Range;

use trellis_ledger::{Checked, Ledger};
use trellis_scp::QUICK_ROUNDS;

use super::Consensus;
use super::limits::OUTAGE_FACTOR;
use super::open_slot::{OpenSlot, begin_scp};
use super::reputation::Offence;
use crate::context::{Context, View};

impl Consensus {
    /// Judges the leaders of the first open slot. Its `ledger` has been applied, but the membership is still that of the slot.
    pub fn review_slot(&mut self, cx: &mut Context, ledger: &Ledger, checked: &[Checked]) {
        let open = &self.slots[0];
        let (round, took_ms) = (open.scp.round(), open.took_ms.unwrap_or(0));
        let proposer = cx.roster().id(&ledger.proposal.value.proposer);
        let is_first_leaders = round == 1 && proposer == Some(open.scp.leader_of(1));
        cx.counters.first_ballot_ledgers += u64::from(is_first_leaders);
        let is_slow = self.congestion.is_slow(cx, took_ms);
        if is_slow || !is_first_leaders {
            let leader = &cx.roster().node(open.scp.leader_of(1)).name;
            tracing::info!(
                ledger = open.sequence,
                leader,
                round,
                took_ms,
                "a slow slot"
            );
        }
        // A slot that took very long lacked a quorum, which is no leader's fault. So did those that began before it ended.
        let is_outage = took_ms > OUTAGE_FACTOR * open.longest_sample_ms;
        if is_outage {
            self.outage_ended_ms = cx.now.steady_ms;
        }
        if is_slow && !is_outage && open.schedule.due_ms >= self.outage_ended_ms {
            let first = 1 + u32::from(self.has_stand_in(cx, open));
            for failed in first..round.min(QUICK_ROUNDS + 1) {
                let leader = open.scp.leader_of(failed);
                self.reputation.penalize(cx, leader, Offence::MissedTurn);
            }
            if round == 1 && self.has_dawdled(cx) {
                self.reputation.penalize(cx, open.leader(), Offence::Slow);
            }
        }
        if let Some(leader) = proposer.filter(|_| !checked.iter().all(Checked::is_signed)) {
            self.reputation.penalize(cx, leader, Offence::BadSignature);
        }
    }

    /// Whether the first slot's leader was late with its nomination, its own firm's batches or its vote to commit.
    /// A lying forwarder can delay such a batch too, but for one group only, and until that asks its neighbours.
    fn has_dawdled(&self, view: &View) -> bool {
        let (open, slack_ms) = (self.first(), self.congestion.step_ms(view) / 2);
        let one_way_ms = view.peers.one_way_ms(&view.key_of(open.leader()));
        // The way from a remote leader can take all of that slack.
        let allowed_ms = slack_ms.max(one_way_ms + slack_ms / 2);
        if open.nominated_ms > Some(open.schedule.due_ms + allowed_ms) {
            // Unless batches were waiting, it may have been resting.
            return open.schedule.had_batches;
        }
        if open
            .nominated_ms
            .is_some_and(|ms| open.supplied_ms > ms + slack_ms)
        {
            return true;
        }
        // Trouble in the network would have slowed the slots that overlap it too.
        let mut later_ms = self.slots.iter().skip(1).filter_map(|it| it.took_ms);
        let is_alone = view.window() == 1 || later_ms.any(|ms| !self.congestion.is_slow(view, ms));
        // The last vote to prepare may be this much longer on its way through the leader. Only voters hear those.
        let round_trip_ms = 2 * one_way_ms;
        is_alone
            && view.membership.is_voter()
            && open.leader_committed_ms > Some(open.prepared_ms + round_trip_ms + slack_ms)
    }

    /// Moves the window past a new tip. Returns the slots that this opens, for [`Consensus::restart_scp`].
    pub fn on_ledger(&mut self, view: &View, ledger: &Ledger) -> Range<u64> {
        let closed = (self.slots.pop_front()).expect("the slot after the tip is always open");
        self.paths = self.paths | closed.scp.paths();
        let agreed = closed.available(&ledger.header.value);
        let agreed = agreed.filter(|_| closed.scp.externalized().is_some());
        let is_overtaken = closed.scp.round() > 1
            && (self.slots.front()).is_some_and(|next| next.schedule.released_ms.is_some());
        let schedule = agreed.map(|winner| {
            let mut schedule = closed.schedule;
            if !is_overtaken {
                schedule.start_ms = schedule.start_ms.max(winner.proposed_ms);
            }
            schedule
        });
        self.advisers.on_ledger(view, &ledger.proposal.value);
        let advised_ms = self.advisers.interval_ms(view);
        let advised_ms = self.congestion.interval_ms(view, advised_ms);
        let least_ms = self.interval_for_laggards_ms(view);
        self.pacer.on_ledger(view, schedule, advised_ms, least_ms);
        self.fill_window(view)
    }

    pub(super) fn fill_window(&mut self, view: &View) -> Range<u64> {
        let opened = view.tip() + 1 + self.slots.len() as u64..view.last_slot_to_open() + 1;
        for sequence in opened.clone() {
            let passed_over = self.advisers.passed_over(view, sequence);
            let scp = begin_scp(view, sequence, false, passed_over, &self.journal);
            if self.heard.statements(sequence).next().is_some() {
                self.pacer.want(view, sequence);
            }
            let longest_ms = self.congestion.longest_sample_ms(view);
            self.slots
                .push_back(OpenSlot::new(view, sequence, scp, longest_ms));
        }
        opened
    }
}
