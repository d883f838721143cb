//! Four numbers modulo p = 2^255 - 19 at a time, one in each lane, as five signed limbs of 51 bits held in doubles.
//!
//! AVX2 multiplies integers of only 32 bits, but a fused multiply-add sees the whole product of two doubles. Every
//! value here is a whole number, and doubles hold those exactly up to 2^53. Nothing is rounded but where a comment says
//! so, and what is rounded off is always recovered. That needs rounding to nearest, which Rust takes for granted too.
//! In any other mode every group fails, and is left to the library.
//!
//! Bounds are given in units of U = 2^50, so 8 U is the limit. A "+" after one stands for less than 2^12 more.

use std::arch::x86_64::{
    __m256d, _CMP_EQ_OQ, _CMP_LT_OQ, _mm256_add_pd as add, _mm256_and_si256, _mm256_blendv_pd,
    _mm256_castpd_ps, _mm256_castpd_si256, _mm256_castps_pd, _mm256_castsi256_pd, _mm256_cmp_pd,
    _mm256_cmpeq_epi64, _mm256_fmadd_pd as mul_add, _mm256_fmsub_pd as mul_sub, _mm256_movemask_pd,
    _mm256_mul_pd as mul, _mm256_permutevar8x32_ps, _mm256_set1_epi64x, _mm256_set1_pd as splat,
    _mm256_setr_epi64x, _mm256_setr_pd, _mm256_slli_epi64, _mm256_sub_pd as sub,
};

const RADIX: f64 = (1u64 << 51) as f64;
/// Within 2^102 of this or its negative, doubles are 2^51 apart. So adding it rounds to a multiple of the radix.
const ROUNDER: f64 = 3.0 * RADIX * RADIX;

/// No limb is further from zero than U + 256.
#[derive(Clone, Copy)]
pub struct Field(pub [__m256d; 5]);

/// No limb is further from zero than 2 U+.
#[derive(Clone, Copy)]
pub struct Loose([__m256d; 5]);

/// A loop over the limbs that is sure to be unrolled, so that every test of the index is settled when compiling.
macro_rules! each_limb {
    ($index:ident, $body:block) => { each_limb!($index, $body, 0 1 2 3 4) };
    ($index:ident, $body:block, $($value:literal)*) => {{ $({ let $index: usize = $value; $body })* }};
}

/// The same over all pairs of limbs, a column at a time, so that few sums are open at once.
macro_rules! each_pair {
    ($i:ident, $j:ident, $body:block) => {
        each_limb!(column, {
            each_limb!($i, { if let Some($j @ ..5) = column.checked_sub($i) $body })
        }, 0 1 2 3 4 5 6 7 8)
    };
}

/// A sum of products of limbs, kept exactly as `high[0] + high[1] + low`.
#[derive(Clone, Copy)]
struct Column {
    /// Multiples of the radix. They start from [`ROUNDER`] and its negative, which cancel in the end.
    high: [__m256d; 2],
    /// At most U for each product.
    low: __m256d,
}

vectorized! {
    #[inline]
    fn empty_columns() -> [Column; 9] {
        // Adding -0 changes no double, so the compiler leaves that addition out.
        [Column { high: [splat(ROUNDER), splat(-ROUNDER)], low: splat(-0.0) }; 9]
    }

    /// Adds a × b. The products of one `side` must stay below 4 U² together. The first step rounds the product to a
    /// multiple of the radix, and the second finds what that lost.
    #[inline]
    fn add_product(column: &mut Column, side: usize, a: __m256d, b: __m256d) {
        let rounded = mul_add(a, b, column.high[side]);
        column.low = add(column.low, mul_sub(a, b, sub(rounded, column.high[side])));
        column.high[side] = rounded;
    }

    /// Each column's low part, with the high part of the one before, which is U/2+ for each U² in it.
    #[inline]
    fn limbs_of(columns: [Column; 9]) -> [__m256d; 10] {
        let mut limbs = [columns[0].low; 10];
        each_limb!(k, {
            let low = if k < 8 { columns[k + 1].low } else { splat(-0.0) };
            limbs[k + 1] = mul_add(add(columns[k].high[0], columns[k].high[1]), splat(1.0 / RADIX), low);
        }, 0 1 2 3 4 5 6 7 8);
        limbs
    }

    /// The nearest multiple of the radix.
    #[inline]
    fn excess(limb: __m256d) -> __m256d {
        sub(add(limb, splat(ROUNDER)), splat(ROUNDER))
    }

    /// Adds each limb's excess to the next. What passes 2^255 comes back in as 19.
    #[inline]
    fn pass_on(mut limbs: [__m256d; 5], excesses: [__m256d; 5]) -> Field {
        each_limb!(i, {
            limbs[i] = mul_add(excesses[(i + 4) % 5], splat(if i == 0 { 19.0 } else { 1.0 } / RADIX), limbs[i]);
        });
        Field(limbs)
    }

    /// For limbs of at most 8 U. That leaves at most U, and passes on at most 4 × 19.
    #[inline]
    fn carry(mut limbs: [__m256d; 5]) -> Field {
        let mut excesses = limbs;
        each_limb!(i, {
            excesses[i] = excess(limbs[i]);
            limbs[i] = sub(limbs[i], excesses[i]);
        });
        pass_on(limbs, excesses)
    }

    /// Folds ten limbs into five. The first five must be at most 6 U, the next four 7 U, and the last U/2+.
    ///
    /// `low + 19 high` is too long for a double. But rounded, and so off by 16 at most, it still shows what excess to
    /// take off. Then `19 high - excess` is within U + 16 of `-low`, so it is exact. A limb passes on at most 70, and
    /// the last 8 × 19.
    #[inline]
    fn fold(wide: [__m256d; 10]) -> Field {
        let (mut limbs, mut excesses) = ([wide[0]; 5], [wide[0]; 5]);
        each_limb!(i, {
            let (low, high) = (wide[i], wide[i + 5]);
            excesses[i] = excess(mul_add(high, splat(19.0), low));
            limbs[i] = add(mul_sub(high, splat(19.0), excesses[i]), low);
        });
        pass_on(limbs, excesses)
    }
}

impl Loose {
    vectorized! {
        #[inline]
        pub fn plus(mut self, other: Loose) -> Field {
            each_limb!(i, { self.0[i] = add(self.0[i], other.0[i]) });
            carry(self.0)
        }

        #[inline]
        pub fn minus(mut self, other: Loose) -> Field {
            each_limb!(i, { self.0[i] = sub(self.0[i], other.0[i]) });
            carry(self.0)
        }
    }
}

impl Field {
    vectorized! {
        /// From five limbs of 51 bits.
        #[inline]
        pub fn constant(limbs: [u64; 5]) -> Field {
            Field::from_lanes([limbs; 4])
        }

        /// A different number in each lane.
        #[inline]
        pub fn from_lanes([a, b, c, d]: [[u64; 5]; 4]) -> Field {
            let mut limbs = [splat(0.0); 5];
            each_limb!(i, {
                let exactly = |lane: [u64; 5]| lane[i] as i64 as f64;
                limbs[i] = _mm256_setr_pd(exactly(a), exactly(b), exactly(c), exactly(d));
            });
            carry(limbs)
        }

        /// One lane's number, in every lane.
        pub fn lane(mut self, lane: usize) -> Field {
            let halves = _mm256_set1_epi64x((2 * lane as i64) | (2 * lane as i64 + 1) << 32);
            each_limb!(i, {
                self.0[i] = _mm256_castps_pd(_mm256_permutevar8x32_ps(_mm256_castpd_ps(self.0[i]), halves));
            });
            self
        }

        #[inline]
        pub fn twice(mut self) -> Loose {
            each_limb!(i, { self.0[i] = add(self.0[i], self.0[i]) });
            Loose(self.0)
        }

        #[inline]
        pub fn plus(self, other: Field) -> Field {
            Loose(self.0).plus(Loose(other.0))
        }

        #[inline]
        pub fn minus(self, other: Field) -> Field {
            Loose(self.0).minus(Loose(other.0))
        }

        #[inline]
        pub fn product(&self, other: &Field) -> Loose {
            Loose(self.times(other).0)
        }

        /// A column has up to five products, and so a side three. The ten limbs are at most 1, 2.5, 4, 5.5, 7, 6.5, 5,
        /// 3.5, 2 and 0.5 U+. Only the fifth is too large to fold, so it is carried first.
        #[inline]
        pub fn times(&self, other: &Field) -> Field {
            let mut columns = empty_columns();
            each_pair!(i, j, { add_product(&mut columns[i + j], i % 2, self.0[i], other.0[j]) });
            let mut wide = limbs_of(columns);
            let excess = excess(wide[4]);
            (wide[4], wide[5]) = (sub(wide[4], excess), mul_add(excess, splat(1.0 / RADIX), wide[5]));
            fold(wide)
        }

        /// Two different limbs meet twice, so one is doubled and they are multiplied once. A side has at most one such
        /// product and one plain square, which is 3 U². The ten limbs are at most 1, 1.5, 3, 3.5, 5, 4.5, 4, 2.5, 2 and
        /// 0.5 U+.
        #[inline]
        pub fn square(&self) -> Field {
            let (a, doubled, mut columns) = (self.0, self.twice().0, empty_columns());
            each_pair!(i, j, {
                if i <= j {
                    add_product(&mut columns[i + j], i % 2, if i < j { doubled[i] } else { a[i] }, a[j]);
                }
            });
            fold(limbs_of(columns))
        }

        /// `other` in the given lanes, and `self` in the rest.
        #[inline]
        pub fn or_in(mut self, lanes: u8, other: Field) -> Field {
            let bits = _mm256_setr_epi64x(1, 2, 4, 8);
            let chosen = _mm256_cmpeq_epi64(_mm256_and_si256(_mm256_set1_epi64x(lanes.into()), bits), bits);
            each_limb!(i, { self.0[i] = _mm256_blendv_pd(self.0[i], other.0[i], _mm256_castsi256_pd(chosen)) });
            self
        }

        /// The number, rounded. Its highest limb that is not zero outweighs all below it, so the sign is right, and it
        /// is zero only if all limbs are. It is less than p from zero, so no other multiple of p can occur.
        #[inline]
        fn roughly(self) -> __m256d {
            let mut sum = splat(0.0);
            each_limb!(i, { sum = add(mul(sum, splat(RADIX)), self.0[4 - i]) });
            sum
        }

        pub fn zero_lanes(self) -> u8 {
            _mm256_movemask_pd(_mm256_cmp_pd::<_CMP_EQ_OQ>(self.roughly(), splat(0.0))) as u8
        }

        /// Of the form from 0 to p - 1, which for a negative number is p more, and p is odd.
        pub fn odd_lanes(self) -> u8 {
            // Near 3 × 2^51 doubles are one apart, so the last bit is the units'.
            let units = _mm256_slli_epi64::<63>(_mm256_castpd_si256(add(self.0[0], splat(3.0 * RADIX))));
            let negative = _mm256_cmp_pd::<_CMP_LT_OQ>(self.roughly(), splat(0.0));
            (_mm256_movemask_pd(_mm256_castsi256_pd(units)) ^ _mm256_movemask_pd(negative)) as u8
        }
    }
}
