//! Vectors of eight words.
//!
//! SAFETY: a [`Vector`] is private to this module, and used only beneath [`hash_group`], which has the instructions.
//! None of them touches memory, and any bits are as good a vector as they are an array.

#![allow(unsafe_code)]

#[path = "chain.rs"]
mod chain;

use std::arch::x86_64::*;
use std::mem::transmute;

use super::{GROUP, Group};

const LANES: usize = 8;

#[target_feature(enable = "avx2")]
pub(super) fn hash_group(key: &[u8; 32], group: &Group) -> [[u8; 32]; GROUP] {
    chain::hash_group(key, group)
}

#[derive(Clone, Copy)]
struct Vector(__m256i);

impl Vector {
    #[inline(always)]
    fn splat(word: u32) -> Vector {
        Vector::from_words([word; LANES])
    }

    #[inline(always)]
    fn from_words(words: [u32; LANES]) -> Vector {
        Vector(unsafe { transmute::<[u32; LANES], __m256i>(words) })
    }

    #[inline(always)]
    fn from_bytes(bytes: [u8; 4 * LANES]) -> Vector {
        Vector(unsafe { transmute::<[u8; 4 * LANES], __m256i>(bytes) })
    }

    #[inline(always)]
    fn to_bytes(self) -> [u8; 4 * LANES] {
        unsafe { transmute::<__m256i, [u8; 4 * LANES]>(self.0) }
    }

    #[inline(always)]
    fn add(self, other: Vector) -> Vector {
        Vector(unsafe { _mm256_add_epi32(self.0, other.0) })
    }

    #[inline(always)]
    fn xor(self, other: Vector) -> Vector {
        Vector(unsafe { _mm256_xor_si256(self.0, other.0) })
    }

    #[inline(always)]
    fn rotate_right<const BITS: i32>(self) -> Vector {
        let (low, high) = unsafe { (_mm_cvtsi32_si128(BITS), _mm_cvtsi32_si128(32 - BITS)) };
        Vector(unsafe { _mm256_or_si256(_mm256_srl_epi32(self.0, low), _mm256_sll_epi32(self.0, high)) })
    }

    /// The words of both by turns, beginning with our first.
    #[inline(always)]
    fn interleave(self, other: Vector) -> [Vector; 2] {
        let (low, high) = unsafe { (_mm256_unpacklo_epi32(self.0, other.0), _mm256_unpackhi_epi32(self.0, other.0)) };
        unsafe {
            [Vector(_mm256_permute2x128_si256::<0x20>(low, high)), Vector(_mm256_permute2x128_si256::<0x31>(low, high))]
        }
    }
}
