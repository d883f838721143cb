//! Telling a slow leader from one whose round another firm's batches held up.
//!
//! A leader lists what it was given in good faith. If the author kept a batch from others, only they can see that, so they tell
//! all voters. They name its lane only once the batch has come, since until then the leader may have made it up. If the round ends
//! first, they say just that, or those who do hold the batch would see nothing but a round that failed.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, Hash, Ledger, PublicKey};
use trellis_quorum::{NodeId, NodeSet};

use super::Availability;
use super::holdings::can_fail_a_round;
use super::limits::MAX_HOLD_UPS;
use crate::Message;
use crate::bodies::{FailedRound, HoldUp};
use crate::context::{Context, View};

/// What each validator has said of one slot. We are among them.
#[derive(Default)]
pub(super) struct HoldUps {
    said: BTreeMap<NodeId, BTreeSet<HoldUp>>,
    /// The leaders whose rounds ran out while we or another validator lacked what may have been another firm's batches.
    unproven: NodeSet,
}

impl HoldUps {
    /// One witness will do, since a lying leader can earn as much from everyone by listing a batch that does not exist.
    fn note_unproven(&mut self, view: &View, witness: NodeId, leader: NodeId) {
        if view.roster().firm_index(witness) != view.roster().firm_index(leader) {
            self.unproven.insert(leader);
        }
    }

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
    pub(super) fn suspect_hold_up(&mut self, cx: &mut Context, failed: &FailedRound) {
        let view = **cx;
        let Some(open) = self.slots.get_mut(&failed.slot) else {
            return;
        };
        let (roster, leader) = (view.roster(), failed.leader);
        let mut lanes = BTreeMap::new();
        let body = open.bodies.get(&failed.value);
        let listed = body.into_iter().flat_map(|it| &it.proposal.manifest);
        for entry in listed.filter(|it| open.missing.contains_key(&it.hash)) {
            if usize::from(entry.lane) < roster.node_count() {
                lanes.insert(roster.firm_index(NodeId(entry.lane)), entry.lane);
            }
        }
        lanes.remove(&roster.firm_index(leader));
        let is_outlined = body.is_none() && self.outlines.proposer_of(&failed.value).is_some();
        if lanes.is_empty() && !is_outlined {
            return;
        }
        open.hold_ups.unproven.insert(leader);
        let (me, voters) = (
            view.membership.only_me(),
            view.membership.federation.voters(),
        );
        let held_up = |lane| Message::HeldUp {
            slot: failed.slot,
            proposer: leader.0,
            lane,
        };
        if voters.meets(&me) {
            cx.send_to(voters - me, held_up(leader.0));
            // The leader knows that they exist.
            for lane in lanes.into_values().take(MAX_HOLD_UPS) {
                cx.send_to(NodeSet::EMPTY.with(leader) - me, held_up(lane));
            }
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
            match lane == leader {
                true => open.hold_ups.note_unproven(view, witness, leader),
                false => _ = open.hold_ups.note(view, witness, leader, lane),
            }
        }
    }

    /// If our own proposal lost the slot of `ledger`, leaves out the firms whose batches in it too many lacked. They could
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
        let mut firms = open.holdings.scarce_firms.clone();
        for (it, witnesses) in open.hold_ups.witnesses() {
            if it.leader == leader && can_fail_a_round(cx, witnesses, it.firm) {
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
