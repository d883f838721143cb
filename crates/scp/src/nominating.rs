//! Nomination: echo the leaders until some value is confirmed as a candidate.
//!
//! We echo only each leader's *favourite*. An honest leader shows everyone the same one, so a single honest leader is
//! enough for a candidate, and a liar gets two of our votes at most.

use std::collections::{BTreeMap, BTreeSet};

use trellis_quorum::{NodeId, NodeSet};

use crate::rounds::Rounds;
use crate::trust::{Grounds, Trust};
use crate::{MAX_NOMINATED, Nomination, Path, Paths, Timing, Value};

#[derive(Clone, Copy, Debug, Default)]
struct Support {
    /// Includes those who have accepted.
    voted: NodeSet,
    accepted: NodeSet,
}

#[derive(Clone, Debug)]
pub(crate) struct Nominating {
    /// Our votes (X) and what we have accepted (Y).
    own: Nomination,
    /// What we have confirmed (Z).
    candidates: BTreeSet<Value>,
    rounds: Rounds,
    latest: BTreeMap<NodeId, Nomination>,
    support: BTreeMap<Value, Support>,
    /// Values that we would accept if we had their bodies.
    awaited: BTreeSet<Value>,
    /// Values whose support or validity has changed since the rules last ran.
    touched: BTreeSet<Value>,
    /// Whether the rules have anything new to look at.
    stale: bool,
    pub paths: Paths,
}

impl Nominating {
    pub fn new(trust: &Trust, timing: Timing, own: Nomination) -> Nominating {
        let mut nominating = Nominating {
            own: own.clone(),
            candidates: BTreeSet::new(),
            rounds: Rounds::new(timing),
            latest: BTreeMap::new(),
            support: BTreeMap::new(),
            awaited: BTreeSet::new(),
            touched: BTreeSet::new(),
            stale: true,
            paths: Paths::default(),
        };
        nominating.count(trust, trust.node, &own.voted, &own.accepted);
        nominating
    }

    pub fn own(&self) -> &Nomination {
        &self.own
    }

    pub fn rounds(&self) -> &Rounds {
        &self.rounds
    }

    pub fn composite(&self) -> Option<Value> {
        self.candidates.last().copied()
    }

    pub fn wants_proposal(&self, trust: &Trust) -> bool {
        self.own.favourite().is_none() && self.rounds.leaders().contains(&trust.node)
    }

    /// The next leader's favourite is included, so that its body is here by the time that its round starts.
    pub fn wanted(&self) -> impl Iterator<Item = Value> {
        let leaders = self
            .rounds
            .leaders()
            .iter()
            .copied()
            .chain(self.rounds.next_leader());
        let favourites = leaders
            .filter(|_| self.candidates.is_empty())
            .filter_map(|leader| self.favourite_of(leader));
        self.awaited.iter().copied().chain(favourites)
    }

    /// Those who have already taken our favourite as far as we have.
    pub fn supporters(&self) -> NodeSet {
        let support = self
            .own
            .favourite()
            .map(|value| self.support_for(value))
            .unwrap_or_default();
        if self.own.accepted.is_empty() {
            support.voted
        } else {
            support.accepted
        }
    }

    pub fn voters_for(&self, value: Value) -> NodeSet {
        self.support_for(value).voted
    }

    pub fn set_leaders(&mut self, schedule: Vec<NodeId>, start_ms: u64) {
        self.rounds.set_schedule(schedule, start_ms);
        self.stale = true;
    }

    pub fn record(&mut self, trust: &Trust, from: NodeId, nomination: &Nomination) {
        let held = self.latest.entry(from).or_default();
        if nomination == held || !nomination.extends(held) {
            return;
        }
        let (voted, accepted) = (
            &nomination.voted[held.voted.len()..],
            &nomination.accepted[held.accepted.len()..],
        );
        held.clone_from(nomination);
        self.count(trust, from, voted, accepted);
        self.stale = true;
    }

    pub fn touch(&mut self, value: Value) {
        self.touched.insert(value);
        self.stale = true;
    }

    /// A leader that has already backed some value adds no other: each costs every node a body to fetch.
    pub fn propose(&mut self, trust: &Trust, value: Value) {
        if self.own.favourite().is_none() {
            self.vote(trust, value);
        }
    }

    pub fn start_next_round(&mut self) {
        self.rounds.start_next();
        self.paths.insert(Path::RoundAboveOne);
        self.stale = true;
    }

    /// Starts every round of the schedule up to `round`.
    pub fn keep_pace_with(&mut self, round: u32) {
        while self.rounds.round() < round && self.rounds.next_leader().is_some() {
            self.start_next_round();
        }
    }

    pub fn run(&mut self, trust: &Trust, validated: &BTreeSet<Value>) {
        while std::mem::take(&mut self.stale) {
            // Counting comes first, since a candidate makes further votes needless.
            while let Some(value) = self.touched.pop_first() {
                self.accept(trust, validated, value);
                self.confirm(trust, value);
            }
            if self.candidates.is_empty() {
                self.echo_leaders(trust, validated);
            }
        }
    }

    fn echo_leaders(&mut self, trust: &Trust, validated: &BTreeSet<Value>) {
        let is_new =
            |value: &Value| !self.own.voted.contains(value) && !self.own.accepted.contains(value);
        let mut favourites = self
            .rounds
            .leaders()
            .iter()
            .filter_map(|leader| self.favourite_of(*leader));
        let next = favourites.find(|value| is_new(value) && validated.contains(value));
        if let Some(value) = next.filter(|_| self.own.voted.len() < MAX_NOMINATED) {
            self.vote(trust, value);
        }
    }

    fn accept(&mut self, trust: &Trust, validated: &BTreeSet<Value>, value: Value) {
        if self.own.accepted.contains(&value) || self.own.accepted.len() == MAX_NOMINATED {
            return;
        }
        let Support { voted, accepted } = self.support_for(value);
        let Some(grounds) = trust.grounds(&voted, &accepted, &NodeSet::EMPTY) else {
            return;
        };
        if !validated.contains(&value) {
            if self.awaited.len() < MAX_NOMINATED {
                self.awaited.insert(value);
            }
            return;
        }
        if grounds == Grounds::BlockingSet {
            self.paths.insert(Path::NominationAcceptedByBlockingSet);
        }
        self.awaited.remove(&value);
        self.own.accepted.push(value);
        self.count(trust, trust.node, &[], &[value]);
    }

    fn confirm(&mut self, trust: &Trust, value: Value) {
        if self.own.accepted.contains(&value)
            && !self.candidates.contains(&value)
            && trust.is_quorum(&self.support_for(value).accepted, &NodeSet::EMPTY)
        {
            if !self.candidates.is_empty() {
                self.paths.insert(Path::SeveralCandidates);
            }
            self.candidates.insert(value);
        }
    }

    fn vote(&mut self, trust: &Trust, value: Value) {
        self.own.voted.push(value);
        self.count(trust, trust.node, &[value], &[]);
        self.stale = true;
    }

    fn count(&mut self, trust: &Trust, node: NodeId, voted: &[Value], accepted: &[Value]) {
        if !trust.counted.contains(node) {
            return;
        }
        for value in voted.iter().chain(accepted) {
            self.support.entry(*value).or_default().voted.insert(node);
            self.touched.insert(*value);
        }
        for value in accepted {
            self.support
                .entry(*value)
                .or_default()
                .accepted
                .insert(node);
        }
    }

    fn support_for(&self, value: Value) -> Support {
        self.support.get(&value).copied().unwrap_or_default()
    }

    fn favourite_of(&self, node: NodeId) -> Option<Value> {
        self.latest.get(&node)?.favourite()
    }
}
