//! The slot after the tip, which is the only one that a node ever votes in.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Hash, State};
use trellis_quorum::{NodeId, NodeSet};
use trellis_scp::Slot;

use super::bodies::{Body, Fetch};
use super::leaders;
use crate::lanes::{Holdings, LastCall};
use crate::seat::Seat;
use crate::{Halt, Message, Now, Replica, Tuning};

pub(crate) struct OpenSlot {
    pub sequence: u64,
    pub scp: Slot,
    pub voting: bool,
    pub(super) opened_ms: u64,
    /// When its first leader should propose.
    pub due_ms: u64,
    /// The order that every node draws for this slot.
    pub(super) schedule: Vec<NodeId>,
    /// The same for the next slot, unless this one changes the map. Only a busy lane needs it.
    pub(super) next_schedule: OnceCell<Vec<NodeId>>,
    /// This slot's order, with those who seem unable to lead moved to the back.
    pub leaders: Vec<NodeId>,
    pub(super) leaders_stale: bool,
    /// Whether SCP has yet to hear of `leaders`.
    pub(super) leaders_untold: bool,
    pub(super) bodies: BTreeMap<Hash, Body>,
    pub(super) fetches: BTreeMap<Hash, Fetch>,
    /// Batches that some wanted proposal names and that we lack.
    pub missing: BTreeSet<Hash>,
    /// Our own proposal, which everyone must hear us vote for.
    pub(super) proposed: Option<Hash>,
    pub(super) announced: bool,
    pub(super) hurried: bool,
    pub(super) pinged: bool,
    /// The last proposal that our lane cut a batch for.
    pub last_call: Option<LastCall>,
    pub holdings: Holdings,
    /// How often we have said that we are waiting, and when last.
    pub(super) reminders: u32,
    pub(super) reminded_ms: u64,
    /// The validators that have sent a statement of their own in this slot since the last reminder.
    pub(super) spoke: NodeSet,
}

impl OpenSlot {
    /// It begins as a silent follower.
    pub fn new(state: &State, seat: &Seat, tuning: &Tuning, due_ms: u64, now: Now) -> OpenSlot {
        let sequence = state.tip().sequence + 1;
        let schedule = leaders::schedule(&state.network(), sequence, seat);
        OpenSlot {
            sequence,
            scp: Slot::new(scp_config(seat, tuning, false), now.steady_ms),
            voting: false,
            opened_ms: now.steady_ms,
            due_ms,
            leaders: schedule.clone(),
            schedule,
            next_schedule: OnceCell::new(),
            leaders_stale: true,
            leaders_untold: true,
            bodies: BTreeMap::new(),
            fetches: BTreeMap::new(),
            missing: BTreeSet::new(),
            proposed: None,
            announced: false,
            hurried: false,
            pinged: false,
            last_call: None,
            holdings: Holdings::default(),
            reminders: 0,
            reminded_ms: 0,
            spoke: NodeSet::EMPTY,
        }
    }

    pub fn reconsider_leaders(&mut self) {
        self.leaders_stale = true;
    }

    /// Whether the first leader or the first ballot has failed.
    pub(super) fn is_troubled(&self) -> bool {
        self.reminders > 0
            || self.scp.counter() > 1
            || (self.scp.round() > 1 && self.scp.needs_a_leader())
    }
}

fn scp_config(seat: &Seat, tuning: &Tuning, voting: bool) -> trellis_scp::Config {
    trellis_scp::Config {
        fbas: seat.roster.fbas().clone(),
        // A node outside the map never runs the slot, so whose view it would take does not matter.
        node: seat.me.unwrap_or(NodeId(0)),
        voting,
        timing: tuning.timing,
    }
}

impl Replica {
    /// Takes the open slot as far as it can go. Returns whether that closed a ledger, and so opened another slot.
    pub(crate) fn step_slot(&mut self, now: Now) -> Result<bool, Halt> {
        // Batches that are listed here get past every budget, so each turn lists them afresh.
        self.open.missing.clear();
        // Once seals have proved this slot's ledger we say no more in it, since that proof may have counted on us.
        if !self.can_follow_slots() || self.catch_up.is_replaying() {
            return Ok(false);
        }
        if self.open.voting != self.may_vote() {
            self.restart_scp(now);
        }
        self.update_leaders(now);
        self.count_later_seals();
        loop {
            self.open.scp.advance(now.steady_ms);
            self.supply_body(now)?;
            if !(self.gather_bodies(now)? || self.propose(now)?) {
                break;
            }
        }
        if let Some(deadline) = self.open.scp.next_deadline() {
            self.wake_at(deadline);
        }
        self.tell_holdings();
        let decided = self.decided_body();
        // A seal says all that EXTERNALIZE would, so a node that can close at once saves a signature, a sync and a
        // round of messages. Its journal must already hold its acceptance of the commit.
        if decided.is_none() || self.memory.accepted_commit(self.open.sequence).is_none() {
            self.speak();
        }
        let Some(decided) = decided else {
            return Ok(false);
        };
        self.close(now, decided)?;
        Ok(true)
    }

    /// Begins SCP anew for the open slot, from our journal if we vote, and tells it all that we have heard.
    pub(super) fn restart_scp(&mut self, now: Now) {
        let (voting, sequence) = (self.may_vote(), self.open.sequence);
        let config = scp_config(&self.seat, &self.config.tuning, voting);
        self.open.scp = match self.memory.vote_in(sequence).filter(|_| voting) {
            Some(vote) => Slot::restore(config, vote.saved.clone(), now.steady_ms),
            None => Slot::new(config, now.steady_ms),
        };
        (self.open.voting, self.open.leaders_untold) = (voting, true);
        for envelope in self
            .memory
            .journal()
            .heard
            .values()
            .filter(|envelope| envelope.slot == sequence)
        {
            if let Some(node) = self.seat.roster.validator(&envelope.node) {
                self.open.scp.receive(node, &envelope.statement).ok();
            }
        }
        for (header, seal) in self.seals.on(sequence) {
            self.open.count_seal(&self.seat, header, &seal);
        }
        for (hash, _) in self.open.bodies.iter().filter(|(_, body)| body.is_valid()) {
            self.open.scp.validated(trellis_scp::Value(hash.0));
        }
        if let Some(vote) = self.memory.vote_in(sequence).filter(|_| voting) {
            // We may have stopped between syncing this and sending it.
            self.broadcast(Message::Statement(vote.envelope.clone()));
        }
    }
}
