//! Between three numbers in each lane, and a row for each lane with their fifteen limbs side by side.

use std::arch::x86_64::{
    __m512i, _mm512_permutex2var_epi64, _mm512_setr_epi64, _mm512_setzero_si512 as zero,
    _mm512_unpackhi_epi64, _mm512_unpacklo_epi64,
};

use super::field::Field;

pub type Row = [__m512i; 2];

#[target_feature(enable = "avx512f")]
pub fn push_rows(numbers: [Field; 3], rows: &mut Vec<Row>) {
    let [
        Field([a0, a1, a2, a3, a4]),
        Field([b0, b1, b2, b3, b4]),
        Field([c0, c1, c2, c3, c4]),
    ] = numbers;
    let low = transpose([a0, a1, a2, a3, a4, b0, b1, b2]);
    let high = transpose([b3, b4, c0, c1, c2, c3, c4, zero()]);
    rows.extend((0..8).map(|lane| [low[lane], high[lane]]));
}

#[inline]
#[target_feature(enable = "avx512f")]
pub fn gather(rows: [&Row; 8]) -> [Field; 3] {
    let (mut low, mut high) = ([zero(); 8], [zero(); 8]);
    for lane in 0..8 {
        [low[lane], high[lane]] = *rows[lane];
    }
    let ([a0, a1, a2, a3, a4, b0, b1, b2], [b3, b4, c0, c1, c2, c3, c4, _]) =
        (transpose(low), transpose(high));
    [
        Field([a0, a1, a2, a3, a4]),
        Field([b0, b1, b2, b3, b4]),
        Field([c0, c1, c2, c3, c4]),
    ]
}

/// Swaps rows with columns: first within blocks of two, then of four, then of eight.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose(mut rows: [__m512i; 8]) -> [__m512i; 8] {
    for i in [0, 2, 4, 6] {
        (rows[i], rows[i + 1]) = (
            _mm512_unpacklo_epi64(rows[i], rows[i + 1]),
            _mm512_unpackhi_epi64(rows[i], rows[i + 1]),
        );
    }
    let fours = (
        _mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13),
        _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15),
    );
    for i in [0, 1, 4, 5] {
        let (a, b) = (rows[i], rows[i + 2]);
        (rows[i], rows[i + 2]) = (
            _mm512_permutex2var_epi64(a, fours.0, b),
            _mm512_permutex2var_epi64(a, fours.1, b),
        );
    }
    let eights = (
        _mm512_setr_epi64(0, 1, 2, 3, 8, 9, 10, 11),
        _mm512_setr_epi64(4, 5, 6, 7, 12, 13, 14, 15),
    );
    for i in [0, 1, 2, 3] {
        let (a, b) = (rows[i], rows[i + 4]);
        (rows[i], rows[i + 4]) = (
            _mm512_permutex2var_epi64(a, eights.0, b),
            _mm512_permutex2var_epi64(a, eights.1, b),
        );
    }
    rows
}
