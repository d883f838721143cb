//! Ledgers that our own log holds beyond a torn or damaged one.
//!
//! The log is synced before the vote journal, so the journal may know nothing of the votes by which we closed them. To
//! replay one is to seal it, which counts as an acceptance. So we sign nothing in its slot while it waits, and never
//! replay it against what we have signed. `proof/stranded.py` has the model.

use trellis_ledger::{Backed, Ledger};

use crate::StorageError;
use crate::context::View;
use crate::durable::vote_journal::VoteJournal;

/// The one after the tip, if it may be replayed.
pub(crate) fn next(view: &View, journal: &VoteJournal) -> Result<Option<Ledger>, StorageError> {
    let slot = view.tip() + 1;
    let stranded = view.chain.history().stranded_ledger(slot)?;
    let stranded = stranded.filter(|Ledger { header, .. }| {
        header.parent == view.state.tip().hash()
            && (journal.closed(slot) == Some(header) || !journal.contradicts(slot, header.value))
    });
    match stranded {
        Some(ledger) if lacks_its_proof(view, &ledger)? => Ok(None),
        stranded => Ok(stranded),
    }
}

/// Whether it changes the map, and the damage has taken its proof. It is then fetched or agreed again, which brings one.
fn lacks_its_proof(view: &View, ledger: &Ledger) -> Result<bool, StorageError> {
    let (header, history, roster) = (&ledger.header, view.chain.history(), view.roster());
    if ledger.proposal.value.outcome != Some(header.outcome()) {
        return Ok(false);
    }
    let backed = Backed {
        header,
        sealers: roster.sealers(
            view.network,
            header,
            &history.seals_at_hand(header.sequence)?,
        ),
        commits: &history.commits_at_hand(header.sequence)?,
    };
    Ok(!roster.holds_a_quorum(&backed.sealers) && backed.witnesses(view.network, roster).is_none())
}
