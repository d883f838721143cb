//! Proving a ledger although some of the quorum that closed it withhold their seals.
//!
//! A liar can vote for a ledger and never seal it. If the others needed its vote, no quorum's seals exist, and for a ledger
//! that changes the trust map no later seals can stand in. What the liar cannot withhold is its vote to commit. A vote signs
//! only the slot's value. So the value of such a ledger also names the header that it leads to, and an honest validator
//! prepares it only once it has worked that header out for itself. The commit certificate is then as good as a quorum's
//! seals, and takes as many keys to forge. `proof/readers.py` checks the argument.
//!
//! A liar can also keep the certificate from all but one honest node, which may be lost. The others then close the ledger on
//! *attestations*: each says that its signer has accepted the value and worked the header out, and counts as its seal would.
//!
//! Other values name the header one window before them, which every voter has applied. A node that is behind goes by those
//! for as long as a liar that everyone needs seals nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use trellis_quorum::NodeSet;

use crate::proposal::WITH_OUTCOME;
use crate::trust::Roster;
use crate::{Domain, Hash, Header, PublicKey, SecretKey, Signature};

const STATEMENT: Domain = Domain::new("trellis/statement");
/// The first byte of an encoded vote to commit.
const COMMIT_TAG: u8 = 2;
const ATTEST_TAG: u8 = 4;

/// The commit certificate of a ledger's slot, or its attestations, in a form that needs no numbering of the validators.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Commit {
    /// The votes sign only its `sequence` and its `value`.
    pub header: Header,
    /// Rounds count from 1. With 0, the votes are attestations.
    pub round: u32,
    pub votes: Vec<CommitVote>,
    /// The inner hash of a value that names an outcome. It ties the named header to the votes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inner: Option<Hash>,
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
        Commit::sign_in(1, network, voters, header)
    }

    /// The same in any round.
    pub fn sign_in(round: u32, network: &Hash, voters: &[SecretKey], header: &Header) -> Commit {
        let mut commit = Commit {
            header: header.clone(),
            round,
            votes: Vec::new(),
            inner: None,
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

    /// Its voters, if they are a quorum of `roster`, each votes once, and every signature holds. Attestations need only
    /// make a quorum together with `sealers`, who have sealed its header.
    pub fn voters(&self, network: &Hash, roster: &Roster, sealers: NodeSet) -> Option<NodeSet> {
        let voters = self.votes.iter().map(|vote| roster.validator(&vote.signer));
        let voters: NodeSet = voters.collect::<Option<_>>()?;
        let is_signed = |vote: &CommitVote| {
            (vote.signer).verifies(&self.digest(network, vote), &vote.signature)
        };
        let counted = if self.round == 0 {
            voters | sealers
        } else {
            voters
        };
        let is_quorum = voters.len() == self.votes.len() && roster.holds_a_quorum(&counted);
        (is_quorum && self.votes.iter().all(is_signed)).then_some(voters)
    }

    /// Whether the value that its votes sign names all of its header.
    pub fn names_its_header(&self) -> bool {
        (self.inner).is_some_and(|inner| self.header.value_naming_it(inner) == self.header.value)
    }

    /// Whether that value names `earlier`, the header one window before it.
    pub fn names_earlier(&self, earlier: &Header) -> bool {
        let value = |inner| WITH_OUTCOME.hash_of(&(inner, earlier.hash()));
        self.inner.map(value) == Some(self.header.value)
    }

    fn digest(&self, network: &Hash, vote: &CommitVote) -> Hash {
        let Header {
            sequence, value, ..
        } = self.header;
        let place = (network, vote.signer, sequence, vote.lead, vote.serial);
        match self.round {
            0 => STATEMENT.hash_of(&(place, ATTEST_TAG, value)),
            round => STATEMENT.hash_of(&(place, COMMIT_TAG, round, value)),
        }
    }
}

/// A header that its sealers do not prove by themselves, with the commit that may make up for the missing seals.
pub struct Backed<'a> {
    pub header: &'a Header,
    /// Those whose seals on it have been verified.
    pub sealers: NodeSet,
    /// Only the last counts, and it must be the header's own.
    pub commits: &'a [Commit],
}

impl Backed<'_> {
    /// Whether it is proved under `roster`. `is_trusted` says whether a quorum satisfies the reader's own quorum set.
    ///
    /// A partner that the reader needs may have been lost before the ledger. It is then enough that two quorums which
    /// do satisfy the reader have only witnesses in common, since those could fork its ledger anyway.
    pub fn is_proved(
        &self,
        network: &Hash,
        roster: &Roster,
        is_trusted: impl Fn(&NodeSet) -> bool,
    ) -> bool {
        self.witnesses(network, roster).is_some_and(|witnesses| {
            is_trusted(&roster.greatest_quorum(&witnesses))
                || roster.is_overlap(witnesses, is_trusted)
        })
    }

    /// Those who have sealed the header or voted for it, if [those prove it](Commit::voters). That shows only that the ledger
    /// is true. A node also waits until these satisfy its own quorum set, since it must not go on without its chosen peers.
    pub fn witnesses(&self, network: &Hash, roster: &Roster) -> Option<NodeSet> {
        let commit = self.commits.last();
        let commit = commit.filter(|it| it.header == *self.header && it.names_its_header())?;
        Some(self.sealers | commit.voters(network, roster, self.sealers)?)
    }
}

impl Roster {
    /// Whether `sealers` could fork the ledger if they were all lying. Within the safety margin an honest node has then
    /// applied what they sealed, though perhaps under a restart that the reader was never given. That is no proof, since
    /// they may be fewer than a quorum.
    pub fn cannot_all_be_lying(&self, sealers: &NodeSet) -> bool {
        self.cannot_do_without(sealers) && self.is_overlap(*sealers, |_| true)
    }

    /// Whether two trusted quorums have none but `shared` in common. The first is what is left once every other validator
    /// that it can spare is taken out, in the map's order. The second may have all the rest.
    ///
    /// Both are quorums of the map itself. The survivors of an unproved restart may share only liars with one of those.
    fn is_overlap(&self, shared: NodeSet, is_trusted: impl Fn(&NodeSet) -> bool) -> bool {
        let unwidened = Roster::new(self.map().clone());
        let holds_one = |nodes: &NodeSet| {
            let quorum = unwidened.greatest_quorum(nodes);
            !quorum.is_empty() && is_trusted(&quorum)
        };
        let mut first = self.validators();
        for node in (first - shared).iter() {
            if holds_one(&first.without(node)) {
                first = first.without(node);
            }
        }
        holds_one(&first) && holds_one(&(self.validators() - (first - shared)))
    }
}
