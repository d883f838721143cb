//! One customer and one of its balances, in 160 bytes. What does not fit is left to the store.

use trellis_books::Text;
use trellis_books::records::{Controls, Profile};
use trellis_books::rows::{Balance, Customer};
use trellis_ledger::{Hash, PublicKey, encode};

/// The id and the balance share these. A UUID leaves 45, and a balance in the millions takes 40.
const SHARED_BYTES: usize = 81;

const HAS_CUSTOMER: u8 = 1;
const HAS_DETAILS: u8 = 2;
const ACCEPTS_REMITTANCES: u8 = 4;
const IS_BLOCKED: u8 = 8;

pub struct Slot {
    address: PublicKey,
    details: Hash,
    changed: u32,
    controls_changed: u32,
    seed: u32,
    flags: u8,
    id_length: u8,
    /// 0 if it has none.
    balance_length: u8,
    shared: [u8; SHARED_BYTES],
}

const _: () = assert!(size_of::<Slot>() == 160);

impl Slot {
    pub fn new(id: &[u8]) -> Option<Slot> {
        let mut shared = [0; SHARED_BYTES];
        shared.get_mut(..id.len())?.copy_from_slice(id);
        Some(Slot {
            address: PublicKey([0; 32]),
            details: Hash::default(),
            changed: 0,
            controls_changed: 0,
            seed: 0,
            flags: 0,
            id_length: id.len() as u8,
            balance_length: 0,
            shared,
        })
    }

    pub fn id(&self) -> &[u8] {
        &self.shared[..self.id_length.into()]
    }

    pub fn customer(&self, id: &Text) -> Option<Customer> {
        let has = |flag| self.flags & flag != 0;
        has(HAS_CUSTOMER).then(|| Customer {
            profile: Profile {
                id: id.clone(),
                address: self.address,
                seed: self.seed,
                accepts_remittances: has(ACCEPTS_REMITTANCES),
                details: has(HAS_DETAILS).then_some(self.details),
            },
            controls: Controls {
                customer: id.clone(),
                blocked: has(IS_BLOCKED),
                daily_limits: Vec::new(),
                written: Vec::new(),
            },
            changed: self.changed.into(),
            controls_changed: self.controls_changed.into(),
        })
    }

    pub fn set_customer(&mut self, row: Option<&Customer>) {
        self.flags = 0;
        let Some(row @ Customer { profile, .. }) = row else {
            return;
        };
        let flag = |flag, is_set| flag * u8::from(is_set);
        self.flags = HAS_CUSTOMER
            | flag(HAS_DETAILS, profile.details.is_some())
            | flag(ACCEPTS_REMITTANCES, profile.accepts_remittances)
            | flag(IS_BLOCKED, row.controls.blocked);
        (self.address, self.seed) = (profile.address, profile.seed);
        self.details = profile.details.unwrap_or_default();
        (self.changed, self.controls_changed) = (row.changed as u32, row.controls_changed as u32);
        // It has limits of its own, or anything else that a slot cannot hold.
        if self.customer(&profile.id).as_ref() != Some(row) {
            self.flags = 0;
        }
    }

    /// In whichever asset was set last.
    pub fn balance(&self) -> Option<Balance> {
        let id_length = u32::from(self.id_length).to_le_bytes();
        let used = &self.shared[..usize::from(self.id_length + self.balance_length)];
        (self.balance_length > 0).then(|| borsh::from_slice(&[&id_length, used].concat()).ok())?
    }

    pub fn set_balance(&mut self, row: Option<&Balance>) {
        self.balance_length = 0;
        // Its bytes begin with the length of the id, and the id.
        if let Some(bytes) = row.map(encode)
            && let Some(room) = self.shared.get_mut(..bytes.len() - 4)
        {
            room.copy_from_slice(&bytes[4..]);
            self.balance_length = room.len() as u8 - self.id_length;
        }
    }
}
