//! Multipliers, modulo the group's order l = 2^252 + [`ORDER_TAIL`].
//!
//! curve25519-dalek's take the same time for any value, and are unpacked and reduced at every step. That was a tenth of
//! the whole check.

/// A whole number, least word first.
pub type Words<const N: usize> = [u128; N];

const ORDER_TAIL: u128 = 0x14de_f9de_a2f7_9cd6_5812_631a_5cf5_d3ed;
const ORDER: Words<2> = [ORDER_TAIL, 1 << 124];

pub fn words<const N: usize>(bytes: &[u8]) -> Words<N> {
    std::array::from_fn(|index| u128::from_le_bytes(bytes.as_chunks().0[index]))
}

pub fn is_below_order([low, high]: Words<2>) -> bool {
    (high, low) < (ORDER[1], ORDER[0])
}

/// Modulo 2^256.
pub fn plus(a: Words<2>, b: Words<2>) -> Words<2> {
    let (low, carried) = a[0].overflowing_add(b[0]);
    [low, a[1].carrying_add(b[1], carried).0]
}

/// Modulo 2^256.
pub fn minus(a: Words<2>, b: Words<2>) -> Words<2> {
    let (low, borrowed) = a[0].overflowing_sub(b[0]);
    [low, a[1].borrowing_sub(b[1], borrowed).0]
}

/// The sum must fit.
pub fn add_product<const N: usize>(sum: &mut Words<5>, weight: u128, number: Words<N>) {
    let mut carried = 0;
    for (index, word) in sum.iter_mut().enumerate() {
        (*word, carried) =
            weight.carrying_mul_add(number.get(index).copied().unwrap_or(0), *word, carried);
    }
}

/// Long division by l, bringing down 32 bits at a time.
pub fn remainder([a, b, c, d, top]: Words<5>) -> Words<2> {
    let mut rest = [top, 0];
    for word in [d, c, b, a] {
        for shift in [96, 64, 32, 0] {
            // What passes 2^252 is the quotient, which is at most 2^32, or one more than the quotient.
            let [low, high] = rest;
            let (taken_low, taken_high) = ORDER_TAIL.carrying_mul(high >> 92, 0);
            let kept = [
                low << 32 | u128::from((word >> shift) as u32),
                (high << 32 | low >> 96) % ORDER[1],
            ];
            rest = minus(kept, [taken_low, taken_high]);
            if rest[1].cast_signed() < 0 {
                rest = plus(rest, ORDER);
            }
        }
    }
    rest
}
