//! What a survivor must keep while a restart is under way, in case the restart is never finished.

use trellis_ledger::trust::Restarts;
use trellis_ledger::{Batch, Hash, Proposal};
use trellis_scp::Kind;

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

/// A restart that is not `installed`, although `journal` has our vote for a proposal that carries it. Other survivors may be
/// locked on that proposal, and then no ledger closes until we, or the firms that it leaves out, have the restart.
///
/// `proposals` and `batches` are those of the log that no ledger has taken.
pub(crate) fn withdrawn_restart(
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
    batches.iter().find_map(|(batch, _)| {
        let lacking = installed.lacking_in(batch).next()?;
        listed()
            .any(|it| it.hash == batch.hash())
            .then(|| lacking.edit.id())
    })
}
