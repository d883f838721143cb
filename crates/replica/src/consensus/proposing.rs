//! Our turn to propose.

use trellis_ledger::{Hash, Proposal};

use super::Consensus;
use super::pacing::SlotStage;
use crate::context::{Context, View};
use crate::pool::Pool;
use crate::{Message, Outline};

impl Consensus {
    /// If our clock has been put back since we proposed, nobody can vote for that proposal. Were it so for every
    /// leader, the slot could not end without new ones.
    pub fn withdraw_untimely_proposal(&mut self, view: &View, slot: u64) {
        let open = self.slot_mut(slot);
        let own = open.proposed.and_then(|value| open.bodies.get(&value));
        if own.is_some_and(|body| !view.is_timely(&body.proposal.value)) {
            (open.proposed, open.announced) = (None, false);
            open.scp.withdraw_proposal();
        }
    }

    pub fn is_time_to_propose(&self, view: &View, slot: u64) -> bool {
        let (open, round) = (self.slot(slot), self.slot(slot).scp.round());
        // SCP would also let us lead if we once took those ahead of us for absent, and they have since turned up.
        (round != 1 || open.stage == SlotStage::Begun)
            && open.proposed.is_none()
            && open.is_leader_in(view, 0..round)
            && open.scp.wants_proposal()
    }

    /// What we proposed in this slot before a restart. A second proposal would get our firm passed over. But one whose
    /// batches did not all reach our disk never left us, and nobody could supply them.
    pub fn earlier_proposal(&self, view: &View, slot: u64, pool: &Pool) -> Option<Proposal> {
        let is_whole = |earlier: &&Proposal| {
            earlier.value.slot() == view.state.slot(slot)
                && pool
                    .look_up(view.state, &earlier.manifest)
                    .missing
                    .is_empty()
        };
        self.slot(slot)
            .proposals_by(view.key)
            .filter(|earlier| view.is_timely(&earlier.value))
            .find(is_whole)
            .cloned()
    }

    /// The pool's batches must have been authenticated.
    pub fn sign_proposal(&self, cx: &mut Context, slot: u64, pool: &Pool) -> Proposal {
        let open = self.slot(slot);
        let (stops, tie_break) = (open.first_scarce_batches(cx, pool), cx.rng.next_u64());
        let manifest = pool.choose(cx.state, cx.charter(), slot, &stops, tie_break);
        let advice_ms = self.pacer.next_advice_ms(cx, open.advice_ms) as u32;
        Proposal::sign_with_interval(
            &cx.config.key,
            cx.state.slot(slot),
            cx.chain.clock().now_ms(cx.now),
            advice_ms,
            manifest,
        )
    }

    /// Returns its value, which must be validated like any other before [`Consensus::announce_own_proposal`].
    pub fn adopt_own_proposal(&mut self, view: &View, proposal: Proposal) -> Hash {
        let (open, value) = (
            self.slot_mut(proposal.value.sequence),
            proposal.value.hash(),
        );
        open.proposed = Some(value);
        open.admit_proposal(view, proposal);
        value
    }

    pub fn announce_own_proposal(&mut self, cx: &mut Context, slot: u64) {
        let open = self.slot_mut(slot);
        if let Some(value) = open.proposed
            && let Some(body) = open.valid_body(&value)
        {
            cx.broadcast(match cx.spreads() {
                true => Message::Outline(Outline::of(&body.proposal)),
                false => Message::Proposal(body.proposal.clone()),
            });
            open.scp.propose(trellis_scp::Value(value.0));
        }
    }
}
