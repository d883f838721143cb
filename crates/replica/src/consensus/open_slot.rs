//! All the state of one slot.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::Range;

use trellis_ledger::{Hash, Header, Seal};
use trellis_quorum::{NodeId, NodeSet};
use trellis_scp::{Slot, Statement};

use super::leaders::Candidates;
use super::pacing::SlotStage;
use super::proposals::Proposed;
use crate::context::View;
use crate::seal_book::SealBook;
use crate::{Envelope, Vote};

pub(super) struct OpenSlot {
    pub sequence: u64,
    pub scp: Slot,
    pub voting: bool,
    pub opened_ms: u64,
    /// When its first leader should propose.
    pub due_ms: u64,
    pub stage: SlotStage,
    /// The interval that was advised before this slot.
    pub advice_ms: u64,
    pub has_woken_leader: bool,

    /// The order of leaders that every node draws for this slot.
    pub schedule: Vec<NodeId>,
    /// The same for the next slot, unless this one changes the map. It is drawn when first needed.
    pub next_schedule: OnceCell<Vec<NodeId>>,
    /// This slot's order, with those who seem unable to lead moved to the back.
    pub leaders: Vec<NodeId>,
    /// The validators that had gone silent when this slot was about to begin. They would waste a round.
    pub suspected: NodeSet,
    /// What `leaders` was worked out from.
    pub candidates: Option<Candidates>,
    /// Whether SCP has yet to hear of `leaders`.
    pub leaders_untold: bool,

    /// By the hash of their value.
    pub proposals: BTreeMap<Hash, Proposed>,
    /// The last round in which we reported that the one before had failed.
    pub reported_round: u32,

    /// The value of our own proposal.
    pub proposed: Option<Hash>,
    /// Whether everyone has been sent a statement of ours since we proposed.
    pub announced: bool,
    /// When we must say that we have externalized, if we have yet to seal the ledger by then.
    pub externalize_due_ms: Option<u64>,

    /// How often we have told our peers that we are waiting in it.
    pub reminders: u32,
    /// The validators that have sent a statement of their own in this slot since the last reminder.
    pub spoke: NodeSet,
}

impl OpenSlot {
    /// It begins as a silent follower, and with no due time.
    pub fn new(view: &View, sequence: u64, vote: Option<&Vote>) -> OpenSlot {
        let schedule = super::leaders::schedule(view, sequence);
        OpenSlot {
            sequence,
            scp: begin_scp(view, false, vote),
            voting: false,
            opened_ms: view.now.steady_ms,
            due_ms: view.now.steady_ms,
            stage: SlotStage::Resting,
            advice_ms: 0,
            has_woken_leader: false,
            leaders: schedule.clone(),
            schedule,
            next_schedule: OnceCell::new(),
            suspected: NodeSet::EMPTY,
            candidates: None,
            leaders_untold: true,
            proposals: BTreeMap::new(),
            reported_round: 0,
            proposed: None,
            announced: false,
            externalize_due_ms: None,
            reminders: 0,
            spoke: NodeSet::EMPTY,
        }
    }

    /// Begins SCP anew from `vote`, and tells it of the statements, seals and valid bodies that we already have.
    pub fn restart_scp<'a>(
        &mut self,
        view: &View,
        voting: bool,
        vote: Option<&Vote>,
        heard: impl Iterator<Item = &'a Envelope>,
        seals: &SealBook,
    ) {
        self.scp = begin_scp(view, voting, vote);
        self.voting = voting;
        self.leaders_untold = true;
        for envelope in heard {
            if let Some(node) = view.roster().validator(&envelope.node) {
                self.scp.receive(node, &envelope.statement).ok();
            }
        }
        for (header, seal) in seals.on(self.sequence) {
            self.count_seal(view, header, &seal);
        }
        for (hash, _) in self.proposals.iter().filter(|(_, it)| it.is_valid) {
            self.scp.validated(trellis_scp::Value(hash.0));
        }
    }

    /// A seal is as good as its signer's EXTERNALIZE.
    pub fn count_seal(&mut self, view: &View, header: &Header, seal: &Seal) {
        if let Some(signer) = view.roster().validator(&seal.signer) {
            self.count_as_externalized(signer, header.value);
        }
    }

    pub fn count_as_externalized(&mut self, node: NodeId, value: Hash) {
        let statement = Statement::externalized(trellis_scp::Value(value.0));
        self.scp.receive(node, &statement).ok();
    }

    /// Whether we have neither voted in it nor given up on its first leader.
    pub fn is_untouched(&self) -> bool {
        self.scp.round() == 1 && self.scp.counter() == 0
    }

    /// Whether the first leader or the first ballot has failed.
    pub fn is_troubled(&self) -> bool {
        self.reminders > 0
            || self.scp.counter() > 1
            || (self.scp.round() > 1 && self.scp.needs_a_leader())
    }

    /// Whether we lead one of these rounds. The first is number 0.
    pub fn is_leader_in(&self, view: &View, rounds: Range<u32>) -> bool {
        let mut leaders = self
            .leaders
            .iter()
            .take(rounds.end as usize)
            .skip(rounds.start as usize);
        leaders.any(|leader| Some(*leader) == view.membership.me)
    }
}

/// `vote` is the last that our journal has for the slot. A follower keeps of it only a commit that it accepted.
fn begin_scp(view: &View, voting: bool, vote: Option<&Vote>) -> Slot {
    let (config, now_ms) = (scp_config(view, voting), view.now.steady_ms);
    let mut scp = match vote {
        Some(vote) if voting => Slot::restore(config, vote.saved.clone(), now_ms),
        Some(vote) => {
            let mut follower = Slot::new(config, now_ms);
            follower.recall_accepted_commit(&vote.envelope.statement);
            follower
        }
        None => Slot::new(config, now_ms),
    };
    // While a restart is under way, any one survivor blocks us.
    if view.membership.restart.is_some() {
        scp.doubt_blocking_sets();
    }
    scp
}

fn scp_config(view: &View, voting: bool) -> trellis_scp::Config {
    trellis_scp::Config {
        fbas: view.membership.voting_sets.clone(),
        // A node outside the map never runs the slot, so whose view it would take does not matter.
        node: view.membership.me.unwrap_or(NodeId(0)),
        voting,
        timing: view.config.tuning.timing,
    }
}
