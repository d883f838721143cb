//! Leader rotation: ballot `r` belongs to the leader of round `r`, for as long as the slot is open.
//!
//! Published SCP lets each node pick the value of its next ballot, and a liar who times its messages can make them
//! pick differently for ever. Here the leader names the value, and everyone who is not locked on another follows.
//!
//! 1. On entering a round, a node stops casting commit votes for earlier ones. That fixes the locks.
//! 2. The leader names the value of the highest ballot that it has confirmed as prepared. If a higher one may still be
//!    on its way, it first waits for that. Every lock on another value is then lower, and is released.
//! 3. A node that hears nothing usable from its leader tries nomination's value, as in published SCP.
//!
//! So a round with an honest leader and long enough timeouts decides, whatever the liars say. These rules only choose
//! when to raise the counter and which value an unlocked node tries, so they cannot cause a fork. `docs/safety.md` has
//! the argument in full.

use std::collections::{BTreeMap, BTreeSet};

use trellis_quorum::{NodeId, NodeSet};

use crate::balloting::Balloting;
use crate::pacemaker::Pacemaker;
use crate::rounds::leader_in;
use crate::trust::Trust;
use crate::{Ballot, INFINITY, Path, Paths, Phase, Statement, Timing, Value};

#[derive(Clone, Debug)]
pub(crate) struct Rotation {
    pacemaker: Pacemaker,
    /// Used over and over.
    schedule: Vec<NodeId>,
    /// The first ballot that each node showed us at its highest counter. Leaders need not be nodes that we count.
    shown: BTreeMap<NodeId, Ballot>,
    proposal: Option<Value>,
    /// The last round in which we led and waited for earlier commit votes to come to light.
    waited_in: u32,
    /// When we last gave up on a ballot because it was lost.
    cut_short_ms: Option<u64>,
    pub paths: Paths,
}

impl Rotation {
    pub fn new(trust: &Trust, timing: Timing, requested: u32, now_ms: u64) -> Rotation {
        Rotation {
            pacemaker: Pacemaker::new(trust, timing, requested, now_ms),
            schedule: Vec::new(),
            shown: BTreeMap::new(),
            proposal: None,
            waited_in: 0,
            cut_short_ms: None,
            paths: Paths::default(),
        }
    }

    /// The highest round that we have requested or entered.
    pub fn requested(&self) -> u32 {
        self.pacemaker.requested()
    }

    /// Those who have requested that round too, if our next step is to enter it.
    pub fn supporters(&self) -> Option<NodeSet> {
        self.pacemaker.supporters()
    }

    pub fn set_leaders(&mut self, schedule: Vec<NodeId>, start_ms: u64) {
        self.schedule = schedule;
        self.pacemaker.time_first_round_from(start_ms);
    }

    pub fn set_timeouts(&mut self, timing: Timing) {
        self.pacemaker.set_timeouts(timing);
    }

    pub fn set_proposal(&mut self, value: Option<Value>) {
        self.proposal = value;
    }

    pub fn record(&mut self, trust: &Trust, from: NodeId, statement: &Statement) {
        self.pacemaker.record(trust, from, statement.round);
        // The first leader's vote in nomination is its word for ballot 1.
        let nominated = || {
            let value = statement.nomination.as_ref()?.favourite()?;
            Some(Ballot { counter: 1, value })
        };
        if let Some(ballot) = statement.ballot.map(|it| it.ballot()).or_else(nominated) {
            let shown = self.shown.entry(from).or_insert(ballot);
            if shown.counter < ballot.counter {
                *shown = ballot;
            }
        }
    }

    /// Takes one step, and returns whether there was one to take.
    pub fn step(
        &mut self,
        trust: &Trust,
        balloting: &mut Balloting,
        validated: &BTreeSet<Value>,
        now_ms: u64,
    ) -> bool {
        self.synchronize(trust, balloting, now_ms)
            || self.lead(trust, balloting, validated)
            || self.follow(trust, balloting, validated)
            || self.watch_ballot(trust, balloting, now_ms)
    }

    fn synchronize(&mut self, trust: &Trust, balloting: &mut Balloting, now_ms: u64) -> bool {
        if self.pacemaker.join_blocking_set(trust, now_ms) {
            self.paths.insert(Path::CounterCaughtUp);
            return true;
        }
        self.pacemaker
            .note_externalized(balloting.externalized_nodes());
        let entered = self.pacemaker.enter_with_quorum(trust, now_ms);
        balloting.close_counters_below(self.pacemaker.round());
        entered
    }

    fn lead(
        &mut self,
        trust: &Trust,
        balloting: &mut Balloting,
        validated: &BTreeSet<Value>,
    ) -> bool {
        let Some(counter) = self.counter_to_name(trust, balloting) else {
            return false;
        };
        let value = balloting.value_to_lead_with(validated).or(self.proposal);
        let led = value.is_some_and(|value| balloting.vote(trust, Ballot { counter, value }));
        if led && counter > 1 {
            self.paths.insert(Path::BallotLed);
        }
        led
    }

    fn follow(
        &mut self,
        trust: &Trust,
        balloting: &mut Balloting,
        validated: &BTreeSet<Value>,
    ) -> bool {
        let counter = self.pacemaker.round();
        let prepared = balloting.confirmed_prepared().map(|high| high.value);
        let followed = self
            .offers(trust, balloting)
            .into_iter()
            .filter(|value| validated.contains(value) || prepared == Some(*value))
            .any(|value| balloting.vote(trust, Ballot { counter, value }));
        if followed && counter > 1 {
            self.paths.insert(Path::LeaderFollowed);
        }
        followed
    }

    /// Starts the timer on this round's ballot, and gives up early on one that is lost.
    fn watch_ballot(&mut self, trust: &Trust, balloting: &Balloting, now_ms: u64) -> bool {
        let round = self.pacemaker.round();
        if balloting.counter() < round {
            if self.named_for(round).is_some() {
                self.pacemaker.note_named(now_ms);
            }
            return false;
        }
        self.pacemaker.note_vote(now_ms);
        let has_left = balloting.counter() > round && self.requested() > round;
        // Where liars complete our quorum for every round and spoil each, going on at once would never end.
        let is_lost = || self.cut_short_ms != Some(now_ms) && balloting.is_lost(trust);
        let is_over = self.pacemaker.is_hopeful() && (has_left || is_lost());
        if is_over {
            if !has_left {
                self.cut_short_ms = Some(now_ms);
                self.paths.insert(Path::RoundCutShort);
            }
            self.pacemaker.give_up(trust, now_ms);
        }
        is_over
    }

    pub fn deadline(&self, trust: &Trust, balloting: &Balloting) -> Option<u64> {
        self.end_of_wait(trust, balloting)
            .or(self.end_of_round(balloting))
    }

    /// Acts on the [`deadline`](Rotation::deadline), which has come.
    pub fn expire(&mut self, trust: &Trust, balloting: &mut Balloting, now_ms: u64) {
        let counter = self.pacemaker.round();
        if self.end_of_wait(trust, balloting).is_some() {
            self.waited_in = counter;
            self.paths.insert(Path::LeaderWaited);
        } else if balloting.counter() >= counter {
            self.paths.insert(Path::BallotTimedOut);
            self.pacemaker.give_up(trust, now_ms);
        } else {
            let inherited = balloting.inherited_value();
            if !inherited.is_some_and(|value| balloting.vote(trust, Ballot { counter, value })) {
                self.pacemaker.give_up(trust, now_ms);
            }
        }
    }

    /// If the leader has confirmed any ballot as prepared, we have accepted one, unless the rest of its quorum died
    /// before we heard them. That is rare enough to allow for only once the first leaders have all failed.
    fn end_of_round(&self, balloting: &Balloting) -> Option<u64> {
        let leader_may_wait = balloting.highest_accepted().is_some()
            || self.pacemaker.round() > balloting.led_rounds();
        self.pacemaker.deadline(leader_may_wait)
    }

    /// When we may name this round's ballot, if we lead and have to wait.
    fn end_of_wait(&self, trust: &Trust, balloting: &Balloting) -> Option<u64> {
        let round = self.pacemaker.round();
        let is_waiting = self.has_yet_to_name(trust, balloting, round)
            && self.waited_in < round
            && must_wait(balloting, round);
        self.pacemaker.settled_ms().filter(|_| is_waiting)
    }

    /// A leader that need not wait speaks as soon as it requests its round. Its ballot then arrives together with the
    /// requests that let the others enter.
    fn counter_to_name(&self, trust: &Trust, balloting: &Balloting) -> Option<u32> {
        let round = self.requested();
        let is_ready = self.waited_in == round || !must_wait(balloting, round);
        (self.has_yet_to_name(trust, balloting, round) && is_ready).then_some(round)
    }

    fn has_yet_to_name(&self, trust: &Trust, balloting: &Balloting, round: u32) -> bool {
        trust.voting && self.leader_of(round) == Some(trust.node) && balloting.counter() < round
    }

    /// Whether it is our turn to name a ballot, and we have no value for it.
    pub fn wants_proposal(
        &self,
        trust: &Trust,
        balloting: &Balloting,
        validated: &BTreeSet<Value>,
    ) -> bool {
        self.counter_to_name(trust, balloting).is_some()
            && balloting
                .value_to_lead_with(validated)
                .or(self.proposal)
                .is_none()
    }

    /// The values that we would follow if we had their bodies. The next round's is among them, to have it in time.
    pub fn wanted(&self, trust: &Trust, balloting: &Balloting) -> Vec<Value> {
        if balloting.phase() >= Phase::Confirm {
            return Vec::new();
        }
        let mut wanted = self.offers(trust, balloting);
        wanted.extend(self.named_for(self.pacemaker.round().saturating_add(1)));
        wanted
    }

    /// The values that we could take for this round's ballot, if we have none yet, best first.
    ///
    /// An honest lock in the round before is the highest that there can be, so it tells us what the leader must name.
    fn offers(&self, trust: &Trust, balloting: &Balloting) -> Vec<Value> {
        let round = self.pacemaker.round();
        if balloting.counter() >= round {
            return Vec::new();
        }
        let offers = [
            balloting.locked_at(trust, round - 1),
            self.named_for(round),
            balloting.backed_by_blocking_set(trust, round),
        ];
        offers.into_iter().flatten().collect()
    }

    /// A leader that has externalized says no more, so its value stands for every round that it leads.
    fn named_for(&self, round: u32) -> Option<Value> {
        let shown = self.shown.get(&self.leader_of(round)?)?;
        (shown.counter == round || shown.counter == INFINITY).then_some(shown.value)
    }

    fn leader_of(&self, round: u32) -> Option<NodeId> {
        leader_in(&self.schedule, round)
    }
}

/// Whether the leader of `round` may be unaware of a lock that its ballot would have to respect.
///
/// No lock is higher than the round before, so a leader that has confirmed that one knows enough. A leader that has
/// confirmed nothing takes it that there are no locks, so that a silent leader costs one timeout and no more. It can
/// be wrong only while news of the slot's first lock is on its way. If that is an early vote, it is confirmed in the
/// course of this round.
fn must_wait(balloting: &Balloting, round: u32) -> bool {
    balloting
        .confirmed_prepared()
        .is_some_and(|high| high.counter < round - 1)
}
