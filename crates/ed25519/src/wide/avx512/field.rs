//! Eight numbers modulo p = 2^255 - 19 at a time, one in each lane, as five limbs of 51 bits.
//!
//! The multiplier reads only the low 52 bits of a limb. Two types keep track of which numbers are fit for it.

use std::arch::x86_64::{
    __m512i, __mmask8, _mm512_add_epi64 as add, _mm512_and_si512 as and, _mm512_cmpeq_epi64_mask,
    _mm512_madd52hi_epu64 as add_high, _mm512_madd52lo_epu64 as add_low, _mm512_mask_blend_epi64,
    _mm512_or_si512, _mm512_permutexvar_epi64, _mm512_rol_epi64 as rotate, _mm512_set1_epi64,
    _mm512_setr_epi64, _mm512_setzero_si512 as zero, _mm512_srli_epi64 as down,
    _mm512_sub_epi64 as sub, _mm512_test_epi64_mask,
};

const LIMB_MASK: u64 = (1 << 51) - 1;

/// Every limb is below 2^52, so it can be multiplied.
#[derive(Clone, Copy)]
pub struct Field(pub [__m512i; 5]);

/// Every limb is below 2^61: a product, or a [`Field`].
#[derive(Clone, Copy)]
pub struct Loose([__m512i; 5]);

#[inline]
#[target_feature(enable = "avx512f")]
fn splat(value: u64) -> __m512i {
    _mm512_set1_epi64(value as i64)
}

/// Brings any limbs down to just over 51 bits. What passes 2^255 comes back in as 19.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn carry(limbs: [__m512i; 5]) -> Field {
    let mask = splat(LIMB_MASK);
    let mut carried = [add_low(and(limbs[0], mask), down::<51>(limbs[4]), splat(19)); 5];
    for i in 1..5 {
        carried[i] = add(and(limbs[i], mask), down::<51>(limbs[i - 1]));
    }
    Field(carried)
}

/// Folds the ten columns of a product into five. Each is at most fifteen halves of 52 bits, so below 2^56, and twenty
/// of those are below 2^61.
#[inline]
#[target_feature(enable = "avx512f")]
fn fold(columns: [__m512i; 10]) -> Loose {
    let mut limbs = [zero(); 5];
    for i in 0..5 {
        let over = columns[i + 5];
        // The top bits are clear, so rotating is shifting. The compiler would turn a shift into slower multiplications.
        limbs[i] = add(
            add(columns[i], over),
            add(rotate::<1>(over), rotate::<4>(over)),
        );
    }
    Loose(limbs)
}

impl Loose {
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn carry(self) -> Field {
        carry(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn plus(mut self, other: Loose) -> Field {
        for i in 0..5 {
            self.0[i] = add(self.0[i], other.0[i]);
        }
        carry(self.0)
    }

    /// Adds 2048 p first, whose limbs are just under 2^62, so that none goes below zero.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn minus(mut self, other: Loose) -> Field {
        for i in 0..5 {
            let limb_of_p = if i == 0 { LIMB_MASK - 18 } else { LIMB_MASK };
            self.0[i] = sub(add(self.0[i], splat(limb_of_p << 11)), other.0[i]);
        }
        carry(self.0)
    }
}

impl Field {
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn constant([a, b, c, d, e]: [u64; 5]) -> Field {
        Field([splat(a), splat(b), splat(c), splat(d), splat(e)])
    }

    /// A different number in each lane.
    #[target_feature(enable = "avx512f")]
    pub fn from_lanes(lanes: [[u64; 5]; 8]) -> Field {
        let mut limbs = [zero(); 5];
        for (index, limb) in limbs.iter_mut().enumerate() {
            let [a, b, c, d, e, f, g, h] = lanes.map(|limbs| limbs[index] as i64);
            *limb = _mm512_setr_epi64(a, b, c, d, e, f, g, h);
        }
        Field(limbs)
    }

    /// One lane's number, in every lane.
    #[target_feature(enable = "avx512f")]
    pub fn lane(mut self, lane: usize) -> Field {
        for limb in &mut self.0 {
            *limb = _mm512_permutexvar_epi64(splat(lane as u64), *limb);
        }
        self
    }

    #[inline]
    pub fn loose(self) -> Loose {
        Loose(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn twice(mut self) -> Loose {
        for i in 0..5 {
            self.0[i] = add(self.0[i], self.0[i]);
        }
        Loose(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn plus(self, other: Field) -> Field {
        self.loose().plus(other.loose())
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn minus(self, other: Field) -> Field {
        self.loose().minus(other.loose())
    }

    /// The high half of a product of limbs is worth 2^52, which is twice a unit of the next column.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn product(&self, other: &Field) -> Loose {
        let (a, b, mut columns) = (self.0, other.0, [zero(); 10]);
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j + 1] = add_high(columns[i + j + 1], a[i], b[j]);
            }
        }
        for column in &mut columns {
            *column = add(*column, *column);
        }
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j] = add_low(columns[i + j], a[i], b[j]);
            }
        }
        fold(columns)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn times(&self, other: &Field) -> Field {
        self.product(other).carry()
    }

    /// Two different limbs meet twice in a square. So their high halves count four times, and come first; then what
    /// counts twice; then the rest.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn square(&self) -> Field {
        const PAIRS: [(usize, usize); 10] = [
            (0, 1),
            (0, 2),
            (0, 3),
            (0, 4),
            (1, 2),
            (1, 3),
            (1, 4),
            (2, 3),
            (2, 4),
            (3, 4),
        ];
        let (a, mut columns) = (self.0, [zero(); 10]);
        for (i, j) in PAIRS {
            columns[i + j + 1] = add_high(columns[i + j + 1], a[i], a[j]);
        }
        for column in &mut columns {
            *column = add(*column, *column);
        }
        for (i, j) in PAIRS {
            columns[i + j] = add_low(columns[i + j], a[i], a[j]);
        }
        for i in 0..5 {
            columns[2 * i + 1] = add_high(columns[2 * i + 1], a[i], a[i]);
        }
        for column in &mut columns {
            *column = add(*column, *column);
        }
        for i in 0..5 {
            columns[2 * i] = add_low(columns[2 * i], a[i], a[i]);
        }
        fold(columns).carry()
    }

    /// `other` in the given lanes, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn or_in(mut self, lanes: __mmask8, other: Field) -> Field {
        for i in 0..5 {
            self.0[i] = _mm512_mask_blend_epi64(lanes, self.0[i], other.0[i]);
        }
        self
    }

    /// The one form that is below p. After a carry a number is below 2p, so p comes off once at most.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn least(self) -> [__m512i; 5] {
        let mut limbs = carry(self.0).0;
        let mut reaches_p = splat(19);
        for limb in limbs {
            reaches_p = down::<51>(add(limb, reaches_p));
        }
        let mut carried = add_low(zero(), reaches_p, splat(19));
        for limb in &mut limbs {
            let sum = add(*limb, carried);
            (*limb, carried) = (and(sum, splat(LIMB_MASK)), down::<51>(sum));
        }
        limbs
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn zero_lanes(self) -> __mmask8 {
        let mut bits = zero();
        for limb in self.least() {
            bits = _mm512_or_si512(bits, limb);
        }
        _mm512_cmpeq_epi64_mask(bits, zero())
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn odd_lanes(self) -> __mmask8 {
        _mm512_test_epi64_mask(self.least()[0], splat(1))
    }
}
