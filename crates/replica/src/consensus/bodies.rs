//! The bodies behind the hashes that SCP votes on. A body is a proposal and the batches that it lists.
//!
//! We vote for a value only when its whole body is in our log, and synced. So whatever a quorum votes for, some honest
//! node can still supply after any power cut.

use trellis_ledger::{Hash, Ledger, Proposal, PublicKey};

use super::Consensus;
use super::limits::MAX_PROPOSALS_PER_PROPOSER;
use super::open_slot::OpenSlot;
use crate::context::{Context, View};
use crate::pool::{Lookup, Pool};
use crate::{Halt, Message};

pub(super) struct Body {
    pub proposal: Proposal,
    pub arrived_ms: u64,
    /// `None` until we hold all of it.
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
            .check_value(&proposal.value)
            .is_err()
            .then_some(false);
        self.fetches.remove(&hash);
        self.bodies.insert(
            hash,
            Body {
                proposal,
                arrived_ms: view.now.steady_ms,
                valid,
            },
        );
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
        let (value, proposer) = (&proposal.value, proposal.value.proposer);
        let (is_direct, is_validator) = (
            proposer == *from,
            cx.roster().validator(&proposer).is_some(),
        );
        let has_room =
            is_validator && self.open.proposals_by(proposer).count() < MAX_PROPOSALS_PER_PROPOSER;
        if is_direct && has_room && value.sequence >= self.open.sequence {
            let bytes = size_of_val(&proposal.manifest[..]);
            cx.relay(from, from, bytes, || Message::Proposal(proposal.clone()));
        }
        if value.sequence > self.open.sequence && is_direct && is_validator {
            self.early_proposals.insert(proposer, proposal);
        } else if has_room || self.is_fetching(value) {
            self.open.admit_proposal(cx, proposal);
        }
    }

    /// Takes the proposal of a ledger from history. Returns whether its batches are wanted too.
    pub fn take_proposal_of(&mut self, view: &View, ledger: &Ledger) -> bool {
        self.open.admit_proposal(view, ledger.proposal.clone());
        let is_held = self.open.bodies.contains_key(&ledger.header.value);
        if is_held {
            self.open.missing.extend(&ledger.proposal.manifest);
        }
        is_held
    }

    /// The values whose bodies SCP is waiting for.
    pub fn wanted(&self) -> Vec<Hash> {
        self.open
            .scp
            .wanted()
            .into_iter()
            .map(|value| Hash(value.0))
            .collect()
    }

    /// The batches of every proposal in the open slot, whether it won or not.
    pub fn listed_batches(&self) -> impl Iterator<Item = &Hash> {
        self.open
            .proposals()
            .flat_map(|proposal| &proposal.manifest)
    }

    /// Asks for whatever the body of `value` lacks. Returns whether it is time to validate it.
    pub fn gather_body(
        &mut self,
        cx: &mut Context,
        pool: &Pool,
        value: Hash,
        in_lockstep: bool,
    ) -> bool {
        let Some(body) = self.open.bodies.get(&value) else {
            self.fetch(cx, value, Vec::new(), in_lockstep);
            return false;
        };
        if body.valid.is_some() {
            return false;
        }
        let Lookup { held, missing } = pool.look_up(&body.proposal.manifest);
        // A rule that some of the batches break, all of them break. Fetching on would let a leader fill our memory.
        if !missing.is_empty() && cx.state.check_manifest(cx.genesis, &held).is_ok() {
            self.fetch(cx, value, missing, in_lockstep);
            return false;
        }
        let too_early_ms = body
            .proposal
            .value
            .close_time_ms
            .saturating_sub(cx.chain.clock().latest_acceptable_ms(cx.now));
        // If a quorum's clocks have passed it, it may be the only value that the slot can still decide.
        self.open
            .scp
            .is_backed_by_quorum(trellis_scp::Value(value.0))
            || cx.is_due(cx.now.steady_ms.saturating_add(too_early_ms))
    }

    pub fn awaits_validation(&self, value: &Hash) -> bool {
        self.open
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
        value: &Hash,
    ) -> Result<Option<&[Hash]>, Halt> {
        let Some(body) = self.open.bodies.get_mut(value) else {
            return Ok(None);
        };
        let batches = pool.batches(&body.proposal.manifest);
        let is_valid =
            batches.is_some_and(|batches| cx.state.check_manifest(cx.genesis, &batches).is_ok());
        body.valid = Some(is_valid);
        if !is_valid {
            return Ok(None);
        }
        cx.disk.keep_proposal(&body.proposal)?;
        if cx.membership.is_validator() {
            cx.disk.require_sync();
        }
        self.open.scp.validated(trellis_scp::Value(value.0));
        Ok(Some(&body.proposal.manifest))
    }

    pub fn serve_proposal(&self, cx: &mut Context, to: PublicKey, value: &Hash) {
        let open = self.open.bodies.get(value).map(|body| &body.proposal);
        let closed = cx
            .chain
            .last_ledgers()
            .find(|ledger| ledger.header.value == *value);
        if let Some(proposal) = open.or(closed.map(|ledger| &ledger.proposal)) {
            cx.send(to, Message::Proposal(proposal.clone()));
        }
    }
}
