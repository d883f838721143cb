//! Between three numbers in each lane, and a row for each lane with their fifteen limbs side by side.

use std::arch::x86_64::{
    __m256d, _mm256_permute2f128_pd, _mm256_setzero_pd as zero, _mm256_unpackhi_pd,
    _mm256_unpacklo_pd,
};

use super::field::Field;

/// Two whole cache lines.
#[repr(align(64))]
pub struct Row([__m256d; 4]);

vectorized! {
    pub fn push_rows(numbers: [Field; 3], rows: &mut Vec<Row>) {
        let [Field([a0, a1, a2, a3, a4]), Field([b0, b1, b2, b3, b4]), Field([c0, c1, c2, c3, c4])] = numbers;
        let (a, b) = (transpose([a0, a1, a2, a3]), transpose([b0, b1, b2, b3]));
        let (c, tops) = (transpose([c0, c1, c2, c3]), transpose([a4, b4, c4, zero()]));
        rows.extend((0..4).map(|lane| Row([a[lane], b[lane], c[lane], tops[lane]])));
    }

    #[inline]
    pub fn gather([Row(p), Row(q), Row(r), Row(s)]: [&Row; 4]) -> [Field; 3] {
        let [a0, a1, a2, a3] = transpose([p[0], q[0], r[0], s[0]]);
        let [b0, b1, b2, b3] = transpose([p[1], q[1], r[1], s[1]]);
        let [c0, c1, c2, c3] = transpose([p[2], q[2], r[2], s[2]]);
        let [a4, b4, c4, _] = transpose([p[3], q[3], r[3], s[3]]);
        [Field([a0, a1, a2, a3, a4]), Field([b0, b1, b2, b3, b4]), Field([c0, c1, c2, c3, c4])]
    }

    #[inline]
    fn transpose([a, b, c, d]: [__m256d; 4]) -> [__m256d; 4] {
        let (low_ac, low_bd) = (_mm256_permute2f128_pd::<0x20>(a, c), _mm256_permute2f128_pd::<0x20>(b, d));
        let (high_ac, high_bd) = (_mm256_permute2f128_pd::<0x31>(a, c), _mm256_permute2f128_pd::<0x31>(b, d));
        [
            _mm256_unpacklo_pd(low_ac, low_bd),
            _mm256_unpackhi_pd(low_ac, low_bd),
            _mm256_unpacklo_pd(high_ac, high_bd),
            _mm256_unpackhi_pd(high_ac, high_bd),
        ]
    }
}
