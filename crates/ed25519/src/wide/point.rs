//! Eight points of the curve -x² + y² = 1 + d x² y² at a time.
//!
//! The addition law is that of Hisil, Wong, Carter and Dawson (2008). On this curve it has no exceptions: it also
//! doubles, and takes the identity and points of small order.

use std::arch::x86_64::{
    __m512i, __mmask8, _mm512_and_si512 as and, _mm512_or_si512 as or, _mm512_permutex2var_epi64,
    _mm512_permutexvar_epi64, _mm512_setr_epi64, _mm512_setzero_si512 as zero, _mm512_slli_epi64 as up,
    _mm512_srli_epi64 as down, _mm512_test_epi64_mask, _mm512_unpackhi_epi64, _mm512_unpacklo_epi64,
};

use super::field::{Field, LIMB_MASK, Loose, root_power, splat};

/// -121665 / 121666
const D: [u64; 5] = [929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575];
const TWICE_D: [u64; 5] = [1859910466990425, 932731440258426, 1072319116312658, 1815898335770999, 633789495995903];
const ROOT_OF_MINUS_ONE: [u64; 5] =
    [1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133];

/// The points (X/Z, Y/Z), with T = XY/Z.
#[derive(Clone, Copy)]
pub struct Points {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

/// One point, ready to be added: the fifteen limbs of y + x, y - x and 2dxy, side by side.
pub type Row = [__m512i; 2];

impl Points {
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn identity() -> Points {
        Points { x: Field::small(0), y: Field::small(1), z: Field::small(1), t: Field::small(0) }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn plus(&self, other: &Points) -> Points {
        let a = self.y.minus(self.x).product(other.y.minus(other.x));
        let b = self.y.plus(self.x).product(other.y.plus(other.x));
        let c = self.t.times(other.t).product(Field::constant(TWICE_D));
        let d = self.z.times(other.z).twice();
        Points::finish(a, b, d.minus(c), d.plus(c))
    }

    /// Adds a row to each lane, or in the `negated` lanes takes it away.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn plus_rows(&self, rows: [&Row; 8], negated: __mmask8) -> Points {
        let (mut low, mut high) = ([zero(); 8], [zero(); 8]);
        for lane in 0..8 {
            [low[lane], high[lane]] = *rows[lane];
        }
        let ([s0, s1, s2, s3, s4, d0, d1, d2], [d3, d4, t0, t1, t2, t3, t4, _]) = (transpose(low), transpose(high));
        let (sum, difference) = (Field([s0, s1, s2, s3, s4]), Field([d0, d1, d2, d3, d4]));
        // Negating x swaps y + x with y - x, and turns the sign of c.
        let a = self.y.minus(self.x).product(difference.or_in(negated, sum));
        let b = self.y.plus(self.x).product(sum.or_in(negated, difference));
        let (c, d) = (self.t.product(Field([t0, t1, t2, t3, t4])), self.z.twice());
        let (f, g) = (d.minus(c), d.plus(c));
        Points::finish(a, b, f.or_in(negated, g), g.or_in(negated, f))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn finish(a: Loose, b: Loose, f: Field, g: Field) -> Points {
        let (e, h) = (b.minus(a), b.plus(a));
        Points { x: e.times(f), y: g.times(h), z: f.times(g), t: e.times(h) }
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn copy_lanes(&mut self, lanes: __mmask8, from: &Points) {
        self.x = self.x.or_in(lanes, from.x);
        self.y = self.y.or_in(lanes, from.y);
        self.z = self.z.or_in(lanes, from.z);
        self.t = self.t.or_in(lanes, from.t);
    }

    /// One lane's point, in every lane.
    #[target_feature(enable = "avx512f")]
    pub fn lane(mut self, lane: usize) -> Points {
        for coordinate in [&mut self.x, &mut self.y, &mut self.z, &mut self.t] {
            for limb in &mut coordinate.0 {
                *limb = _mm512_permutexvar_epi64(splat(lane as u64), *limb);
            }
        }
        self
    }

    /// Z is never zero for a point. Asking means that a fault which zeroed everything could not pass for a yes.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn are_identity(&self) -> bool {
        self.x.zero_lanes() & self.y.minus(self.z).zero_lanes() & !self.z.zero_lanes() == 0xff
    }
}

/// Decodes sixteen points onto the end of `rows`. Returns false if any encoding is not of a point.
///
/// An encoding is y, and whether x is odd. Then x² = u/v with u = y² - 1 and v = d y² + 1, and if that has a root,
/// it is u (u v)^((p-5)/8), or that times the root of -1.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn decode(encodings: &[[[u8; 32]; 8]; 2], rows: &mut Vec<Row>) -> bool {
    let one = Field::small(1);
    let unpacked = [unpack(&encodings[0]), unpack(&encodings[1])];
    let (mut u, mut v) = ([one; 2], [one; 2]);
    for half in 0..2 {
        let y_squared = unpacked[half].0.square();
        (u[half], v[half]) = (y_squared.minus(one), y_squared.times(Field::constant(D)).plus(one));
    }
    let powers = root_power([u[0].times(v[0]), u[1].times(v[1])]);
    for half in 0..2 {
        let ((y, odd), u, v) = (unpacked[half], u[half], v[half]);
        let x = u.times(powers[half]);
        let found = v.times(x.square());
        let (right, opposite) = (found.minus(u).zero_lanes(), found.plus(u).zero_lanes());
        if right | opposite != 0xff {
            return false;
        }
        let x = x.or_in(!right, x.times(Field::constant(ROOT_OF_MINUS_ONE)));
        let x = x.or_in(x.odd_lanes() ^ odd, Field::small(0).minus(x));
        let (Field([s0, s1, s2, s3, s4]), Field([d0, d1, d2, d3, d4])) = (y.plus(x), y.minus(x));
        let Field([t0, t1, t2, t3, t4]) = x.times(y).times(Field::constant(TWICE_D));
        let low = transpose([s0, s1, s2, s3, s4, d0, d1, d2]);
        let high = transpose([d3, d4, t0, t1, t2, t3, t4, zero()]);
        rows.extend((0..8).map(|lane| [low[lane], high[lane]]));
    }
    true
}

/// The low 255 bits of each encoding, which may be p or more, and the lanes whose top bit is set.
#[target_feature(enable = "avx512f")]
fn unpack(encodings: &[[u8; 32]; 8]) -> (Field, __mmask8) {
    let mut words = [zero(); 4];
    for (index, word) in words.iter_mut().enumerate() {
        let [a, b, c, d, e, f, g, h] = encodings.map(|bytes| i64::from_le_bytes(bytes.as_chunks().0[index]));
        *word = _mm512_setr_epi64(a, b, c, d, e, f, g, h);
    }
    let [a, b, c, d] = words;
    let mut limbs = [
        a,
        or(down::<51>(a), up::<13>(b)),
        or(down::<38>(b), up::<26>(c)),
        or(down::<25>(c), up::<39>(d)),
        down::<12>(d),
    ];
    for limb in &mut limbs {
        *limb = and(*limb, splat(LIMB_MASK));
    }
    (Field(limbs), _mm512_test_epi64_mask(d, splat(1 << 63)))
}

/// Swaps rows with columns: first within blocks of two, then of four, then of eight.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose(mut rows: [__m512i; 8]) -> [__m512i; 8] {
    for i in [0, 2, 4, 6] {
        (rows[i], rows[i + 1]) =
            (_mm512_unpacklo_epi64(rows[i], rows[i + 1]), _mm512_unpackhi_epi64(rows[i], rows[i + 1]));
    }
    let fours = (_mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13), _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15));
    for i in [0, 1, 4, 5] {
        let (a, b) = (rows[i], rows[i + 2]);
        (rows[i], rows[i + 2]) = (_mm512_permutex2var_epi64(a, fours.0, b), _mm512_permutex2var_epi64(a, fours.1, b));
    }
    let eights = (_mm512_setr_epi64(0, 1, 2, 3, 8, 9, 10, 11), _mm512_setr_epi64(4, 5, 6, 7, 12, 13, 14, 15));
    for i in [0, 1, 2, 3] {
        let (a, b) = (rows[i], rows[i + 4]);
        (rows[i], rows[i + 4]) = (_mm512_permutex2var_epi64(a, eights.0, b), _mm512_permutex2var_epi64(a, eights.1, b));
    }
    rows
}
