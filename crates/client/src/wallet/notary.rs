//! Which of the nodes' answers to believe.
//!
//! Someone who believes a false `rejected` pays again, and someone who believes a false `confirmed` never pays. A receipt
//! proves a confirmation. Nothing proves a failure, so that takes *witnesses*: more nodes than firms may lie.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use trellis_ledger::trust::FollowError;
use trellis_ledger::{Genesis, Hash, Payment, Receipt, Verifier};

use super::proof::updated;
use super::word::{Asking, final_word};
use super::{Attempt, Nodes, Outcome};
use crate::{Client, ClientError};

/// Gets final answers that no single one of several nodes can make up.
pub struct Notary {
    nodes: Nodes,
    network: Hash,
    witnesses: usize,
    known: Mutex<Known>,
}

struct Known {
    verifier: Verifier,
    /// The last header whose seals held. The payments of one ledger share that check.
    sealed: Option<Hash>,
}

/// What the nodes have said of one payment.
#[derive(Default)]
struct Tally {
    by_node: BTreeMap<usize, Outcome>,
    /// The error of one that can no longer be a witness.
    forgotten: Option<ClientError>,
}

impl Notary {
    /// It goes on from `verifier`'s maps and restarts. Any quorum convinces it, whichever firm `verifier` relies on, so that
    /// a wallet can pay while its own firm is stalled.
    pub fn new(nodes: Nodes, genesis: &Genesis, verifier: Verifier) -> Notary {
        Notary {
            witnesses: (genesis.charter.safety_margin.max(1) as usize + 1).min(nodes.count()),
            network: verifier.newest().network,
            known: Mutex::new(Known {
                verifier: verifier.for_any_quorum(),
                sealed: None,
            }),
            nodes,
        }
    }

    /// As [`Nodes::deliver`], but it goes on until a receipt or enough nodes bear the answer out.
    pub async fn deliver(&self, payment: &Payment) -> Result<Outcome, ClientError> {
        self.settle(payment, Attempt::asking).await
    }

    /// The same, for a payment that no node is to get.
    pub(super) async fn look_up(&self, payment: &Payment) -> Result<Outcome, ClientError> {
        let id = payment.view().id(&self.network);
        self.settle(payment, |_| Asking::ById(id)).await
    }

    pub(super) fn witnesses(&self) -> usize {
        self.witnesses
    }

    async fn settle(
        &self,
        payment: &Payment,
        asking: impl Fn(&Attempt) -> Asking,
    ) -> Result<Outcome, ClientError> {
        let (id, tally) = (
            payment.view().id(&self.network),
            &Mutex::new(Tally::default()),
        );
        let attempt = |attempt: Attempt| {
            let (node, asking) = (self.nodes.client(&attempt), asking(&attempt));
            async move {
                let word = final_word(node, payment, asking).await;
                let word = tally.lock().note(attempt.node, word)?;
                let doubt = match self.prove(node, id, word).await {
                    Ok(proved) => return Ok(proved),
                    Err(doubt) => doubt,
                };
                let is_witnessed = tally.lock().agreeing(word) >= self.witnesses_for(&doubt);
                is_witnessed.then_some(word).ok_or(doubt)
            }
        };
        let outcome = self.nodes.deliver_by(attempt).await;
        outcome.map_err(|error| match (&error, tally.lock().forgotten.take()) {
            (ClientError::Unwitnessed { .. }, Some(forgotten)) => forgotten,
            _ => error,
        })
    }

    async fn prove(&self, node: &Client, id: Hash, word: Outcome) -> Result<Outcome, ClientError> {
        let Outcome::Confirmed { ledger, .. } = word else {
            return Err(ClientError::Unwitnessed {
                url: node.url().into(),
            });
        };
        let receipt = self.receipt(node, id, ledger).await?;
        Ok(Outcome::Confirmed {
            ledger: receipt.header.sequence,
            first_output: receipt.first_output,
        })
    }

    /// An only node is its own witness just where no honest node could give a proof that this wallet can check.
    fn witnesses_for(&self, doubt: &ClientError) -> usize {
        match doubt {
            ClientError::Unwitnessed { .. }
            | ClientError::MapChange(FollowError::Restarted { .. }) => self.witnesses,
            _ => self.witnesses.max(2),
        }
    }

    /// The node's proof that `ledger` has applied the payment `id`.
    pub(super) async fn receipt(
        &self,
        node: &Client,
        id: Hash,
        ledger: u64,
    ) -> Result<Receipt, ClientError> {
        // By default a node gives the seals of the payment's own time, and mostly the map has not changed since.
        let unasked = self.checked_receipt(node, id, ledger, None).await;
        let verifier = self.known.lock().verifier.clone();
        if (unasked.as_ref()).is_ok_and(|it| it.header.trust_map == verifier.newest().roster.hash())
        {
            return unasked;
        }
        let verifier = updated(node, &verifier).await?;
        let map_after = Some(verifier.newest().sequence);
        self.known.lock().update(verifier);
        self.checked_receipt(node, id, ledger, map_after).await
    }

    async fn checked_receipt(
        &self,
        node: &Client,
        id: Hash,
        ledger: u64,
        map_after: Option<u64>,
    ) -> Result<Receipt, ClientError> {
        let reader = self.known.lock().verifier.newest().clone();
        let reply = node.receipt(&id, Some(ledger), None, map_after);
        let receipt = reply.await?.receipt;
        let header = Some(receipt.header.hash());
        let was_sealed = self.known.lock().sealed == header;
        let holds = receipt.payment.view().id(&self.network) == id
            && receipt.leads_to_header(&self.network)
            && (was_sealed || reader.is_convinced_by(&receipt.header, &receipt.seals));
        if !holds {
            return Err(node.garbled(format!("its receipt does not prove payment {id}")));
        }
        self.known.lock().sealed = header;
        Ok(receipt)
    }
}

impl Known {
    /// Another node may have shown a newer map meanwhile.
    fn update(&mut self, verifier: Verifier) {
        let is_later = verifier.newest().sequence > self.verifier.newest().sequence;
        if verifier.supersedes(&self.verifier) || is_later && !self.verifier.supersedes(&verifier) {
            self.verifier = verifier;
        }
    }
}

impl Tally {
    fn note(
        &mut self,
        node: usize,
        word: Result<Outcome, ClientError>,
    ) -> Result<Outcome, ClientError> {
        match &word {
            Ok(outcome) => _ = self.by_node.insert(node, *outcome),
            Err(error @ ClientError::Forgotten { .. }) => self.forgotten = Some(error.clone()),
            Err(_) => {}
        }
        word
    }

    /// Honest nodes can differ on why a payment has failed.
    fn agreeing(&self, word: Outcome) -> usize {
        let is_alike = |it: &&Outcome| **it == word || !it.is_confirmed() && !word.is_confirmed();
        self.by_node.values().filter(is_alike).count()
    }
}
