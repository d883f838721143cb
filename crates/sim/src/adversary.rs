//! Liars that act as one, see every honest node's votes and timer, and choose their moments.
//!
//! Their replicas run as usual, so that they seem fit to lead, but none of their own votes or proposals leave. The
//! adversary speaks for them, and its messages arrive at once. It has four moves:
//!
//! - **Split late.** A liar that leads waits until each node is about to give up on it. Then it names one value to
//!   *the many*, who need only the liars to make a quorum, and another to the rest. Their votes for it would end the round
//!   early, so a plan may have its body kept from them.
//! - **Complete late.** Votes that lack only the liars' get them just before a node's timer fires, and only at some nodes.
//!   Those lock or accept, and the others do not.
//! - **Misreport.** The liars join a request, and claim either no lock or one that has no certificate.
//! - **Hurry.** The liars request far-off rounds of some nodes only, to put the nodes out of step.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Proposal, SecretKey, SlotId};
use trellis_quorum::{Fbas, NodeId, NodeSet};
use trellis_replica::{Envelope, Message};
use trellis_scp::{Ballot, Slot, Statement, Value};

use crate::rng::SeededRng;

/// How often the adversary looks.
pub const TICK_MS: u64 = 4;
const FAR_OFF_ROUND: u32 = 500;

/// An honest validator in the slot under attack.
pub struct Victim<'a> {
    pub node: NodeId,
    pub slot: &'a Slot,
    /// When its timer fires, by the simulator's clock.
    pub deadline_ms: Option<u64>,
}

pub struct Sight<'a> {
    pub now_ms: u64,
    pub slot: SlotId,
    pub tip_close_time_ms: u64,
    pub fbas: &'a Fbas,
    /// The honest validators that are running. Those that have come to the slot are the victims.
    pub running: NodeSet,
    pub victims: Vec<Victim<'a>>,
    /// The most that a node's turn can add to a message's delay.
    pub work_ms: u64,
    pub farthest_ms: u64,
    /// Whether the rest get no body in this slot.
    pub keeps_body_back: bool,
}

pub struct Delivery {
    pub from: NodeId,
    pub to: NodeId,
    pub message: Message,
}

/// The attack on one slot. Its tactics are drawn afresh for each.
pub struct Attack {
    slot: SlotId,
    liars: BTreeMap<NodeId, SecretKey>,
    tactics: Tactics,
    split: Option<Split>,
    /// What each victim has been told.
    told: BTreeSet<(NodeId, Statement)>,
    /// By when they are due.
    planned: BTreeMap<u64, Vec<Delivery>>,
    serial: u32,
    rng: SeededRng,
}

#[derive(Clone, Copy)]
struct Tactics {
    /// Those who get the liars' votes to prepare, and so can lock.
    lockers: NodeSet,
    /// Those who get their votes to commit, and so can accept.
    acceptors: NodeSet,
    /// Those who are told of a lock that has no certificate.
    misled: NodeSet,
    hurried: NodeSet,
}

impl Tactics {
    fn draw(rng: &mut SeededRng, sight: &Sight) -> Tactics {
        let mut some_nodes = || {
            let percent = rng.one_of([0, 10, 50, 100]);
            let nodes = sight.fbas.nodes();
            nodes.iter().filter(|_| rng.percent(percent)).collect()
        };
        Tactics {
            lockers: some_nodes(),
            acceptors: some_nodes(),
            misled: some_nodes(),
            hurried: some_nodes(),
        }
    }
}

struct Split {
    many: NodeSet,
    /// For the many, and for the rest.
    proposals: [Proposal; 2],
}

impl Attack {
    pub fn new(sight: &Sight, liars: BTreeMap<NodeId, SecretKey>, seed: u64) -> Attack {
        let mut rng = SeededRng::new(seed);
        let mut attack = Attack {
            slot: sight.slot,
            liars,
            tactics: Tactics::draw(&mut rng, sight),
            split: None,
            told: BTreeSet::new(),
            planned: BTreeMap::new(),
            serial: 0,
            rng,
        };
        let (round, locked_in) = (FAR_OFF_ROUND, 0);
        for victim in attack.tactics.hurried.iter() {
            let at_ms = sight.now_ms + sight.farthest_ms;
            attack.say(
                at_ms,
                attack.liar_set(),
                victim,
                Statement::Request { round, locked_in },
            );
        }
        attack
    }

    /// What to deliver now.
    pub fn tick(&mut self, sight: &Sight) -> Vec<Delivery> {
        let last_moment_ms = sight.now_ms + 2 * TICK_MS + sight.work_ms;
        for victim in &sight.victims {
            if victim.slot.requested() > victim.slot.round() {
                self.misreport(sight, victim);
            } else if victim
                .deadline_ms
                .is_some_and(|at_ms| at_ms <= last_moment_ms)
            {
                self.split_late(sight, victim);
                self.complete_late(sight, victim);
            }
        }
        let later = self.planned.split_off(&(sight.now_ms + 1));
        let due = std::mem::replace(&mut self.planned, later);
        due.into_values().flatten().collect()
    }

    fn split_late(&mut self, sight: &Sight, victim: &Victim) {
        let round = victim.slot.round();
        let leader = victim.slot.leader_of(round);
        if !self.liars.contains_key(&leader) || victim.slot.nominated().is_some() {
            return;
        }
        let split = self.split.take();
        let split = split.unwrap_or_else(|| self.draw_split(sight, leader));
        let proposal = split.proposals[usize::from(!split.many.contains(victim.node))].clone();
        let value = Value(proposal.value.hash().0);
        if split.many.contains(victim.node) || !sight.keeps_body_back {
            let message = Message::Proposal(proposal);
            self.plan(sight.now_ms, leader, victim.node, message);
        }
        self.split = Some(split);
        let nomination = Statement::Prepare(Ballot { round, value });
        self.say(
            sight.now_ms,
            NodeSet::EMPTY.with(leader),
            victim.node,
            nomination,
        );
    }

    fn draw_split(&mut self, sight: &Sight, leader: NodeId) -> Split {
        let liars = self.liar_set();
        let mut many = sight.running;
        for node in self.rng.some_of(many.iter(), many.len()) {
            let fewer = sight
                .fbas
                .greatest_quorum(&(many.without(node) | liars), &NodeSet::EMPTY)
                - liars;
            if !fewer.is_empty() {
                many = fewer;
            }
        }
        let proposals = [1, 2].map(|step_ms| {
            let close_time_ms = sight.tip_close_time_ms + step_ms;
            Proposal::sign(&self.liars[&leader], sight.slot, close_time_ms, Vec::new())
        });
        Split { many, proposals }
    }

    fn complete_late(&mut self, sight: &Sight, victim: &Victim) {
        let Some(value) = victim.slot.nominated() else {
            return;
        };
        let (
            round,
            Tactics {
                lockers, acceptors, ..
            },
        ) = (victim.slot.round(), self.tactics);
        for (chosen, vote) in [
            (lockers, Statement::Prepare(Ballot { round, value })),
            (acceptors, Statement::Commit(Ballot { round, value })),
        ] {
            if chosen.contains(victim.node) && self.told.insert((victim.node, vote)) {
                self.say(sight.now_ms, self.liar_set(), victim.node, vote);
            }
        }
    }

    fn misreport(&mut self, sight: &Sight, victim: &Victim) {
        let round = victim.slot.requested();
        let locked_in = (round - 1) * u32::from(self.tactics.misled.contains(victim.node));
        let request = Statement::Request { round, locked_in };
        if self.told.insert((victim.node, request)) {
            self.say(sight.now_ms, self.liar_set(), victim.node, request);
        }
    }

    fn say(&mut self, at_ms: u64, liars: NodeSet, to: NodeId, statement: Statement) {
        self.serial += 1;
        let SlotId {
            network, sequence, ..
        } = self.slot;
        for liar in liars.iter() {
            let envelope = Envelope::sign(
                &network,
                &self.liars[&liar],
                sequence,
                self.serial,
                statement,
            );
            self.plan(at_ms, liar, to, Message::Statement(envelope));
        }
    }

    fn plan(&mut self, at_ms: u64, from: NodeId, to: NodeId, message: Message) {
        let deliveries = self.planned.entry(at_ms).or_default();
        deliveries.push(Delivery { from, to, message });
    }

    fn liar_set(&self) -> NodeSet {
        self.liars.keys().copied().collect()
    }
}
