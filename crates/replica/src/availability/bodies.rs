//! The bodies behind the hashes that SCP votes on. A body is a proposal and the batches that it lists.
//!
//! We vote to prepare a value only when its whole body is in our log, and synced. So whatever a quorum
//! decides, some honest node can still supply after any power cut.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use trellis_ledger::{BatchRef, Hash, Ledger, Proposal, PublicKey};

use super::Availability;
use super::fetching::Fetch;
use super::limits::{LAST_CLOSE_TIME_MS, MAX_PROPOSALS_PER_PROPOSER};
use super::outcomes::{Foreseen, foresee};
use super::pool::{Lookup, Pool};
use super::storing::{self, Payer};
use crate::common::bodies::{BodyEvent, ProposalRequest, Want};
use crate::context::{Context, View};
use crate::{Effect, Halt, Message, Outline};

pub(super) struct Body {
    pub proposal: Proposal,
    pub arrived_ms: u64,
    /// `None` until we hold all of it. A failure holds only until the next ledger, which may make the batch at fault stale.
    pub valid: Option<bool>,
    /// Whether consensus has been told that its payments are checked.
    is_checked: bool,
    /// Whether we have compared the outcome that its value names, or that it names none, with what it leads to.
    pub is_judged: bool,
    /// Its leader has had credit for it. If its own last batch overdraws that, it would save nothing to keep it waiting.
    was_affordable: bool,
    /// The pool's version when we last found it worth fetching, and the batches that it lacked then.
    lacked: Option<((u64, u64), Vec<Hash>)>,
}

impl Body {
    /// The batches that it lacks, if there are any and it may yet turn out valid.
    fn worth_fetching(&mut self, view: &View, pool: &Pool) -> Option<Vec<Hash>> {
        let version = pool.version(view.state);
        if self.lacked.as_ref().is_none_or(|(it, _)| *it != version) {
            let Lookup { held, missing } = pool.look_up(view.state, &self.proposal.manifest);
            // A rule that some of the batches break, all of them break. Fetching on would let a leader fill our memory.
            let is_worth_it = !missing.is_empty()
                && view.state.check_proposal(&self.proposal).is_ok()
                && view.state.check_ceilings(&held).is_ok();
            self.lacked = is_worth_it.then_some((version, missing));
        }
        self.lacked.as_ref().map(|(_, missing)| missing.clone())
    }
}

/// What was found of a proposal's signature.
#[derive(PartialEq, Eq)]
pub(super) enum Admitted {
    Signed,
    Forged,
    Unchecked,
}

/// What we hold and lack for one open slot.
#[derive(Default)]
pub(super) struct SlotBodies {
    /// By the hash of their value.
    pub bodies: BTreeMap<Hash, Body>,
    /// The value of our own proposal.
    pub proposed: Option<Hash>,
    /// The manifest that we will propose once its payments are checked, and we can name its outcome.
    draft: Option<Vec<BatchRef>>,
    /// Our requests for what a value lacks, by its hash.
    pub fetches: BTreeMap<Hash, Fetch>,
    /// Batches that some wanted proposal names and that we lack, and who will pay for each.
    pub missing: BTreeMap<Hash, Payer>,
    /// Whether the driver has been told that the decided ledger is waiting for signature checks.
    pub checks_hurried: bool,
}

impl SlotBodies {
    /// Whether we have had to ask for a body, and still hold none that is valid.
    pub fn is_lacking(&self) -> bool {
        !self.fetches.is_empty() && self.bodies.values().all(|it| it.valid != Some(true))
    }

    fn count_by(&self, proposer: &PublicKey) -> usize {
        let values = self.bodies.values().map(|body| &body.proposal.value);
        values.filter(|value| value.proposer == *proposer).count()
    }
}

impl Availability {
    pub(super) fn body(&self, slot: u64, value: &Hash) -> Option<&Body> {
        self.slots.get(&slot)?.bodies.get(value)
    }

    pub(super) fn proposer_of(&self, want: &Want) -> Option<PublicKey> {
        let body = self.body(want.slot, &want.value);
        let proposer = body.map(|it| it.proposal.value.proposer);
        proposer.or_else(|| self.outlines.proposer_of(&want.value))
    }

    /// Opens the slots that the tip allows, with what has arrived for them already.
    pub(super) fn fill_window(&mut self, view: &View) {
        for slot in view.tip() + 1 + self.slots.len() as u64..=view.last_slot_to_open() {
            self.slots.insert(slot, SlotBodies::default());
            let early = self
                .early
                .values_mut()
                .filter_map(|kept| kept.remove(&slot));
            let logged = self.logged.extract_if(.., |it| it.value.sequence == slot);
            for proposal in Vec::from_iter(logged.chain(early)) {
                self.admit(view, proposal);
            }
            let arrived_ms = view.now.steady_ms;
            let outlined = self.outlines.values_in(slot).cloned();
            self.events
                .extend(outlined.map(|value| BodyEvent::Proposed { value, arrived_ms }));
        }
    }

    /// Takes a proposal into its slot if that is open, and otherwise keeps it until then.
    pub(super) fn admit(&mut self, view: &View, proposal: Proposal) -> Admitted {
        let (slot, hash) = (proposal.value.sequence, proposal.value.hash());
        let Some(open) = self.slots.get_mut(&slot) else {
            let kept = self.early.entry(proposal.value.proposer).or_default();
            kept.insert(slot, proposal);
            if kept.len() as u64 > view.window() {
                kept.pop_first();
            }
            return Admitted::Unchecked;
        };
        // A wrong manifest says nothing about the value, which someone else may still supply whole.
        if open.bodies.contains_key(&hash) || !proposal.is_whole() {
            return Admitted::Unchecked;
        }
        if !proposal.value.is_signed() {
            return Admitted::Forged;
        }
        let valid = view
            .state
            .check_proposal(&proposal)
            .is_err()
            .then_some(false);
        let (value, arrived_ms) = (proposal.value.clone(), view.now.steady_ms);
        self.events.push(BodyEvent::Proposed { value, arrived_ms });
        self.budget.on_arrival(open.fetches.remove(&hash).is_some());
        open.bodies.insert(
            hash,
            Body {
                proposal,
                arrived_ms,
                valid,
                is_checked: false,
                is_judged: false,
                was_affordable: false,
                lacked: None,
            },
        );
        Admitted::Signed
    }

    pub(super) fn on_proposal(&mut self, cx: &mut Context, from: &PublicKey, proposal: Proposal) {
        let (slot, proposer) = (proposal.value.sequence, proposal.value.proposer);
        let held = self
            .slots
            .get(&slot)
            .map_or(0, |open| open.count_by(&proposer));
        let has_room = cx.roster().validator(&proposer).is_some()
            && slot > cx.tip()
            && held < MAX_PROPOSALS_PER_PROPOSER;
        let is_direct = proposer == *from;
        let is_new = !(self.early.get(&proposer)).is_some_and(|it| it.contains_key(&slot));
        let is_wanted = has_room || self.is_fetching(&proposal.value);
        self.outlines.finish(&proposal, is_direct);
        let is_news = match self.slots.get(&slot) {
            Some(_) if is_wanted => self.admit(cx, proposal.clone()) == Admitted::Signed,
            None if has_room && is_direct => {
                self.admit(cx, proposal.clone());
                is_new && slot <= cx.tip() + cx.windows(2)
            }
            _ => false,
        };
        if is_news {
            let bytes = size_of_val(&proposal.manifest[..]);
            cx.pass_on(from, &proposer, bytes, || Message::Proposal(proposal));
        }
    }

    /// Gives an open slot the proposal and batches of a ledger from history. They are checked like any others.
    pub fn take_body(
        &mut self,
        cx: &mut Context,
        from: &PublicKey,
        ledger: &Ledger,
    ) -> Result<(), Halt> {
        let (slot, manifest) = (ledger.proposal.value.sequence, &ledger.proposal.manifest);
        if self.slots.contains_key(&slot) {
            self.admit(cx, ledger.proposal.clone());
        }
        if self.body(slot, &ledger.header.value).is_some() {
            let listed: BTreeSet<Hash> = manifest.iter().map(|entry| entry.hash).collect();
            for batch in &ledger.batches {
                self.on_batch(cx, from, listed.contains(&batch.hash()), batch.clone())?;
            }
        }
        Ok(())
    }

    /// Validates each wanted body that is whole, and asks for whatever the others lack.
    pub fn gather(
        &mut self,
        cx: &mut Context,
        wants: &[Want],
        in_lockstep: bool,
    ) -> Result<(), Halt> {
        for want in wants {
            self.verify_forwarded(cx)?;
            let leader = self.proposer_of(want);
            let can_afford = leader.is_none_or(|leader| storing::can_afford(cx, want, &leader));
            if can_afford {
                self.retry_outline(cx, want.slot, &want.value);
            }
            let open = self.slots.get_mut(&want.slot);
            let Some(body) = open.and_then(|it| it.bodies.get_mut(&want.value)) else {
                if can_afford {
                    self.fetch(cx, want, Vec::new(), in_lockstep);
                }
                continue;
            };
            body.was_affordable |= can_afford;
            if body.valid.is_some() || !body.was_affordable {
                continue;
            }
            match body.worth_fetching(cx, &self.pool) {
                Some(missing) if can_afford => self.fetch(cx, want, missing, in_lockstep),
                Some(_) => {}
                None => self.validate(cx, want.slot, want.value)?,
            }
        }
        Ok(())
    }

    /// Settles whether a body is valid, once we hold all of it, or enough to see that it is not.
    fn validate(&mut self, cx: &mut Context, slot: u64, hash: Hash) -> Result<(), Halt> {
        let body = self
            .slots
            .get_mut(&slot)
            .and_then(|open| open.bodies.get_mut(&hash));
        let Some(body) = body.filter(|body| body.valid.is_none()) else {
            return Ok(());
        };
        let (state, proposal) = (cx.state, &body.proposal);
        let batches = self
            .pool
            .authenticate(cx.network)
            .batches(state, &proposal.manifest);
        let is_valid = state.check_proposal(proposal).is_ok()
            && proposal.value.close_time_ms <= LAST_CLOSE_TIME_MS
            && batches.is_some_and(|batches| {
                state.check_batches(&proposal.manifest, &batches).is_ok()
                    && batches
                        .iter()
                        .all(|batch| cx.config.restarts.allow_batch(batch))
            });
        body.valid = Some(is_valid);
        if is_valid {
            storing::keep_proposal(cx, proposal)?;
            if cx.membership.is_validator() {
                cx.disk.require_sync();
            }
            pin_batches(cx, &mut self.pool, proposal)?;
            let roster = cx.roster();
            let firm_of = |key| roster.id(&key).map(|it| roster.firm_index(it));
            let firm = firm_of(proposal.value.proposer);
            let listed = (proposal.manifest.iter()).filter_map(|it| self.pool.held(&it.hash));
            let own = listed.filter(|it| firm_of(it.batch.lane()) == firm);
            let supplied_ms = own.map(|it| it.arrived_ms).max().unwrap_or(0);
            self.events.push(BodyEvent::Available {
                slot,
                hash,
                supplied_ms,
            });
            self.has_new_checks = true;
        }
        Ok(())
    }

    /// Finds the valid bodies that are checked, or nearly.
    pub(super) fn report_checked_bodies(&mut self, view: &View) {
        for (&slot, open) in &mut self.slots {
            for (&hash, body) in &mut open.bodies {
                if !body.is_checked
                    && body.valid == Some(true)
                    && self
                        .pool
                        .is_nearly_checked(view.state, &body.proposal.manifest)
                {
                    body.is_checked = true;
                    self.events.push(BodyEvent::Checked { slot, hash });
                }
            }
        }
    }

    /// Makes our proposal for an open slot, validates it like any other, and sends it to everyone. Returns its value, unless
    /// that has to wait for checks of signatures.
    pub fn propose(
        &mut self,
        cx: &mut Context,
        request: ProposalRequest,
    ) -> Result<Option<Hash>, Halt> {
        self.verify_forwarded(cx)?;
        let Some(proposal) = self.sign_proposal(cx, &request)? else {
            return Ok(None);
        };
        let (slot, hash) = (request.slot, proposal.value.hash());
        let message = Message::Outline(Outline::of(&proposal));
        self.admit(cx, proposal);
        self.validate(cx, slot, hash)?;
        if self
            .body(slot, &hash)
            .is_some_and(|body| body.valid == Some(true))
        {
            self.slots
                .entry(slot)
                .and_modify(|open| open.proposed = Some(hash));
            cx.broadcast(message);
        }
        Ok(Some(hash))
    }

    fn sign_proposal(
        &mut self,
        cx: &mut Context,
        request: &ProposalRequest,
    ) -> Result<Option<Proposal>, Halt> {
        let slot = request.slot;
        let draft = self.slots.get_mut(&slot).and_then(|open| open.draft.take());
        let is_new = draft.is_none();
        let manifest = draft.unwrap_or_else(|| self.choose_batches(cx, request));
        // The batch that has woken a resting network has only just come, and would miss its slot.
        if manifest.is_empty()
            && self.pool.unchecked_since_ms().is_some()
            && !cx.is_due(request.latest_ms)
        {
            return Ok(None);
        }
        let proposal = Proposal::sign_with_advice(
            &cx.config.key,
            cx.state.slot(slot),
            request.close_time_ms,
            request.advice.clone(),
            manifest,
        );
        Ok(match foresee(cx, &self.pool, &proposal)? {
            Foreseen::SameMap => Some(match request.earlier_outcome {
                Some(outcome) => proposal.naming(outcome, &cx.config.key),
                None => proposal,
            }),
            Foreseen::Change(outcome) => Some(proposal.naming(outcome, &cx.config.key)),
            Foreseen::NotYet => {
                if is_new {
                    pin_batches(cx, &mut self.pool, &proposal)?;
                }
                let open = self.slots.entry(slot);
                open.and_modify(|open| open.draft = Some(proposal.manifest));
                None
            }
        })
    }

    /// Sends one peer again what we have proposed in those of `slots` that are open.
    pub fn repeat_proposals(&self, cx: &mut Context, to: PublicKey, slots: Range<u64>) {
        for (_, open) in self.slots.range(slots) {
            if let Some(body) = open.proposed.and_then(|value| open.bodies.get(&value)) {
                cx.send(to, Message::Outline(Outline::of(&body.proposal)));
            }
        }
    }

    /// Those of the open slots, and of the last ledgers.
    pub(super) fn proposals<'a>(&'a self, view: &View<'a>) -> impl Iterator<Item = &'a Proposal> {
        let open = self.slots.values().flat_map(|open| open.bodies.values());
        let closed = view.chain.last_ledgers().map(|ledger| &ledger.proposal);
        open.map(|body| &body.proposal).chain(closed)
    }

    pub(super) fn serve_proposal(&self, cx: &mut Context, to: PublicKey, value: &Hash) {
        let open = self
            .slots
            .values()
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

/// We may be about to vote for a proposal. Its batches must stay until its slot is over, and our vote waits for
/// the checks of their payments.
fn pin_batches(
    cx: &mut Context,
    pool: &mut Pool,
    Proposal { value, manifest }: &Proposal,
) -> Result<(), Halt> {
    // A stale entry is never checked against its batch, so a liar could put any hash there.
    let state = cx.state;
    for entry in manifest.iter().filter(|entry| state.is_fresh(entry)) {
        let Some(listed) = pool.list(cx.state, value.sequence, &entry.hash) else {
            continue;
        };
        if listed.needs_keeping {
            storing::keep_batch(cx, listed.batch, Payer::AuthorOr(value.proposer))?;
        }
    }
    if pool.unchecked_bytes(state, manifest) > 0 {
        cx.emit(Effect::HurryChecks);
    }
    Ok(())
}
