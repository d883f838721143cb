//! All the state of one slot.

use std::collections::BTreeMap;

use trellis_ledger::Hash;
use trellis_quorum::{NodeId, NodeSet};
use trellis_scp::{Saved, Slot, Statement, Value};

use super::leaders::leaders;
use super::limits::OVERTIME_MS;
use super::pacing::Schedule;
use super::proposals::Proposed;
use crate::context::{Context, View};
use crate::durable::vote_journal::VoteJournal;

pub(super) struct OpenSlot {
    pub sequence: u64,
    pub scp: Slot,
    pub may_sign: bool,
    /// Whether our log held its ledger, beyond a torn one, when it was opened.
    pub is_in_log: bool,
    pub opened_ms: u64,
    pub schedule: Schedule,
    /// When we first held both a nomination and the proposal that it names, and our clock allowed that.
    pub nominated_ms: Option<u64>,
    /// When we had those of the first leader's batches that are of its own firm.
    pub supplied_ms: u64,
    /// When the last vote to prepare came, or our own became possible.
    pub prepared_ms: u64,
    /// When the first leader's vote to commit came.
    pub leader_committed_ms: Option<u64>,
    /// How long it took from its start until we externalized it.
    pub took_ms: Option<u64>,
    /// The most that the congestion controller will count of that.
    pub longest_sample_ms: u64,
    /// By the hash of their value.
    pub proposals: BTreeMap<Hash, Proposed>,
    /// The value of our own proposal.
    pub proposed: Option<Hash>,
    /// The last round whose leader we pinged for being late.
    pinged_round: u32,
    /// How many exchanges we have begun because it was late.
    pub exchanges: u32,
}

impl OpenSlot {
    /// It begins as a silent follower, and with no due time.
    pub fn new(view: &View, sequence: u64, scp: Slot, longest_sample_ms: u64) -> OpenSlot {
        let mut schedule = Schedule::default();
        (schedule.due_ms, schedule.is_resting) = (view.now.steady_ms, true);
        OpenSlot {
            sequence,
            scp,
            may_sign: false,
            is_in_log: view.chain.history().stranded_ledger(sequence) != Ok(None),
            opened_ms: view.now.steady_ms,
            schedule,
            nominated_ms: None,
            supplied_ms: 0,
            prepared_ms: 0,
            leader_committed_ms: None,
            took_ms: None,
            longest_sample_ms,
            proposals: BTreeMap::new(),
            proposed: None,
            pinged_round: 0,
            exchanges: 0,
        }
    }

    pub fn time_vote(&mut self, view: &View, voter: NodeId, statement: &Statement) {
        match statement {
            Statement::Prepare(_) => self.prepared_ms = view.now.steady_ms,
            Statement::Commit(_) if voter == self.scp.leader_of(1) => {
                self.leader_committed_ms.get_or_insert(view.now.steady_ms);
            }
            _ => {}
        }
    }

    /// Who leads the round that we are in.
    pub fn leader(&self) -> NodeId {
        self.scp.leader_of(self.scp.round())
    }

    /// How much longer our round's leader gets, if there is no quorum without it. It may have begun to lag a moment ago, or be
    /// behind a relay. But once it has answered a ping from this round, we know how much the way to it can explain.
    pub fn leader_overtime_ms(&self, view: &View) -> u64 {
        let began_ms = self.schedule.due_ms.max(self.scp.entered_ms());
        let measured_ms = (view.peers).round_trip_since(&view.key_of(self.leader()), began_ms);
        measured_ms.map_or(OVERTIME_MS, |ms| OVERTIME_MS.min(ms * 3 / 2))
    }

    pub fn ping_late_leader(&mut self, cx: &mut Context) {
        let is_late = self.scp.is_in_overtime() && self.scp.nominated().is_none();
        if is_late && std::mem::replace(&mut self.pinged_round, self.scp.round()) < self.scp.round()
        {
            cx.send_to(NodeSet::EMPTY.with(self.leader()), cx.ping());
        }
    }

    pub fn has_begun(&self, view: &View) -> bool {
        self.schedule.released_ms.is_some() && self.schedule.due_ms <= view.now.steady_ms
    }
}

/// Goes on from what our journal has for the slot.
pub(super) fn begin_scp(
    view: &View,
    slot: u64,
    may_sign: bool,
    passed_over: NodeSet,
    journal: &VoteJournal,
) -> Slot {
    let config = trellis_scp::Config {
        federation: view.membership.federation.clone(),
        // A node outside the map never runs the slot, so whose view it would take does not matter.
        node: view.membership.me.unwrap_or(NodeId(0)),
        may_sign,
        leaders: leaders(view, slot, passed_over),
    };
    let nothing = Saved::default();
    let saved = journal.vote_in(slot).map_or(&nothing, |it| &it.saved);
    let mut scp = Slot::new(config, saved);
    if let Some(value) = journal.pledged(slot) {
        scp.bind_to(Value(value.0));
    }
    scp
}
