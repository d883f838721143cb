//! A hash picks a group's digits, and honest keys look random. These tests pick both, and compare with curve25519-dalek.

#![allow(unsafe_code)]

use std::array::from_fn;
use std::mem::transmute;

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use num_bigint::BigUint;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

use super::point::{Points, decode};
use super::sum::MANY_TERMS;
use super::{LANES, has_small_order, is_available};
use crate::wide::term::{BIAS, SHORT_DIGITS, Term};

const ROUNDS: usize = 40;

fn encoding(y: &BigUint, is_odd: bool) -> [u8; 32] {
    let bytes = (y | BigUint::from(is_odd) << 255u8).to_bytes_le();
    from_fn(|index| bytes.get(index).copied().unwrap_or(0))
}

/// Below 2^255, with each limb of 51 bits near its least, its most, or the middle, where a signed limb changes sign.
fn edgy(random: &mut ChaCha8Rng) -> BigUint {
    let mut below = |bound: u64| random.next_u64() % bound;
    let mut limb = || {
        ((below(2) << 50) + [0, below(41)][below(2) as usize]).wrapping_sub(20 * below(2))
            % (1 << 51)
    };
    (0..5).fold(BigUint::ZERO, |sum, _| (sum << 51) + limb())
}

/// The y that goes with this x, if there is one: y² = (1 + x²) / (1 - d x²), and d = -121665 / 121666.
fn y_for(x: &BigUint) -> Option<BigUint> {
    let p = (BigUint::from(1u8) << 255u8) - 19u8;
    let square = (x * x + 1u8) * 121_666u32 * (x * x * 121_665u32 + 121_666u32).modinv(&p)? % &p;
    let root = square.modpow(&((&p + 3u8) / 8u8), &p);
    let turned = &root * BigUint::from(2u8).modpow(&(&p / 4u8), &p) % &p;
    [root, turned].into_iter().find(|y| y * y % &p == square)
}

/// Whether the wide sum of `terms` is the library's, and is not that plus the base point.
fn sum_agrees(mut terms: Vec<Term>) -> bool {
    let biases = Scalar::from_bytes_mod_order([BIAS; 32]);
    let sum = EdwardsPoint::vartime_multiscalar_mul(
        terms
            .iter()
            .map(|term| Scalar::from_bytes_mod_order(term.digits) - biases),
        terms
            .iter()
            .map(|term| CompressedEdwardsY(term.encoding).decompress().unwrap()),
    );
    [(sum, true), (sum + ED25519_BASEPOINT_POINT, false)]
        .into_iter()
        .all(|(taken, is_zero)| {
            terms.insert(0, Term::long(taken.compress().0, [1, 0, 0, 0, 0], true));
            // SAFETY: the tests get here only if the processor has the instructions.
            let found = unsafe { has_small_order(&terms) };
            terms.remove(0);
            found == is_zero
        })
}

/// A wrong sign is the one slip that gives a proper point, and so could pass a bad signature.
#[test]
fn points_with_edgy_coordinates_decode_as_the_library_has_them() {
    let mut random = ChaCha8Rng::seed_from_u64(4);
    for _ in (0..ROUNDS).filter(|_| is_available()) {
        let mut terms = Vec::new();
        for place in 0..4 * LANES {
            for y in [Some(edgy(&mut random)), y_for(&edgy(&mut random))]
                .into_iter()
                .flatten()
            {
                let odd_one = encoding(&y, random.next_u32() % 2 == 1);
                let mut encodings = [[ED25519_BASEPOINT_POINT.compress().0; LANES]; 2];
                encodings.as_flattened_mut()[place % (2 * LANES)] = odd_one;
                let is_point = CompressedEdwardsY(odd_one).decompress().is_some();
                // SAFETY: the processor has the instructions.
                assert_eq!(
                    unsafe { decode(&encodings, &mut Vec::new()) },
                    is_point,
                    "{odd_one:x?}"
                );
                terms.extend(
                    is_point.then(|| Term::short(odd_one, from_fn(|_| random.next_u32() as u8))),
                );
            }
        }
        assert!(terms.len() > LANES && sum_agrees(terms));
    }
}

#[test]
fn sums_are_right_with_extreme_digits_and_points_that_repeat_or_cancel() {
    let mut random = ChaCha8Rng::seed_from_u64(5);
    let mut below = |bound: usize| random.next_u32() as usize % bound;
    for round in (0..4 * ROUNDS).filter(|_| is_available()) {
        let (count, point) = (
            round % 40 + round / 40 % 2 * MANY_TERMS,
            ED25519_BASEPOINT_POINT * Scalar::from(round as u64),
        );
        let extremes = [0, 1, 7, 8, BIAS - 1, BIAS, BIAS + 1, 247, 248, u8::MAX];
        let kinds: [u8; 2] = from_fn(|_| extremes[below(extremes.len())]);
        let long_ones = below(count + 1);
        let term = |index: usize| {
            let encoding = ([point, -point, point + point][below(3)] + EIGHT_TORSION[below(8)])
                .compress()
                .0;
            if index < long_ones {
                Term {
                    encoding,
                    digits: from_fn(|_| kinds[below(2)]),
                    is_long: true,
                }
            } else {
                Term::short(encoding, from_fn::<_, SHORT_DIGITS, _>(|_| kinds[below(2)]))
            }
        };
        assert!(sum_agrees((0..count).map(term).collect()), "round {round}");
    }
}

vectorized! {
    /// All zeros satisfy x = 0 and y = z, and swallow whatever is added to them. So does a NaN, to a careless comparison.
    fn spoil_the_identity() {
        type Words = [u64; 20 * LANES];
        // SAFETY: points are twenty vectors, and any bits are a vector.
        let points = |words| unsafe { transmute::<Words, Points>(words) };
        let identity = Points::identity();
        assert!(identity.plus(&identity).are_identity());
        for lane in 0..LANES {
            let mut zeroed = identity;
            zeroed.copy_lanes(1 << lane, &points([0; _]));
            assert!(!zeroed.are_identity() && !zeroed.plus(&identity).are_identity());
        }
        for index in 0..20 * LANES {
            // SAFETY: any bits are a word.
            let mut words = unsafe { transmute::<Points, Words>(identity) };
            words[index] = f64::NAN.to_bits();
            assert!(!points(words).plus(&points(words)).are_identity(), "word {index}");
        }
    }
}

#[test]
fn what_is_no_point_is_not_taken_for_the_identity() {
    if is_available() {
        // SAFETY: the processor has the instructions.
        unsafe { spoil_the_identity() }
    }
}
