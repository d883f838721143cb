//! Several points of the curve -x² + y² = 1 + d x² y² at a time, one in each lane.
//!
//! The addition law is that of Hisil, Wong, Carter and Dawson (2008). On this curve it has no exceptions: it also
//! doubles, and takes the identity and points of small order.

use super::LANES;
use super::field::{Field, Loose};
use super::rows::{Row, gather, push_rows};

const ALL_LANES: u8 = u8::MAX >> (8 - LANES);
const ONE: [u64; 5] = [1, 0, 0, 0, 0];
/// -121665 / 121666
const D: [u64; 5] = [
    929955233495203,
    466365720129213,
    1662059464998953,
    2033849074728123,
    1442794654840575,
];
const TWICE_D: [u64; 5] = [
    1859910466990425,
    932731440258426,
    1072319116312658,
    1815898335770999,
    633789495995903,
];
const ROOT_OF_MINUS_ONE: [u64; 5] = [
    1718705420411056,
    234908883556509,
    2233514472574048,
    2117202627021982,
    765476049583133,
];

/// The points (X/Z, Y/Z), with T = XY/Z.
#[derive(Clone, Copy)]
pub struct Points {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

impl Points {
    vectorized! {
        #[inline]
        pub fn identity() -> Points {
            let (zero, one) = (Field::constant([0; 5]), Field::constant(ONE));
            Points { x: zero, y: one, z: one, t: zero }
        }

        pub fn plus(&self, other: &Points) -> Points {
            let a = self.y.minus(self.x).product(&other.y.minus(other.x));
            let b = self.y.plus(self.x).product(&other.y.plus(other.x));
            let c = self.t.times(&other.t).product(&Field::constant(TWICE_D));
            let d = self.z.times(&other.z).twice();
            Points::finish(a, b, d.minus(c), d.plus(c))
        }

        /// Adds a row to each lane, or in the `negated` lanes takes it away.
        #[inline]
        pub fn plus_rows(&self, rows: [&Row; LANES], negated: u8) -> Points {
            let [sum, difference, product] = gather(rows);
            // Negating x swaps y + x with y - x, and turns the sign of c.
            let a = self.y.minus(self.x).product(&difference.or_in(negated, sum));
            let b = self.y.plus(self.x).product(&sum.or_in(negated, difference));
            let (c, d) = (self.t.product(&product), self.z.twice());
            let (f, g) = (d.minus(c), d.plus(c));
            Points::finish(a, b, f.or_in(negated, g), g.or_in(negated, f))
        }

        #[inline]
        fn finish(a: Loose, b: Loose, f: Field, g: Field) -> Points {
            let (e, h) = (b.minus(a), b.plus(a));
            Points { x: e.times(&f), y: g.times(&h), z: f.times(&g), t: e.times(&h) }
        }

        #[inline]
        pub fn copy_lanes(&mut self, lanes: u8, from: &Points) {
            self.x = self.x.or_in(lanes, from.x);
            self.y = self.y.or_in(lanes, from.y);
            self.z = self.z.or_in(lanes, from.z);
            self.t = self.t.or_in(lanes, from.t);
        }

        /// One lane's point, in every lane.
        pub fn lane(&self, lane: usize) -> Points {
            Points { x: self.x.lane(lane), y: self.y.lane(lane), z: self.z.lane(lane), t: self.t.lane(lane) }
        }

        /// Z is never zero for a point. Asking means that a fault which zeroed everything could not pass for a yes.
        pub fn are_identity(&self) -> bool {
            self.x.zero_lanes() & self.y.minus(self.z).zero_lanes() & !self.z.zero_lanes() == ALL_LANES
        }
    }
}

vectorized! {
    /// Decodes two points a lane onto the end of `rows`, each as y + x, y - x and 2dxy. Returns false if any encoding
    /// is not of a point.
    ///
    /// An encoding is y, and whether x is odd. Then x² = u/v with u = y² - 1 and v = d y² + 1, and if that has a root,
    /// it is u (u v)^((p-5)/8), or that times the root of -1.
    pub fn decode(encodings: &[[[u8; 32]; LANES]; 2], rows: &mut Vec<Row>) -> bool {
        let one = Field::constant(ONE);
        let (mut y, mut u, mut v) = ([one; 2], [one; 2], [one; 2]);
        for half in 0..2 {
            y[half] = Field::from_lanes(encodings[half].map(limbs_of_y));
            let y_squared = y[half].square();
            (u[half], v[half]) = (y_squared.minus(one), y_squared.times(&Field::constant(D)).plus(one));
        }
        let powers = root_power([u[0].times(&v[0]), u[1].times(&v[1])]);
        for half in 0..2 {
            let (y, u, v) = (y[half], u[half], v[half]);
            let x = u.times(&powers[half]);
            let found = v.times(&x.square());
            let (right, opposite) = (found.minus(u).zero_lanes(), found.plus(u).zero_lanes());
            if right | opposite != ALL_LANES {
                return false;
            }
            let odd = encodings[half].iter().rfold(0, |lanes, encoding| lanes << 1 | encoding[31] >> 7);
            let x = x.or_in(!right, x.times(&Field::constant(ROOT_OF_MINUS_ONE)));
            let x = x.or_in(x.odd_lanes() ^ odd, Field::constant([0; 5]).minus(x));
            push_rows([y.plus(x), y.minus(x), x.times(&y).times(&Field::constant(TWICE_D))], rows);
        }
        true
    }

    /// Raises to the power (p - 5) / 8 = 2^252 - 3. Each squaring waits for the last, so two go side by side.
    fn root_power(x: [Field; 2]) -> [Field; 2] {
        // `ones_n` is x to the power whose binary form is n ones.
        let ones_2 = shift_in(x, 1, x);
        let ones_4 = shift_in(ones_2, 2, ones_2);
        let ones_5 = shift_in(ones_4, 1, x);
        let ones_10 = shift_in(ones_5, 5, ones_5);
        let ones_20 = shift_in(ones_10, 10, ones_10);
        let ones_25 = shift_in(ones_20, 5, ones_5);
        let ones_50 = shift_in(ones_25, 25, ones_25);
        let ones_100 = shift_in(ones_50, 50, ones_50);
        let ones_200 = shift_in(ones_100, 100, ones_100);
        shift_in(shift_in(ones_200, 50, ones_50), 2, x)
    }

    /// Squares `times` times, and multiplies by `low`.
    fn shift_in([mut a, mut b]: [Field; 2], times: usize, low: [Field; 2]) -> [Field; 2] {
        for _ in 0..times {
            (a, b) = (a.square(), b.square());
        }
        [a.times(&low[0]), b.times(&low[1])]
    }
}

/// The low 255 bits of an encoding, which may be p or more, in five limbs of 51.
fn limbs_of_y(encoding: [u8; 32]) -> [u64; 5] {
    let [a, b, c, d] = [0, 1, 2, 3].map(|word| u64::from_le_bytes(encoding.as_chunks().0[word]));
    [
        a,
        a >> 51 | b << 13,
        b >> 38 | c << 26,
        c >> 25 | d << 39,
        d >> 12,
    ]
    .map(|limb| limb & ((1 << 51) - 1))
}
