//! Proving a ledger although some of the quorum that closed it withhold their seals.
//!
//! A liar can vote for a ledger and never seal it. If the others needed its vote, no quorum's seals exist, and for a ledger
//! that changes the trust map no later seals can stand in. What the liar cannot withhold is its vote to commit. But a vote
//! signs only the slot's value, and not the header that the value leads to. So such a proof has two halves:
//!
//! 1. The sealers are all that two of the reader's quorums have in common, and no quorum can do without them. If they were
//!    all lying, they could fork the ledger anyway. So one is honest, and the header is the one that it applied.
//! 2. A quorum has voted to commit each value of the last window. So that honest sealer did not go by a restart that the
//!    reader was never given.
//!
//! With four firms that each need three, that takes the seals of two. `proof/readers.py` checks the argument.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use trellis_quorum::NodeSet;

use crate::trust::Roster;
use crate::{Domain, Hash, Header, PublicKey, SecretKey, Signature};

const STATEMENT: Domain = Domain::new("trellis/statement");
/// The first byte of an encoded vote to commit.
const COMMIT_TAG: u8 = 2;

/// The commit certificate of a ledger's slot, in a form that needs no numbering of the validators.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Commit {
    /// The votes sign only its `sequence` and its `value`.
    pub header: Header,
    pub round: u32,
    pub votes: Vec<CommitVote>,
}

/// One validator's vote to commit. `lead` and `serial` give its place among that validator's statements.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct CommitVote {
    pub signer: PublicKey,
    pub lead: u8,
    pub serial: u32,
    pub signature: Signature,
}

impl Commit {
    /// Makes up the votes of `voters` in the first round, for tests.
    pub fn sign(network: &Hash, voters: &[SecretKey], header: &Header) -> Commit {
        let mut commit = Commit {
            header: header.clone(),
            round: 1,
            votes: Vec::new(),
        };
        for (serial, key) in (0..).zip(voters) {
            let mut vote = CommitVote {
                signer: key.public(),
                lead: 0,
                serial,
                signature: Signature([0; 64]),
            };
            vote.signature = key.sign(&commit.digest(network, &vote));
            commit.votes.push(vote);
        }
        commit
    }

    /// Its voters, if they are a quorum of `roster`, each votes once, and every signature holds.
    pub fn voters(&self, network: &Hash, roster: &Roster) -> Option<NodeSet> {
        let voters = self.votes.iter().map(|vote| roster.validator(&vote.signer));
        let voters: NodeSet = voters.collect::<Option<_>>()?;
        let is_signed = |vote: &CommitVote| {
            (vote.signer).verifies(&self.digest(network, vote), &vote.signature)
        };
        let is_quorum = voters.len() == self.votes.len() && roster.holds_a_quorum(&voters);
        (is_quorum && self.votes.iter().all(is_signed)).then_some(voters)
    }

    fn digest(&self, network: &Hash, vote: &CommitVote) -> Hash {
        let (slot, statement) = (
            self.header.sequence,
            (COMMIT_TAG, self.round, self.header.value),
        );
        STATEMENT.hash_of(&(
            network,
            vote.signer,
            slot,
            vote.lead,
            vote.serial,
            statement,
        ))
    }
}

/// A header that its sealers do not prove by themselves, with the commits that may make up for the missing seals.
pub struct Backed<'a> {
    pub header: &'a Header,
    /// Those whose seals on it have been verified.
    pub sealers: NodeSet,
    /// Of consecutive ledgers, oldest first. The last is the header's own.
    pub commits: &'a [Commit],
}

impl Backed<'_> {
    /// Whether it is proved under `roster` to a reader who already trusts ledger `since`. `is_trusted` says whether a quorum
    /// satisfies that reader's own quorum set.
    pub fn is_proved(
        &self,
        network: &Hash,
        roster: &Roster,
        window: u64,
        since: u64,
        is_trusted: impl Fn(&NodeSet) -> bool,
    ) -> bool {
        let slots = self.header.sequence.saturating_sub(since).min(window);
        roster.cannot_do_without(&self.sealers)
            && self
                .last_voters(network, roster, slots)
                .is_some_and(|voters| {
                    let starts = [self.sealers | voters, roster.validators()];
                    (starts.into_iter())
                        .any(|start| roster.is_overlap(self.sealers, start, &is_trusted))
                })
    }

    /// Those who have sealed the header, or voted to commit its value. A proof shows only that a ledger is true. A node
    /// also waits until these satisfy its own quorum set, since it must not go on without its chosen peers.
    pub fn participants(&self, network: &Hash, roster: &Roster) -> NodeSet {
        self.sealers | self.last_voters(network, roster, 1).unwrap_or_default()
    }

    /// Who committed the header's value, if a quorum committed that of each of the last `slots` ledgers.
    fn last_voters(&self, network: &Hash, roster: &Roster, slots: u64) -> Option<NodeSet> {
        let commits = &self.commits[self.commits.len().checked_sub(slots as usize)?..];
        let (last, earlier) = commits.split_last()?;
        let is_chain = (commits.windows(2)).all(|it| it[1].header.parent == it[0].header.hash());
        let is_sound = last.header == *self.header
            && is_chain
            && (earlier.iter()).all(|commit| commit.voters(network, roster).is_some());
        is_sound.then(|| last.voters(network, roster))?
    }
}

impl Roster {
    /// The first half of such a proof alone. What `sealers` have sealed, an honest node has applied, though perhaps under a
    /// restart that the reader was never given.
    pub fn cannot_all_be_lying(&self, sealers: &NodeSet) -> bool {
        self.cannot_do_without(sealers) && self.is_overlap(*sealers, self.validators(), |_| true)
    }

    /// Whether two trusted quorums have none but sealers in common. The first is what is left of `start` once every other
    /// validator that it can spare is taken out, in the map's order. The second may have all the rest.
    ///
    /// Both are quorums of the map itself. The survivors of an unproved restart may share only liars with one of those.
    fn is_overlap(
        &self,
        sealers: NodeSet,
        start: NodeSet,
        is_trusted: impl Fn(&NodeSet) -> bool,
    ) -> bool {
        let unwidened = Roster::new(self.map().clone());
        let holds_one = |nodes: &NodeSet| {
            let quorum = unwidened.greatest_quorum(nodes);
            !quorum.is_empty() && is_trusted(&quorum)
        };
        let mut first = start;
        for node in (start - sealers).iter() {
            if holds_one(&first.without(node)) {
                first = first.without(node);
            }
        }
        holds_one(&first) && holds_one(&(self.validators() - (first - sealers)))
    }
}
