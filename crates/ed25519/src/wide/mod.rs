//! The combined check with one field element in each lane of a vector.
//!
//! With a random weight `z` for each signature `(R, s)` by key `A`, and `k = SHA-512(R, A, message)`, all hold if
//!
//! ```text
//! 8 (Σ z R + Σ (z k) A - (Σ z s) B) = 0
//! ```
//!
//! As ZIP-215 has it, `s` must be below the group's order, while `A` and `R` may be any encodings of points.

#![expect(
    clippy::duplicate_mod,
    reason = "the curve's code is built once for each instruction set"
)]

mod avx2;
mod avx512;
mod challenge;
mod scalar;
#[cfg(test)]
mod scalar_tests;
mod term;

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::Rng;

use crate::{Claim, Method};
use challenge::challenge;
use scalar::{add_product, is_below_order, words};
use term::{BIASES, Term};

/// `None` if this processor cannot do it by that method.
#[allow(unsafe_code)]
pub(crate) fn all_hold(
    method: Method,
    claims: &[Claim<impl AsRef<[u8]>>],
    weights: &mut ChaCha8Rng,
) -> Option<bool> {
    // SAFETY: these functions are safe but for the instructions that they need, and each arm finds those to be there.
    let (challenges, has_small_order): (_, unsafe fn(&[Term]) -> bool) = match method {
        Method::Avx512 if avx512::is_available() => (
            unsafe { avx512::challenges(claims) },
            avx512::has_small_order,
        ),
        Method::Avx2 if avx2::is_available() => (
            claims.iter().map(challenge).collect(),
            avx2::has_small_order,
        ),
        _ => return None,
    };
    // SAFETY: as above.
    Some(
        terms(claims, &challenges, weights).is_some_and(|terms| unsafe { has_small_order(&terms) }),
    )
}

/// The terms of the equation, with those that have long multipliers first. `None` if some `s` is too large.
fn terms(
    claims: &[Claim<impl AsRef<[u8]>>],
    challenges: &[[u8; 64]],
    weights: &mut ChaCha8Rng,
) -> Option<Vec<Term>> {
    let (mut keys, mut nonces) = (
        Vec::with_capacity(2 * claims.len() + 2),
        Vec::with_capacity(claims.len()),
    );
    let (mut base_added, mut base_taken) = ([0; 5], [0; 5]);
    for (Claim { key, signature, .. }, challenge) in claims.iter().zip(challenges) {
        let ([nonce, response], _) = signature.as_chunks::<32>() else {
            unreachable!("64 bytes are two halves")
        };
        let response = Some(words(response)).filter(|response| is_below_order(*response))?;
        // A weight is sixteen random digits, so that it needs no seventeenth for a carry. It may be negative.
        let mut digits = [0; 16];
        weights.fill_bytes(&mut digits);
        let biased = u128::from_le_bytes(digits);
        let (size, is_negative, mut product) = (biased.abs_diff(BIASES), biased < BIASES, [0; 5]);
        add_product(
            if is_negative {
                &mut base_added
            } else {
                &mut base_taken
            },
            size,
            response,
        );
        add_product(&mut product, size, words::<4>(challenge));
        keys.push(Term::long(*key, product, is_negative));
        nonces.push(Term::short(*nonce, digits));
    }
    keys.push(Term::long(
        ED25519_BASEPOINT_COMPRESSED.0,
        base_added,
        false,
    ));
    keys.push(Term::long(ED25519_BASEPOINT_COMPRESSED.0, base_taken, true));
    keys.append(&mut nonces);
    Some(keys)
}
