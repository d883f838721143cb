//! Telling a slow leader from one whose round another firm's batches held up.
//!
//! A leader lists what it was given in good faith. If the author kept a batch from others, only they can see that, so they tell
//! all voters. They do so once the batch has come, since until then the leader may have made it up.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, Hash, Ledger, PublicKey};
use trellis_quorum::{NodeId, NodeSet};

use super::Availability;
use super::bodies::SlotBodies;
use super::limits::MAX_HOLD_UPS;
use crate::Message;
use crate::bodies::{FailedRound, HoldUp};
use crate::context::{Context, View};

/// What each validator has said of one slot. We are among them.
#[derive(Default)]
pub(super) struct HoldUps {
    said: BTreeMap<NodeId, BTreeSet<HoldUp>>,
    /// The leaders whose rounds ran out while we lacked what may have been another firm's batches.
    unproven: NodeSet,
}

impl HoldUps {
    /// Returns whether it was news. A leader answers for its own firm's batches, and that firm cannot speak for it.
    fn note(&mut self, view: &View, witness: NodeId, leader: NodeId, lane: NodeId) -> bool {
        let roster = view.roster();
        let (firm, said) = (
            roster.firm_index(lane),
            self.said.entry(witness).or_default(),
        );
        ![firm, roster.firm_index(witness)].contains(&roster.firm_index(leader))
            && said.len() < MAX_HOLD_UPS
            && said.insert(HoldUp {
                leader,
                firm: Some(firm),
            })
    }

    fn witnesses(&self) -> BTreeMap<HoldUp, NodeSet> {
        let mut witnesses = BTreeMap::<_, NodeSet>::new();
        for (witness, said) in &self.said {
            for hold_up in said {
                witnesses.entry(*hold_up).or_default().insert(*witness);
            }
        }
        witnesses
    }

    /// Those that we saw ourselves, or whose witnesses block us together with the firm that they name, which need not have
    /// voted. Lying witnesses are too few for that if the leader is one of the liars.
    pub fn believed(&self, view: &View) -> Vec<HoldUp> {
        let is_believed = |(it, witnesses): &(HoldUp, NodeSet)| {
            let suspects = it
                .firm
                .map_or(NodeSet::EMPTY, |firm| view.roster().nodes_of(firm));
            let suspects = suspects - view.membership.only_me();
            witnesses.meets(&view.membership.only_me())
                || view.membership.is_blocking(&(*witnesses | suspects))
        };
        let believed = self.witnesses().into_iter().filter(is_believed);
        let mut all = Vec::from_iter(believed.map(|(it, _)| it));
        let unproven = self.unproven - all.iter().map(|it| it.leader).collect();
        all.extend(unproven.iter().map(|leader| HoldUp { leader, firm: None }));
        all
    }
}

impl Availability {
    /// For an authentic batch that is new to us.
    pub(super) fn report_hold_ups(&mut self, cx: &mut Context, batch: &Batch) {
        let (roster, voters) = (cx.roster(), cx.membership.federation.voters());
        let Some((me, lane)) = cx.membership.me.zip(roster.validator(&batch.lane())) else {
            return;
        };
        for (&slot, open) in &mut self.slots {
            let overdue = open.fetches.iter().filter(|it| it.1.is_overdue(cx));
            let lister = |value: &Hash| match open.bodies.get(value) {
                Some(body) => (body.lacked(batch)).then_some(body.proposal.value.proposer),
                None => self.outlines.lister_of(value, batch),
            };
            let listers = overdue.filter_map(|(value, _)| roster.validator(&lister(value)?));
            for leader in Vec::from_iter(listers) {
                if open.hold_ups.note(cx, me, leader, lane) && voters.contains(me) {
                    let (proposer, lane) = (leader.0, lane.0);
                    let message = Message::HeldUp {
                        slot,
                        proposer,
                        lane,
                    };
                    cx.send_to(voters.without(me), message);
                }
            }
        }
    }

    /// Large batches may not come before the slot is over. An outline does not even say whose they are.
    pub(super) fn suspect_hold_up(&mut self, view: &View, failed: &FailedRound) {
        let Some(open) = self.slots.get_mut(&failed.slot) else {
            return;
        };
        let own = view
            .roster()
            .nodes_of(view.roster().firm_index(failed.leader));
        let lacks_others = match open.bodies.get(&failed.value) {
            Some(body) => body.proposal.manifest.iter().any(|it| {
                open.missing.contains_key(&it.hash) && own.iter().all(|node| node.0 != it.lane)
            }),
            None => self.outlines.proposer_of(&failed.value).is_some(),
        };
        if lacks_others {
            open.hold_ups.unproven.insert(failed.leader);
        }
    }

    pub(super) fn on_held_up(
        &mut self,
        view: &View,
        from: &PublicKey,
        slot: u64,
        leader: NodeId,
        lane: NodeId,
    ) {
        let roster = view.roster();
        if let Some((open, witness)) = self.slots.get_mut(&slot).zip(roster.validator(from))
            && leader.index().max(lane.index()) < roster.node_count()
        {
            open.hold_ups.note(view, witness, leader, lane);
        }
    }

    /// The batches in our own proposal for a slot that a blocking set has told us it lacks.
    pub(super) fn scarce_in_own_proposal<'a>(
        &'a self,
        view: &'a View,
        open: &'a SlotBodies,
    ) -> impl Iterator<Item = &'a Batch> {
        let own = open.proposed.filter(|_| !open.holdings.is_empty());
        let own = own.and_then(|value| open.bodies.get(&value));
        let listed = own.into_iter().flat_map(|body| &body.proposal.manifest);
        let listed = listed.filter_map(|it| self.pool.get(&it.hash));
        listed.filter(|batch| open.holdings.is_scarce(view, batch))
    }

    /// If our own proposal lost the slot of `ledger`, leaves out the firms whose batches in it a blocking set lacked. They could
    /// otherwise spoil each of our turns, since they serve us promptly. More firms than may lie point to the network instead.
    /// Returns what held our round up, which we are the last to be able to see.
    pub(super) fn learn_from_lost_turn(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
    ) -> Vec<HoldUp> {
        let (open, roster) = (&self.slots[&ledger.header.sequence], cx.roster());
        let has_lost = open.proposed.is_some_and(|it| it != ledger.header.value);
        let Some(leader) = cx.membership.me.filter(|_| has_lost) else {
            return Vec::new();
        };
        let scarce = self.scarce_in_own_proposal(cx, open);
        let lanes = scarce.filter_map(|batch| roster.validator(&batch.lane()));
        let mut firms = BTreeSet::from_iter(lanes.map(|lane| roster.firm_index(lane)));
        for (it, witnesses) in open.hold_ups.witnesses() {
            if it.leader == leader && cx.membership.is_blocking(&witnesses) {
                firms.extend(it.firm);
            }
        }
        if firms.len() <= cx.charter().safety_margin.max(1) as usize
            && self.transit.fetch_wait_ms(cx) == 0
        {
            let nodes = firms.iter().map(|firm| roster.nodes_of(*firm));
            let lanes = nodes.fold(NodeSet::EMPTY, |all, it| all | it) & roster.validators();
            self.pool.leave_out(cx, lanes - cx.membership.only_me());
        }
        firms
            .into_iter()
            .map(|firm| HoldUp {
                leader,
                firm: Some(firm),
            })
            .collect()
    }
}
