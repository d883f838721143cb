//! Commit certificates in the form that outlasts the log. [`trellis_ledger::Backed`] says what that of a change of the map proves.

use trellis_ledger::trust::Roster;
use trellis_ledger::{Commit, CommitVote, Hash, Header, PublicKey};
use trellis_quorum::NodeSet;
use trellis_scp::Signed;

use crate::context::{Class, Context, Cost, View};
use crate::{Envelope, Halt, Message};

/// How many peers are asked at a time. A liar can keep any one of them from getting a slot's certificate.
const PEERS_ASKED: usize = 3;

/// Asks a few of `holders` for the commit of ledger `sequence`. Returns whether any of them is linked.
pub(crate) fn request(cx: &mut Context, holders: NodeSet, sequence: u64) -> bool {
    let linked = Vec::from_iter((holders & cx.peers.linked()).iter());
    let asked = (0..PEERS_ASKED).filter_map(|_| cx.rng.pick(&linked));
    let asked = asked.collect();
    cx.send_to(asked, Message::WantCommits(sequence));
    !linked.is_empty()
}

/// Those who have signed `commit`, if they prove it under `roster` beside `sealers`, and `from` could pay for checking that.
pub(crate) fn voters(
    cx: &mut Context,
    from: &PublicKey,
    roster: &Roster,
    commit: &Commit,
    sealers: NodeSet,
) -> Option<NodeSet> {
    let is_paid = cx.charge(from, Cost::of_checking(commit.votes.len()), Class::Errands);
    is_paid.then(|| commit.voters(cx.network, roster, sealers))?
}

/// We have a certificate only for the slots in which we took part, and only until they are pruned. `roster` is the slot's.
pub(crate) fn in_the_log(
    view: &View,
    roster: &Roster,
    header: Header,
) -> Result<Option<Commit>, Halt> {
    let Some(certificate) = view.chain.certificate(header.sequence)? else {
        return Ok(None);
    };
    let inner = (view.chain.value(header.sequence)?).and_then(|it| it.inner_hash());
    Ok(of_votes(roster, &header, inner, certificate.statements()))
}

/// `votes` are those of a commit certificate, or attestations. `None` if there are none.
pub(crate) fn of_votes(
    roster: &Roster,
    header: &Header,
    inner: Option<Hash>,
    votes: impl Iterator<Item = Signed>,
) -> Option<Commit> {
    let mut votes = votes.peekable();
    let round = votes.peek()?.statement.round();
    let votes = votes.map(|signed| {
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
        round,
        header: header.clone(),
        inner,
    })
}
