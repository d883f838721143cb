//! Vectors of sixteen words.
//!
//! SAFETY: a [`Vector`] is private to this module, and used only beneath [`hash_group`], which has the instructions.
//! None of them touches memory, and any bits are as good a vector as they are an array.

#![allow(unsafe_code)]

#[path = "chain.rs"]
mod chain;

use std::arch::x86_64::*;
use std::mem::transmute;

use super::{GROUP, Group};

const LANES: usize = 16;

#[target_feature(enable = "avx512f")]
pub(super) fn hash_group(key: &[u8; 32], group: &Group) -> [[u8; 32]; GROUP] {
    chain::hash_group(key, group)
}

#[derive(Clone, Copy)]
struct Vector(__m512i);

impl Vector {
    #[inline(always)]
    fn splat(word: u32) -> Vector {
        Vector::from_words([word; LANES])
    }

    #[inline(always)]
    fn from_words(words: [u32; LANES]) -> Vector {
        Vector(unsafe { transmute::<[u32; LANES], __m512i>(words) })
    }

    #[inline(always)]
    fn from_bytes(bytes: [u8; 4 * LANES]) -> Vector {
        Vector(unsafe { transmute::<[u8; 4 * LANES], __m512i>(bytes) })
    }

    #[inline(always)]
    fn to_bytes(self) -> [u8; 4 * LANES] {
        unsafe { transmute::<__m512i, [u8; 4 * LANES]>(self.0) }
    }

    #[inline(always)]
    fn add(self, other: Vector) -> Vector {
        Vector(unsafe { _mm512_add_epi32(self.0, other.0) })
    }

    #[inline(always)]
    fn xor(self, other: Vector) -> Vector {
        Vector(unsafe { _mm512_xor_si512(self.0, other.0) })
    }

    #[inline(always)]
    fn rotate_right<const BITS: i32>(self) -> Vector {
        Vector(unsafe { _mm512_ror_epi32::<BITS>(self.0) })
    }

    /// The words of both by turns, beginning with our first.
    #[inline(always)]
    fn interleave(self, other: Vector) -> [Vector; 2] {
        let low = Vector::from_words([0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23]);
        let high = low.add(Vector::splat(8));
        unsafe {
            [
                Vector(_mm512_permutex2var_epi32(self.0, low.0, other.0)),
                Vector(_mm512_permutex2var_epi32(self.0, high.0, other.0)),
            ]
        }
    }
}
