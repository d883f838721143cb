//! Signatures by which their signer, and nobody else, can later tell what a payment was made for.
//!
//! Ed25519 (RFC 8032) takes its nonce from a hash of the secret key and the message. Here a *salt* goes into that hash as
//! well, as in a hedged signature. The result is an ordinary signature, and its nonce is as secret and as unique.

use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use trellis_ledger::{Hash, PublicKey, SecretKey, Signature};

pub struct SaltedKey {
    scalar: Scalar,
    prefix: [u8; 32],
    public: PublicKey,
}

impl SaltedKey {
    pub fn of(key: &SecretKey) -> SaltedKey {
        let expanded = Sha512::digest(key.seed());
        let halves = expanded.as_slice().as_chunks().0;
        SaltedKey {
            scalar: Scalar::from_bytes_mod_order(clamp_integer(halves[0])),
            prefix: halves[1],
            public: key.public(),
        }
    }

    /// Every message has 32 bytes, so no two pairs of a salt and a message are hashed as the same bytes.
    pub fn sign(&self, salt: &str, message: &Hash) -> Signature {
        let nonce = self.nonce(salt, message);
        let commitment = EdwardsPoint::mul_base(&nonce).compress().0;
        let response = self.response(nonce, &commitment, message);
        let mut bytes = [0; 64];
        bytes[..32].copy_from_slice(&commitment);
        bytes[32..].copy_from_slice(response.as_bytes());
        Signature(bytes)
    }

    /// Whether a valid signature of this key was made with that salt. It takes two hashes, and no work on the curve.
    pub fn has_used(&self, salt: &str, message: &Hash, signature: &Signature) -> bool {
        let (commitment, response) = signature.0.split_at(32);
        let expected = self.response(self.nonce(salt, message), commitment, message);
        let response = response.first_chunk().copied().unwrap_or_default();
        // Scalars are compared in constant time.
        expected == Scalar::from_bytes_mod_order(response)
    }

    fn nonce(&self, salt: &str, message: &Hash) -> Scalar {
        reduced([&self.prefix, salt.as_bytes(), &message.0])
    }

    fn response(&self, nonce: Scalar, commitment: &[u8], message: &Hash) -> Scalar {
        nonce + reduced([commitment, &self.public.0, &message.0]) * self.scalar
    }
}

fn reduced(parts: [&[u8]; 3]) -> Scalar {
    let hash = parts.iter().fold(Sha512::new(), Sha512::chain_update);
    Scalar::from_bytes_mod_order_wide(&hash.finalize().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_salted_signature_is_an_ordinary_one_that_tells_its_signer_the_salt() {
        for byte in 0..32 {
            let (key, message) = (SecretKey::from_seed([byte; 32]), Hash([!byte; 32]));
            let salted = SaltedKey::of(&key);
            assert_eq!(salted.sign("", &message).0, key.sign(&message).0);
            let [one, other] = ["one", "other"].map(|salt| salted.sign(salt, &message));
            assert!(key.public().verifies(&message, &one));
            assert!(salted.has_used("one", &message, &one));
            assert!(!salted.has_used("one", &message, &other));
            // A nonce that came twice would give the key away.
            assert_ne!(one.0[..32], other.0[..32]);
            assert_ne!(one.0[..32], salted.sign("one", &Hash([byte; 32])).0[..32]);
        }
    }
}
