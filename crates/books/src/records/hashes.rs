//! Hashes that take 12 bytes of an append in place of 32.

use trellis_ledger::Hash;

pub(crate) const SHORT_HASH_BYTES: usize = 12;

/// Its first 96 bits, and zeros. Version 2 leaves those out of the requests and details of deals and refusals.
///
/// **Only for a hash under a secret key.** Anyone could find two texts for an unkeyed one in 2⁴⁸ tries. With a key, each try
/// takes an order that the firm records. A hash of details must also cover its payment's id, so that whoever gets the key cannot
/// try a forgery against all payments at once.
pub fn shortened(mut hash: Hash) -> Hash {
    hash.0[SHORT_HASH_BYTES..].fill(0);
    hash
}
