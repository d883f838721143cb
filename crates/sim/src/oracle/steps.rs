//! Whether a statement is a step that `proof/no_wedge.py` allows, given all that anyone has signed so far.
//!
//! This checks what a step needs of other nodes. [`Votes::sign`](super::Votes::sign) checks what it needs of its signer's past.
//! As in the proof, a liar counts as having signed everything, and a certificate exists as soon as its votes do.

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_ledger::trust::{Restart, Roster};
use trellis_quorum::{Fbas, NodeId, NodeSet};
use trellis_scp::{Ballot, Kind, Statement, Value};

use super::{Verdict, ensure};

#[derive(Default)]
pub struct Steps {
    /// By slot, who has signed each statement.
    signers: BTreeMap<u64, BTreeMap<Statement, NodeSet>>,
    /// By slot, the honest nodes that may have signed more than that.
    unseen: BTreeMap<u64, NodeSet>,
    /// By the first slot that runs under them.
    rules: BTreeMap<u64, Rules>,
    pub liars: NodeSet,
}

pub struct Rules {
    pub roster: Arc<Roster>,
    pub quorums: Fbas,
    pub safety_margin: usize,
}

/// One slot, as it stands for a node that has installed `restarts`.
struct Slot<'a> {
    signers: &'a BTreeMap<Statement, NodeSet>,
    rules: &'a Rules,
    restarts: &'a [&'a Restart],
    liars: NodeSet,
    unseen: NodeSet,
}

impl Steps {
    pub fn change_rules(&mut self, first_slot: u64, rules: Rules) {
        self.rules.insert(first_slot, rules);
    }

    pub fn record(&mut self, slot: u64, node: NodeId, statement: Statement) {
        let signers = self.signers.entry(slot).or_default();
        signers.entry(statement).or_default().insert(node);
    }

    pub fn record_unseen(&mut self, slot: u64, node: NodeId) {
        self.unseen.entry(slot).or_default().insert(node);
    }

    /// The statement must have been recorded. `sealed` is the slot's value, if an honest node has closed it.
    pub fn check(
        &self,
        (slot, node, statement): (u64, NodeId, Statement),
        restarts: &[&Restart],
        sealed: Option<Value>,
    ) -> Verdict {
        let (_, rules) = (self.rules.range(..=slot).next_back()).expect("the genesis has rules");
        let it = Slot {
            signers: &self.signers[&slot],
            rules,
            restarts,
            liars: self.liars,
            unseen: self.unseen.get(&slot).copied().unwrap_or_default(),
        };
        let is_allowed = match statement {
            Statement::Request { round, locked_in } => {
                (round == 2 || it.is_requested(round - 1, u32::MAX) || it.may_skip_to(node, round))
                    && (locked_in == 0 || it.prepared().any(|it| it.round == locked_in))
            }
            Statement::Prepare(ballot) => {
                it.is_justified(ballot) || it.is_justified_by_peers(node, ballot)
            }
            Statement::Commit(ballot) => it.is_certified(Statement::Prepare(ballot)),
            Statement::Accept(value) => sealed == Some(value) || it.may_accept(node, value),
            Statement::Attest(value) => {
                (it.those(|it| it == Statement::Accept(value)) | it.unseen).contains(node)
            }
        };
        ensure!(
            is_allowed || it.holds_a_quorum(NodeSet::EMPTY),
            Consistency,
            "nothing allows its {statement:?} in slot {slot}, where honest nodes have signed {:?}",
            it.signers
        );
        Ok(())
    }
}

impl Slot<'_> {
    fn holds_a_quorum(&self, honest: NodeSet) -> bool {
        let (nodes, rules) = (honest | self.liars | self.unseen, self.rules);
        let mut survivors = self.restarts.iter().map(|it| it.quorum_set(&rules.roster));
        !(rules.quorums.greatest_quorum(&nodes, &NodeSet::EMPTY)).is_empty()
            || survivors.any(|it| it.is_satisfied_by(&nodes))
    }

    fn those(&self, test: impl Fn(Statement) -> bool) -> NodeSet {
        let passing = self.signers.iter().filter(|(it, _)| test(**it));
        passing.fold(NodeSet::EMPTY, |all, (_, nodes)| all | *nodes)
    }

    fn is_certified(&self, vote: Statement) -> bool {
        self.holds_a_quorum(self.those(|it| it == vote))
    }

    fn prepared(&self) -> impl Iterator<Item = Ballot> {
        self.signers.keys().filter_map(|it| match it {
            Statement::Prepare(ballot) if self.is_certified(*it) => Some(*ballot),
            _ => None,
        })
    }

    /// Whether a quorum has requested this round or a later one, with no lock above `highest_lock`.
    fn is_requested(&self, at_least: u32, highest_lock: u32) -> bool {
        self.holds_a_quorum(self.requesters(at_least, highest_lock))
    }

    fn requesters(&self, at_least: u32, highest_lock: u32) -> NodeSet {
        self.those(|it| match it {
            Statement::Request { round, locked_in } => {
                round >= at_least && locked_in <= highest_lock
            }
            _ => false,
        })
    }

    fn last_prepared_before(&self, Ballot { round, value }: Ballot) -> u32 {
        let earlier = self
            .prepared()
            .filter(|it| it.value == value && it.round < round);
        earlier.map(|it| it.round).max().unwrap_or(0)
    }

    fn is_justified(&self, ballot: Ballot) -> bool {
        ballot.round == 1 || self.is_requested(ballot.round, self.last_prepared_before(ballot))
    }

    /// Whether the round has begun, and the others who have voted for the ballot convince the node, or make a quorum with
    /// those whose locks do not bar it. No lock does that is older than a convincing set's votes for the value.
    fn is_justified_by_peers(&self, node: NodeId, ballot: Ballot) -> bool {
        let has_begun = self.is_requested(ballot.round, u32::MAX)
            || self.prepared().any(|it| it.round == ballot.round);
        let voters = (self.those(|it| it == Statement::Prepare(ballot))).without(node);
        let is_vouched = |round: &u32| {
            let earlier = Statement::Prepare(Ballot {
                round: *round,
                ..ballot
            });
            *round < ballot.round && self.convinces(node, self.those(|it| it == earlier))
        };
        let vouched = self
            .signers
            .keys()
            .map(Statement::round)
            .filter(is_vouched)
            .max();
        let passed = vouched.map_or(0, |round| round.saturating_sub(1));
        let unbarred = self.requesters(ballot.round, self.last_prepared_before(ballot).max(passed));
        has_begun && (self.convinces(node, voters) || self.holds_a_quorum(voters | unbarred))
    }

    /// Whether the node was waiting for an earlier round, a peer has requested this one with a lock that keeps it out of
    /// that, and those who have requested this one or a later convince the node.
    fn may_skip_to(&self, node: NodeId, round: u32) -> bool {
        let own = (self.signers.iter())
            .filter(|(it, signers)| it.kind() == Kind::Request && signers.contains(node))
            .map(|(it, _)| it.round());
        let unseen = self.unseen.contains(node).then_some(2);
        let Some(awaited) = own.filter(|it| *it < round).max().or(unseen) else {
            return false;
        };
        let locked = self.those(|it| {
            matches!(it, Statement::Request { locked_in, .. } if it.round() == round && locked_in >= awaited)
        });
        let ahead = self.those(|it| it.kind() == Kind::Request && it.round() >= round);
        !self.others(node, locked).is_empty() && self.convinces(node, ahead)
    }

    /// Those besides `node` who may have signed what `honest` have.
    fn others(&self, node: NodeId, honest: NodeSet) -> NodeSet {
        (honest | self.liars | self.unseen).without(node)
    }

    /// They must be a quorum, or else block the node and be of more firms than the margin. Any survivor of a restart blocks it.
    fn convinces(&self, node: NodeId, honest: NodeSet) -> bool {
        let (rules, others) = (self.rules, self.others(node, honest));
        let rest = rules.quorums.nodes() - others;
        let mut survivors = self.restarts.iter().map(|it| it.quorum_set(&rules.roster));
        let blocks =
            rules.quorums.blocks(node, &others) || survivors.any(|it| !it.is_satisfied_by(&rest));
        self.holds_a_quorum(others)
            || blocks && rules.roster.parties().among(&others).len() > rules.safety_margin
    }

    /// It takes a commit certificate, or the word of an honest node. Beyond the margin liars can pass for one, if they
    /// block the node. Any survivor of a restart blocks it.
    fn may_accept(&self, node: NodeId, value: Value) -> bool {
        let is_commit = |it: &&Statement| matches!(it, Statement::Commit(it) if it.value == value);
        let peers = self
            .those(|it| it == Statement::Accept(value))
            .without(node);
        let (rules, liars) = (self.rules, &self.liars);
        let is_deceived = || {
            rules.roster.parties().among(liars).len() > rules.safety_margin
                && (rules.quorums.blocks(node, liars) || !self.restarts.is_empty())
        };
        !peers.is_empty()
            || self
                .signers
                .keys()
                .filter(is_commit)
                .any(|it| self.is_certified(*it))
            || is_deceived()
    }
}
