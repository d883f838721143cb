//! The slots after the tip: who leads, what is proposed, what we say, and when it is decided.
//!
//! A slot that goes well runs like this. At its due time the leader sends everyone a proposal. Each node finds that it
//! already holds the batches, syncs them, and votes. SCP externalizes the proposal's hash, and the router
//! has the chain apply its body.
//!
//! Up to a *window* of slots is open at once. Each is an instance of SCP of its own, and they may be decided in any
//! order, but they are applied in sequence.
//!
//! All that belongs to one slot is in [`OpenSlot`]. Of bodies, consensus knows only what [`crate::common::bodies`] carries.

mod advice;
mod answering;
mod asking_for_others;
mod attestations;
mod audience;
mod behind;
mod closing;
mod congestion;
mod early_seals;
mod exchange;
mod heard;
mod host;
mod laggards;
mod leaders;
mod limits;
mod open_slot;
mod pacing;
mod partners;
mod placement;
mod pledges;
mod proposals;
mod reputation;
mod restarts;
mod silence;
mod statements;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use trellis_ledger::Hash;
use trellis_quorum::NodeSet;
use trellis_scp::{Paths, Phase};

use self::advice::Advisers;
use self::asking_for_others::AskingForOthers;
use self::audience::FarAudience;
use self::behind::Behind;
use self::congestion::Congestion;
use self::exchange::Exchange;
use self::heard::{Forgers, Heard};
use self::limits::ACKNOWLEDGING_MS;
use self::open_slot::OpenSlot;
use self::pacing::Pacer;
use self::placement::Placement;
use self::pledges::Pledges;
use self::reputation::Reputation;
pub(crate) use self::restarts::withdrawn_restart;
use crate::common::bodies::Turn;
use crate::common::progress::{Forecast, Pace, SlotProgress};
use crate::common::stranded;
use crate::context::{Context, PING_ALL_MS, View};
use crate::durable::vote_journal::VoteJournal;
use crate::{JournalEntry, SlotStatus};

pub(crate) struct Consensus {
    /// In sequence, from the slot after the tip. There is always that one.
    slots: VecDeque<OpenSlot>,
    journal: VoteJournal,
    heard: Heard,
    forgers: Forgers,
    pledges: Pledges,
    pacer: Pacer,
    congestion: Congestion,
    advisers: Advisers,
    reputation: Reputation,
    placement: Placement,
    behind: Behind,
    exchange: Exchange,
    asking_for_others: AskingForOthers,
    /// A whole slot has been decided since this time, so every voter that is well has been heard since.
    heard_since_ms: u64,
    /// When we last closed a slot that had lacked a quorum.
    outage_ended_ms: u64,
    far_audience: FarAudience,
    /// Those whose turns in the open slots have gone to the survivors of a restart.
    missing_leaders: NodeSet,
    /// A tip, and the likely first leaders of the slots that open next. They are drawn once for each tip.
    expected_turns: (Option<u64>, Vec<Turn>),
    /// The rare branches that SCP took in the slots that are over.
    paths: Paths,
}

impl Consensus {
    pub fn new(view: &View, journal: VoteJournal) -> Consensus {
        let mut heard = Heard::default();
        for envelope in journal.heard().values() {
            heard.keep(view, envelope.clone());
        }
        let (advisers, congestion) = (Advisers::load(view), Congestion::new());
        let advised_ms = congestion.interval_ms(view, advisers.interval_ms(view));
        let mut consensus = Consensus {
            slots: VecDeque::new(),
            journal,
            heard,
            forgers: Forgers::default(),
            pledges: Pledges::default(),
            pacer: Pacer::new(advised_ms),
            congestion,
            advisers,
            reputation: Reputation::default(),
            placement: Placement::default(),
            behind: Behind::default(),
            exchange: Exchange::new(view),
            asking_for_others: AskingForOthers::default(),
            heard_since_ms: 0,
            outage_ended_ms: 0,
            far_audience: FarAudience::default(),
            missing_leaders: NodeSet::EMPTY,
            expected_turns: (None, Vec::new()),
            paths: Paths::default(),
        };
        consensus.fill_window(view);
        // What the journal holds is no news when it comes again, and may be what lets us sign at all.
        for open in &mut consensus.slots {
            consensus.heard.show(view, open.sequence, &mut open.scp);
        }
        consensus.hear_logged_votes(view);
        consensus.hear_kept_acceptances(view);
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

    pub fn has_begun(&self, view: &View, slot: u64) -> bool {
        self.find(slot).is_some_and(|open| open.has_begun(view))
    }

    /// The value that SCP has externalized in the slot after the tip.
    pub fn externalized(&self) -> Option<Hash> {
        self.first().scp.externalized().map(|value| Hash(value.0))
    }

    /// `decided` is the value that the slot after the tip may be closed on, if there is one.
    pub fn progress(&self, decided: Option<Hash>) -> SlotProgress {
        SlotProgress {
            due_ms: self.first().schedule.due_ms,
            is_closed_elsewhere: false,
            lacks_only_body: (self.externalized())
                .is_some_and(|it| self.first().available(&it).is_none()),
            is_decided: decided.is_some_and(|value| self.first().available(&value).is_some()),
        }
    }

    /// Settles when each slot begins. `wants_ledgers` is whether we have a use for them, and `has_batches` is whether batches
    /// wait that every node should have.
    pub fn plan(&mut self, cx: &mut Context, has_batches: bool, wants_ledgers: bool) {
        // A fence is passed, and a change of map reached, only by closing ledgers.
        let wants_ledgers = wants_ledgers
            || cx.tip() <= self.journal.fence() && self.journal.fence() > 0
            || cx.state.governance().changes_at().is_some();
        self.pacer
            .plan(cx, &mut self.slots, has_batches, wants_ledgers);
    }

    /// A peer has shown that it is in `slot`, or past it.
    pub fn on_activity(&mut self, view: &View, slot: u64) {
        self.pacer.want(view, slot);
    }

    pub fn on_queueing(&mut self, view: &View, extra_wait_ms: u64) {
        self.congestion.on_queueing(view, extra_wait_ms);
    }

    pub fn measure_slice(&mut self, view: &View) {
        self.congestion.measure_slice(view);
    }

    pub fn lateness_us(&self) -> u64 {
        self.congestion.lateness_us()
    }

    pub fn on_tick(&mut self, late: Duration) {
        self.congestion.on_tick(late);
    }

    pub fn on_busy_percent(&mut self, percent: u64) {
        self.congestion.on_busy_percent(percent);
    }

    /// Whether the next slot to begin waits for something to do.
    pub fn is_resting(&self) -> bool {
        let mut schedules = self.slots.iter().map(|open| &open.schedule);
        let next = schedules.find(|it| it.released_ms.is_none());
        next.is_some_and(|it| it.is_resting)
    }

    /// The time from one slot to the next while the network is busy.
    pub fn interval_ms(&self) -> u64 {
        self.pacer.interval_ms()
    }

    pub fn pace(&self) -> Pace {
        Pace {
            latency_ms: self.congestion.latency_ms(),
            interval_ms: self.interval_ms(),
            round_trip_ms: self.congestion.round_trip_ms(),
            links_full_ms: self.congestion.links_full_ms(),
        }
    }

    /// Whether no slot is under way either.
    pub fn is_idle(&self) -> bool {
        self.first().schedule.is_resting
    }

    /// How long a batch takes to reach the voters and be checked, and their word to reach a leader.
    pub fn acknowledging_ms(&self) -> u64 {
        self.congestion.round_trip_ms() + ACKNOWLEDGING_MS
    }

    /// How long what is not urgent may wait for our next statement. Unless the network rests, one comes in every interval.
    pub fn piggyback_ms(&self) -> u64 {
        if self.is_resting() {
            0
        } else {
            self.interval_ms()
        }
    }

    pub fn forecast(&self, view: &View) -> Forecast {
        let awaited = self
            .slots
            .iter()
            .filter(|open| !open.schedule.is_resting && !open.has_valid_body());
        // The leader takes a batch in one turn, and has the result of its checks in the next.
        let checking_ms = (2 * self.interval_ms())
            .checked_div(view.config.tuning.ticks_per_slot)
            .unwrap_or(0);
        let leave_ms = |open: &OpenSlot| {
            let way_ms = view.peers.one_way_ms(&view.key_of(open.leader())) + checking_ms;
            open.schedule.due_ms.saturating_sub(way_ms)
        };
        Forecast {
            leave_ms: awaited.map(leave_ms).collect(),
            interval_ms: self.interval_ms(),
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
            && !self.awaits_replay(view, slot)
    }

    /// Whether our log holds the ledger of this slot, and it may yet be replayed. A failed read stops that replay, and us.
    pub fn awaits_replay(&self, view: &View, slot: u64) -> bool {
        self.slot(slot).is_in_log
            && (slot > view.tip() + 1 || stranded::next(view, &self.journal) != Ok(None))
    }

    pub fn is_voting(&self, slot: u64) -> bool {
        self.slot(slot).may_sign
    }

    /// Those of `voters` that seem to be down, frozen, cut off from us or far behind.
    fn absent(&self, view: &View, voters: NodeSet) -> NodeSet {
        let level = view.tip().saturating_sub(view.windows(2));
        let is_absent = |node: &_| {
            let key = &view.key_of(*node);
            let is_well = view.peers.has_reached(key, level)
                && view.peers.was_heard_since(key, self.heard_since_ms);
            // A partner also brings the last words of a node that has died.
            let newest = self.journal.heard().get(key);
            let is_relayed = self.exchange.is_relayed(view, key)
                && newest
                    .is_some_and(|it| it.frontier().saturating_add(view.window()) > view.tip());
            !is_well && !is_relayed
        };
        let others = voters - view.membership.only_me();
        others.iter().filter(is_absent).collect()
    }

    /// A node that is no voter is not sent the votes of a slot that is stuck, so it can tell only which voters are absent.
    fn waiting_for(&self, view: &View) -> NodeSet {
        let voters = view.membership.federation.voters();
        let heard = (view.peers).heard_since(view.now.steady_ms.saturating_sub(2 * PING_ALL_MS));
        let absent = voters - (view.present() & heard);
        let scp = &self.first().scp;
        let has_accepted = matches!(scp.phase(), Phase::Confirm | Phase::Externalize);
        match view.membership.is_voter() || has_accepted || absent.is_empty() {
            true => scp.waiting_for(),
            false => absent,
        }
    }

    pub fn paths(&self) -> Paths {
        self.slots
            .iter()
            .fold(self.paths, |paths, open| paths | open.scp.paths())
    }

    pub fn slot_status(&self, view: &View) -> SlotStatus {
        let (open, roster) = (self.first(), view.roster());
        SlotStatus {
            phase: format!("{:?}", open.scp.phase()).to_lowercase(),
            round: open.scp.requested(),
            leader: Some(roster.node(open.leader()).name.clone()),
            open_ms: view.now.steady_ms.saturating_sub(open.schedule.due_ms),
            waiting_for: roster.names(&self.waiting_for(view)),
            left_behind_by: view.roster().names(&view.beyond_our_window()),
            override_amnesia_from: None,
            cannot_prove: None,
        }
    }
}
