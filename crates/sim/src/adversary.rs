//! Liars that act as one, see every honest node's ballot and timer, and choose their moments.
//!
//! Their replicas run as usual, so that they seem fit to lead, but none of their own votes or proposals leave. The
//! adversary speaks for them, and its messages arrive at once. It has four moves:
//!
//! - **Split late.** A liar that leads mostly waits until each node is about to give up on it. Then it names one value to
//!   *the many*, who need only the liars to make a quorum, and another to the rest.
//! - **Complete late.** A ballot that lacks only the liars' votes gets them so late that some nodes confirm it before
//!   their timers fire and the others after. Repeated, that keeps published SCP from ever deciding.
//! - **Strand.** Ballot 1 is completed only for a few nodes that the rest cannot do without, so that they alone cast an
//!   early commit vote. To the rest, the liars claim such a vote for another value.
//! - **Hurry.** The liars request far-off rounds of some nodes only, to put the nodes out of step.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Proposal, SecretKey, Signature, SlotId};
use trellis_quorum::{Fbas, NodeId, NodeSet};
use trellis_replica::{Envelope, Message};
use trellis_scp::{Ballot, BallotStatement, Nomination, Slot, Statement, Value};

use crate::links::Links;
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
    pub links: &'a Links,
    /// The honest validators that are running. Those that have come to the slot are the victims.
    pub running: NodeSet,
    pub victims: Vec<Victim<'a>>,
    /// The most that a node's turn can add to a message's delay.
    pub work_ms: u64,
    pub farthest_ms: u64,
}

pub struct Delivery {
    pub from: NodeId,
    pub to: NodeId,
    pub message: Message,
}

/// The attack on one slot. Its tactics are drawn afresh for each.
pub struct Attack {
    sequence: u64,
    liars: BTreeMap<NodeId, SecretKey>,
    tactics: Tactics,
    strands: bool,
    split: Option<Split>,
    /// The rounds that each victim has had a liar's word for.
    named: BTreeSet<(NodeId, u32)>,
    /// The voters of each ballot when we last looked, and whether they lack only the liars.
    voters: BTreeMap<Ballot, (NodeSet, bool)>,
    completed: BTreeSet<(NodeId, Ballot)>,
    /// By when they are due.
    planned: BTreeMap<u64, Vec<Delivery>>,
    serial: u32,
    rng: SeededRng,
}

struct Tactics {
    /// How long before a node would give up on it a lying leader speaks.
    notice_ms: u64,
    /// How much later than the last useful moment for the timers a ballot is completed.
    delay_ms: u64,
    /// Those among a ballot's voters who are also told that the liars have accepted it, and so can confirm it first.
    insiders: NodeSet,
    /// Whether ballots are left alone while the next leader is a liar too, who could do nothing against a lock.
    spares_own_rounds: bool,
    hurried: NodeSet,
}

impl Tactics {
    const AGAINST_PUBLISHED_SCP: Tactics = Tactics {
        notice_ms: 1_000,
        delay_ms: 0,
        insiders: NodeSet::EMPTY,
        spares_own_rounds: false,
        hurried: NodeSet::EMPTY,
    };

    fn draw(rng: &mut SeededRng, sight: &Sight) -> Tactics {
        if rng.percent(25) {
            return Tactics::AGAINST_PUBLISHED_SCP;
        }
        let some_nodes = |rng: &mut SeededRng| {
            let percent = rng.one_of([0, 30, 100]);
            let nodes = sight.fbas.nodes();
            nodes.iter().filter(|_| rng.percent(percent)).collect()
        };
        let longest_delay_ms = rng.one_of([0, 3 * sight.farthest_ms, 1_000]);
        Tactics {
            notice_ms: 2 * TICK_MS,
            delay_ms: rng.within(0..=longest_delay_ms),
            insiders: some_nodes(rng),
            spares_own_rounds: rng.percent(50),
            hurried: some_nodes(rng),
        }
    }
}

struct Split {
    many: NodeSet,
    /// The lesser value, for the many, and the greater.
    proposals: [Proposal; 2],
}

impl Attack {
    pub fn new(sight: &Sight, liars: BTreeMap<NodeId, SecretKey>, seed: u64) -> Attack {
        let mut rng = SeededRng::new(seed);
        let mut attack = Attack {
            sequence: sight.slot.sequence,
            liars,
            tactics: Tactics::draw(&mut rng, sight),
            strands: SeededRng::new(!seed).percent(30),
            split: None,
            named: BTreeSet::new(),
            voters: BTreeMap::new(),
            completed: BTreeSet::new(),
            planned: BTreeMap::new(),
            serial: 0,
            rng,
        };
        for victim in attack.tactics.hurried.iter() {
            let at_ms = sight.now_ms + 2 * sight.farthest_ms;
            attack.say(at_ms, attack.liar_set(), victim, Statement::default());
        }
        attack
    }

    /// What to deliver now.
    pub fn tick(&mut self, sight: &Sight) -> Vec<Delivery> {
        for victim in &sight.victims {
            self.split_late(sight, victim);
        }
        let mut voters: BTreeMap<Ballot, NodeSet> = BTreeMap::new();
        for victim in &sight.victims {
            if let Some(ballot) = victim.slot.ballot() {
                voters.entry(ballot).or_default().insert(victim.node);
            }
        }
        for (ballot, voters) in voters {
            if !self.lacks_only_liars(sight.fbas, ballot, voters) {
                continue;
            }
            if self.strands && ballot.counter == 1 {
                self.strand(sight, ballot, voters);
            } else {
                self.complete_late(sight, ballot, voters);
            }
        }
        let later = self.planned.split_off(&(sight.now_ms + 1));
        let due = std::mem::replace(&mut self.planned, later);
        due.into_values().flatten().collect()
    }

    fn split_late(&mut self, sight: &Sight, victim: &Victim) {
        let (round, last_moment_ms) = (victim.slot.round(), sight.now_ms + self.tactics.notice_ms);
        let Some(leader) = self.lying_leader(victim, round) else {
            return;
        };
        let is_giving_up = victim
            .deadline_ms
            .is_some_and(|at_ms| at_ms <= last_moment_ms);
        if !(is_giving_up
            && victim.slot.needs_a_leader()
            && self.named.insert((victim.node, round)))
        {
            return;
        }
        let split = self.split.take();
        let split = split.unwrap_or_else(|| self.draw_split(sight, leader));
        let is_of_many = split.many.contains(victim.node);
        let shown = &split.proposals[usize::from(!is_of_many)..];
        for proposal in shown {
            let message = Message::Proposal(proposal.clone());
            self.plan(sight.now_ms, leader, victim.node, message);
        }
        let values: Vec<Value> = shown.iter().map(value_of).collect();
        self.split = Some(split);
        let ballot = Ballot {
            counter: round,
            value: values[0],
        };
        let mut nomination = Nomination {
            voted: vec![ballot.value],
            accepted: Vec::new(),
        };
        // A ballot is a vote too, so it is held back where nomination can do its work.
        let word = Statement {
            nomination: Some(nomination.clone()),
            ballot: (round > 1).then(|| prepare(ballot, false)),
            round: 0,
        };
        self.say(sight.now_ms, NodeSet::EMPTY.with(leader), victim.node, word);
        // Nomination is to end on the greater value, but only after the many have confirmed the lesser.
        nomination.accepted = values.into_iter().rev().collect();
        let acceptance = Statement {
            nomination: Some(nomination),
            ..Statement::default()
        };
        let at_ms = sight.now_ms + sight.farthest_ms / 2 + TICK_MS;
        self.say(at_ms, self.liar_set(), victim.node, acceptance);
    }

    fn lying_leader(&self, victim: &Victim, round: u32) -> Option<NodeId> {
        let leader = victim.slot.leader_of(round);
        leader.filter(|leader| self.liars.contains_key(leader))
    }

    /// Where there are two liars, each signs one proposal, so that neither can be shown to have signed two.
    fn draw_split(&mut self, sight: &Sight, leader: NodeId) -> Split {
        let liars = self.liar_set();
        let mut many = sight.running;
        for node in self.rng.some_of(many.iter(), many.len()) {
            let fewer = quorum_within(sight.fbas, many.without(node) | liars) - liars;
            if !fewer.is_empty() {
                many = fewer;
            }
        }
        let accomplice = liars.without(leader).iter().next().unwrap_or(leader);
        let mut proposals = [(leader, 1), (accomplice, 2)].map(|(signer, step_ms)| {
            let close_time_ms = sight.tip_close_time_ms + step_ms;
            Proposal::sign(&self.liars[&signer], sight.slot, close_time_ms, Vec::new())
        });
        proposals.sort_by_key(value_of);
        Split { many, proposals }
    }

    fn lacks_only_liars(&mut self, fbas: &Fbas, ballot: Ballot, voters: NodeSet) -> bool {
        let liars = self.liar_set();
        let (known, lacks_only_liars) = self.voters.entry(ballot).or_default();
        if std::mem::replace(known, voters) != voters {
            *lacks_only_liars = quorum_within(fbas, voters).is_empty()
                && !(quorum_within(fbas, voters | liars) - liars).is_empty();
        }
        *lacks_only_liars
    }

    fn strand(&mut self, sight: &Sight, ballot: Ballot, voters: NodeSet) {
        if self.completed.iter().any(|(_, done)| *done == ballot) {
            return;
        }
        let mut stranded = voters;
        for node in voters.iter() {
            if quorum_within(sight.fbas, sight.running - stranded.without(node)).is_empty() {
                stranded.remove(node);
            }
        }
        let rivals = self.split.iter().flat_map(|split| &split.proposals);
        let rival = rivals.map(value_of).find(|value| *value != ballot.value);
        for node in sight.running.iter() {
            self.completed.insert((node, ballot));
            let lie = if stranded.contains(node) {
                prepare(ballot, false)
            } else {
                early_vote(rival.unwrap_or(Value([0; 32])))
            };
            let statement = Statement {
                ballot: Some(lie),
                ..Statement::default()
            };
            self.say(sight.now_ms, self.liar_set(), node, statement);
        }
    }

    /// Each voter gets the liars' votes just in time for its acceptance to reach the others before their timers fire.
    /// The others get the liars' acceptance at the last moment, so that their own comes too late for the voters.
    fn complete_late(&mut self, sight: &Sight, ballot: Ballot, voters: NodeSet) {
        for victim in &sight.victims {
            let next_leader = self.lying_leader(victim, ballot.counter.saturating_add(1));
            if self.tactics.spares_own_rounds && next_leader.is_some()
                || self.completed.contains(&(victim.node, ballot))
                || last_moment_ms(sight, victim, ballot, voters).is_none_or(|ms| ms > sight.now_ms)
            {
                continue;
            }
            self.completed.insert((victim.node, ballot));
            let accepts = !(voters - self.tactics.insiders).contains(victim.node);
            let statement = Statement {
                ballot: Some(prepare(ballot, accepts)),
                ..Statement::default()
            };
            let at_ms = sight.now_ms + self.tactics.delay_ms;
            self.say(at_ms, self.liar_set(), victim.node, statement);
        }
    }

    /// The signature is blank. The liar's own link vouches for the statement, and nobody can pass it on.
    fn say(&mut self, at_ms: u64, liars: NodeSet, to: NodeId, mut statement: Statement) {
        if self.tactics.hurried.contains(to) {
            statement.round = FAR_OFF_ROUND;
        }
        self.serial += 1;
        for liar in liars.iter() {
            let envelope = Envelope {
                node: self.liars[&liar].public(),
                slot: self.sequence,
                lead: 0,
                serial: self.serial,
                statement: statement.clone(),
                signature: Signature([0; 64]),
            };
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

/// The latest that `victim` can hear from the liars for `ballot` to be confirmed by those who did not vote for it.
fn last_moment_ms(sight: &Sight, victim: &Victim, ballot: Ballot, voters: NodeSet) -> Option<u64> {
    let timer_of = |node: &Victim| {
        let deadline_ms = node
            .deadline_ms
            .filter(|_| node.slot.counter() == ballot.counter)?;
        Some(deadline_ms.saturating_sub(2 * (sight.work_ms + TICK_MS)))
    };
    if !voters.contains(victim.node) {
        return timer_of(victim);
    }
    let trusted = sight.fbas.quorum_set(victim.node).members() - voters;
    let hearers = sight.victims.iter().filter(|it| trusted.contains(it.node));
    let in_time_for = |hearer: &Victim| {
        let delay_ms = sight.links.longest_delay_ms(victim.node, hearer.node);
        Some(timer_of(hearer)?.saturating_sub(delay_ms))
    };
    // Where the others have given up already, the voters' own timers are what is left to beat.
    let for_voters = || Some(timer_of(victim)?.saturating_sub(sight.farthest_ms));
    hearers.filter_map(in_time_for).min().or_else(for_voters)
}

fn quorum_within(fbas: &Fbas, nodes: NodeSet) -> NodeSet {
    fbas.greatest_quorum(&nodes, &NodeSet::EMPTY)
}

fn value_of(proposal: &Proposal) -> Value {
    Value(proposal.value.hash().0)
}

fn prepare(ballot: Ballot, is_accepted: bool) -> BallotStatement {
    BallotStatement::Prepare {
        ballot,
        prepared: is_accepted.then_some(ballot),
        prepared_prime: None,
        commit_counter: 0,
        high_counter: 0,
    }
}

fn early_vote(value: Value) -> BallotStatement {
    let ballot = Ballot { counter: 1, value };
    BallotStatement::Prepare {
        ballot,
        prepared: Some(ballot),
        prepared_prime: None,
        commit_counter: 1,
        high_counter: 0,
    }
}
