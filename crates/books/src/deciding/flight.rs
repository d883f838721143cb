//! An append in flight.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Hash, Payment};

use super::reserved::{Reserved, Subject};
use crate::envelope::Envelope;
use crate::keys::ViewKey;
use crate::records::Record;
use crate::values::Id;

/// An append that the ledger has not been seen to accept.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Flight {
    pub id: Hash,
    pub payment: Payment,
    /// How many appends its basis has, and the close time of the ledger that it was decided on.
    pub(super) basis: u64,
    pub(super) decided_ms: u64,
    /// By rising ids.
    pub(super) steps: Vec<(Id, u16)>,
    pub(super) reserved: Arc<Reserved>,
}

impl Flight {
    /// `None` unless `key` opens them.
    pub fn records(&self, key: &ViewKey) -> Option<Vec<Record>> {
        let payment = self.payment.view();
        let (account, append) = payment.account().zip(payment.append())?;
        let envelope = Envelope::of(key, &account, &append, payment.expiry_ms());
        envelope.open(&append).ok()
    }

    /// Those that it initiates or authorizes.
    pub fn transfers(&self) -> impl Iterator<Item = Hash> {
        self.reserved.subjects.iter().filter_map(|it| match it {
            Subject::Transfer(id) => Some(*id),
            _ => None,
        })
    }

    /// The step that initiates the transfer of the order with this id.
    pub fn step_of(&self, order: Id) -> Option<u16> {
        let place = self.steps.binary_search_by_key(&order, |(id, _)| *id);
        Some(self.steps[place.ok()?].1)
    }
}
