//! Four numbers modulo p = 2^255 - 19 at a time, one in each lane, as ten limbs of 26 and 25 bits by turns.
//!
//! The multiplier reads only the low 32 bits of a limb. Two types keep track of which numbers are fit for it.

use std::arch::x86_64::{
    __m256i, _mm256_add_epi64 as add, _mm256_and_si256 as and, _mm256_blendv_epi8, _mm256_castsi256_pd,
    _mm256_cmpeq_epi64, _mm256_movemask_pd, _mm256_mul_epu32 as mul, _mm256_or_si256, _mm256_permutevar8x32_epi32,
    _mm256_set1_epi64x, _mm256_setr_epi64x, _mm256_setzero_si256 as zero, _mm256_slli_epi64 as up, _mm256_srli_epi64,
    _mm256_sub_epi64 as sub,
};
use std::hint::black_box;

/// No limb is more than a hundredth over its width, so 19 times any of them fits 32 bits.
#[derive(Clone, Copy)]
pub struct Field(pub [__m256i; 10]);

/// Every limb is below 2^60: a product, or a [`Field`].
#[derive(Clone, Copy)]
pub struct Loose([__m256i; 10]);

/// A loop over the limbs that is sure to be unrolled, so that every test of the index is settled when compiling.
macro_rules! each_limb {
    ($index:ident, $body:block) => { each_limb!($index, $body, 0 1 2 3 4 5 6 7 8 9) };
    ($index:ident, $body:block, $($value:literal)*) => { $({ let $index: usize = $value; $body })* };
}

const fn mask(limb: usize) -> u64 {
    (1 << (26 - limb % 2)) - 1
}

#[inline]
#[target_feature(enable = "avx2")]
fn splat(value: u64) -> __m256i {
    _mm256_set1_epi64x(value as i64)
}

/// The part of `value` that is beyond the width of this limb.
#[inline]
#[target_feature(enable = "avx2")]
fn over(limb: usize, value: __m256i) -> __m256i {
    if limb.is_multiple_of(2) { _mm256_srli_epi64::<26>(value) } else { _mm256_srli_epi64::<25>(value) }
}

/// Brings limbs below 2^63 down to their widths, in two chains side by side. What passes 2^255 comes back in as 19.
#[inline]
#[target_feature(enable = "avx2")]
fn carry(mut limbs: [__m256i; 10]) -> Field {
    each_limb!(i, {
        let carried = over(i, limbs[i]);
        let carried = if i == 9 { add(add(carried, up::<1>(carried)), up::<4>(carried)) } else { carried };
        limbs[i] = and(limbs[i], splat(mask(i)));
        limbs[(i + 1) % 10] = add(limbs[(i + 1) % 10], carried);
    }, 0 4 1 5 2 6 3 7 4 8 9 0);
    Field(limbs)
}

impl Loose {
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn plus(mut self, other: Loose) -> Field {
        each_limb!(i, { self.0[i] = add(self.0[i], other.0[i]) });
        carry(self.0)
    }

    /// Adds 2^36 p first, whose limbs are all over 2^60, so that none goes below zero.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn minus(mut self, other: Loose) -> Field {
        each_limb!(i, {
            let limb_of_p = if i == 0 { mask(0) - 18 } else { mask(i) };
            self.0[i] = sub(add(self.0[i], splat(limb_of_p << 36)), other.0[i]);
        });
        carry(self.0)
    }
}

impl Field {
    /// From five limbs of 51 bits.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn constant(limbs: [u64; 5]) -> Field {
        Field::from_lanes([limbs; 4])
    }

    /// A different number in each lane.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn from_lanes(lanes: [[u64; 5]; 4]) -> Field {
        let mut limbs = [zero(); 10];
        each_limb!(i, {
            let [a, b, c, d] = lanes.map(|wide| (wide[i / 2] >> (26 * (i % 2)) & mask(i)) as i64);
            limbs[i] = _mm256_setr_epi64x(a, b, c, d);
        });
        Field(limbs)
    }

    /// One lane's number, in every lane.
    #[target_feature(enable = "avx2")]
    pub fn lane(mut self, lane: usize) -> Field {
        let halves = splat((2 * lane as u64) | (2 * lane as u64 + 1) << 32);
        each_limb!(i, { self.0[i] = _mm256_permutevar8x32_epi32(self.0[i], halves) });
        self
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn twice(mut self) -> Loose {
        each_limb!(i, { self.0[i] = add(self.0[i], self.0[i]) });
        Loose(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn plus(self, other: Field) -> Field {
        Loose(self.0).plus(Loose(other.0))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn minus(self, other: Field) -> Field {
        Loose(self.0).minus(Loose(other.0))
    }

    /// Two odd limbs meet half a bit above their column each, so they count twice; and a column past the ninth wraps
    /// around as 19. The largest column is then under 128 × 2^52.
    ///
    /// `black_box` has the operands read from memory for each column. Left to itself, the compiler makes all hundred
    /// products first and stores them, or rearranges them into 64-bit products, which take three steps each.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn product(&self, other: &Field) -> Loose {
        let (a, mut wrapped, mut columns) = (&self.0, other.0, [zero(); 10]);
        each_limb!(j, { wrapped[j] = mul(other.0[j], splat(19)) });
        each_limb!(k, {
            let (b, wrapped) = black_box((&other.0, &wrapped));
            let (mut once, mut twice) = (zero(), zero());
            each_limb!(i, {
                let j = (10 + k - i) % 10;
                let sum = if i % 2 == 1 && j % 2 == 1 { &mut twice } else { &mut once };
                *sum = add(*sum, mul(a[i], if i <= k { b[j] } else { wrapped[j] }));
            });
            columns[k] = add(once, add(twice, twice));
        });
        Loose(columns)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn times(&self, other: &Field) -> Field {
        carry(self.product(other).0)
    }

    /// As a product, but two different limbs meet twice, so each pair is multiplied once.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn square(&self) -> Field {
        let (mut doubled, mut wrapped, mut columns) = (self.0, self.0, [zero(); 10]);
        each_limb!(i, { (doubled[i], wrapped[i]) = (add(self.0[i], self.0[i]), mul(self.0[i], splat(19))) });
        each_limb!(k, {
            let (a, doubled, wrapped) = black_box((&self.0, &doubled, &wrapped));
            let (mut once, mut twice) = (zero(), zero());
            each_limb!(i, {
                let j = (10 + k - i) % 10;
                let sum = if i % 2 == 1 && j % 2 == 1 { &mut twice } else { &mut once };
                if i <= j {
                    *sum =
                        add(*sum, mul(if i < j { doubled[i] } else { a[i] }, if i <= k { a[j] } else { wrapped[j] }));
                }
            });
            columns[k] = add(once, add(twice, twice));
        });
        carry(columns)
    }

    /// `other` in the given lanes, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn or_in(mut self, lanes: u8, other: Field) -> Field {
        let bits = _mm256_setr_epi64x(1, 2, 4, 8);
        let chosen = _mm256_cmpeq_epi64(and(splat(lanes.into()), bits), bits);
        each_limb!(i, { self.0[i] = _mm256_blendv_epi8(self.0[i], other.0[i], chosen) });
        self
    }

    /// The one form that is below p. The number is below 2p, so p comes off once at most.
    #[target_feature(enable = "avx2")]
    fn least(self) -> [__m256i; 10] {
        let (mut limbs, mut reaches_p) = (self.0, splat(19));
        each_limb!(i, { reaches_p = over(i, add(limbs[i], reaches_p)) });
        let mut carried = mul(reaches_p, splat(19));
        for (i, limb) in limbs.iter_mut().enumerate() {
            let sum = add(*limb, carried);
            (*limb, carried) = (and(sum, splat(mask(i))), over(i, sum));
        }
        limbs
    }

    #[target_feature(enable = "avx2")]
    pub fn zero_lanes(self) -> u8 {
        let mut bits = zero();
        for limb in self.least() {
            bits = _mm256_or_si256(bits, limb);
        }
        _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(bits, zero()))) as u8
    }

    #[target_feature(enable = "avx2")]
    pub fn odd_lanes(self) -> u8 {
        _mm256_movemask_pd(_mm256_castsi256_pd(up::<63>(self.least()[0]))) as u8
    }
}
