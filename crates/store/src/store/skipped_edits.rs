//! Keeping the signatures on the changes of keys that a snapshot has skipped. A stalled peer may need them to go on.
//!
//! The snapshot says which edits took effect, and the ledgers that fill its gap carry their signatures.

use std::collections::BTreeSet;

use trellis_ledger::trust::{Notice, SignedEdit};
use trellis_ledger::{Ledger, PublicKey};
use trellis_replica::{History, StorageError};

use super::Store;
use crate::name::Name;

impl Store {
    pub(super) fn keep_changes_of_keys_in(&self, ledgers: &[Ledger]) -> Result<(), StorageError> {
        let (shared, genesis) = (&self.shared, self.shared.genesis());
        let changes = shared.map_changes(0)?;
        let founders = genesis.map.firms.iter().map(|firm| &firm.admin);
        let later = changes
            .iter()
            .flat_map(|(_, edit)| edit.change.incoming_keys());
        let admins = BTreeSet::from_iter(founders.chain(later));
        let batches = ledgers.iter().flat_map(|ledger| &ledger.batches);
        for notice in batches.flat_map(|batch| batch.notices()) {
            if let Notice::Edit(copy) | Notice::MoreApprovals(copy) = notice
                && copy.edit.change.is_of_keys()
                && let Some((header, _)) = changes.iter().find(|(_, edit)| *edit == copy.edit)
            {
                let held = shared.change_of_keys(header.sequence)?;
                let mut signed = held.unwrap_or_else(|| copy.edit.clone().unsigned());
                if adds_approvals(&mut signed, copy, &admins) {
                    (shared.files).save(Name::ChangeOfKeys(header.sequence), &signed)?;
                }
            }
        }
        Ok(())
    }
}

/// A ledger also carries the copies that it passed over, so each signature is checked, up to the first that is false.
fn adds_approvals(
    signed: &mut SignedEdit,
    copy: &SignedEdit,
    admins: &BTreeSet<&PublicKey>,
) -> bool {
    let (id, before) = (signed.edit.id(), signed.approvals.len());
    for approval in copy
        .approvals
        .iter()
        .filter(|it| admins.contains(&it.signer))
    {
        if signed
            .approvals
            .iter()
            .any(|it| it.signer == approval.signer)
        {
            continue;
        }
        if !approval.signer.verifies(&id, &approval.signature) {
            break;
        }
        signed.approvals.push(*approval);
    }
    signed.approvals.len() > before
}
