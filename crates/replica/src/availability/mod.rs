//! Proposals and batches: how they reach every node, and whether the body behind a value is here, valid and synced.
//!
//! A *lane* is the series of signed batches that one validator cuts. Each batch travels to every node ahead of
//! consensus, and waits in the pool. A proposal then lists by hash those that have reached a quorum, or are about
//! to, so a quorum can vote for it at once. Whatever another node lacks, it fetches.
//!
//! Consensus sees none of this. The two exchange only the values in [`crate::common::bodies`].

mod acknowledging;
mod bodies;
mod budget;
mod closing;
mod fetching;
mod forwarding;
mod limits;
mod listing;
mod neighbours;
mod outcomes;
mod outlines;
mod pool;
mod punctuality;
mod receiving;
mod region;
mod repairing;
mod shares;
mod sightings;
mod spreading;
mod storing;
#[cfg(test)]
mod tests;
mod transit;

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, Checked, Hash, Ledger, Proposal, PublicKey};
use trellis_quorum::NodeSet;

use self::acknowledging::Acknowledging;
use self::bodies::SlotBodies;
use self::budget::Budget;
use self::forwarding::Forwarding;
use self::limits::MAX_UNVERIFIED_MS;
use self::listing::Acknowledged;
use self::neighbours::Neighbours;
use self::outlines::Outlines;
use self::pool::{Held, Pool};
use self::punctuality::Punctuality;
use self::region::Survey;
use self::shares::Shares;
use self::storing::Payer;
use self::transit::Transit;
use crate::common::bodies::BodyEvent;
use crate::context::{Context, View};
use crate::{Effect, Halt, HistoryReply, LOOSE_BATCH_WINDOWS, Message};

pub(crate) use closing::Decided;

#[derive(Default)]
pub(crate) struct Availability {
    pool: Pool,
    /// The open slots.
    slots: BTreeMap<u64, SlotBodies>,
    /// For each proposer, its proposals for slots that are not open yet: a window's worth at most.
    early: BTreeMap<PublicKey, BTreeMap<u64, Proposal>>,
    /// The proposals from our log for slots that are not open now: a last one that is held back, or those that a restore has
    /// brought. We may have voted for them, so none may take their place.
    logged: Vec<Proposal>,
    outlines: Outlines,
    budget: Budget,
    /// For the batches that each author says are late. It may make them up.
    late_budgets: BTreeMap<PublicKey, Budget>,
    /// What consensus has yet to be told.
    events: Vec<BodyEvent>,
    /// Batches whose signatures have yet to be checked, with their forwarders, and when the first came.
    unverified: Vec<(PublicKey, Batch)>,
    unverified_since_ms: u64,
    /// What came of wanted bodies since we last looked for any that is too large.
    unweighed_bytes: usize,
    /// Whether a body may have become checked since consensus was last told.
    has_new_checks: bool,
    acknowledging: Acknowledging,
    /// By slot.
    acknowledged: BTreeMap<u64, Acknowledged>,
    punctuality: Punctuality,
    shares: Shares,
    neighbours: Neighbours,
    forwarding: Forwarding,
    survey: Survey,
    transit: Transit,
}

impl Availability {
    /// From the log: the `batches` that no ledger has taken, each with the tip at the time that it was kept, and the
    /// `proposals` for slots after the tip.
    pub fn new(
        cx: &mut Context,
        batches: Vec<(Batch, u64)>,
        proposals: Vec<Proposal>,
    ) -> Availability {
        let mut availability = Availability::default();
        for (batch, kept_at) in batches {
            let held = Held::new(batch, kept_at);
            if held.is_current(cx.state) && cx.config.restarts.allow_batch(&held.batch) {
                cx.emit(Effect::Check(held.batch.clone()));
                availability.pool.insert(held);
            }
        }
        availability.fill_window(cx);
        // The batches of a still later slot would be dropped before it closed.
        let to_come = cx.last_slot_to_open() + 1..=cx.tip() + cx.windows(LOOSE_BATCH_WINDOWS);
        for proposal in proposals {
            match to_come.contains(&proposal.value.sequence) {
                true => availability.logged.push(proposal),
                false => _ = availability.admit(cx, proposal),
            }
        }
        availability
    }

    /// Takes a message that carries proposals or batches, asks for them, or acknowledges them.
    pub fn on_message(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        message: Message,
    ) -> Result<(), Halt> {
        if let Message::Outline(_) | Message::WantBatches(_) | Message::WantOutlined(_) = message {
            self.verify_forwarded(cx)?;
        }
        match message {
            Message::Proposal(proposal) => self.on_proposal(cx, &from, proposal),
            Message::Outline(outline) => self.on_outline(cx, &from, outline),
            Message::Batch(batch) => self.on_batch(cx, &from, self.is_missing(&batch), batch)?,
            Message::Spread { to, batch } => self.on_spread(cx, &from, batch, &to)?,
            Message::Forwarded(batches) => self.on_forwarded(cx, from, batches)?,
            Message::Acknowledgement(word) => self.on_acknowledgement(cx, &from, word),
            Message::WantProposal(value) => self.serve_proposal(cx, from, &value),
            Message::WantBatches(hashes) => self.serve_batches(cx, from, &hashes),
            Message::WantOutlined(ids) => self.serve_outlined(cx, from, &ids),
            Message::WantAcknowledged(names) => self.serve_acknowledged(cx, from, &names),
            Message::HistoryReply(reply) => {
                for ledger in ledgers_in(&reply) {
                    if self.is_fetching(&ledger.proposal.value) && ledger.check_body().is_ok() {
                        self.take_body(cx, &from, ledger)?;
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Whether `message` brings a proposal or a batch that we are waiting for.
    pub fn has_asked_for(&self, message: &Message) -> bool {
        match message {
            Message::Proposal(proposal) => self.is_fetching(&proposal.value),
            Message::Batch(batch) => self.is_missing(batch),
            Message::HistoryReply(reply) => ledgers_in(reply)
                .iter()
                .any(|it| self.is_fetching(&it.proposal.value)),
            _ => false,
        }
    }

    pub fn take_events(&mut self, view: &View) -> Vec<BodyEvent> {
        if std::mem::take(&mut self.has_new_checks) {
            self.report_checked_bodies(view);
        }
        std::mem::take(&mut self.events)
    }

    /// Keeps a batch of our own lane and sends it out, directly to the coming `leaders`.
    pub fn publish(
        &mut self,
        cx: &mut Context,
        batch: Batch,
        checked: Vec<Checked>,
        leaders: NodeSet,
    ) -> Result<(), Halt> {
        storing::keep_batch(cx, &batch, Payer::Author)?;
        self.survey.count(cx, &batch);
        spreading::publish(cx, &batch, self.survey.region(), leaders);
        self.acknowledging.on_checked(&batch, &checked);
        self.pool.insert(Held {
            checked: Some(checked),
            authentic: Some(true),
            arrived_ms: cx.now.steady_ms,
            ..Held::new(batch, cx.tip())
        });
        Ok(())
    }

    pub fn on_checked(&mut self, batch: &Hash, checked: Vec<Checked>) {
        if let Some(batch) = self.pool.get(batch) {
            self.acknowledging.on_checked(batch, &checked);
        }
        self.pool.record_check(batch, checked);
        self.has_new_checks = true;
    }

    /// Whether we have a use for more ledgers, to take waiting batches. A slot that began at a batch's arrival would be empty. So a
    /// resting network wakes only once a leader could list one, or one has had `patience_ms` to be acknowledged.
    pub fn wants_ledgers(&self, cx: &mut Context, is_idle: bool, patience_ms: u64) -> bool {
        self.pool.unlisted(cx.state).any(|batch| {
            !is_idle
                || (self.pool.held(&batch.hash())).is_some_and(|it| self.punctuality.allows(cx, it))
                || (self.pool.arrived_ms(batch)).is_some_and(|ms| cx.is_due(ms + patience_ms))
                || self
                    .acknowledged
                    .values()
                    .any(|it| it.has_quorum(cx, batch))
        })
    }

    /// Whether some batch that waits to be listed is our own firm's, or from too many firms for all to lie. A liar's may have been
    /// kept from the leader.
    pub fn has_honest_batches(&self, view: &View) -> bool {
        let (roster, mut firms) = (view.roster(), BTreeSet::new());
        let mut lanes = self
            .pool
            .unlisted(view.state)
            .filter_map(|it| roster.id(&it.lane()));
        lanes.any(|lane| {
            firms.insert(roster.firm_index(lane));
            view.membership.colleagues.contains(lane)
                || firms.len() > view.charter().safety_margin.max(1) as usize
        })
    }

    /// Passes on the batches that we were given to forward in this turn, and keeps peers told of our region.
    pub fn step(&mut self, cx: &mut Context) -> Result<(), Halt> {
        self.forwarding.flush(cx);
        self.fill_gaps(cx);
        self.survey.step(cx);
        if !self.unverified.is_empty() && cx.is_due(self.unverified_since_ms + MAX_UNVERIFIED_MS) {
            self.verify_forwarded(cx)?;
        }
        Ok(())
    }

    /// How much longer than usual a body may take, because batches are queueing on their way to us.
    pub fn extra_wait_ms(&mut self, cx: &mut Context) -> u64 {
        self.transit.extra_wait_ms(cx)
    }

    /// An announcement of our region may have been lost, and no change may ever bring another.
    pub fn repeat_region(&self, cx: &mut Context) {
        if let Some(region) = self.survey.region() {
            cx.broadcast(Message::Region(region));
        }
    }

    /// Sends a peer those of our batches that no ledger has taken, since it may have missed them.
    pub fn on_link_up(&mut self, cx: &mut Context, peer: PublicKey) {
        self.acknowledging.on_link_up(cx, &peer);
        self.survey.tell(cx, peer);
        let mut ours: Vec<&Batch> = self
            .pool
            .iter()
            .filter(|batch| batch.lane() == cx.key)
            .collect();
        ours.sort_by_key(|batch| batch.number());
        for batch in ours {
            cx.send(peer, Message::Batch(batch.clone()));
        }
    }
}

fn ledgers_in(reply: &HistoryReply) -> &[Ledger] {
    match reply {
        HistoryReply::Ledgers(ledgers) => ledgers,
        _ => &[],
    }
}
