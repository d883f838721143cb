//! What a gateway keeps, before and after its encryption.

use aes_gcm_siv::aead::{Aead, Payload};
use aes_gcm_siv::{Aes256GcmSiv, KeyInit, Nonce};
use borsh::{BorshDeserialize, BorshSerialize};
use trellis_books::Text;
use trellis_ledger::{Hash, encode};

use crate::key::{Epoch, Lock};

/// One about two customers is kept as two, so that erasing either leaves the other's part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// By this it is found. It outlasts an erasure, so it must not help to guess the text: use the salted hash that a record has.
    pub name: Hash,
    pub about: About,
    pub text: Vec<u8>,
}

/// `read_at` is how far the books had come when the request was read. An erasure since then covers the item, even if that is
/// written later.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum About {
    /// No erasure covers it.
    Firm,
    Customer {
        id: Text,
        read_at: Epoch,
    },
    /// The details of a profile, which has the item's name as their hash.
    Contact {
        id: Text,
        read_at: Epoch,
        phone: Option<Text>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sealed {
    pub name: Hash,
    /// `None` for the firm's own key.
    pub lock: Option<Lock>,
    /// Empty if it was erased before it was written.
    pub(crate) ciphertext: Vec<u8>,
}

#[derive(BorshDeserialize)]
pub(crate) struct Opened {
    pub phone: Option<Text>,
    pub text: Vec<u8>,
}

impl Item {
    pub(crate) fn customer(&self) -> Option<&Text> {
        match &self.about {
            About::Firm => None,
            About::Customer { id, .. } | About::Contact { id, .. } => Some(id),
        }
    }

    pub(crate) fn seal(&self, lock: Option<Lock>, secret: &Hash) -> Sealed {
        let phone = match &self.about {
            About::Contact { phone, .. } => phone.as_ref(),
            _ => None,
        };
        let plain = Payload {
            msg: &encode(&(phone, &self.text)),
            aad: &self.name.0,
        };
        let ciphertext = cipher(secret).encrypt(&nonce(&self.name), plain);
        Sealed {
            name: self.name,
            lock,
            ciphertext: ciphertext.expect("no item has 64 GB"),
        }
    }
}

impl Sealed {
    pub(crate) fn open(&self, secret: &Hash) -> Option<Opened> {
        let encrypted = Payload {
            msg: &self.ciphertext,
            aad: &self.name.0,
        };
        let plain = cipher(secret).decrypt(&nonce(&self.name), encrypted);
        borsh::from_slice(&plain.ok()?).ok()
    }
}

fn cipher(secret: &Hash) -> Aes256GcmSiv {
    Aes256GcmSiv::new(&secret.0.into())
}

/// AES-GCM-SIV stays safe if two texts have the same name.
fn nonce(name: &Hash) -> Nonce {
    name.0.as_chunks::<12>().0[0].into()
}
