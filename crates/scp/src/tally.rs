//! Counting one kind of statement, and turning a quorum of them into a certificate.

use std::collections::{BTreeMap, BTreeSet};

use trellis_quorum::{NodeId, NodeSet};

use crate::{Certificate, Claim, Federation, Host, Signed, Statement, Value};

/// Each node's statement with the highest round. Of two in one round, the first stays.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tally {
    by_node: BTreeMap<NodeId, Signed>,
    by_statement: BTreeMap<Statement, NodeSet>,
    /// Those whose signatures we know to be good. A link vouches for its peer's own statements, so a signature is checked
    /// only when it is about to go into a certificate.
    verified: NodeSet,
    is_stale: bool,
}

/// The votes that were about to make a certificate included one with a bad signature. It has been dropped.
pub(crate) struct Forged;

impl Tally {
    pub fn record(&mut self, signed: Signed, is_verified: bool) {
        let (node, round) = (signed.node, signed.statement.round());
        if self.said_by(node).is_none_or(|held| held.round() < round) {
            self.remove(node);
            self.by_node.insert(node, signed);
            let signers = self.by_statement.entry(signed.statement).or_default();
            signers.insert(node);
            if is_verified {
                self.verified.insert(node);
            }
        }
    }

    fn remove(&mut self, node: NodeId) {
        self.is_stale = true;
        self.verified.remove(node);
        if let Some(Signed { statement, .. }) = self.by_node.remove(&node)
            && let Some(signers) = self.by_statement.remove(&statement)
            && signers.len() > 1
        {
            self.by_statement.insert(statement, signers.without(node));
        }
    }

    pub fn signed_by(&self, node: NodeId) -> Option<&Signed> {
        self.by_node.get(&node)
    }

    pub fn all(&self) -> impl Iterator<Item = Signed> {
        self.by_node.values().copied()
    }

    pub fn said_by(&self, node: NodeId) -> Option<Statement> {
        self.signed_by(node).map(|signed| signed.statement)
    }

    pub fn values(&self) -> impl Iterator<Item = Value> {
        self.by_statement.keys().filter_map(Statement::value)
    }

    /// The nodes whose statement passes `test`.
    pub fn those(&self, test: impl Fn(&Statement) -> bool) -> NodeSet {
        let passing = self.by_statement.iter().filter(|(it, _)| test(it));
        passing.fold(NodeSet::EMPTY, |all, (_, nodes)| all | *nodes)
    }

    pub fn count_again(&mut self) {
        self.is_stale = true;
    }

    /// Whether a statement has come or gone since this was last asked.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.is_stale)
    }

    /// A certificate for the best claim that is wanted and has a quorum, if there is one.
    pub fn certify(
        &mut self,
        federation: &Federation,
        host: &mut impl Host,
        is_wanted: impl Fn(Claim) -> bool,
    ) -> Result<Option<Certificate>, Forged> {
        let wanted = self.claims().into_iter().filter(|claim| is_wanted(*claim));
        let mut quorums = wanted.filter_map(|it| federation.least_quorum(&self.supporters(it)));
        let quorum = quorums.next();
        quorum.map(|it| self.certificate_of(it, host)).transpose()
    }

    /// A certificate of the requests for `round` or a later one, whatever their locks, if they have a quorum.
    pub fn certify_despite_locks(
        &mut self,
        round: u32,
        federation: &Federation,
        host: &mut impl Host,
    ) -> Result<Option<Certificate>, Forged> {
        let quorum = federation.least_quorum(&self.those(|it| it.round() >= round));
        quorum.map(|it| self.certificate_of(it, host)).transpose()
    }

    fn certificate_of(
        &mut self,
        quorum: NodeSet,
        host: &mut impl Host,
    ) -> Result<Certificate, Forged> {
        let signed_by = |nodes: NodeSet| nodes.iter().map(|node| self.by_node[&node]);
        let (certificate, unverified) = (signed_by(quorum).collect(), quorum - self.verified);
        let verdicts = host.verify(&Vec::from_iter(signed_by(unverified)));
        for (node, is_good) in unverified.iter().zip(verdicts) {
            match is_good {
                true => self.verified.insert(node),
                false => self.remove(node),
            }
        }
        match quorum.is_subset(&self.verified) {
            true => Ok(certificate),
            false => Err(Forged),
        }
    }

    /// What these statements could prove, best first. Requests are best in the highest round, with the lowest locks.
    fn claims(&self) -> Vec<Claim> {
        let (mut claims, mut rounds, mut locks) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for statement in self.by_statement.keys().rev() {
            match *statement {
                Statement::Prepare(ballot) => claims.push(Claim::Prepared(ballot)),
                Statement::Commit(ballot) => claims.push(Claim::Committed(ballot)),
                Statement::Request { round, locked_in } => {
                    rounds.insert(round);
                    locks.insert(locked_in);
                }
                Statement::Accept(_) | Statement::Attest(_) => {}
            }
        }
        for &round in rounds.iter().rev() {
            let below = locks.range(..round);
            claims.extend(below.map(|&locked_in| Claim::Requested { round, locked_in }));
        }
        claims
    }

    fn supporters(&self, claim: Claim) -> NodeSet {
        let signers = |statement| self.by_statement[&statement];
        match claim {
            Claim::Prepared(ballot) => signers(Statement::Prepare(ballot)),
            Claim::Committed(ballot) => signers(Statement::Commit(ballot)),
            Claim::Requested { round, locked_in } => self.those(|it| {
                matches!(*it, Statement::Request { round: theirs, locked_in: lock } if theirs >= round && lock <= locked_in)
            }),
        }
    }
}
