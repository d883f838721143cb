//! Round synchronization: which round a node is in, and when that round ends.
//!
//! This is the usual two-step synchronizer (Bravo, Chockler and Gotsman, "Making Byzantine consensus live"), with
//! federated thresholds. A node *requests* the next round when its own has failed. It joins a request that a blocking
//! set has made, and *enters* a round once a quorum has requested it. So liars alone can neither end a round nor keep
//! a node in one, and all intact nodes enter each round within a few message delays of the first.

use std::collections::{BTreeMap, BTreeSet};

use trellis_quorum::{NodeId, NodeSet};

use crate::Timing;
use crate::ceiling::Ceiling;
use crate::trust::Trust;

#[derive(Clone, Debug)]
pub(crate) struct Pacemaker {
    timing: Timing,
    ceiling: Ceiling,
    /// The highest round above the first that each node has requested. In a good slot this stays empty.
    requests: BTreeMap<NodeId, u32>,
    /// The nodes that have externalized will request nothing more, so nobody waits for them.
    externalized: NodeSet,
    /// Whether the above have changed since they were last counted.
    stale: bool,
    /// The highest round that we have requested. It is never below `round`.
    requested: u32,
    requested_ms: u64,
    round: u32,
    /// When we entered `round`. For the first round, the caller has to tell us.
    entered_ms: Option<u64>,
    /// When a quorum requested a later round, if we have yet to enter it.
    outrun_ms: Option<u64>,
    /// When we first saw the ballot that the leader of `round` named.
    named_ms: Option<u64>,
    /// When we first had a ballot in `round`.
    voted_ms: Option<u64>,
    has_given_up_first_ballot: bool,
}

impl Pacemaker {
    pub fn new(trust: &Trust, timing: Timing, requested: u32, now_ms: u64) -> Pacemaker {
        let mut pacemaker = Pacemaker {
            timing,
            ceiling: Ceiling::new(requested, now_ms),
            requests: BTreeMap::new(),
            externalized: NodeSet::EMPTY,
            stale: false,
            requested: 1,
            requested_ms: 0,
            round: 1,
            entered_ms: None,
            outrun_ms: None,
            named_ms: None,
            voted_ms: None,
            has_given_up_first_ballot: requested > 1,
        };
        pacemaker.request(trust, requested, now_ms);
        pacemaker
    }

    pub fn round(&self) -> u32 {
        self.round
    }

    pub fn requested(&self) -> u32 {
        self.requested
    }

    pub fn set_timeouts(&mut self, timing: Timing) {
        self.timing = timing;
    }

    pub fn time_first_round_from(&mut self, start_ms: u64) {
        if self.round == 1 {
            self.entered_ms = Some(start_ms);
        }
    }

    pub fn record(&mut self, trust: &Trust, from: NodeId, round: u32) {
        if round > *self.requests.get(&from).unwrap_or(&1) && trust.counted.contains(from) {
            self.requests.insert(from, round);
            self.stale = true;
        }
    }

    pub fn note_externalized(&mut self, nodes: NodeSet) {
        self.stale |= std::mem::replace(&mut self.externalized, nodes) != nodes;
    }

    /// Requests the next round, because ours has failed.
    pub fn give_up(&mut self, trust: &Trust, now_ms: u64) {
        self.has_given_up_first_ballot |= self.voted_ms.is_some();
        self.request(trust, self.round.saturating_add(1), now_ms);
    }

    /// Whether we are still giving this round a chance.
    pub fn is_hopeful(&self) -> bool {
        self.requested == self.round || self.keeps_first_ballot()
    }

    /// A busy leader's body often arrives just after nodes have requested round 2, and its ballot is then the quickest
    /// way. So a node that has voted for it stays, until it fails. Doing so in every round would put nodes out of step.
    fn keeps_first_ballot(&self) -> bool {
        self.round == 1 && self.voted_ms.is_some() && !self.has_given_up_first_ballot
    }

    fn request(&mut self, trust: &Trust, round: u32, now_ms: u64) {
        if round > self.requested {
            (self.requested, self.requested_ms) = (round, now_ms);
            self.record(trust, trust.node, round);
        }
    }

    /// Joins the highest request of a blocking set. Returns whether there was one.
    pub fn join_blocking_set(&mut self, trust: &Trust, now_ms: u64) -> bool {
        let Some(round) = self.highest(self.requested, now_ms, |nodes| trust.is_blocking(&nodes))
        else {
            return false;
        };
        self.request(trust, round, now_ms);
        true
    }

    /// Enters the highest round that a quorum has requested. Returns whether there was one.
    pub fn enter_with_quorum(&mut self, trust: &Trust, now_ms: u64) -> bool {
        let externalized = self.externalized;
        let is_quorum = |nodes| trust.is_quorum(&(nodes | externalized), &externalized);
        let Some(round) = self.highest(self.round, now_ms, is_quorum) else {
            self.stale = false;
            return false;
        };
        // If we enter late, the round still ends when it does for the others.
        self.outrun_ms.get_or_insert(now_ms);
        if self.keeps_first_ballot() {
            return false;
        }
        self.request(trust, round, now_ms);
        (self.round, self.entered_ms) = (round, self.outrun_ms.take());
        (self.named_ms, self.voted_ms) = (None, None);
        true
    }

    /// The highest round above `floor` for which those who requested it, or a later one, are `enough`.
    fn highest(&self, floor: u32, now_ms: u64, enough: impl Fn(NodeSet) -> bool) -> Option<u32> {
        if !self.stale {
            return None;
        }
        let ceiling = self.ceiling.at(now_ms).max(self.requested);
        let rounds: BTreeSet<u32> = self.requests.values().map(|it| ceiling.min(*it)).collect();
        let above = rounds.into_iter().filter(|round| *round > floor);
        above
            .take_while(|round| enough(self.requesters(*round)))
            .last()
    }

    /// Those who have requested `round` or a later one.
    fn requesters(&self, round: u32) -> NodeSet {
        let reached = self.requests.iter().filter(|(_, it)| **it >= round);
        reached.map(|(node, _)| *node).collect()
    }

    /// Once we have given up on our round: those who count toward entering the one that we have requested.
    pub fn supporters(&self) -> Option<NodeSet> {
        (!self.is_hopeful()).then(|| self.requesters(self.requested) | self.externalized)
    }

    pub fn note_named(&mut self, now_ms: u64) {
        self.named_ms.get_or_insert(now_ms);
    }

    pub fn note_vote(&mut self, now_ms: u64) {
        self.voted_ms.get_or_insert(now_ms);
    }

    /// When every commit vote of an earlier round should have come to light. A leader that may be unaware of one
    /// waits until then.
    pub fn settled_ms(&self) -> Option<u64> {
        let round_ms = self.timing.round_ms(self.round);
        Some(self.entered_ms?.saturating_add(round_ms))
    }

    /// An honest leader has spoken by the end of its wait. Any later time that a liar takes comes out of its ballot's,
    /// up to half of that. The first ballot always has its whole time, since it is late mostly for want of a body.
    fn end_of_ballot(&self, voted_ms: u64) -> u64 {
        let ballot_ms = self.timing.ballot_ms(self.round);
        let settled_ms = self.settled_ms().filter(|_| self.round > 1);
        let late_ms = settled_ms.map_or(0, |at_ms| voted_ms.saturating_sub(at_ms));
        voted_ms.saturating_add(ballot_ms - late_ms.min(ballot_ms / 2))
    }

    /// When we give up on this round's ballot, or, if we have none, on its leader.
    pub fn deadline(&self, leader_may_wait: bool) -> Option<u64> {
        if !self.is_hopeful() {
            return None;
        }
        if let Some(voted_ms) = self.voted_ms {
            return Some(self.end_of_ballot(voted_ms));
        }
        let round_ms = self.timing.round_ms(self.round);
        let since_ms = if leader_may_wait {
            self.settled_ms()?.min(self.named_ms.unwrap_or(u64::MAX))
        } else if self.round == 1 || self.named_ms.is_some() {
            self.entered_ms?
        } else {
            // A leader speaks when it requests the round, so a silent one's time began before we entered.
            self.entered_ms?
                .saturating_sub(round_ms / 2)
                .max(self.requested_ms)
        };
        Some(since_ms.saturating_add(round_ms))
    }
}
