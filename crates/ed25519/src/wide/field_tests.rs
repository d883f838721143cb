//! Signatures give limbs that look random, and so never come near the bounds on which the arithmetic rests. These
//! tests put limbs there, and compare with big integers.

#![allow(unsafe_code)]

use std::array::from_fn;
use std::mem::transmute;
use std::ops::RangeInclusive;

use num_bigint::BigInt;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

use super::field::Field;
use super::{LANES, is_available};

const IN_DOUBLES: bool = LANES == 4;
/// What a [`Field`] promises of its limbs.
const BOUNDS: RangeInclusive<i64> = if IN_DOUBLES {
    -(1 << 50) - 256..=(1 << 50) + 256
} else {
    0..=(1 << 52) - 1
};
const ROUNDS: usize = 10_000;

type Limbs = [[i64; LANES]; 5];

fn field(limbs: Limbs) -> Field {
    let word = |limb: i64| {
        if IN_DOUBLES {
            (limb as f64).to_bits()
        } else {
            limb as u64
        }
    };
    // SAFETY: a field is five vectors, and any bits are a vector.
    unsafe { transmute(limbs.map(|lanes| lanes.map(word))) }
}

fn reduced(number: BigInt) -> BigInt {
    let p = (BigInt::from(1) << 255) - 19;
    (number % &p + &p) % &p
}

/// Each lane's number. Fails unless every limb is whole, and within the bounds.
fn numbers(field: Field) -> [BigInt; LANES] {
    // SAFETY: any bits are a word.
    let words: [[u64; LANES]; 5] = unsafe { transmute(field) };
    let limb = |word: u64| {
        let limb = if IN_DOUBLES {
            f64::from_bits(word)
        } else {
            word as f64
        };
        assert!(
            limb.fract() == 0.0 && BOUNDS.contains(&(limb as i64)),
            "{limb} is no limb"
        );
        limb as i64
    };
    from_fn(|lane| {
        reduced(
            words
                .iter()
                .rfold(BigInt::ZERO, |sum, lanes| (sum << 51) + limb(lanes[lane])),
        )
    })
}

/// Each lane mixes two kinds of limb, so that it is common for all five to be at one extreme.
fn extreme(random: &mut ChaCha8Rng) -> Field {
    let mut below = |bound: i64| (random.next_u64() % bound as u64) as i64;
    let (least, most) = BOUNDS.into_inner();
    let kinds: [[i64; 2]; LANES] = from_fn(|_| [below(8), below(8)]);
    let mut limb = |lane: usize| match kinds[lane][below(2) as usize] {
        0 => least,
        1 => most,
        2 => least + below(512),
        3 => most - below(512),
        4 => 0,
        5 => (below(41) - 20).max(least),
        6 => (most + 1) / 2 - below(21),
        _ => least + below(most - least),
    };
    field(from_fn(|_| from_fn(&mut limb)))
}

fn agrees(name: &str, found: Field, operands: [Field; 2], model: fn(&BigInt, &BigInt) -> BigInt) {
    let [a, b] = operands.map(numbers);
    assert_eq!(
        numbers(found),
        from_fn(|lane| reduced(model(&a[lane], &b[lane]))),
        "{name} of {a:?} and {b:?}"
    );
}

vectorized! {
    fn calculate(a: Field, b: Field) {
        agrees("sum", a.plus(b), [a, b], |a, b| a + b);
        agrees("difference", a.minus(b), [a, b], |a, b| a - b);
        agrees("product", a.times(&b), [a, b], |a, b| a * b);
        agrees("square", a.square(), [a, b], |a, _| a * a);
        agrees("sum of products", a.product(&b).plus(a.product(&a)), [a, b], |a, b| a * b + a * a);
        agrees("difference of products", b.product(&b).minus(a.product(&a)), [a, b], |a, b| b * b - a * a);
        agrees("double less a product", b.twice().minus(a.product(&a)), [a, b], |a, b| 2 * b - a * a);
        agrees("sum of doubles", a.twice().plus(b.twice()), [a, b], |a, b| 2 * (a + b));
    }

    fn classify(a: Field) {
        let lanes = |test: fn(&BigInt) -> bool| numbers(a).iter().rfold(0, |lanes, a| lanes << 1 | u8::from(test(a)));
        assert_eq!(a.zero_lanes(), lanes(|a| *a == BigInt::ZERO));
        assert_eq!(a.odd_lanes(), lanes(|a| a.bit(0)));
    }

    /// From p - 19 to 2^255 - 1.
    fn near_p(step: u64) -> Field {
        const FULL: u64 = (1 << 51) - 1;
        Field::constant([FULL - 37 + step % 38, FULL, FULL, FULL, FULL])
    }
}

#[test]
fn limbs_at_their_bounds_give_right_answers_within_the_bounds() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for _ in (0..ROUNDS).filter(|_| is_available()) {
        // SAFETY: the processor has the instructions.
        unsafe { calculate(extreme(&mut random), extreme(&mut random)) }
    }
}

/// An odd multiple of 2^50 lies halfway between two multiples of the radix, so it loses the most in rounding. With five
/// of those in the middle column, and very little to fold onto it, a product in doubles comes closest to 2^53.
#[test]
fn a_middle_column_of_ties_is_exact() {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    let mut vary = |limb: i64| {
        if limb % 2 == 0 {
            limb
        } else {
            limb - 2 * i64::from(random.next_u32() % 4)
        }
    };
    let mut tied =
        |limbs: [i64; 5]| field(limbs.map(|limb| from_fn(|_| vary(limb).max(*BOUNDS.start()))));
    let (half, over) = (1 << 50, (1 << 50) + 255);
    for _ in (0..ROUNDS / 10).filter(|_| is_available()) {
        let (a, b) = (
            tied([half, over, over, over, (1 << 26) + 1]),
            tied([half, half, half, half, 1 - (1 << 25)]),
        );
        // SAFETY: the processor has the instructions.
        unsafe { calculate(a, b) }
    }
}

#[test]
fn zero_and_odd_are_told_in_every_form_of_a_number() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for round in (0..ROUNDS as u64).filter(|_| is_available()) {
        let a = extreme(&mut random);
        // SAFETY: the processor has the instructions.
        unsafe {
            for form in [
                a,
                near_p(round),
                a.plus(near_p(round)).minus(a),
                a.times(&near_p(round)),
            ] {
                classify(form);
            }
        }
    }
}
