//! The claim that progress rests on: from any state, one timely round with an honest leader decides the slot, even
//! if the liar completes some ballot for one node at the worst moment. The one exception is a leader who has yet
//! to confirm anything while others are locked. Its round must leave no such leader behind.

use std::collections::BTreeSet;

use trellis_quorum::NodeId;

use super::lies::{VALUES, pairs};
use super::node::{LED, Position};
use crate::balloting::Balloting;
use crate::rotation::Rotation;
use crate::trust::Trust;
use crate::{Ballot, BallotStatement, INFINITY, Phase, Statement, Value};

/// For how many message delays a leader waits.
const WAIT: usize = 3;
/// More message delays than any round that decides can take.
const PATIENCE: usize = 16;

#[derive(Clone)]
struct Node<'a> {
    trust: &'a Trust,
    balloting: Balloting,
    rotation: Rotation,
}

#[derive(Clone)]
struct Round<'a> {
    nodes: Vec<Node<'a>>,
    leader: usize,
    number: u32,
    is_exception: bool,
    /// How many message delays have passed.
    delays: usize,
}

/// The liar names counters up to `counters`.
pub fn always_decides(trusts: &[Trust], positions: &[Position], counters: u32) -> bool {
    let counter_of = |at: &Position| at.said.map_or(0, |said| said.ballot().counter);
    let finite = positions.iter().map(counter_of).filter(|it| *it < INFINITY);
    let highest = finite.max().unwrap_or(0).max(counters);
    let leaders = (0..trusts.len()).filter(|leader| counter_of(&positions[*leader]) < INFINITY);
    let lies: Vec<BallotStatement> = pairs(&Vec::from_iter(1..=counters), &VALUES)
        .map(|(counter, value)| prepared(Ballot { counter, value }, 0))
        .chain(VALUES.map(|value| prepared(Ballot { counter: 1, value }, 1)))
        .collect();
    pairs(&leaders.collect::<Vec<_>>(), &[highest + 1, highest + 2]).all(|(leader, number)| {
        let mut rounds = VALUES
            .into_iter()
            .map(|proposal| Round::enter(trusts, positions, leader, number, proposal));
        rounds.all(|round| round.decides_despite_any_of(&lies))
    })
}

impl<'a> Round<'a> {
    fn enter(
        trusts: &'a [Trust],
        positions: &[Position],
        leader: usize,
        number: u32,
        proposal: Value,
    ) -> Round<'a> {
        let request = Statement {
            round: number,
            ..Statement::default()
        };
        let node = |(trust, position): (&'a Trust, &Position)| {
            let mut balloting = position.restore(trust, LED);
            let mut rotation = Rotation::new(trust, LED, number, 0);
            rotation.set_leaders(vec![trusts[leader].node], 0);
            rotation.set_proposal(Some(proposal));
            for peer in trusts {
                rotation.record(trust, peer.node, &request);
            }
            rotation.step(trust, &mut balloting, &BTreeSet::from(VALUES), 0);
            let mut node = Node {
                trust,
                balloting,
                rotation,
            };
            node.run();
            node
        };
        let is_locked =
            |at: &Position| at.said.is_some_and(|it| it.commit_boundaries().count() > 0);
        Round {
            is_exception: positions[leader].confirmed_prepared.is_none()
                && positions.iter().any(is_locked),
            nodes: trusts.iter().zip(positions).map(node).collect(),
            leader,
            number,
            delays: 0,
        }
    }

    fn decides_despite_any_of(mut self, lies: &[BallotStatement]) -> bool {
        let victims = Vec::from_iter(0..self.nodes.len());
        while self.delays <= WAIT + 1 && !self.is_decided() {
            let survives = |(victim, lie): (usize, BallotStatement)| {
                let mut round = self.clone();
                let before = round.nodes[victim].balloting.own();
                round.nodes[victim].hear(NodeId(victims.len() as u16), lie);
                round.nodes[victim].run();
                round.nodes[victim].balloting.own() == before || round.decides()
            };
            if !pairs(&victims, lies).all(survives) {
                return false;
            }
            self.exchange();
        }
        self.decides()
    }

    fn decides(mut self) -> bool {
        while self.delays < PATIENCE && !self.is_decided() {
            self.exchange();
        }
        let knows_of_locks = |node: &Node| {
            node.balloting.confirmed_prepared().is_some() || node.balloting.phase() > Phase::Prepare
        };
        self.is_decided() || self.is_exception && self.nodes.iter().all(knows_of_locks)
    }

    fn is_decided(&self) -> bool {
        let mut phases = self.nodes.iter().map(|node| node.balloting.phase());
        phases.all(|phase| phase == Phase::Externalize)
    }

    /// One message delay. No timer fires, but for the leader's wait.
    fn exchange(&mut self) {
        let said = |node: &Node| Some((node.trust.node, node.balloting.own()?));
        let said: Vec<_> = self.nodes.iter().filter_map(said).collect();
        for node in &mut self.nodes {
            said.iter().for_each(|(from, it)| node.hear(*from, *it));
            node.run();
        }
        self.delays += 1;
        let leader = &mut self.nodes[self.leader];
        if self.delays == WAIT && leader.balloting.counter() < self.number {
            leader
                .rotation
                .expire(leader.trust, &mut leader.balloting, 0);
            leader.run();
        }
    }
}

impl Node<'_> {
    fn hear(&mut self, from: NodeId, ballot: BallotStatement) {
        let statement = Statement {
            ballot: Some(ballot),
            ..Statement::default()
        };
        self.balloting.record(self.trust, from, ballot);
        self.rotation.record(self.trust, from, &statement);
    }

    fn run(&mut self) {
        let validated = BTreeSet::from(VALUES);
        loop {
            self.balloting.run(self.trust, &validated, 0);
            let balloting = &mut self.balloting;
            if !self.rotation.step(self.trust, balloting, &validated, 0) {
                return;
            }
        }
    }
}

fn prepared(ballot: Ballot, commit_counter: u32) -> BallotStatement {
    BallotStatement::Prepare {
        ballot,
        prepared: Some(ballot),
        prepared_prime: None,
        commit_counter,
        high_counter: 0,
    }
}
