//! The five rules. Each function takes its step if it can, and returns whether it did.

use trellis_quorum::NodeSet;

use super::Slot;
use crate::tally::Forged;
use crate::timer::Leader;
use crate::{
    Audience, Ballot, Certificate, Host, Kind, Output, Path, QUICK_ROUNDS, Statement, Timing,
    Validity, Value,
};

/// No stall lasts for this many rounds. The bound keeps liars who merely block a node from taking it to the last round.
const MAX_SKIPPED_ROUNDS: u32 = 1 << 16;

impl Slot {
    /// Runs the rules until nothing changes, and returns what there is to send. What has arrived is counted first, and
    /// may spare a timer that is due.
    pub fn advance(&mut self, now_ms: u64, timing: &Timing, host: &mut impl Host) -> Vec<Output> {
        while !self.is_externalized
            && (self.certify(host)
                || self.accept(host)
                || self.externalize()
                || self.enter_round(now_ms, host)
                || self.vote_to_commit(host)
                || self.has_started(now_ms, timing) && self.nominate(host)
                || self.vote_to_prepare(host)
                || self.join_request(host)
                || self.skip_past_locks(host)
                || self.certify_despite_locks(host)
                || self.time_out(now_ms, timing, host))
        {}
        if let Some(value) = self.owed_attestation(host) {
            self.say(Statement::Attest(value), Audience::Dependents, host);
        }
        std::mem::take(&mut self.outputs)
    }

    /// The value that [`advance`](Slot::advance) would attest. Its body may come only after we have externalized it.
    pub fn owed_attestation(&self, host: &impl Host) -> Option<Value> {
        let is_owed = |it: &Value| host.must_attest(*it) && !self.has_attested();
        self.accepted
            .filter(|it| self.config.may_sign && is_owed(it))
    }

    /// When we will give up on our round, if we are giving it a chance.
    pub fn deadline(&self, timing: &Timing) -> Option<u64> {
        let has_work = self.may_vote() || self.is_voter() && self.unshared_commit().is_some();
        let deadline = self.timer.deadline(timing, self.leader(timing));
        deadline.filter(|_| has_work && !self.is_externalized)
    }

    /// Whether the leader of our round may nominate by now. If a quorum has gone on to a later round, we do not hold it up
    /// for want of a start of our own.
    pub fn has_started(&self, now_ms: u64, timing: &Timing) -> bool {
        (timing.start_ms).map_or(self.round > 1, |start_ms| start_ms <= now_ms)
    }

    fn certify(&mut self, host: &mut impl Host) -> bool {
        for kind in [Kind::Commit, Kind::Prepare, Kind::Request] {
            let (tally, held) = (&mut self.tallies[kind as usize], &self.certificates);
            if !held.progress().is_committed() && tally.take_change() {
                match tally.certify(&self.config.federation, host, |it| held.is_news(it)) {
                    Ok(None) => continue,
                    Ok(Some(certificate)) => self.admit(certificate),
                    Err(Forged) => self.paths.insert(Path::ForgedVoteDropped),
                }
                return true;
            }
        }
        false
    }

    /// Whether we still take part in rounds. A node that accepted a value without a certificate does, since it has no
    /// proof to give to those who need it.
    fn is_in_rounds(&self) -> bool {
        self.is_voter() && !self.progress().is_committed()
    }

    fn unshared_commit(&self) -> Option<&Certificate> {
        self.commit_certificate()
            .filter(|_| !self.has_shared_commit)
    }

    /// Whether we have not left our round. Only a whole quorum of liars can take us to the last, which has no next.
    fn may_vote(&self) -> bool {
        self.is_in_rounds() && self.requested() == self.round && self.round < u32::MAX
    }

    fn may_prepare(&self) -> bool {
        self.may_vote() && self.last_round_of(Kind::Prepare) < self.round
    }

    pub(super) fn is_turn_to_nominate(&self) -> bool {
        self.may_prepare() && self.leader_of(self.round) == self.config.node
    }

    fn ballot(&self, value: Value) -> Ballot {
        let round = self.round;
        Ballot { round, value }
    }

    /// Rule 1's condition.
    fn is_justified(&self, value: Value, host: &impl Host) -> bool {
        match host.validity(value) {
            Validity::Unusable => false,
            Validity::Valid if self.certificates.is_free(self.round) => true,
            Validity::Valid | Validity::Early => self.certificates.carries_over(self.ballot(value)),
        }
    }

    /// Rule 1 for the leader, who chooses the value and sends the certificates that justify it.
    fn nominate(&mut self, host: &mut impl Host) -> bool {
        let is_free = self.certificates.is_free(self.round);
        let value = match is_free {
            true => self.proposal,
            false => self.prepared().map(|ballot| ballot.value),
        };
        let Some(value) =
            value.filter(|it| self.is_turn_to_nominate() && self.is_justified(*it, host))
        else {
            return false;
        };
        // Certificates are large, and only those who vote have to check the choice.
        let (justification, voters) = (self.certificates.iter().cloned(), self.voters());
        (self.outputs).extend(justification.map(|it| Output::Certificate(voters, it)));
        if !is_free {
            self.paths.insert(Path::ValueCarriedOver);
        }
        let nomination = Statement::Prepare(self.ballot(value));
        self.say(nomination, Audience::Everyone, host);
        true
    }

    /// Rule 1 for the others.
    fn vote_to_prepare(&mut self, host: &mut impl Host) -> bool {
        let nominated = self.nominated().filter(|_| self.may_prepare());
        let is_allowed =
            |it: &Value| self.is_justified(*it, host) || self.is_justified_by_peers(*it, host);
        let Some(value) = nominated.filter(is_allowed) else {
            return false;
        };
        if !self.is_justified(value, host) {
            self.paths.insert(Path::PreparedWithoutCertificate);
        }
        self.say(Statement::Prepare(self.ballot(value)), self.voters(), host);
        true
    }

    /// Whether those who have voted for `value` in our round show that it is justified. The survivors of a restart can be
    /// locked by a certificate that we would not take, and could otherwise never vote with us again in this slot.
    ///
    /// They may convince us, or else make a quorum with those whose requests report no lock that bars the value. Had another
    /// value been committed, an honest member of that quorum would be locked on it, and could have done neither.
    /// An honest vote for the value in some round shows that no other was committed before it, so no earlier lock bars it.
    fn is_justified_by_peers(&self, value: Value, host: &impl Host) -> bool {
        if host.validity(value) != Validity::Valid {
            return false;
        }
        let (federation, ballot) = (&self.config.federation, self.ballot(value));
        let voters = (self.tally(Kind::Prepare)).those(|it| *it == Statement::Prepare(ballot));
        let vouched =
            (self.vouched.iter()).rfind(|it| it.value == value && it.round < ballot.round);
        let passed = vouched.map_or(0, |it| it.round - 1);
        let since = self.certificates.last_prepared_before(ballot).max(passed);
        let unbarred = self.tally(Kind::Request).those(|it| {
            matches!(*it, Statement::Request { round, locked_in } if round >= ballot.round && locked_in <= since)
        });
        federation.convinces(self.config.node, &voters)
            || federation.holds_a_quorum(&(voters | unbarred))
    }

    /// Rule 2. It needs no body, since the signers of the certificate hold that.
    fn vote_to_commit(&mut self, host: &mut impl Host) -> bool {
        let may_commit = self.may_vote() && self.last_round_of(Kind::Commit) < self.round;
        let Some(ballot) = self
            .prepared()
            .filter(|it| may_commit && it.round == self.round)
        else {
            return false;
        };
        self.say(Statement::Commit(ballot), Audience::Everyone, host);
        true
    }

    /// Rule 3. Peers that closed the slot long ago no longer have its certificate, so their word must do too.
    fn accept(&mut self, host: &mut impl Host) -> bool {
        if self.accepted.is_some() {
            return false;
        }
        let (federation, me) = (&self.config.federation, self.config.node);
        let certified = self.certificates.committed_value();
        let vouched = || {
            let accepted = self.tally(Kind::Accept).values();
            let mut claimed = accepted.chain(self.sealed.keys().copied());
            claimed.find(|it| federation.convinces(me, &self.acceptors(*it)))
        };
        let keeps_pledge = |value: &Value| self.bound_to.is_none_or(|it| it == *value);
        let Some(value) = certified.or_else(vouched).filter(keeps_pledge) else {
            return false;
        };
        if certified.is_none() {
            self.paths.insert(Path::AcceptedWithoutCertificate);
        }
        self.accepted = Some(value);
        if self.config.may_sign {
            self.say(Statement::Accept(value), Audience::Dependents, host);
        }
        true
    }

    /// Rule 4. Whoever has sealed the value needs no slice of its own. But it may be lying, so the sealers must include an
    /// honest node. And it may go by a restart that we were never given, so a quorum must have sealed or committed the value.
    fn externalize(&mut self) -> bool {
        let Some(value) = self.accepted else {
            return false;
        };
        let (federation, sealers) = (&self.config.federation, self.sealers(value));
        let are_believed = match self.certificates.committed_value() == Some(value) {
            true => federation.includes_an_honest_node(&sealers),
            false => federation.holds_a_quorum(&sealers),
        };
        let settled = if are_believed {
            sealers
        } else {
            NodeSet::EMPTY
        };
        // A node that may not sign can be needed by one that it needs, and neither could then close. It counts itself once
        // a whole quorum has sealed the value, since no acceptance that it has forgotten can then close another.
        let pledged = self.pledged.get(&value).copied().unwrap_or_default();
        let (me, mut acceptors) = (self.config.node, self.acceptors(value) | pledged);
        if !self.config.may_sign && federation.holds_a_quorum(&sealers) {
            acceptors.insert(me);
        }
        self.is_externalized = federation.is_quorum_of(me, &acceptors, &settled);
        self.is_externalized
    }

    /// Rule 5: follows a quorum into a later round. Its leader may need our request, so we make that too.
    fn enter_round(&mut self, now_ms: u64, host: &mut impl Host) -> bool {
        let round = self.certificates.round();
        if round <= self.round {
            return false;
        }
        // A node that was made to vote despite amnesia may know of its lock in that round, and not of its request.
        if self.is_in_rounds() && self.requested().max(self.last_round_of(Kind::Commit)) < round {
            self.request(round, host);
        }
        self.round = round;
        self.timer.enter_round(now_ms);
        self.paths.insert(Path::RoundAboveOne);
        true
    }

    /// Rule 5: joins a blocking set that has requested the next round. A request for a later one does not count here, or
    /// one lie about a distant round would end every round before it.
    fn join_request(&mut self, host: &mut impl Host) -> bool {
        let requests = self.tally(Kind::Request);
        let ahead = requests.those(|it| it.round().checked_sub(1) == Some(self.round));
        let is_joining =
            self.may_vote() && self.config.federation.convinces(self.config.node, &ahead);
        if is_joining {
            self.paths.insert(Path::RequestJoined);
            self.request(self.round + 1, host);
        }
        is_joining
    }

    /// Rule 5: a request does not count toward a round that is no later than its lock. The lock's certificate would take us
    /// there, but we take none that the survivors of a restart have made. So while we wait, we skip to the highest round that
    /// a convincing set has requested, if one of them has such a lock.
    fn skip_past_locks(&mut self, host: &mut impl Host) -> bool {
        let (requests, locked) = (self.tally(Kind::Request), self.locked_past_awaited_round());
        let rounds = (locked.iter()).filter_map(|node| Some(requests.said_by(node)?.round()));
        let is_convincing = |round: &u32| {
            let ahead = requests.those(|it| it.round() >= *round);
            self.config.federation.convinces(self.config.node, &ahead)
        };
        let rounds = rounds.filter(|round| round - self.round <= MAX_SKIPPED_ROUNDS);
        let Some(round) = rounds.filter(is_convincing).max() else {
            return false;
        };
        self.paths.insert(Path::SkippedPastLocks);
        self.request(round, host);
        true
    }

    /// Rule 5: where such nodes are too few to convince us, their requests take us into the round that we wait for after all.
    /// That certificate justifies no value, so we go through the rounds up to their locks one timeout at a time.
    fn certify_despite_locks(&mut self, host: &mut impl Host) -> bool {
        if self.locked_past_awaited_round().is_empty() {
            return false;
        }
        let (round, requests) = (self.requested(), &mut self.tallies[Kind::Request as usize]);
        match requests.certify_despite_locks(round, &self.config.federation, host) {
            Ok(None) => false,
            Ok(Some(certificate)) => {
                self.admit(certificate);
                self.certificates.round() > self.round
            }
            Err(Forged) => {
                self.paths.insert(Path::ForgedVoteDropped);
                true
            }
        }
    }

    /// If we are waiting for a round: those who report a lock from that round or a later one.
    fn locked_past_awaited_round(&self) -> NodeSet {
        let ours = self.requested();
        if !self.is_in_rounds() || ours == self.round {
            return NodeSet::EMPTY;
        }
        let is_locked = |it: &Statement| matches!(*it, Statement::Request { locked_in, .. } if locked_in >= ours);
        self.tally(Kind::Request).those(is_locked)
    }

    /// Rule 5: gives up on our round. A commit certificate is first passed on, and usually makes another round needless.
    fn time_out(&mut self, now_ms: u64, timing: &Timing, host: &mut impl Host) -> bool {
        let leader = self.leader(timing);
        self.timer.observe(leader, now_ms);
        self.timer.set_overtime(false);
        if self.deadline(timing).is_none_or(|at_ms| now_ms < at_ms) {
            return false;
        }
        let is_early = (self.nominated()).is_some_and(|it| host.validity(it) != Validity::Unusable);
        self.timer.set_overtime(match leader {
            Leader::Absent | Leader::HasLostItsQuorum => false,
            Leader::Silent | Leader::HasNominated => !is_early && self.needs_leader(timing),
            Leader::HasDoneItsPart => self.awaits_slow_voters(),
        });
        if self.deadline(timing).is_none_or(|at_ms| now_ms < at_ms) {
            return false;
        }
        if let Some(certificate) = self.unshared_commit().cloned() {
            // We have accepted nothing if we have pledged another value.
            let aware = self.accepted.map(|value| self.acceptors(value));
            let unaware = self.config.federation.voters() - aware.unwrap_or_default();
            (self.outputs).push(Output::Certificate(Audience::Only(unaware), certificate));
            self.has_shared_commit = true;
            return true;
        }
        self.timer.expire(leader);
        self.paths.insert(match leader {
            Leader::Absent => Path::AbsentLeaderSkipped,
            _ => Path::TimedOut,
        });
        self.request(self.round + 1, host);
        true
    }

    /// Whether we have yet to hear a quorum either cast the vote that we cast last, for whatever value, or leave the round.
    fn awaits_slow_voters(&self) -> bool {
        let kind = match self.last_round_of(Kind::Commit) == self.round {
            true => Kind::Commit,
            false => Kind::Prepare,
        };
        let voted = self.tally(kind).those(|it| it.round() >= self.round);
        let spoken = voted | self.leavers();
        self.accepted.is_none() && !self.config.federation.holds_a_quorum(&spoken)
    }

    /// Whether those who are up and in our round hold a quorum, but none without its leader. No later round could then do
    /// without that node either.
    fn needs_leader(&self, timing: &Timing) -> bool {
        let (federation, leader) = (&self.config.federation, self.leader_of(self.round));
        let up = federation.voters() - timing.down;
        leader != self.config.node
            && !federation.holds_a_quorum(&up.without(leader))
            && federation.holds_a_quorum(&(up - self.leavers()))
    }

    /// Whether this is one of the first rounds, and has no quorum left without the deserters and those who are down.
    fn is_lost(&self, timing: &Timing) -> bool {
        let (federation, gone) = (&self.config.federation, self.deserters());
        self.round <= QUICK_ROUNDS
            && self.accepted.is_none()
            && !gone.is_empty()
            && !federation.holds_a_quorum(&(federation.voters() - gone - timing.down))
    }

    /// Those who have asked for a later round than ours.
    fn leavers(&self) -> NodeSet {
        (self.tally(Kind::Request)).those(|it| it.round() > self.round)
    }

    /// Those who will not help our round's value along: they have left without a vote to commit, or have voted for another
    /// value than the leader showed us.
    pub fn deserters(&self) -> NodeSet {
        let prepared = self.prepared().filter(|it| it.round == self.round);
        let rivals = match self.nominated().filter(|_| prepared.is_none()) {
            Some(ours) => (self.tally(Kind::Prepare))
                .those(|it| it.round() == self.round && it.value() != Some(ours)),
            None => NodeSet::EMPTY,
        };
        (self.leavers() | rivals) - (self.tally(Kind::Commit)).those(|it| it.round() == self.round)
    }

    /// The round's leader cannot use our request without the certificate behind our lock, so it gets that too.
    fn request(&mut self, round: u32, host: &mut impl Host) {
        // Only a node that lost its journal, and was made to vote regardless, can have a lock without its certificate.
        let certified_in = self.prepared().map_or(0, |ballot| ballot.round);
        let locked_in = self.last_round_of(Kind::Commit).min(certified_in);
        if let Some(certificate) = self.certificates.prepared.clone().filter(|_| locked_in > 0) {
            let leader = Audience::one(self.leader_of(round));
            self.outputs.push(Output::Certificate(leader, certificate));
        }
        self.say(Statement::Request { round, locked_in }, self.voters(), host);
    }

    fn leader(&self, timing: &Timing) -> Leader {
        let is_prepared = self.prepared().is_some_and(|it| it.round == self.round);
        // Others may still be fetching the body that we have voted for. If too many cannot, we join their requests.
        let has_voted = self.last_round_of(Kind::Prepare) == self.round;
        if (is_prepared || has_voted) && self.is_lost(timing) {
            Leader::HasLostItsQuorum
        } else if is_prepared || has_voted || self.accepted.is_some() {
            Leader::HasDoneItsPart
        } else if self.nominated().is_some() {
            Leader::HasNominated
        } else if self.round <= QUICK_ROUNDS
            && timing.absent.contains(self.leader_of(self.round))
            && !self.needs_leader(timing)
        {
            Leader::Absent
        } else {
            Leader::Silent
        }
    }

    fn voters(&self) -> Audience {
        Audience::Only(self.config.federation.voters())
    }

    fn say(&mut self, statement: Statement, to: Audience, host: &mut impl Host) {
        let signed = self.record_own(statement, host.sign(statement));
        self.outputs.push(Output::Statement(to, signed));
    }
}
