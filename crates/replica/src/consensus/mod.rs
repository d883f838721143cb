//! One slot after another: who leads, what is proposed, what we say, and when it is decided.
//!
//! A slot that goes well runs like this. At its due time the leader sends everyone a proposal. Each node finds that it
//! already holds the batches, syncs them, and votes. SCP externalizes the proposal's hash, and this component returns
//! the [`Decided`] body to the router, which has the chain apply it.
//!
//! All that belongs to one slot is in [`OpenSlot`]. Of the mempool, consensus sees only the pool of batches, read-only.

mod bodies;
mod closing;
mod fetching;
mod holdings;
mod leaders;
mod limits;
mod open_slot;
mod pacing;
mod proposing;
mod reminders;
mod reputation;
mod statements;

use std::collections::BTreeMap;

use trellis_ledger::{Hash, Proposal, PublicKey};
use trellis_scp::Paths;

use self::open_slot::OpenSlot;
use self::reputation::LeaderReputation;
use crate::context::{Context, View};
use crate::pool::Pool;
use crate::progress::{NextProposal, SlotProgress};
use crate::seal_book::SealBook;
use crate::vote_journal::VoteJournal;
use crate::{JournalEntry, Message, SlotStatus};

pub(crate) use closing::Decided;

pub(crate) struct Consensus {
    open: OpenSlot,
    journal: VoteJournal,
    /// Each proposer's latest proposal for a slot that is not open here yet.
    early_proposals: BTreeMap<PublicKey, Proposal>,
    reputation: LeaderReputation,
    /// Whether we voted throughout the last slot, and so have followed the lanes for long enough to propose.
    can_lead: bool,
    /// What was said in the slots up to this one went by while we were too far behind to keep it.
    missed_up_to: u64,
    /// The furthest slot of any statement that was relayed to us, true or not.
    highest_relayed_slot: u64,
    /// The rare branches that SCP took in the slots before the open one.
    paths: Paths,
}

impl Consensus {
    /// `proposals` are those that the log holds for the slot after the tip.
    pub fn new(view: &View, journal: VoteJournal, proposals: Vec<Proposal>) -> Consensus {
        let mut open = OpenSlot::new(view, view.now.steady_ms);
        for proposal in proposals {
            open.admit_proposal(view, proposal);
        }
        Consensus {
            open,
            journal,
            early_proposals: BTreeMap::new(),
            reputation: LeaderReputation::default(),
            can_lead: false,
            missed_up_to: 0,
            highest_relayed_slot: 0,
            paths: Paths::default(),
        }
    }

    /// The open slot's number, which is the sequence of the ledger that it will make.
    pub fn sequence(&self) -> u64 {
        self.open.sequence
    }

    /// The value that SCP has externalized in the open slot.
    pub fn externalized(&self) -> Option<Hash> {
        self.open.scp.externalized().map(|value| Hash(value.0))
    }

    /// `decided` is the value that the open slot may be closed on, if there is one.
    pub fn progress(&self, decided: Option<Hash>) -> SlotProgress {
        SlotProgress {
            due_ms: self.open.due_ms,
            is_decided: decided.is_some_and(|value| self.open.valid_body(&value).is_some()),
        }
    }

    pub fn next_proposal(&self) -> NextProposal {
        let leaders = &self.open.leaders;
        NextProposal {
            due_ms: self.open.due_ms,
            first_leader: leaders[0],
            second_leader: *leaders.get(1).unwrap_or(&leaders[0]),
            has_arrived: self.open.has_valid_body(),
        }
    }

    pub fn journal(&self) -> &VoteJournal {
        &self.journal
    }

    /// Records what recovery has found out about the journal, if anything.
    pub fn record(&mut self, entries: impl IntoIterator<Item = JournalEntry>) {
        for entry in entries {
            self.journal.record(entry);
        }
    }

    /// The journal entries that must be synced before this turn's effects leave.
    pub fn take_unwritten(&mut self) -> Vec<JournalEntry> {
        self.journal.take_unwritten()
    }

    /// Whether we could vote in the open slot, once recovery has heard a quorum.
    pub fn may_vote(&self, view: &View) -> bool {
        view.membership.is_validator()
            && self.journal.is_complete_for(self.open.sequence)
            && view.can_follow_slots()
    }

    pub fn is_voting(&self) -> bool {
        self.open.voting
    }

    pub fn can_lead(&self) -> bool {
        self.can_lead
    }

    /// Until we have voted through a whole slot again.
    pub fn stop_leading(&mut self) {
        self.can_lead = false;
    }

    /// Begins SCP anew for the open slot, from our journal if we vote, and tells it all that we have heard.
    pub fn restart_scp(&mut self, cx: &mut Context, voting: bool, seals: &SealBook) {
        let vote = self.journal.vote_in(self.open.sequence).filter(|_| voting);
        self.open
            .restart_scp(cx, voting, vote, self.journal.heard().values(), seals);
        if let Some(vote) = vote {
            // We may have stopped between syncing this and sending it.
            cx.broadcast(Message::Statement(vote.envelope.clone()));
        }
    }

    pub fn advance_scp(&mut self, view: &View) {
        self.open.scp.advance(view.now.steady_ms);
    }

    /// Says what we have to say once the open slot can go no further, and returns the body of the `decided` value
    /// if it can be applied.
    pub fn finish_step(
        &mut self,
        cx: &mut Context,
        pool: &Pool,
        decided: Option<Hash>,
    ) -> Option<Decided> {
        if let Some(deadline) = self.open.scp.next_deadline() {
            cx.wake_at(deadline);
        }
        self.open.tell_holdings(cx, pool);
        let decided = decided.and_then(|value| self.open.ready_to_apply(cx, pool, &value));
        // A seal says all that EXTERNALIZE would, so a node that can close at once saves a signature, a sync and a
        // round of messages. Its journal must already hold its acceptance of the commit.
        if decided.is_none() || self.journal.accepted_commit(self.open.sequence).is_none() {
            self.send_statement(cx);
        }
        decided
    }

    pub fn paths(&self) -> Paths {
        self.paths | self.open.scp.paths()
    }

    pub fn slot_status(&self, view: &View) -> SlotStatus {
        let (open, roster) = (&self.open, view.roster());
        SlotStatus {
            phase: open.scp.phase().to_string(),
            round: open.scp.round(),
            ballot_counter: open.scp.counter(),
            leader: open
                .leaders
                .first()
                .map(|leader| roster.node(*leader).name.clone()),
            open_ms: view.now.steady_ms.saturating_sub(open.due_ms),
            waiting_for: roster.names(&open.scp.waiting_for()),
            override_amnesia_from: None,
        }
    }

    /// The leaders that we pass over, and why.
    pub fn passed_over(&self) -> impl Iterator<Item = (&PublicKey, &'static str)> {
        self.reputation.penalized(self.open.sequence)
    }
}
