//! Hashes that take 12 bytes of an append in place of 32. Two texts with one such hash are found in 2⁴⁸ tries, so whoever chooses
//! the text must not be able to work the hash out beforehand.

use trellis_ledger::{Domain, Hash};

use super::customers::details_hash;
use crate::values::Id;

pub(crate) const SHORT_HASH_BYTES: usize = 12;
const PAYMENT: std::ops::Range<usize> = SHORT_HASH_BYTES..SHORT_HASH_BYTES + size_of::<Id>();
const TIED: Domain = Domain::new("trellis/details-of-payment");

/// Its first 96 bits, and zeros. Only for a request's hash, which is under a secret key, so that each try takes an order.
pub fn shortened(mut hash: Hash) -> Hash {
    hash.0[SHORT_HASH_BYTES..].fill(0);
    hash
}

/// What stands for the details with that `whole` hash in one deal: 96 bits that also cover the deal's [id](super::Deal::tie), that
/// id, and zeros. So a forgery must aim at one payment, and cannot be tried against all at once. Version 2 writes only the bits.
///
/// The details, or their salt, must have something that is secret from whoever supplied the rest.
pub fn tied(whole: Hash, payment: Id) -> Hash {
    with_payment(TIED.hash_of(&(payment, whole)), payment)
}

pub(crate) fn with_payment(bits: Hash, payment: Id) -> Hash {
    let mut hash = shortened(bits);
    hash.0[PAYMENT].copy_from_slice(&payment.0);
    hash
}

/// Whether `hash` stands for these details, in either form.
pub fn are_details_of(hash: Hash, salt: &Hash, details: &str) -> bool {
    let payment = Id(hash.0[PAYMENT].try_into().expect("it has an id's length"));
    let whole = details_hash(salt, details);
    hash == whole || hash == tied(whole, payment)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tied_hash_stands_for_one_text_in_one_payment() {
        let salt = Hash([1; 32]);
        let whole = details_hash(&salt, "Ann");
        let short = tied(whole, Id([2; 16]));
        assert!(are_details_of(whole, &salt, "Ann") && are_details_of(short, &salt, "Ann"));
        assert!(!are_details_of(short, &salt, "Bob"));
        assert!(!are_details_of(
            with_payment(short, Id([3; 16])),
            &salt,
            "Ann"
        ));
        assert!(!are_details_of(shortened(whole), &salt, "Ann"));
    }
}
