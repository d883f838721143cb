//! Random numbers never make the division guess too high, so these are built around multiples of the order.

use curve25519_dalek::Scalar;
use num_bigint::BigUint;

use super::scalar::{Words, add_product, remainder, words};

fn big(words: &[u128]) -> BigUint {
    words
        .iter()
        .rfold(BigUint::ZERO, |sum, word| (sum << 128) + *word)
}

fn fitted(number: &BigUint) -> Words<5> {
    words(&[number.to_bytes_le(), vec![0; 80]].concat())
}

#[test]
fn remainders_are_right_beside_multiples_of_the_order_and_powers_of_two() {
    let order = BigUint::from_bytes_le((-Scalar::ONE).as_bytes()) + 1u8;
    let one = BigUint::from(1u8);
    for bits in 0..=640 {
        let power = &one << bits;
        let multiple = &power / &order * &order;
        for near in [&order << (bits % 388), multiple + 1u8, power] {
            for number in [&near - 1u8, &near + 1u8, near].iter().map(fitted) {
                assert_eq!(
                    big(&remainder(number)),
                    big(&number) % &order,
                    "{number:x?}"
                );
            }
        }
    }
}

#[test]
fn products_carry_through_every_word() {
    let edges = [0, 1, u128::MAX / 3, u128::MAX];
    for (weight, word, start) in (0..64).map(|n| (edges[n % 4], edges[n / 4 % 4], edges[n / 16])) {
        let before = [start, start, start, start, 0];
        let (mut short, mut long) = (before, before);
        add_product(&mut short, weight, [word; 2]);
        add_product(&mut long, weight, [word; 4]);
        assert_eq!(big(&short), big(&before) + big(&[word; 2]) * weight);
        assert_eq!(big(&long), big(&before) + big(&[word; 4]) * weight);
    }
}
