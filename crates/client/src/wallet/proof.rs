//! A receipt, with all that it takes to check it offline against nothing but the genesis.

use serde::{Deserialize, Serialize};
use trellis_ledger::trust::{Change, FollowError, Follower, MapChange, TrustMap};
use trellis_ledger::{Genesis, Hash, Receipt, ReceiptError};

use super::Nodes;
use crate::{Client, ClientError};

/// Several years of daily edits.
const MAX_MAP_CHANGES: usize = 4_096;

/// In JSON it is a receipt, with one more field if the trust map has changed since the genesis.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    #[serde(flatten)]
    pub receipt: Receipt,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub map_changes: Vec<MapChange>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    #[error(transparent)]
    MapChange(#[from] FollowError),
}

impl Proof {
    /// Checks it for a reader who trusts what `firm` trusts. `genesis` must have passed [`Genesis::check`].
    pub fn verify(&self, genesis: &Genesis, firm: &str) -> Result<(), ProofError> {
        let mut follower = Follower::from_genesis(genesis, firm);
        for change in self
            .map_changes
            .iter()
            .filter(|change| change.header.sequence < self.receipt.header.sequence)
        {
            follower.firm = self.standing_in_for(firm, follower.roster.map()).into();
            follower.follow(change)?;
        }
        Ok(self
            .receipt
            .verify(&follower.network, &follower.roster, firm)?)
    }

    /// A firm had no quorum set before it was admitted, so for that time it relies on its sponsor's.
    fn standing_in_for<'a>(&'a self, firm: &'a str, map: &TrustMap) -> &'a str {
        self.map_changes
            .iter()
            .rev()
            .fold(firm, |firm, change| match &change.edit.change {
                Change::Admit(admitted) if admitted.name == firm && map.firm(firm).is_none() => {
                    &change.edit.firm
                }
                _ => firm,
            })
    }
}

impl Nodes {
    /// A proof of payment `id` that holds for `firm`. A node whose proof does not is passed over. Given the payment's
    /// `ledger`, nodes need no index to make it.
    pub async fn prove(
        &self,
        genesis: &Genesis,
        firm: &str,
        id: &Hash,
        ledger: Option<u64>,
    ) -> Result<Proof, ClientError> {
        self.ask(|node| async move {
            let reply = node.receipt(id, ledger, Some(firm)).await?;
            let is_first_map = reply.trust_map == genesis.map.hash();
            let map_changes = if is_first_map {
                Vec::new()
            } else {
                map_changes(&node, reply.receipt.header.sequence).await?
            };
            let proof = Proof {
                receipt: reply.receipt,
                map_changes,
            };
            if proof.receipt.payment.view().id(&genesis.hash()) != *id {
                return Err(node.garbled("its receipt is for another payment"));
            }
            proof
                .verify(genesis, firm)
                .map_err(|error| node.garbled(error))?;
            Ok(proof)
        })
        .await
    }
}

/// The changes of the trust map in the ledgers before `sequence`.
async fn map_changes(node: &Client, sequence: u64) -> Result<Vec<MapChange>, ClientError> {
    let mut changes: Vec<MapChange> = Vec::new();
    while changes.len() < MAX_MAP_CHANGES {
        let (known, after) = (
            changes.len(),
            changes.last().map_or(0, |change| change.header.sequence),
        );
        let page = node.map_changes(after).await?.changes;
        changes.extend(
            page.into_iter()
                .filter(|change| change.header.sequence < sequence),
        );
        if changes.len() == known {
            break;
        }
    }
    Ok(changes)
}
