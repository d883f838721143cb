//! Certificates: the signed statements of a quorum, which prove a claim to any node that knows the trust map.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_quorum::{NodeId, NodeSet};

use crate::{Ballot, Federation, Signature, Signed, Statement, Value};

/// Each distinct statement, with the numbers and signatures of those who made it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Certificate(Vec<(Statement, Vec<(u16, Signature)>)>);

/// What a certificate proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    /// A quorum has left the rounds below `round`, and none of its members voted to commit after round `locked_in`.
    Requested {
        round: u32,
        locked_in: u32,
    },
    Prepared(Ballot),
    Committed(Ballot),
}

impl FromIterator<Signed> for Certificate {
    fn from_iter<I: IntoIterator<Item = Signed>>(statements: I) -> Certificate {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for it in statements {
            let signers = groups.entry(it.statement).or_default();
            signers.push((it.node.0, it.signature));
        }
        Certificate(Vec::from_iter(groups))
    }
}

impl Certificate {
    pub fn statements(&self) -> impl Iterator<Item = Signed> {
        self.0.iter().flat_map(|(statement, signers)| {
            signers.iter().map(|(node, signature)| Signed {
                node: NodeId(*node),
                statement: *statement,
                signature: *signature,
            })
        })
    }

    /// What it proves if its signatures are good and its signers are a quorum. `None` if its statements do not go together.
    pub fn claim(&self) -> Option<Claim> {
        let claims = self.0.iter().map(|(statement, signers)| match *statement {
            // Statements that nobody made would let a liar pad a certificate that we then store and pass on.
            _ if signers.is_empty() || !statement.is_well_formed() => None,
            Statement::Request { round, locked_in } => Some(Claim::Requested { round, locked_in }),
            Statement::Prepare(ballot) => Some(Claim::Prepared(ballot)),
            Statement::Commit(ballot) => Some(Claim::Committed(ballot)),
            Statement::Accept(_) | Statement::Attest(_) => None,
        });
        claims.reduce(|a, b| a?.joined_with(b?))?
    }

    /// Its signers, if all are voters, and none appears twice.
    pub(crate) fn signers(&self, federation: &Federation) -> Option<NodeSet> {
        self.statements()
            .try_fold(NodeSet::EMPTY, |signers, Signed { node, .. }| {
                let is_new =
                    federation.knows(node) && (federation.voters() - signers).contains(node);
                is_new.then(|| signers.with(node))
            })
    }

    pub(crate) fn is_by_a_quorum(&self, federation: &Federation) -> bool {
        (self.signers(federation)).is_some_and(|it| federation.holds_a_quorum(&it))
    }
}

impl Claim {
    /// Only requests may differ within a certificate. One for a later round counts for the earlier ones too.
    fn joined_with(self, other: Claim) -> Option<Claim> {
        let ((round, locked_in), other) = (self.request()?, other.request()?);
        Some(Claim::Requested {
            round: round.min(other.0),
            locked_in: locked_in.max(other.1),
        })
    }

    fn request(self) -> Option<(u32, u32)> {
        match self {
            Claim::Requested { round, locked_in } => Some((round, locked_in)),
            _ => None,
        }
    }
}

/// What a node's best certificates prove. From this a peer can tell whether it has one that the node lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// The highest round that a quorum has requested, or 0.
    requested: u32,
    /// The highest lock among those requests. Where several quorums have asked, it is that of the one with the lowest.
    locked_in: u32,
    /// The highest round that has a prepare certificate, or 0.
    prepared: u32,
    /// Whether a commit certificate has ended the rounds.
    is_committed: bool,
}

impl Progress {
    pub fn is_committed(&self) -> bool {
        self.is_committed
    }

    /// Whether a certificate for `claim` would take the node further.
    pub fn lacks(&self, claim: Claim) -> bool {
        match claim {
            _ if self.is_committed => false,
            Claim::Requested { round, locked_in } => {
                (round, Reverse(locked_in)) > (self.requested, Reverse(self.locked_in))
            }
            Claim::Prepared(ballot) => ballot.round > self.prepared,
            Claim::Committed(_) => true,
        }
    }
}

/// The best checked certificate of each kind that a node holds.
#[derive(Clone, Debug, Default)]
pub(crate) struct Certificates {
    progress: Progress,
    pub requested: Option<Certificate>,
    pub prepared: Option<Certificate>,
    pub committed: Option<Certificate>,
    /// The value of each round that we have seen a prepare certificate for. A leader may rely on one below our best.
    prepared_values: BTreeMap<u32, Value>,
    committed_value: Option<Value>,
}

impl Certificates {
    pub fn progress(&self) -> Progress {
        self.progress
    }

    pub fn is_news(&self, claim: Claim) -> bool {
        match claim {
            Claim::Prepared(ballot) if !self.progress.is_committed => {
                !self.prepared_values.contains_key(&ballot.round)
            }
            Claim::Committed(_) => self.committed.is_none(),
            _ => self.progress.lacks(claim),
        }
    }

    /// `certificate` must have been checked.
    pub fn admit(&mut self, certificate: Certificate) {
        let Some(claim) = certificate.claim() else {
            return;
        };
        if let Claim::Prepared(ballot) = claim {
            (self.prepared_values.entry(ballot.round)).or_insert(ballot.value);
        }
        let progress = &mut self.progress;
        match claim {
            _ if !progress.lacks(claim) => {}
            Claim::Requested { round, locked_in } => {
                (progress.requested, progress.locked_in) = (round, locked_in);
                self.requested = Some(certificate);
            }
            Claim::Prepared(ballot) => {
                (progress.prepared, self.prepared) = (ballot.round, Some(certificate));
            }
            Claim::Committed(ballot) => {
                self.committed.get_or_insert(certificate);
                self.committed_value.get_or_insert(ballot.value);
            }
        }
    }

    /// If we hold a commit certificate, no other is of use from now on.
    pub fn end_rounds(&mut self) {
        self.progress.is_committed = self.committed.is_some();
    }

    /// Those that are worth keeping and passing on. Once the rounds have ended, that is the commit certificate alone.
    pub fn iter(&self) -> impl Iterator<Item = &Certificate> {
        let earlier = self.requested.iter().chain(&self.prepared);
        (earlier.filter(|_| !self.progress.is_committed)).chain(&self.committed)
    }

    /// The highest round that a quorum is known to have reached.
    pub fn round(&self) -> u32 {
        self.progress.requested.max(self.progress.prepared).max(1)
    }

    pub fn highest_prepared(&self) -> Option<Ballot> {
        let (&round, &value) = self.prepared_values.last_key_value()?;
        Some(Ballot { round, value })
    }

    pub fn committed_value(&self) -> Option<Value> {
        self.committed_value
    }

    /// The last round before the ballot's in which we know its value to have been prepared, or 0.
    pub fn last_prepared_before(&self, Ballot { round, value }: Ballot) -> u32 {
        let mut earlier = self.prepared_values.range(..round);
        earlier.rfind(|it| *it.1 == value).map_or(0, |it| *it.0)
    }

    /// Whether no value can have been committed before `round`, so that its leader may nominate a new one.
    pub fn is_free(&self, round: u32) -> bool {
        round == 1 || (self.progress.requested, self.progress.locked_in) == (round, 0)
    }

    /// Whether the ballot's value was prepared no earlier than every lock of a quorum that requested its round. If any
    /// value was committed before that round, it is then this one.
    pub fn carries_over(&self, Ballot { round, value }: Ballot) -> bool {
        let mut since_locks = self.prepared_values.range(self.progress.locked_in..);
        self.progress.requested == round && since_locks.any(|it| *it.0 < round && *it.1 == value)
    }
}
