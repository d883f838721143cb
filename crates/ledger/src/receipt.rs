//! Proof, checkable offline, that a payment is in a ledger.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::trust::Roster;
use crate::{Confirmation, Hash, Header, Ledger, Payment, Seal, merkle};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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
        "the valid seals do not satisfy the quorum set of {0}; ask for the receipt again, or ask another node"
    )]
    TooFewSeals(String),
}

impl Receipt {
    /// The receipt for payment `id`, if `ledger` applied it.
    pub fn make(network: &Hash, ledger: &Ledger, id: &Hash, seals: Vec<Seal>) -> Option<Receipt> {
        let confirmations = ledger.confirmations(network);
        let index = confirmations
            .iter()
            .position(|confirmation| confirmation.id == *id)?;
        let (payment, first_output) = ledger.applied().nth(index)?;
        let path = merkle::path(
            confirmations.iter().map(Confirmation::leaf).collect(),
            index,
        );
        let (payment, header) = (payment.to_payment(), ledger.header.clone());
        Some(Receipt {
            payment,
            first_output,
            index: index as u32,
            path,
            header,
            seals,
        })
    }

    /// Checks the receipt for a reader who trusts what `firm` trusts. `roster` is the one under which the ledger was
    /// agreed, which is the one that the ledger before it left.
    pub fn verify(&self, network: &Hash, roster: &Roster, firm: &str) -> Result<(), ReceiptError> {
        let leaf = Confirmation {
            id: self.payment.view().id(network),
            first_output: self.first_output,
        }
        .leaf();
        let root = merkle::follow(
            leaf,
            self.index as usize,
            self.header.confirmed_count as usize,
            &self.path,
        );
        if root != Some(self.header.confirmed) {
            return Err(ReceiptError::NotInLedger);
        }
        let quorum_set = roster
            .quorum_set_of(firm)
            .ok_or_else(|| ReceiptError::UnknownFirm(firm.into()))?;
        if !quorum_set.is_satisfied_by(&roster.sealers(network, &self.header, &self.seals)) {
            return Err(ReceiptError::TooFewSeals(firm.into()));
        }
        Ok(())
    }
}
