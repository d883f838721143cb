//! One slot at one node: its inputs, and what can be read of it. The rules are in `rules.rs`.

mod rules;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_quorum::{NodeId, NodeSet};

use crate::certificate::Certificates;
use crate::tally::Tally;
use crate::timer::Timer;
use crate::{
    Ballot, Certificate, Claim, Federation, Host, Kind, Output, Path, Paths, Progress, Signature,
    Signed, Statement, Value,
};

/// What stays fixed for the length of a slot, unless a restart is under way.
#[derive(Clone, Debug)]
pub struct Config {
    pub federation: Arc<Federation>,
    pub node: NodeId,
    /// A node that may not sign follows in silence, and never counts itself toward a quorum.
    pub may_sign: bool,
    /// Round `r` is led by `leaders[r - 1]`, and after the last the first leads again. Nodes that differ about a leader
    /// lose its round and nothing else, so their lists need only have the same length and an honest leader in common.
    pub leaders: Vec<NodeId>,
}

/// All that must outlive a restart: our newest statement of each kind, and the certificates behind them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Saved {
    pub statements: Vec<(Statement, Signature)>,
    pub certificates: Vec<Certificate>,
}

impl Saved {
    pub fn accepted(&self) -> Option<Value> {
        self.statements.iter().find_map(|(it, _)| it.accepted())
    }
}

/// What a node is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// For a quorum to request the round that it has.
    Request,
    /// For its leader's value.
    Nominate,
    /// For a prepare certificate.
    Prepare,
    /// For a commit certificate.
    Commit,
    /// For its own quorum to accept the value that it has.
    Confirm,
    /// For nothing.
    Externalize,
}

/// Feed it any number of inputs, and then call [`advance`](Slot::advance). Call that again by the
/// [`deadline`](Slot::deadline), and whenever a body has arrived.
///
/// Messages may be lost, repeated or reordered. To repair a loss, show the node what its peers have [`saved`](Slot::saved).
#[derive(Clone, Debug)]
pub struct Slot {
    config: Config,
    /// By [`Kind`].
    tallies: [Tally; 5],
    /// Those who have externalized, by value.
    sealed: BTreeMap<Value, NodeSet>,
    /// Those who have pledged to accept a value, and the value that we have pledged ourselves.
    pledged: BTreeMap<Value, NodeSet>,
    bound_to: Option<Value>,
    certificates: Certificates,
    /// The ballots that we know an honest node to have voted to prepare, by a certificate that we could not take.
    vouched: BTreeSet<Ballot>,
    /// The highest round that we have entered.
    round: u32,
    timer: Timer,
    proposal: Option<Value>,
    accepted: Option<Value>,
    has_shared_commit: bool,
    is_externalized: bool,
    outputs: Vec<Output>,
    paths: Paths,
}

impl Slot {
    /// A node that may not sign keeps of its statements only an acceptance and its attestation. Peers may have closed the slot on that word,
    /// and too few of them may be left to make a quorum without it.
    pub fn new(config: Config, saved: &Saved) -> Slot {
        let mut slot = Slot {
            config,
            tallies: Default::default(),
            sealed: BTreeMap::new(),
            pledged: BTreeMap::new(),
            bound_to: None,
            certificates: Certificates::default(),
            vouched: BTreeSet::new(),
            round: 1,
            timer: Timer::default(),
            proposal: None,
            accepted: saved.accepted(),
            has_shared_commit: false,
            is_externalized: false,
            outputs: Vec::new(),
            paths: Paths::default(),
        };
        for &(statement, signature) in &saved.statements {
            if slot.config.may_sign || statement.kind() >= Kind::Accept {
                slot.record_own(statement, signature);
            }
        }
        for certificate in &saved.certificates {
            slot.admit(certificate.clone());
        }
        slot
    }

    /// Goes on with other quorums and leaders, as a restart needs. All that we have said still binds us, and no timer starts
    /// anew. The statements of nodes that were no voters until now must be received again.
    pub fn reconfigure(&mut self, federation: Arc<Federation>, leaders: Vec<NodeId>) {
        (self.config.federation, self.config.leaders) = (federation, leaders);
        self.tallies.iter_mut().for_each(Tally::count_again);
    }

    /// Counts a peer's statement. Unless its signature `is_verified`, it must have come from that peer's own link.
    /// An attestation must always have been verified.
    pub fn receive(&mut self, signed: Signed, is_verified: bool) {
        let (Config { federation, .. }, kind) = (&self.config, signed.statement.kind());
        if federation.knows(signed.node)
            && signed.node != self.config.node
            && signed.statement.is_well_formed()
            && (kind >= Kind::Accept || federation.voters().contains(signed.node))
        {
            self.tallies[kind as usize].record(signed, is_verified);
        }
    }

    /// Whether a certificate is worth the checks of its signatures.
    pub fn wants(&self, certificate: &Certificate) -> bool {
        let is_news = |claim| self.certificates.is_news(claim);
        certificate.claim().is_some_and(is_news)
            && (certificate.is_by_a_quorum(&self.config.federation)
                || self.vouched_by(certificate).is_some())
    }

    /// The survivors of a restart make certificates that are none to a node without it. But a prepare certificate still gives
    /// its signers' word. Returns its ballot, if that is news and they convince us.
    fn vouched_by(&self, certificate: &Certificate) -> Option<Ballot> {
        let (federation, me) = (&self.config.federation, self.config.node);
        let Claim::Prepared(ballot) = certificate.claim()? else {
            return None;
        };
        let is_convincing = federation.convinces(me, &certificate.signers(federation)?.without(me));
        (is_convincing && !self.vouched.contains(&ballot)).then_some(ballot)
    }

    /// Keeps a certificate from anyone, if it is wanted and its signatures are good.
    pub fn receive_certificate(&mut self, certificate: Certificate, host: &mut impl Host) {
        if self.wants(&certificate)
            && !(host.verify(&Vec::from_iter(certificate.statements()))).contains(&false)
        {
            if certificate.is_by_a_quorum(&self.config.federation) {
                self.admit(certificate);
                self.paths.insert(Path::CertificateReceived);
            } else {
                self.vouched.extend(self.vouched_by(&certificate));
            }
        }
    }

    /// For a slot that is begun anew, in the place of `earlier`.
    pub fn keep_commit_certificate_of(&mut self, earlier: &Slot) {
        if let Some(certificate) = earlier.commit_certificate() {
            self.admit(certificate.clone());
        }
    }

    /// For a node that may sign only because it holds a commit certificate. It then signs nothing but its acceptance.
    pub fn only_accept(&mut self) {
        self.certificates.end_rounds();
    }

    /// `node` has sealed a ledger with this value, so it has externalized it.
    pub fn receive_seal(&mut self, node: NodeId, value: Value) {
        if self.config.federation.knows(node) && node != self.config.node {
            self.sealed.entry(value).or_default().insert(node);
        }
    }

    /// `node` has pledged to accept this value. That counts toward our quorum, but convinces us of nothing. Its first pledge stays.
    pub fn receive_pledge(&mut self, node: NodeId, value: Value) {
        if self.config.federation.knows(node)
            && node != self.config.node
            && !self.pledged.values().any(|it| it.contains(node))
        {
            self.pledged.entry(value).or_default().insert(node);
        }
    }

    /// We have pledged this value, and so accept no other.
    pub fn bind_to(&mut self, value: Value) {
        self.bound_to = Some(value);
    }

    /// Whether it is our turn to nominate a new value, once the slot has started.
    pub fn wants_proposal(&self) -> bool {
        self.is_turn_to_nominate() && self.certificates.is_free(self.round)
    }

    /// The value to nominate whenever it is our turn to choose one.
    pub fn propose(&mut self, value: Value) {
        self.proposal = Some(value);
    }

    pub fn saved(&self) -> Saved {
        let own = (self.tallies.iter()).filter_map(|it| it.signed_by(self.config.node));
        Saved {
            statements: own.map(|it| (it.statement, it.signature)).collect(),
            certificates: self.certificates.iter().cloned().collect(),
        }
    }

    pub fn progress(&self) -> Progress {
        self.certificates.progress()
    }

    /// The values whose bodies we could use, most pressing first. A leader that lies adds one.
    pub fn wanted(&self) -> Vec<Value> {
        let prepared = self.certificates.highest_prepared().map(|it| it.value);
        let mut wanted = match self.accepted {
            Some(accepted) => vec![accepted],
            None => Vec::from_iter(self.nominated().into_iter().chain(prepared)),
        };
        wanted.dedup();
        // A leader may have left us out. Its value's body would otherwise be asked for only once the slot is over.
        for votes in [Kind::Prepare, Kind::Commit].map(|kind| self.tally(kind)) {
            for value in votes.values().filter(|_| self.accepted.is_none()) {
                let voters = || votes.those(|it| it.value() == Some(value));
                if !wanted.contains(&value)
                    && self.config.federation.includes_an_honest_node(&voters())
                {
                    wanted.push(value);
                }
            }
        }
        wanted
    }

    /// Those who have voted for `value`, and so hold its body or soon will.
    pub fn voters_for(&self, value: Value) -> NodeSet {
        let is_for = |it: &Statement| it.value() == Some(value);
        let certified = self.certificates.iter().flat_map(Certificate::statements);
        let certified = certified.filter(|it| is_for(&it.statement));
        let certified: NodeSet = certified.map(|it| it.node).collect();
        let tallies = self.tallies.iter();
        tallies.fold(certified | self.sealers(value), |all, it| {
            all | it.those(is_for)
        })
    }

    /// The highest round that we have entered.
    pub fn round(&self) -> u32 {
        self.round
    }

    /// The highest round that we have entered or asked to enter. We vote in no other.
    pub fn requested(&self) -> u32 {
        self.last_round_of(Kind::Request).max(self.round)
    }

    /// When we entered our round, or 0 if that is the first or the one that we started in.
    pub fn entered_ms(&self) -> u64 {
        self.timer.entered_ms()
    }

    /// Whether our round's steps are over, and we stay in it only for slow nodes that we need.
    pub fn is_in_overtime(&self) -> bool {
        self.timer.is_in_overtime()
    }

    pub fn leader_of(&self, round: u32) -> NodeId {
        let leaders = &self.config.leaders;
        leaders[round.saturating_sub(1) as usize % leaders.len()]
    }

    /// The value that the leader of our round has shown us.
    pub fn nominated(&self) -> Option<Value> {
        let said = self
            .tally(Kind::Prepare)
            .said_by(self.leader_of(self.round));
        said.filter(|it| it.round() == self.round)?.value()
    }

    /// The highest ballot that we hold a prepare certificate for.
    pub fn prepared(&self) -> Option<Ballot> {
        self.certificates.highest_prepared()
    }

    pub fn accepted(&self) -> Option<Value> {
        self.accepted
    }

    pub fn commit_certificate(&self) -> Option<&Certificate> {
        self.certificates.committed.as_ref()
    }

    /// The acceptances of the value that we have accepted. Their signatures may not have been checked.
    pub fn acceptances(&self) -> impl Iterator<Item = Signed> {
        let all = self.tally(Kind::Accept).all();
        all.filter(|it| it.statement.accepted() == self.accepted)
    }

    /// Each node's first attestation, of whatever value.
    pub fn attestations(&self) -> impl Iterator<Item = Signed> {
        self.tally(Kind::Attest).all()
    }

    pub fn externalized(&self) -> Option<Value> {
        self.accepted.filter(|_| self.is_externalized)
    }

    pub fn phase(&self) -> Phase {
        match self.accepted {
            Some(_) if self.is_externalized => Phase::Externalize,
            Some(_) => Phase::Confirm,
            None if self.requested() > self.round => Phase::Request,
            None if self.prepared().is_some_and(|it| it.round == self.round) => Phase::Commit,
            None if self.nominated().is_none() => Phase::Nominate,
            // We are sent no other votes to prepare.
            None if !self.is_voter() => Phase::Commit,
            None => Phase::Prepare,
        }
    }

    /// The nodes whose statements could take us to the next phase, and which we lack.
    pub fn waiting_for(&self) -> NodeSet {
        let (Config { federation, .. }, me) = (&self.config, self.config.node);
        let lacking =
            |kind, round| federation.voters() - self.tally(kind).those(|it| it.round() >= round);
        let awaited = match (self.phase(), self.accepted) {
            (Phase::Request, _) => lacking(Kind::Request, self.requested()),
            (Phase::Nominate, _) => NodeSet::EMPTY.with(self.leader_of(self.round)),
            (Phase::Prepare, _) => lacking(Kind::Prepare, self.round),
            (Phase::Commit, _) => lacking(Kind::Commit, self.round),
            (Phase::Confirm, Some(value)) => federation.closure(me) - self.acceptors(value),
            (Phase::Externalize, Some(value)) if self.has_attested() => {
                let attesters = self.tally(Kind::Attest).those(|_| true);
                federation.closure(me) - attesters - self.sealers(value)
            }
            _ => NodeSet::EMPTY,
        };
        awaited.without(me)
    }

    pub fn paths(&self) -> Paths {
        self.paths
    }

    /// A commit certificate ends our part in the rounds, unless it may be that of a restart's survivors. Firms that return would
    /// not take it, and may need our votes for one of their own. But we could not report a lock whose certificate is gone.
    fn admit(&mut self, certificate: Certificate) {
        let is_commit = matches!(certificate.claim(), Some(Claim::Committed(_)));
        let (federation, prepared) = (&self.config.federation, self.prepared());
        let ends_rounds = is_commit
            && (!federation.is_restarting() && certificate.is_by_a_quorum(federation)
                || self.last_round_of(Kind::Commit) > prepared.map_or(0, |it| it.round));
        self.certificates.admit(certificate);
        if ends_rounds {
            self.certificates.end_rounds();
        }
    }

    fn tally(&self, kind: Kind) -> &Tally {
        &self.tallies[kind as usize]
    }

    fn has_attested(&self) -> bool {
        self.tally(Kind::Attest).said_by(self.config.node).is_some()
    }

    /// The round of our own last statement of a kind, or 0.
    fn last_round_of(&self, kind: Kind) -> u32 {
        let said = self.tally(kind).said_by(self.config.node);
        said.map_or(0, |it| it.round())
    }

    fn record_own(&mut self, statement: Statement, signature: Signature) -> Signed {
        let signed = Signed {
            node: self.config.node,
            statement,
            signature,
        };
        self.tallies[statement.kind() as usize].record(signed, true);
        signed
    }

    fn sealers(&self, value: Value) -> NodeSet {
        self.sealed.get(&value).copied().unwrap_or_default()
    }

    /// Those who have accepted or sealed `value`.
    pub fn acceptors(&self, value: Value) -> NodeSet {
        let accepted = Statement::Accept(value);
        self.tally(Kind::Accept).those(|it| *it == accepted) | self.sealers(value)
    }

    fn is_voter(&self) -> bool {
        self.config.may_sign && self.config.federation.voters().contains(self.config.node)
    }
}
