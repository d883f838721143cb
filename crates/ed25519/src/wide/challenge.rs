//! The hash that binds a signature to its key and its message.

use sha2::{Digest, Sha512};

use crate::Claim;

/// `SHA-512(R, A, message)`.
pub fn challenge(claim: &Claim<impl AsRef<[u8]>>) -> [u8; 64] {
    let hasher = Sha512::new_with_prefix(&claim.signature[..32]).chain_update(claim.key);
    hasher.chain_update(&claim.digest).finalize().into()
}
