//! Which of the nodes' answers to believe.
//!
//! Someone who believes a false `rejected` pays again, and someone who believes a false `confirmed` never pays. A receipt
//! proves a confirmation. Nothing proves a failure, so that takes *witnesses*: more nodes than firms may lie.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use parking_lot::Mutex;
use trellis_ledger::trust::FollowError;
use trellis_ledger::{Genesis, Hash, Payment, Receipt, Verifier};

use super::nodes::PATIENCE;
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
    by_node: BTreeMap<String, Outcome>,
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
        self.settle(payment, Attempt::asking, 1).await
    }

    /// The same, for a payment that a restart may have given up. Its old receipt would still hold, so that takes witnesses too.
    pub(super) async fn deliver_after_restart(
        &self,
        payment: &Payment,
    ) -> Result<Outcome, ClientError> {
        self.settle(payment, Attempt::asking, self.witnesses).await
    }

    /// The restarts that it has seen take effect, by the maps that they halted.
    pub(super) fn crossed(&self) -> BTreeSet<Hash> {
        self.known.lock().verifier.crossed()
    }

    pub(super) fn has_restarts_beyond(&self, crossed: &BTreeSet<Hash>) -> bool {
        let restarts = self.known.lock().verifier.newest().restarts.clone();
        restarts.halted_maps().any(|it| !crossed.contains(&it))
    }

    /// The same, for a payment that no node is to get.
    pub(super) async fn look_up(&self, payment: &Payment) -> Result<Outcome, ClientError> {
        let id = payment.view().id(&self.network);
        self.settle(payment, |_| Asking::ById(id), 1).await
    }

    pub(super) fn witnesses(&self) -> usize {
        self.witnesses
    }

    async fn settle(
        &self,
        payment: &Payment,
        asking: impl Fn(&Attempt) -> Asking,
        witnesses_with_receipt: usize,
    ) -> Result<Outcome, ClientError> {
        let began = Instant::now();
        let (id, tally) = (
            payment.view().id(&self.network),
            &Mutex::new(Tally::default()),
        );
        let attempt = |attempt: Attempt| {
            let (node, asking) = (self.nodes.client(&attempt), asking(&attempt));
            async move {
                let word = final_word(node, payment, asking).await;
                let word = tally.lock().note(node, word)?;
                let doubt = match self.prove(node, id, word).await {
                    Ok(proved) if tally.lock().agreeing(word) >= witnesses_with_receipt => {
                        return Ok(Ok(proved));
                    }
                    Ok(_) => unwitnessed(node),
                    Err(doubt) => doubt,
                };
                if tally.lock().agreeing(word) >= self.witnesses_for(&doubt) {
                    Ok(Ok(word))
                } else if is_unknown_restart(&doubt) && began.elapsed() > PATIENCE {
                    // The other nodes may be those that the restart left out, so this ends the race.
                    Ok(Err(doubt))
                } else {
                    Err(doubt)
                }
            }
        };
        let outcome = self.nodes.deliver_by(attempt).await.and_then(|it| it);
        outcome.map_err(|error| match (&error, tally.lock().forgotten.take()) {
            (ClientError::Unwitnessed { .. }, Some(forgotten)) => forgotten,
            _ => error,
        })
    }

    async fn prove(&self, node: &Client, id: Hash, word: Outcome) -> Result<Outcome, ClientError> {
        let Outcome::Confirmed { ledger, .. } = word else {
            return Err(unwitnessed(node));
        };
        let receipt = self.receipt(node, id, ledger).await?;
        Ok(Outcome::Confirmed {
            ledger: receipt.header.sequence,
            first_output: receipt.first_output,
        })
    }

    /// An only node is its own witness just where no honest node could give a proof that this wallet can check.
    fn witnesses_for(&self, doubt: &ClientError) -> usize {
        match matches!(doubt, ClientError::Unwitnessed { .. }) || is_unknown_restart(doubt) {
            true => self.witnesses,
            false => self.witnesses.max(2),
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

fn unwitnessed(node: &Client) -> ClientError {
    ClientError::Unwitnessed {
        url: node.url().into(),
    }
}

fn is_unknown_restart(error: &ClientError) -> bool {
    matches!(error, ClientError::MapChange(FollowError::Restarted { .. }))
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
        node: &Client,
        word: Result<Outcome, ClientError>,
    ) -> Result<Outcome, ClientError> {
        match &word {
            Ok(outcome) => _ = self.by_node.insert(node.url().into(), *outcome),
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
