//! A point and its multiplier, in base 256 with digits from -128 to 127.

use curve25519_dalek::Scalar;

/// Digits are kept with this added, so that they are plain bytes.
pub const BIAS: u8 = 128;
pub const SHORT_DIGITS: usize = 16;

pub struct Term {
    pub encoding: [u8; 32],
    pub digits: [u8; 32],
    pub is_long: bool,
}

impl Term {
    /// Adding the bias to every byte of the multiplier, with carries, leaves its biased digits. It is below 2^253, so
    /// nothing carries out of the top.
    pub fn long(encoding: [u8; 32], multiplier: &Scalar) -> Term {
        let (mut digits, mut carried) = (multiplier.to_bytes(), false);
        for half in digits.as_chunks_mut::<16>().0 {
            let sum;
            (sum, carried) = u128::from_le_bytes(*half).carrying_add(u128::from_le_bytes([BIAS; 16]), carried);
            *half = sum.to_le_bytes();
        }
        Term { encoding, digits, is_long: true }
    }

    pub fn short(encoding: [u8; 32], biased: [u8; SHORT_DIGITS]) -> Term {
        let mut digits = [BIAS; 32];
        digits[..SHORT_DIGITS].copy_from_slice(&biased);
        Term { encoding, digits, is_long: false }
    }
}
