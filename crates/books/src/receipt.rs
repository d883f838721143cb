//! Proof, checkable offline, that a firm wrote one record. It shows nothing of the other records in that append.

use serde::{Deserialize, Serialize};
use trellis_ledger::{Hash, Proof, ProofError, PublicKey, Receipt, Verifier, encode, merkle};

use crate::envelope::{Envelope, Unreadable, leaf};
use crate::keys::ViewKey;
use crate::records::Record;

/// In JSON it is a wallet's receipt, with one more field if its payment is an append.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookReceipt {
    #[serde(flatten)]
    pub proof: Proof,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub record: Option<RecordProof>,
}

/// A record, and its path to the root in its append.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordProof {
    #[serde(with = "hex")]
    pub bytes: Vec<u8>,
    pub salt: Hash,
    /// The record's place among the append's `count` records.
    pub index: u32,
    pub count: u32,
    pub path: Vec<Hash>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BookReceiptError {
    #[error("this is the receipt of a payment that is no append")]
    NoAppend,
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
    #[error("the record is not in this append; the receipt was altered")]
    NotInAppend,
    #[error("this payment came after its request or hold had expired, and moved no money")]
    TooLate,
    #[error(transparent)]
    NotInLedger(#[from] ProofError),
}

impl RecordProof {
    /// For the record at `index`, from any node's receipt for its append.
    pub fn make(receipt: &Receipt, key: &ViewKey, index: u32) -> Result<Self, BookReceiptError> {
        let payment = receipt.payment.view();
        let (account, append) = payment
            .account()
            .zip(payment.append())
            .ok_or(BookReceiptError::NoAppend)?;
        let envelope = Envelope::of(key, &account, &append, payment.expiry_ms());
        let records = envelope.open(&append)?;
        let bytes = records.get(index as usize).map(encode);
        let bytes = bytes.ok_or(BookReceiptError::NotInAppend)?;
        Ok(RecordProof {
            salt: envelope.salt(index, &bytes),
            path: merkle::path(envelope.leaves(&records), index as usize),
            count: records.len() as u32,
            bytes,
            index,
        })
    }
}

impl BookReceipt {
    /// Returns the account and what it recorded, if the receipt has a record. A deal with a transfer has moved money only if
    /// that transfer has a receipt too.
    pub fn verify(
        &self,
        verifier: &mut Verifier,
    ) -> Result<Option<(PublicKey, Record)>, BookReceiptError> {
        verifier.verify(&self.proof)?;
        let Some(record) = &self.record else {
            return Ok(None);
        };
        let payment = self.proof.receipt.payment.view();
        let found = payment.account().zip(payment.append());
        let (account, append) = found.ok_or(BookReceiptError::NoAppend)?;
        let (index, count) = (record.index as usize, record.count as usize);
        let leaf = leaf(&record.salt, &record.bytes);
        if merkle::follow(leaf, index, count, &record.path) != Some(append.records_root) {
            return Err(BookReceiptError::NotInAppend);
        }
        let record = borsh::from_slice(&record.bytes).map_err(|_| Unreadable::Encoding)?;
        let closed_ms = self.proof.receipt.header.close_time_ms;
        match record {
            Record::Deal(deal) if deal.deadline_ms.is_some_and(|it| it < closed_ms) => {
                Err(BookReceiptError::TooLate)
            }
            record => Ok(Some((account, record))),
        }
    }
}
