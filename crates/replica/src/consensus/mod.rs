//! The slots after the tip: who leads, what is proposed, what we say, and when it is decided.
//!
//! A slot that goes well runs like this. At its due time the leader sends everyone a proposal. Each node finds that it
//! already holds the batches, syncs them, and votes. SCP externalizes the proposal's hash, and the router
//! has the chain apply its body.
//!
//! Up to a *window* of slots is open at once. Each is an instance of SCP of its own, and they may be decided in any
//! order, but they are applied in sequence.
//!
//! All that belongs to one slot is in [`OpenSlot`]. Of bodies, consensus knows only what [`crate::bodies`] carries.

mod closing;
mod heard;
mod leaders;
mod limits;
mod open_slot;
mod pacing;
mod placement;
mod proposals;
mod reminders;
mod reputation;
mod statements;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use trellis_ledger::{Hash, PublicKey};
use trellis_scp::Paths;

use self::heard::Heard;
use self::open_slot::OpenSlot;
use self::pacing::{Pacer, SlotStage};
use self::placement::Placement;
use self::reminders::Reminders;
use self::reputation::LeaderReputation;
use crate::context::{Context, View};
use crate::progress::{ComingProposal, Forecast, SlotProgress};
use crate::seal_book::SealBook;
use crate::vote_journal::VoteJournal;
use crate::{JournalEntry, Message, SlotStatus};

pub(crate) struct Consensus {
    /// In sequence, from the slot after the tip. There is always that one.
    slots: VecDeque<OpenSlot>,
    journal: VoteJournal,
    heard: Heard,
    pacer: Pacer,
    placement: Placement,
    reminders: Reminders,
    reputation: LeaderReputation,
    /// Whether something has happened that may change the order of leaders.
    are_leaders_stale: bool,
    /// The first slot that we will lead, once we have voted throughout one, and so have followed the lanes for long enough.
    leads_from: Option<u64>,
    /// The rare branches that SCP took in the slots that are over.
    paths: Paths,
}

impl Consensus {
    pub fn new(view: &View, journal: VoteJournal) -> Consensus {
        let mut heard = Heard::default();
        for envelope in journal.heard().values() {
            heard.keep_statement(view, envelope.clone());
        }
        let mut consensus = Consensus {
            slots: VecDeque::new(),
            journal,
            heard,
            pacer: Pacer::new(view),
            placement: Placement::default(),
            reminders: Reminders::default(),
            reputation: LeaderReputation::new(view.window()),
            are_leaders_stale: true,
            leads_from: None,
            paths: Paths::default(),
        };
        consensus.fill_window(view);
        consensus
    }

    /// The open slots' numbers, which are the sequences of the ledgers that they will make.
    pub fn open_slots(&self) -> Range<u64> {
        self.first().sequence..self.first().sequence + self.slots.len() as u64
    }

    /// The slot after the tip.
    fn first(&self) -> &OpenSlot {
        &self.slots[0]
    }

    /// Where `slot` is among the open ones, which it must be.
    fn index(&self, slot: u64) -> usize {
        (slot - self.first().sequence) as usize
    }

    fn slot(&self, slot: u64) -> &OpenSlot {
        &self.slots[self.index(slot)]
    }

    fn slot_mut(&mut self, slot: u64) -> &mut OpenSlot {
        let index = self.index(slot);
        &mut self.slots[index]
    }

    fn find(&self, slot: u64) -> Option<&OpenSlot> {
        self.open_slots().contains(&slot).then(|| self.slot(slot))
    }

    fn find_mut(&mut self, slot: u64) -> Option<&mut OpenSlot> {
        self.open_slots()
            .contains(&slot)
            .then(|| self.slot_mut(slot))
    }

    pub fn scp_of(&self, slot: u64) -> Option<&trellis_scp::Slot> {
        self.find(slot).map(|open| &open.scp)
    }

    /// The value that SCP has externalized in the slot after the tip.
    pub fn externalized(&self) -> Option<Hash> {
        self.first().scp.externalized().map(|value| Hash(value.0))
    }

    /// `decided` is the value that the slot after the tip may be closed on, if there is one.
    pub fn progress(&self, decided: Option<Hash>) -> SlotProgress {
        SlotProgress {
            due_ms: self.first().due_ms,
            is_decided: decided.is_some_and(|value| self.first().valid_proposal(&value).is_some()),
        }
    }

    /// Settles who leads each slot, and when. `wants_ledgers` is whether other components have a use for them.
    pub fn plan(&mut self, cx: &mut Context, wants_ledgers: bool) {
        self.order_leaders(cx);
        // A fence is passed, and a change of map reached, only by closing ledgers.
        let wants_ledgers = wants_ledgers
            || cx.tip() <= self.journal.fence() && self.journal.fence() > 0
            || cx.state.governance().changes_at().is_some();
        self.pacer.plan(cx, &mut self.slots, wants_ledgers);
        self.tell_scp_of_leaders(cx);
    }

    /// A peer has shown that it is in `slot`, or past it.
    pub fn on_activity(&mut self, view: &View, slot: u64) {
        self.pacer.want(view, slot);
    }

    pub fn on_tick(&mut self, late: Duration) {
        self.pacer.on_tick(late);
    }

    /// Whether the next slot to begin waits for something to do.
    pub fn is_resting(&self) -> bool {
        self.slots
            .iter()
            .find(|open| open.stage != SlotStage::Begun)
            .is_some_and(|open| open.stage == SlotStage::Resting)
    }

    /// The time from one slot to the next while the network is busy.
    pub fn interval_ms(&self, view: &View) -> u64 {
        self.pacer.interval_ms(view, self.first().advice_ms)
    }

    /// How long what is not urgent may wait for our next statement. While slots overlap, one comes in every interval.
    pub fn piggyback_ms(&self, view: &View) -> u64 {
        if view.window() == 1 || self.is_resting() {
            0
        } else {
            self.interval_ms(view)
        }
    }

    pub fn forecast(&self, view: &View) -> Forecast {
        let awaited = self
            .slots
            .iter()
            .filter(|open| open.stage != SlotStage::Resting && !open.has_valid_body());
        let mut proposals: Vec<_> = awaited
            .map(|open| ComingProposal {
                due_ms: open.due_ms,
                leader: open.leaders[0],
            })
            .collect();
        // With no later slot to take them, batches that miss the first leader can still reach one that takes over.
        if let (1, [coming], Some(leader)) =
            (view.window(), &proposals[..], self.first().leaders.get(1))
        {
            let due_ms = coming.due_ms + view.config.tuning.timing.first_round_ms;
            proposals.push(ComingProposal {
                due_ms,
                leader: *leader,
            });
        }
        Forecast {
            proposals,
            interval_ms: self.interval_ms(view),
            is_resting: self.is_resting(),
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

    /// Whether we could vote in `slot`, once recovery has heard a quorum. After amnesia the whole window waits for the
    /// fence, so that a node that votes again can help in every slot.
    pub fn may_vote(&self, view: &View, slot: u64) -> bool {
        view.membership.is_validator()
            && view.tip() >= self.journal.fence()
            && self.journal.is_complete_for(slot)
            && view.can_follow_slots()
    }

    pub fn is_voting(&self, slot: u64) -> bool {
        self.slot(slot).voting
    }

    pub fn leads_from(&self) -> Option<u64> {
        self.leads_from
    }

    /// Until we have voted through a whole slot again.
    pub fn stop_leading(&mut self) {
        self.leads_from = None;
    }

    /// Begins SCP anew for `slot`, from our journal if we vote, and tells it all that we have heard.
    pub fn restart_scp(&mut self, cx: &mut Context, slot: u64, voting: bool, seals: &SealBook) {
        let is_overridden = voting && cx.overridden_slots().contains(&slot);
        if is_overridden {
            self.journal.resume_forgotten(slot);
        }
        let (index, vote) = (self.index(slot), self.journal.vote_in(slot));
        let heard = self.heard.statements(slot);
        self.slots[index].restart_scp(cx, voting, vote, heard, seals);
        if is_overridden {
            self.slots[index].scp.allow_for_forgotten_votes();
        }
        if let Some(vote) = vote.filter(|_| voting) {
            // We may have stopped between syncing this and sending it.
            cx.broadcast(Message::Statement(vote.envelope.clone()));
            self.pacer.want(cx, slot);
        }
    }

    pub fn advance_scp(&mut self, view: &View, slot: u64) {
        let timeouts = self.pacer.timeouts(view, self.slot(slot));
        let scp = &mut self.slot_mut(slot).scp;
        scp.set_timeouts(timeouts);
        scp.advance(view.now.steady_ms);
    }

    /// Says what we have to say once `slot` can go no further. `is_closing` is whether its ledger is about to be applied.
    pub fn finish_step(&mut self, cx: &mut Context, slot: u64, is_closing: bool) {
        if let Some(deadline) = self.slot(slot).scp.next_deadline() {
            cx.wake_at(deadline);
        }
        // A seal says all that EXTERNALIZE would, so a node that can close soon saves a signature, a sync and a round of
        // messages. Its journal must already hold its acceptance of the commit.
        let may_close_soon = is_closing || self.has_just_externalized(cx, slot);
        if !may_close_soon || self.journal.accepted_commit(slot).is_none() {
            self.send_statement(cx, slot);
        }
    }

    fn has_just_externalized(&mut self, cx: &mut Context, slot: u64) -> bool {
        if self.slot(slot).scp.externalized().is_none() {
            return false;
        }
        let until_ms = cx.now.steady_ms + self.piggyback_ms(cx);
        !cx.is_due(
            *self
                .slot_mut(slot)
                .externalize_due_ms
                .get_or_insert(until_ms),
        )
    }

    pub fn paths(&self) -> Paths {
        self.slots
            .iter()
            .fold(self.paths, |paths, open| paths | open.scp.paths())
    }

    pub fn slot_status(&self, view: &View) -> SlotStatus {
        let (open, roster) = (self.first(), view.roster());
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
        self.reputation.penalized(self.open_slots().end - 1)
    }
}
