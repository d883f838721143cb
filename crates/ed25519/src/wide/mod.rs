//! The combined check with one field element in each lane of a vector.
//!
//! With a random weight `z` for each signature `(R, s)` by key `A`, and `k = SHA-512(R, A, message)`, all hold if
//!
//! ```text
//! 8 (Σ z R + Σ (z k) A - (Σ z s) B) = 0
//! ```
//!
//! As ZIP-215 has it, `s` must be below the group's order, while `A` and `R` may be any encodings of points.

#![expect(clippy::duplicate_mod, reason = "the curve's code is built once for each instruction set")]

mod avx2;
mod avx512;
mod term;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::Rng;
use sha2::{Digest, Sha512};

use crate::{Claim, Method};
use term::Term;

/// `None` if this processor cannot do it by that method.
#[allow(unsafe_code)]
pub(crate) fn all_hold(method: Method, claims: &[Claim], weights: &mut ChaCha8Rng) -> Option<bool> {
    let has_small_order: unsafe fn(&[Term]) -> bool = match method {
        Method::Avx512 if avx512::is_available() => avx512::has_small_order,
        Method::Avx2 if avx2::is_available() => avx2::has_small_order,
        _ => return None,
    };
    // SAFETY: the function is safe but for the instructions that it needs, and those were just found to be there.
    Some(terms(claims, weights).is_some_and(|terms| unsafe { has_small_order(&terms) }))
}

/// The terms of the equation, with those that have long multipliers first. `None` if some `s` is too large.
fn terms(claims: &[Claim], weights: &mut ChaCha8Rng) -> Option<Vec<Term>> {
    let (mut keys, mut nonces) = (Vec::with_capacity(2 * claims.len() + 1), Vec::with_capacity(claims.len()));
    let (mut base, half) = (Scalar::ZERO, Scalar::from(u128::from_le_bytes([0x80; 16])));
    for Claim { key, digest, signature } in claims {
        let ([nonce, response], _) = signature.as_chunks::<32>() else { unreachable!("64 bytes are two halves") };
        let response = Scalar::from_canonical_bytes(*response).into_option()?;
        let challenge = Sha512::new().chain_update(nonce).chain_update(key).chain_update(digest).finalize();
        let challenge = Scalar::from_bytes_mod_order_wide(&challenge.into());
        // A weight is sixteen random digits, so that it needs no seventeenth for a carry.
        let mut digits = [0; 16];
        weights.fill_bytes(&mut digits);
        let weight = Scalar::from(u128::from_le_bytes(digits)) - half;
        base -= weight * response;
        keys.push(Term::long(*key, &(weight * challenge)));
        nonces.push(Term::short(*nonce, digits));
    }
    keys.push(Term::long(ED25519_BASEPOINT_COMPRESSED.0, &base));
    keys.append(&mut nonces);
    Some(keys)
}
