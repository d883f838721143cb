//! Ed25519 under the ZIP-215 rules, by which batch and single verification always agree.
//!
//! Every signature in Trellis is over a 32-byte [`Hash`] whose domain says what is being signed.

use std::cmp::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ed25519::Claim;

use crate::Hash;
use crate::hex_text::hex_text;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PublicKey(pub [u8; 32]);

/// The order of the bytes. Every message has its sender looked up in several sorted maps, and comparing two numbers is
/// much quicker than the call of `memcmp` that a derived order makes.
impl Ord for PublicKey {
    #[inline]
    fn cmp(&self, other: &PublicKey) -> Ordering {
        let halves = |key: &PublicKey| {
            let (halves, _) = key.0.as_chunks();
            (
                u128::from_be_bytes(halves[0]),
                u128::from_be_bytes(halves[1]),
            )
        };
        halves(self).cmp(&halves(other))
    }
}

impl PartialOrd for PublicKey {
    #[inline]
    fn partial_cmp(&self, other: &PublicKey) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

hex_text!(PublicKey, 32, "public key");

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);

hex_text!(Signature, 64, "signature");

impl PublicKey {
    pub fn verifies(&self, digest: &Hash, signature: &Signature) -> bool {
        self.claim(digest, signature).holds()
    }

    pub(crate) fn claim(&self, digest: &Hash, signature: &Signature) -> Claim {
        Claim {
            key: self.0,
            digest: digest.0,
            signature: signature.0,
        }
    }
}

/// What [`PublicKey::verifies`] would say of each, at a fraction of the cost.
pub fn verify_each(signed: impl Iterator<Item = (PublicKey, Hash, Signature)>) -> Vec<bool> {
    let claims = signed.map(|(key, digest, signature)| key.claim(&digest, &signature));
    trellis_ed25519::check(&Vec::from_iter(claims))
}

#[derive(Clone)]
pub struct SecretKey(ed25519_zebra::SigningKey);

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> SecretKey {
        SecretKey(seed.into())
    }

    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    pub fn sign(&self, digest: &Hash) -> Signature {
        Signature(self.0.sign(&digest.0).to_bytes())
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "SecretKey(of {:?})", self.public())
    }
}
