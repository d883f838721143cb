//! One honest node, rebuilt for each step from what it would keep across a restart.

use std::collections::BTreeSet;
use std::sync::Arc;

use trellis_quorum::{Fbas, NodeId};

use super::lies::{VALUES, pairs};
use crate::balloting::Balloting;
use crate::trust::Trust;
use crate::{Ballot, BallotStatement, Config, INFINITY, Path, Saved, Statement, Timing, Value};

/// SCP as published.
const TIMING: Timing = Timing {
    led_rounds: 0,
    first_round_ms: 1,
    round_increment_ms: 0,
    first_ballot_ms: 1,
    ballot_increment_ms: 0,
    max_ms: 1,
};
pub const LED: Timing = Timing {
    led_rounds: 1,
    ..TIMING
};
/// Far more exchanges than any recovery takes.
const PATIENCE: u64 = 100;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub said: Option<BallotStatement>,
    pub confirmed_prepared: Option<Ballot>,
}

pub fn trust(fbas: &Arc<Fbas>, node: NodeId) -> Trust {
    Trust::new(&Config {
        fbas: fbas.clone(),
        node,
        voting: true,
        timing: TIMING,
    })
}

fn nominate(balloting: &mut Balloting, trust: &Trust, composite: Value) {
    balloting.set_composite(composite);
    balloting.open(trust, composite);
}

impl Position {
    pub fn restore(self, trust: &Trust, timing: Timing) -> Balloting {
        let statement = Statement {
            ballot: self.said,
            ..Statement::default()
        };
        let saved = Saved {
            statement,
            confirmed_prepared: self.confirmed_prepared,
            passed_first_ballot: false,
        };
        Balloting::new(trust, timing, &saved, 0)
    }

    fn of(balloting: &Balloting) -> Position {
        Position {
            said: balloting.own(),
            confirmed_prepared: balloting.confirmed_prepared(),
        }
    }

    /// Where a node can get to when it holds `heard`: with leaders or without, and in any round up to `rounds`.
    pub fn after_hearing(
        self,
        trust: &Trust,
        heard: &[(NodeId, BallotStatement)],
        rounds: u32,
    ) -> Vec<Position> {
        let mut reached = self.after_rules(self.restore(trust, TIMING), trust, heard);
        // Leaders add only the early vote of round 1 to what a node does unasked.
        let stays_put = reached.iter().all(|position| *position == self);
        for round in 1..=if stays_put { 1 } else { rounds } {
            let mut led = self.restore(trust, LED);
            led.close_counters_below(round);
            reached.extend(self.after_rules(led, trust, heard));
        }
        reached
    }

    /// Whatever nomination yields, with both bodies or neither.
    fn after_rules(
        self,
        mut informed: Balloting,
        trust: &Trust,
        heard: &[(NodeId, BallotStatement)],
    ) -> Vec<Position> {
        heard
            .iter()
            .for_each(|(from, statement)| informed.record(trust, *from, *statement));
        let run = |composite: Option<Value>, validated: &[Value]| {
            let mut balloting = informed.clone();
            composite
                .into_iter()
                .for_each(|value| nominate(&mut balloting, trust, value));
            balloting.run(trust, &validated.iter().copied().collect(), 0);
            balloting
        };
        // A run that asked for neither a body nor a new value would go the same way with them.
        let bare = run(None, &[]);
        let asked = [Path::CommitVoteAwaitedBody, Path::CounterCaughtUp]
            .iter()
            .any(|path| bare.paths.contains(*path));
        if self.said.is_some() && !asked && bare.awaited().next().is_none() {
            return vec![Position::of(&bare)];
        }
        let composites = [None, Some(VALUES[0]), Some(VALUES[1])];
        pairs(&composites, &[&[][..], &VALUES])
            .map(|(composite, bodies)| Position::of(&run(composite, bodies)))
            .collect()
    }

    /// A leader may name any ballot at any moment.
    pub fn after_following(self, trust: &Trust, ballot: Ballot) -> Position {
        let mut balloting = self.restore(trust, LED);
        balloting.vote(trust, ballot);
        Position::of(&balloting)
    }

    /// A timer may fire at any moment.
    pub fn after_bump(self, trust: &Trust, composite: Value) -> Position {
        let mut balloting = self.restore(trust, TIMING);
        nominate(&mut balloting, trust, composite);
        balloting.bump(trust, 0);
        Position::of(&balloting)
    }
}

/// Whether all externalize once the liar is silent, nomination agrees on `composite`, and messages outrun timers.
/// That must hold without rounds, and in rounds whose leaders say nothing.
pub fn recover(trusts: &[Trust], positions: &[Position], composite: Value) -> bool {
    let finite = |at: &Position| Some(at.said?.ballot().counter).filter(|it| *it < INFINITY);
    let next_round = positions.iter().filter_map(finite).max().unwrap_or(0) + 1;
    let mut rounds = next_round..;
    let enter_next_round = |nodes: &mut [Balloting], _| {
        let counter = rounds.next().expect("rounds do not run out");
        for (node, trust) in nodes.iter_mut().zip(trusts) {
            node.close_counters_below(counter);
            let value = node.inherited_value().unwrap_or(composite);
            node.vote(trust, Ballot { counter, value });
        }
    };
    let fire_timers = |nodes: &mut [Balloting], now_ms| {
        for (node, trust) in nodes.iter_mut().zip(trusts) {
            node.expire(trust, now_ms);
        }
    };
    recover_with(TIMING, trusts, positions, composite, fire_timers)
        && recover_with(LED, trusts, positions, composite, enter_next_round)
}

/// `time_out` is called whenever an exchange changes nothing.
fn recover_with(
    timing: Timing,
    trusts: &[Trust],
    positions: &[Position],
    composite: Value,
    mut time_out: impl FnMut(&mut [Balloting], u64),
) -> bool {
    let mut nodes: Vec<Balloting> = positions
        .iter()
        .zip(trusts)
        .map(|(at, trust)| at.restore(trust, timing))
        .collect();
    let statements = |nodes: &[Balloting]| nodes.iter().map(Balloting::own).collect::<Vec<_>>();
    // Exchanges are a second apart, so that the ceiling on counters rises.
    (0..PATIENCE).map(|exchange| exchange * 1000).any(|now_ms| {
        let said = statements(&nodes);
        for (node, trust) in nodes.iter_mut().zip(trusts) {
            nominate(node, trust, composite);
            for (sender, statement) in trusts.iter().zip(&said) {
                statement
                    .iter()
                    .for_each(|statement| node.record(trust, sender.node, *statement));
            }
            node.run(trust, &BTreeSet::from(VALUES), now_ms);
        }
        if statements(&nodes) == said {
            time_out(&mut nodes, now_ms);
        }
        said.iter()
            .all(|statement| matches!(statement, Some(BallotStatement::Externalize { .. })))
    })
}
