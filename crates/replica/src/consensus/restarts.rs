//! What a survivor must keep while a restart is under way, in case the restart is never finished.

use trellis_ledger::trust::Restarts;
use trellis_ledger::{Batch, Hash, Proposal, State};
use trellis_quorum::NodeSet;
use trellis_scp::{Certificate, Claim, Kind};

use super::Consensus;
use crate::context::View;
use crate::{Envelope, Journal, JournalEntry};

impl Consensus {
    /// Keeps the acceptances on which we are closing the first open slot. The survivors' certificate is nothing to firms that
    /// return without the restart, and too few survivors may be left to convince them with their own seals.
    pub fn keep_acceptances(&mut self, view: &View) {
        let first = self.first();
        let vote = self.journal.vote_in(first.sequence);
        if let Some(mut vote) = vote.filter(|_| view.membership.restart.is_some()).cloned() {
            (vote.saved.certificates).push(first.scp.acceptances().collect());
            self.journal.record(JournalEntry::Vote(Box::new(vote)));
        }
    }

    /// At a start, so that we can pass them on again.
    pub(super) fn hear_kept_acceptances(&mut self, view: &View) {
        let roster = view.chain.tip_roster();
        for (slot, signed) in self.journal.certified_statements() {
            if signed.statement.kind() == Kind::Accept && roster.validators().contains(signed.node)
            {
                let key = roster.key(signed.node);
                let said = Envelope::rejoin(key, slot, signed.statement, signed.signature);
                // Under an earlier map, that number may have been another node's.
                if key != view.key
                    && self.heard.is_news(view, &said)
                    && said.is_signed(view.network)
                {
                    self.heard.keep(view, said);
                }
            }
        }
    }
}

/// A restart that is not `installed`, although `journal` has our vote for a proposal that carries it, or a lock that only
/// its survivors could give. Others may be locked likewise,
/// and then no ledger closes until we, or the firms that it leaves out, have the restart.
///
/// `proposals` and `batches` are those of the log that no ledger has taken.
pub(crate) fn withdrawn_restart(
    state: &State,
    installed: &Restarts,
    journal: &Journal,
    proposals: &[Proposal],
    batches: &[(Batch, u64)],
) -> Option<Hash> {
    let has_our_vote = |Proposal { value, .. }: &&Proposal| {
        let vote = journal.votes.get(&value.sequence);
        let mut said = vote.into_iter().flat_map(|it| &it.saved.statements);
        said.any(|(it, _)| it.value().is_some_and(|it| it.0 == value.hash().0))
    };
    let listed = || {
        proposals
            .iter()
            .filter(has_our_vote)
            .flat_map(|it| &it.manifest)
    };
    let roster = installed.widen(state.roster());
    let needs_a_restart = |it: &Certificate| {
        let signers = it.statements().map(|it| it.node).collect();
        matches!(it.claim(), Some(Claim::Prepared(_)))
            && (roster.fbas().greatest_quorum(&signers, &NodeSet::EMPTY)).is_empty()
    };
    let open = journal.votes.range(state.tip().sequence + 1..);
    let is_locked = open
        .flat_map(|(_, vote)| &vote.saved.certificates)
        .any(needs_a_restart);
    batches.iter().find_map(|(batch, _)| {
        let lacking = installed.lacking_in(batch).next()?;
        (is_locked || listed().any(|it| it.hash == batch.hash())).then(|| lacking.edit.id())
    })
}
