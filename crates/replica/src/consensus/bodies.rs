//! The bodies behind the hashes that SCP votes on. A body is a proposal and the batches that it lists.
//!
//! We nominate a value, or vote to commit it, only when its whole body is in our log, and synced. So whatever a quorum
//! decides, some honest node can still supply after any power cut.

use trellis_ledger::{BatchRef, Hash, Ledger, Proposal, PublicKey};

use super::Consensus;
use super::limits::{LAST_CLOSE_TIME_MS, MAX_PROPOSALS_PER_PROPOSER};
use super::open_slot::OpenSlot;
use super::pacing::Start;
use crate::context::{Context, View};
use crate::pool::{Lookup, Pool};
use crate::{Halt, Message};

pub(super) struct Body {
    pub proposal: Proposal,
    pub arrived_ms: u64,
    pub start: Start,
    /// `None` until we hold all of it. A failure holds only until the next ledger, which may make the batch at fault stale.
    valid: Option<bool>,
}

impl Body {
    pub fn is_valid(&self) -> bool {
        self.valid == Some(true)
    }
}

impl OpenSlot {
    pub(super) fn admit_proposal(&mut self, view: &View, proposal: Proposal) {
        let hash = proposal.value.hash();
        let is_new = proposal.value.sequence == self.sequence && !self.bodies.contains_key(&hash);
        // A wrong manifest says nothing about the value, which someone else may still supply whole.
        if !is_new || !proposal.is_whole() || !proposal.value.is_signed() {
            return;
        }
        let valid = view
            .state
            .check_proposal(&proposal)
            .is_err()
            .then_some(false);
        self.fetches.remove(&hash);
        self.bodies.insert(
            hash,
            Body {
                start: Start::of(view, &proposal.value),
                proposal,
                arrived_ms: view.now.steady_ms,
                valid,
            },
        );
    }

    pub(super) fn reconsider_bodies(&mut self) {
        for body in self.bodies.values_mut() {
            body.valid.take_if(|is_valid| !*is_valid);
        }
    }

    /// When the first leader proposed, if we know that it has.
    pub(super) fn first_leaders_start(&self, view: &View) -> Option<Start> {
        let leader = view.key_of(self.leaders[0]);
        let own = self
            .bodies
            .values()
            .filter(|body| body.proposal.value.proposer == leader);
        own.min_by_key(|body| body.arrived_ms)
            .map(|body| body.start)
    }

    pub(super) fn proposals(&self) -> impl Iterator<Item = &Proposal> {
        self.bodies.values().map(|body| &body.proposal)
    }

    pub(super) fn proposals_by(&self, proposer: PublicKey) -> impl Iterator<Item = &Proposal> {
        self.proposals()
            .filter(move |proposal| proposal.value.proposer == proposer)
    }

    pub(super) fn has_valid_body(&self) -> bool {
        self.bodies.values().any(Body::is_valid)
    }

    pub(super) fn valid_body(&self, value: &Hash) -> Option<&Body> {
        self.bodies.get(value).filter(|body| body.is_valid())
    }
}

impl Consensus {
    pub fn on_proposal(&mut self, cx: &mut Context, from: &PublicKey, proposal: Proposal) {
        let (slot, proposer) = (proposal.value.sequence, proposal.value.proposer);
        let (is_direct, is_validator) = (
            proposer == *from,
            cx.roster().validator(&proposer).is_some(),
        );
        let held = self
            .find(slot)
            .map_or(0, |open| open.proposals_by(proposer).count());
        let has_room = is_validator && slot > cx.tip() && held < MAX_PROPOSALS_PER_PROPOSER;
        if is_direct && has_room {
            let bytes = size_of_val(&proposal.manifest[..]);
            cx.relay(from, from, bytes, || Message::Proposal(proposal.clone()));
            self.pacer.want(cx, slot);
        }
        let is_wanted = has_room || self.is_fetching(&proposal.value);
        let hard_to_get = self.outlines.finish(&proposal, is_direct);
        match self.find_mut(slot) {
            Some(open) if is_wanted => {
                open.hard_to_get.extend(hard_to_get);
                open.admit_proposal(cx, proposal)
            }
            None if has_room && is_direct => self.heard.keep_proposal(cx, proposal),
            _ => {}
        }
    }

    /// Takes the proposal of a ledger from history. Returns whether its batches are wanted too.
    pub fn take_proposal_of(&mut self, view: &View, ledger: &Ledger) -> bool {
        let Some(open) = self.find_mut(ledger.proposal.value.sequence) else {
            return false;
        };
        open.admit_proposal(view, ledger.proposal.clone());
        let is_held = open.bodies.contains_key(&ledger.header.value);
        if is_held {
            open.missing
                .extend(ledger.proposal.manifest.iter().map(|entry| entry.hash));
        }
        is_held
    }

    /// The values whose bodies SCP is waiting for in `slot`.
    pub fn wanted(&self, slot: u64) -> Vec<Hash> {
        self.slot(slot)
            .scp
            .wanted()
            .into_iter()
            .map(|value| Hash(value.0))
            .collect()
    }

    /// The batches that held us up in the first open slot, whether their proposal won or not. Only those count against a
    /// lane: one that is merely lossy costs a moment, while leaving it out would cost its clients seconds.
    pub fn hard_to_get_batches(&self) -> impl Iterator<Item = &Hash> {
        self.first().hard_to_get.iter()
    }

    /// Asks for whatever the body of `value` lacks. Returns whether it is time to validate it.
    pub fn gather_body(
        &mut self,
        cx: &mut Context,
        pool: &Pool,
        slot: u64,
        value: Hash,
        in_lockstep: bool,
    ) -> bool {
        self.retry_outline(cx, pool, slot, &value);
        let open = self.slot(slot);
        let Some(body) = open.bodies.get(&value) else {
            self.fetch(cx, slot, value, Vec::new(), in_lockstep);
            return false;
        };
        if body.valid.is_some() {
            return false;
        }
        let Lookup { held, missing } = pool.look_up(cx.state, &body.proposal.manifest);
        // A rule that some of the batches break, all of them break. Fetching on would let a leader fill our memory.
        if !missing.is_empty()
            && cx
                .state
                .check_proposal(&body.proposal)
                .and(cx.state.check_ceilings(&held))
                .is_ok()
        {
            self.fetch(cx, slot, value, missing, in_lockstep);
            return false;
        }
        let too_early_ms = body
            .proposal
            .value
            .close_time_ms
            .saturating_sub(cx.chain.clock().latest_acceptable_ms(cx.now));
        // If a quorum's clocks have passed it, it may be the only value that the slot can still decide.
        let value = trellis_scp::Value(value.0);
        open.scp.is_backed_by_quorum(value)
            || open.scp.is_stuck_on(value)
            || cx.is_due(cx.now.steady_ms.saturating_add(too_early_ms))
    }

    pub fn awaits_validation(&self, slot: u64, value: &Hash) -> bool {
        self.slot(slot)
            .bodies
            .get(value)
            .is_some_and(|body| body.valid.is_none())
    }

    /// Settles whether a body is valid, once we hold all of it, or enough to see that it is not. The pool's batches
    /// must have been authenticated. Returns its manifest if it is valid.
    pub fn validate(
        &mut self,
        cx: &mut Context,
        pool: &Pool,
        slot: u64,
        value: &Hash,
    ) -> Result<Option<&[BatchRef]>, Halt> {
        let open = self.slot_mut(slot);
        let Some(body) = open.bodies.get_mut(value) else {
            return Ok(None);
        };
        let (state, proposal) = (cx.state, &body.proposal);
        let is_valid = state.check_proposal(proposal).is_ok()
            && proposal.value.close_time_ms <= LAST_CLOSE_TIME_MS
            && pool
                .batches(state, &proposal.manifest)
                .is_some_and(|batches| {
                    state.check_batches(&proposal.manifest, &batches).is_ok()
                        && batches
                            .iter()
                            .all(|batch| cx.config.restarts.allow_batch(batch))
                });
        body.valid = Some(is_valid);
        if !is_valid {
            return Ok(None);
        }
        cx.disk.keep_proposal(&body.proposal)?;
        if cx.membership.is_validator() {
            cx.disk.require_sync();
        }
        open.scp.validated(trellis_scp::Value(value.0));
        Ok(Some(&body.proposal.manifest))
    }

    pub fn serve_proposal(&self, cx: &mut Context, to: PublicKey, value: &Hash) {
        let open = self
            .slots
            .iter()
            .find_map(|open| open.bodies.get(value))
            .map(|body| &body.proposal);
        let closed = cx
            .chain
            .last_ledgers()
            .find(|ledger| ledger.header.value == *value);
        if let Some(proposal) = open.or(closed.map(|ledger| &ledger.proposal)) {
            cx.send(to, Message::Proposal(proposal.clone()));
        }
    }
}
