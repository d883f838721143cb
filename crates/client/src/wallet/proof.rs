//! A receipt, with all that it takes to check it offline against nothing but the genesis.

use serde::{Deserialize, Serialize};
use trellis_ledger::trust::{Roster, TrustMap};
use trellis_ledger::{Genesis, Hash, Header, Receipt, ReceiptError, Seal};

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

/// A header, sealed under the map before it, and the new map that it commits to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapChange {
    pub header: Header,
    pub seals: Vec<Seal>,
    pub map: TrustMap,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    #[error("the trust map of ledger {0} is not proved by the map before it; ask another node for the receipt")]
    MapChange(u64),
}

impl Proof {
    /// Checks it for a reader who trusts what `firm` trusts.
    pub fn verify(&self, genesis: &Genesis, firm: &str) -> Result<(), ProofError> {
        let (network, mut roster, mut since) = (genesis.hash(), Roster::new(genesis.map.clone()), 0);
        for MapChange { header, seals, map } in &self.map_changes {
            let sealers = roster.sealers(&network, header, seals);
            // Before the reader's firm was admitted it had no quorum set, and it joined on the members' word.
            let sealed = roster
                .quorum_set_of(firm)
                .map_or_else(|| roster.holds_a_quorum(&sealers), |set| set.is_satisfied_by(&sealers));
            let in_order = since < header.sequence && header.sequence < self.receipt.header.sequence;
            if !sealed || !in_order || map.hash() != header.trust_map || map.check().is_err() {
                return Err(ProofError::MapChange(header.sequence));
            }
            (roster, since) = (Roster::new(map.clone()), header.sequence);
        }
        Ok(self.receipt.verify(&network, &roster, firm)?)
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
            let agreed_after = reply.receipt.header.sequence.saturating_sub(1);
            let map_changes = map_changes(&node, genesis.map.hash(), reply.trust_map, agreed_after).await?;
            let proof = Proof { receipt: reply.receipt, map_changes };
            if proof.receipt.payment.view().id(&genesis.hash()) != *id {
                return Err(node.garbled("its receipt is for another payment"));
            }
            proof.verify(genesis, firm).map_err(|error| node.garbled(error))?;
            Ok(proof)
        })
        .await
    }
}

/// A way from the map `known` to the map `wanted`, which ledger `last` left. Each step is found by halving.
async fn map_changes(node: &Client, mut known: Hash, wanted: Hash, last: u64) -> Result<Vec<MapChange>, ClientError> {
    let (mut changes, mut before) = (Vec::new(), 0);
    while known != wanted && before < last && changes.len() < MAX_MAP_CHANGES {
        let mut after = last;
        while after - before > 1 {
            let middle = before.midpoint(after);
            if node.ledger_info(middle).await?.header.trust_map == known { before = middle } else { after = middle }
        }
        let (sealed, map) = (node.seals(after).await?, node.trust_map_after(after).await?);
        (known, before) = (sealed.header.trust_map, after);
        changes.push(MapChange { header: sealed.header, seals: sealed.seals, map });
    }
    Ok(changes)
}
