//! A point and its multiplier, in base 256 with digits from -128 to 127.

use super::scalar::{Words, minus, plus, remainder};

/// Digits are kept with this added, so that they are plain bytes.
pub const BIAS: u8 = 128;
pub const BIASES: u128 = u128::from_le_bytes([BIAS; 16]);
pub const SHORT_DIGITS: usize = 16;

pub struct Term {
    pub encoding: [u8; 32],
    pub digits: [u8; 32],
    pub is_long: bool,
}

impl Term {
    /// Adding the bias to every byte of the multiplier, with carries, leaves its biased digits. It is within 2^253 of
    /// zero, so nothing carries out of the top.
    pub fn long(encoding: [u8; 32], size: Words<5>, is_negative: bool) -> Term {
        let size = remainder(size);
        let biased = if is_negative {
            minus([BIASES; 2], size)
        } else {
            plus([BIASES; 2], size)
        };
        let mut digits = [0; 32];
        digits.copy_from_slice(biased.map(u128::to_le_bytes).as_flattened());
        Term {
            encoding,
            digits,
            is_long: true,
        }
    }

    pub fn short(encoding: [u8; 32], biased: [u8; SHORT_DIGITS]) -> Term {
        let mut digits = [BIAS; 32];
        digits[..SHORT_DIGITS].copy_from_slice(&biased);
        Term {
            encoding,
            digits,
            is_long: false,
        }
    }

    /// `N` digits from position `first` on, in base 256 or, if `BITS` is 4, in base 16 with digits from -8 to 8.
    #[inline]
    pub fn signed_digits<const BITS: usize, const N: usize>(&self, first: usize) -> [i8; N] {
        let bytes = &self.digits[first * BITS / 8..][..N * BITS / 8];
        std::array::from_fn(|index| {
            let wide = i16::from(bytes[index * BITS / 8]) - i16::from(BIAS);
            let high = (wide + 8) >> 4;
            match (BITS, index % 2) {
                (8, _) => wide as i8,
                (_, 0) => (wide - 16 * high) as i8,
                _ => high as i8,
            }
        })
    }
}
