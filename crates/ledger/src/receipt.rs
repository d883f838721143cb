//! Proof, checkable offline, that a payment is in a ledger.

use serde::{Deserialize, Serialize};

use crate::trust::Roster;
use crate::{Confirmation, Hash, Header, Ledger, Payment, Seal, merkle};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Receipt {
    pub payment: Payment,
    pub first_output: u64,
    /// The payment's place among those that the ledger applied.
    pub index: u32,
    pub path: Vec<Hash>,
    pub header: Header,
    pub seals: Vec<Seal>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    #[error("the payment is not in this ledger; the receipt was altered or is for another network")]
    NotInLedger,
    #[error("the trust map has no firm called {0:?}; name the firm whose quorum set you rely on")]
    UnknownFirm(String),
    #[error(
        "its seals are not a quorum for {0} under the trust map in hand; if keys have changed since it was made, fetch it again"
    )]
    TooFewSeals(String),
}

/// Makes one ledger's receipts. It hashes the ledger once, however many there are.
pub struct ReceiptMaker {
    ledger: Ledger,
    confirmations: Vec<Confirmation>,
    tree: merkle::Tree,
}

impl ReceiptMaker {
    pub fn new(network: &Hash, ledger: Ledger) -> ReceiptMaker {
        let confirmations = ledger.confirmations(network);
        ReceiptMaker {
            tree: merkle::Tree::new(Confirmation::leaves(&confirmations)),
            confirmations,
            ledger,
        }
    }

    /// The receipt for payment `id`, if the ledger applied it.
    pub fn make(&self, id: &Hash, seals: Vec<Seal>) -> Option<Receipt> {
        let index = self.confirmations.iter().position(|it| it.id == *id)?;
        let (payment, first_output) = self.ledger.applied().nth(index)?;
        Some(Receipt {
            payment: payment.to_payment(),
            first_output,
            index: index as u32,
            path: self.tree.path(index),
            header: self.ledger.header.clone(),
            seals,
        })
    }
}

impl Receipt {
    /// The receipt for payment `id`, if `ledger` applied it.
    pub fn make(network: &Hash, ledger: &Ledger, id: &Hash, seals: Vec<Seal>) -> Option<Receipt> {
        ReceiptMaker::new(network, ledger.clone()).make(id, seals)
    }

    /// Checks the receipt for a reader who relies on `firm`. `roster` should be the newest map that the reader has
    /// verified; see [`crate::Verifier`].
    pub fn verify(&self, network: &Hash, roster: &Roster, firm: &str) -> Result<(), ReceiptError> {
        self.verify_through(&[], network, roster, firm)
    }

    /// Whether its header commits to its payment. This checks no seal.
    pub fn leads_to_header(&self, network: &Hash) -> bool {
        let confirmation = Confirmation {
            id: self.payment.view().id(network),
            first_output: self.first_output,
        };
        let (index, count) = (self.index as usize, self.header.confirmed_count as usize);
        merkle::follow(confirmation.leaf(), index, count, &self.path) == Some(self.header.confirmed)
    }

    /// [`Receipt::verify`], where the seals are on the last of the `later` headers, which follow the receipt's own.
    pub fn verify_through(
        &self,
        later: &[Header],
        network: &Hash,
        roster: &Roster,
        firm: &str,
    ) -> Result<(), ReceiptError> {
        let sealed = later.iter().try_fold(&self.header, |parent, header| {
            (header.parent == parent.hash()).then_some(header)
        });
        let Some(sealed) = sealed.filter(|_| self.leads_to_header(network)) else {
            return Err(ReceiptError::NotInLedger);
        };
        if roster.map().firm(firm).is_none() {
            return Err(ReceiptError::UnknownFirm(firm.into()));
        }
        if !roster.convinces(firm, &roster.sealers(network, sealed, &self.seals)) {
            return Err(ReceiptError::TooFewSeals(firm.into()));
        }
        Ok(())
    }
}
