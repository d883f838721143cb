//! Collecting the commit certificates of a few ledgers whose seals are too few. [`trellis_ledger::Backed`] says what they prove.

use std::collections::BTreeMap;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Commit, CommitVote, Header, MAX_WINDOW, PublicKey};
use trellis_quorum::NodeSet;
use trellis_scp::Claim;

use crate::context::{Cause, Context, Cost};
use crate::{Certificate, Envelope, Message};

/// How many peers are asked at a time. A liar can keep any one of them from getting a slot's certificate.
const PEERS_ASKED: usize = 3;

/// Verified commits of ledgers whose headers we know, by sequence.
#[derive(Default)]
pub(crate) struct Commits(BTreeMap<u64, Commit>);

impl Commits {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn has(&self, header: &Header) -> bool {
        self.0.contains_key(&header.sequence)
    }

    pub fn to_vec(&self) -> Vec<Commit> {
        self.0.values().cloned().collect()
    }

    /// Asks a few of `sealers` for the commits that end with ledger `last`.
    pub fn request(cx: &mut Context, sealers: NodeSet, last: u64) {
        let linked = Vec::from_iter((sealers & cx.peers.linked()).iter());
        let asked = (0..PEERS_ASKED).filter_map(|_| cx.rng.pick(&linked));
        let asked = asked.collect();
        cx.send_to(asked, Message::WantCommits(last));
    }

    /// Adds those of `offered` that we lack, that are for one of the `wanted` headers, and that a quorum of `roster` signed.
    /// Returns whether there were any.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        from: &PublicKey,
        roster: &Roster,
        wanted: &[Header],
        offered: &[Commit],
    ) -> bool {
        let before = self.count();
        for commit in offered.iter().take(MAX_WINDOW as usize) {
            if !self.has(&commit.header)
                && wanted.contains(&commit.header)
                && cx.charge(from, Cost::of_checking(commit.votes.len()), Cause::Fetch)
                && commit.voters(cx.network, roster).is_some()
            {
                self.0.insert(commit.header.sequence, commit.clone());
            }
        }
        self.count() > before
    }
}

/// `certificate` is that of the header's slot, whose validators `roster` numbers.
pub(crate) fn commit_of(
    header: Header,
    certificate: &Certificate,
    roster: &Roster,
) -> Option<Commit> {
    let Claim::Committed(ballot) = certificate.claim()? else {
        return None;
    };
    let votes = certificate.statements().map(|signed| {
        let signer =
            (signed.node.index() < roster.node_count()).then(|| roster.key(signed.node))?;
        let envelope =
            Envelope::rejoin(signer, header.sequence, signed.statement, signed.signature);
        Some(CommitVote {
            signer,
            lead: envelope.lead,
            serial: envelope.serial,
            signature: envelope.signature,
        })
    });
    Some(Commit {
        votes: votes.collect::<Option<_>>()?,
        round: ballot.round,
        header,
    })
}
