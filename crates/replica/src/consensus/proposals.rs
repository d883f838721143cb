//! The values that have been proposed in the open slots, and our own turn to propose.

use trellis_ledger::{Hash, PublicKey, Value};

use super::Consensus;
use super::limits::LEADERS_TOLD;
use super::open_slot::OpenSlot;
use super::pacing::{SlotStage, Start};
use crate::bodies::{BodyEvent, FailedRound, ProposalRequest, Want};
use crate::chain::LAST_WINDOWS;
use crate::context::{Context, View};

pub(super) struct Proposed {
    pub value: Value,
    pub arrived_ms: u64,
    pub start: Start,
    /// Whether its body is here.
    is_available: bool,
    /// Whether we have also accepted its close time, and so have told SCP that it is valid.
    pub is_valid: bool,
}

impl OpenSlot {
    /// When the first leader proposed, if we know that it has.
    pub(super) fn first_leaders_start(&self, view: &View) -> Option<Start> {
        let own = self.proposals_by(view.key_of(self.leaders[0]));
        own.min_by_key(|it| it.arrived_ms).map(|it| it.start)
    }

    pub(super) fn proposals_by(&self, proposer: PublicKey) -> impl Iterator<Item = &Proposed> {
        self.proposals
            .values()
            .filter(move |it| it.value.proposer == proposer)
    }

    pub(super) fn has_valid_body(&self) -> bool {
        self.proposals.values().any(|it| it.is_valid)
    }

    pub(super) fn valid_proposal(&self, value: &Hash) -> Option<&Proposed> {
        self.proposals.get(value).filter(|it| it.is_valid)
    }
}

impl Consensus {
    pub fn on_body_event(&mut self, view: &View, event: BodyEvent) {
        match event {
            BodyEvent::Proposed { value, arrived_ms } => {
                self.pacer.want(view, value.sequence);
                if let Some(open) = self.find_mut(value.sequence) {
                    open.proposals.entry(value.hash()).or_insert(Proposed {
                        start: Start::of(view, &value),
                        value,
                        arrived_ms,
                        is_available: false,
                        is_valid: false,
                    });
                }
            }
            BodyEvent::Available { slot, hash } => {
                if let Some(it) = self
                    .find_mut(slot)
                    .and_then(|it| it.proposals.get_mut(&hash))
                {
                    it.is_available = true;
                }
            }
        }
    }

    /// The bodies that SCP is waiting for in `slot`.
    pub fn wants(&self, view: &View, slot: u64) -> Vec<Want> {
        let open = self.slot(slot);
        let is_available =
            |value: &Hash| open.proposals.get(value).is_some_and(|it| it.is_available);
        let wanted = open.scp.wanted().into_iter().map(|value| Hash(value.0));
        let want = |value: Hash| Want {
            slot,
            value,
            holders: (self.heard.statements(slot))
                .filter(|envelope| envelope.statement.values().any(|named| named.0 == value.0))
                .filter_map(|envelope| view.roster().id(&envelope.node))
                .collect(),
            // Those who are this far ahead have the body in their history alone, and are not about to send it.
            is_past: self.reminders.has_missed(slot) || view.is_behind_by(LAST_WINDOWS),
        };
        wanted
            .filter(|value| !is_available(value))
            .map(want)
            .collect()
    }

    /// Tells SCP of each value that it is waiting for, whose body is here and whose close time has come. Returns
    /// whether there was any.
    pub fn accept_timely_values(&mut self, cx: &mut Context, slot: u64) -> bool {
        let (open, mut any) = (self.slot_mut(slot), false);
        for value in open.scp.wanted() {
            let proposed = open.proposals.get_mut(&Hash(value.0));
            let Some(proposed) = proposed.filter(|it| it.is_available && !it.is_valid) else {
                continue;
            };
            let latest_ms = cx.chain.clock().latest_acceptable_ms(cx.now);
            let too_early_ms = proposed.value.close_time_ms.saturating_sub(latest_ms);
            // If a quorum's clocks have passed it, it may be the only value that the slot can still decide.
            if open.scp.is_backed_by_quorum(value)
                || open.scp.is_stuck_on(value)
                || cx.is_due(cx.now.steady_ms.saturating_add(too_early_ms))
            {
                (proposed.is_valid, any) = (true, true);
                open.scp.validated(value);
            }
        }
        any
    }

    /// What to propose in `slot`, if it is time. [`Consensus::on_own_proposal`] must follow.
    pub fn proposal_request(&mut self, view: &View, slot: u64) -> Option<ProposalRequest> {
        self.withdraw_untimely_proposal(view, slot);
        let (open, round) = (self.slot(slot), self.slot(slot).scp.round());
        // SCP would also let us lead if we once took those ahead of us for absent, and they have since turned up.
        let is_time = (round != 1 || open.stage == SlotStage::Begun)
            && open.proposed.is_none()
            && open.is_leader_in(view, 0..round)
            && open.scp.wants_proposal();
        is_time.then(|| ProposalRequest {
            slot,
            close_time_ms: view.chain.clock().now_ms(view.now),
            interval_ms: self.pacer.next_advice_ms(view, open.advice_ms) as u32,
            earlier: (open.proposals_by(view.key))
                .filter(|it| view.is_timely(&it.value))
                .map(|it| it.value.hash())
                .collect(),
        })
    }

    /// If our clock has been put back since we proposed, nobody can vote for that proposal. Were it so for every
    /// leader, the slot could not end without new ones.
    fn withdraw_untimely_proposal(&mut self, view: &View, slot: u64) {
        let open = self.slot_mut(slot);
        let own = open.proposed.and_then(|value| open.proposals.get(&value));
        if own.is_some_and(|it| !view.is_timely(&it.value)) {
            (open.proposed, open.announced) = (None, false);
            open.scp.withdraw_proposal();
        }
    }

    pub fn on_own_proposal(&mut self, slot: u64, value: Hash) {
        let open = self.slot_mut(slot);
        open.proposed = Some(value);
        if let Some(own) = open.proposals.get_mut(&value).filter(|it| it.is_available) {
            own.is_valid = true;
            open.scp.validated(trellis_scp::Value(value.0));
            open.scp.propose(trellis_scp::Value(value.0));
        }
    }

    /// Reports once each round of `slot` that has left us with no ballot.
    pub fn take_failed_round(&mut self, view: &View, slot: u64) -> Option<FailedRound> {
        let open = self.slot_mut(slot);
        let round = open.scp.round();
        let has_failed = round > open.reported_round.max(1)
            && round < view.config.tuning.timing.led_rounds
            && open.voting
            && open.scp.needs_a_leader();
        has_failed.then(|| {
            open.reported_round = round;
            let coming = open.leaders.iter().copied().skip(round as usize);
            FailedRound {
                slot,
                next_leaders: coming.take(LEADERS_TOLD).collect(),
            }
        })
    }
}
