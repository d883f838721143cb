//! Proof, checkable offline, that a firm wrote one record. It shows nothing of the other records in that append.

use serde::{Deserialize, Serialize};
use trellis_ledger::trust::Roster;
use trellis_ledger::{Hash, PublicKey, Receipt, ReceiptError, encode, merkle};

use crate::envelope::{Envelope, Unreadable, leaf};
use crate::keys::ViewKey;
use crate::records::Record;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordReceipt {
    /// The ledger's receipt for the append.
    pub append: Receipt,
    #[serde(with = "hex")]
    pub record: Vec<u8>,
    pub salt: Hash,
    /// The record's place among the append's `count` records.
    pub index: u32,
    pub count: u32,
    pub path: Vec<Hash>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordReceiptError {
    #[error("this is the receipt of a payment that is no append")]
    NoAppend,
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
    #[error("the record is not in this append; the receipt was altered")]
    NotInAppend,
    #[error(transparent)]
    NotInLedger(#[from] ReceiptError),
}

impl RecordReceipt {
    /// For the record at `index`, from any node's receipt for its append.
    pub fn make(receipt: Receipt, key: &ViewKey, index: u32) -> Result<Self, RecordReceiptError> {
        let payment = receipt.payment.view();
        let (account, append) = payment
            .account()
            .zip(payment.append())
            .ok_or(RecordReceiptError::NoAppend)?;
        let envelope = Envelope::of(key, &account, &append, payment.expiry_ms());
        let records = envelope.open(&append)?;
        let record = records.get(index as usize).map(encode);
        let record = record.ok_or(RecordReceiptError::NotInAppend)?;
        Ok(RecordReceipt {
            salt: envelope.salt(index, &record),
            path: merkle::path(envelope.leaves(&records), index as usize),
            count: records.len() as u32,
            append: receipt,
            record,
            index,
        })
    }

    /// The account and what it recorded, for a reader who relies on `firm`. A deal with a transfer has moved money only if
    /// that transfer has a receipt too.
    pub fn verify(
        &self,
        network: &Hash,
        roster: &Roster,
        firm: &str,
    ) -> Result<(PublicKey, Record), RecordReceiptError> {
        self.append.verify(network, roster, firm)?;
        let payment = self.append.payment.view();
        let found = payment.account().zip(payment.append());
        let (account, append) = found.ok_or(RecordReceiptError::NoAppend)?;
        let (index, count) = (self.index as usize, self.count as usize);
        let root = merkle::follow(leaf(&self.salt, &self.record), index, count, &self.path);
        if root != Some(append.records_root) {
            return Err(RecordReceiptError::NotInAppend);
        }
        let record = borsh::from_slice(&self.record).map_err(|_| Unreadable::Encoding)?;
        Ok((account, record))
    }
}
