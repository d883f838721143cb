//! Proof of whose an output is, and of what it holds. A payment names its inputs by their numbers alone, so whoever signs
//! for an input that someone else chose needs this to know what the signature spends.

use serde::{Deserialize, Serialize};
use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, Genesis, Hash, Output, Proof, Verifier};

use super::Nodes;
use crate::api::MAX_PAGE;
use crate::{Client, ClientError};

/// Where some outputs came from. It can be checked offline.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Origin {
    /// The receipt of the payment that created them.
    Payment(Box<Proof>),
    /// One chunk of the network's first outputs.
    Genesis {
        /// Its place among the genesis' chunks.
        chunk: u64,
        /// Laid end to end, in hexadecimal.
        outputs: String,
    },
}

impl Origin {
    /// The outputs that it proves, with their numbers. There are none if it does not hold.
    pub fn outputs(&self, genesis: &Genesis, verifier: &mut Verifier) -> Vec<(u64, Output)> {
        match self {
            Origin::Payment(proof) if verifier.verify(proof).is_ok() => {
                let outputs = proof.receipt.payment.view().outputs();
                (proof.receipt.first_output..).zip(outputs).collect()
            }
            Origin::Payment(_) => Vec::new(),
            Origin::Genesis { chunk, outputs } => {
                let bytes = hex::decode(outputs).unwrap_or_default();
                let expected = usize::try_from(*chunk).ok();
                let expected = expected.and_then(|chunk| genesis.chunks.get(chunk));
                if expected != Some(&Genesis::chunk_hash(&bytes)) {
                    return Vec::new();
                }
                let outputs = bytes.as_chunks().0.iter().map(Output::from_bytes);
                (chunk * GENESIS_CHUNK_OUTPUTS..).zip(outputs).collect()
            }
        }
    }
}

impl Nodes {
    /// An origin that proves the output with this number to `verifier`, which should be up to date.
    pub async fn origin(
        &self,
        genesis: &Genesis,
        verifier: &Verifier,
        number: u64,
    ) -> Result<Origin, ClientError> {
        let ask = |node: Client| async move {
            let origin = if number < genesis.output_count {
                let chunk = number / GENESIS_CHUNK_OUTPUTS;
                let outputs = hex::encode(node.genesis_chunk(chunk).await?);
                Origin::Genesis { chunk, outputs }
            } else {
                let ledger = ledger_that_made(&node, number).await?;
                let (id, newest) = (
                    payment_that_made(&node, ledger, number).await?,
                    verifier.newest(),
                );
                let reply = node
                    .receipt(&id, Some(ledger), Some(&newest.firm), Some(newest.sequence))
                    .await?;
                let proof = verifier.prove(reply.receipt);
                Origin::Payment(proof.map_err(|error| node.garbled(error))?.into())
            };
            let proved = origin.outputs(genesis, &mut verifier.clone());
            if proved.iter().any(|(proved, _)| *proved == number) {
                Ok(origin)
            } else {
                Err(node.garbled(format!("what it gave does not prove output {number}")))
            }
        };
        self.ask(ask).await
    }
}

/// A binary search, by the count of outputs in each header.
async fn ledger_that_made(node: &Client, number: u64) -> Result<u64, ClientError> {
    let (mut low, mut high) = (1, node.latest_ledger().await?.header.sequence);
    while low < high {
        let middle = low.midpoint(high);
        match node.ledger_info(middle).await {
            Ok(info) if info.header.output_count > number => high = middle,
            // A node that lacks old ledgers may still have the one that is wanted.
            Ok(_) | Err(ClientError::Api(_)) => low = middle + 1,
            Err(error) => return Err(error),
        }
    }
    Ok(low)
}

async fn payment_that_made(node: &Client, ledger: u64, number: u64) -> Result<Hash, ClientError> {
    /// More payments than fit in any ledger.
    const MAX_PAYMENTS: u32 = 1 << 20;
    for from in (0..MAX_PAYMENTS).step_by(MAX_PAGE as usize) {
        let page = node.ledger_payments(ledger, from, MAX_PAGE).await?;
        let mut payments = page.payments.iter();
        if let Some(maker) = payments.find(|it| it.outputs.iter().any(|it| it.number == number)) {
            return Ok(maker.id);
        } else if page.next.is_none() {
            break;
        }
    }
    Err(node.garbled(format!("it has no payment that made output {number}")))
}
