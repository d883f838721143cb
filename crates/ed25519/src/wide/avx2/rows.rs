//! Between three numbers in each lane, and a row for each lane with their thirty limbs side by side, two to a word.

use std::arch::x86_64::{
    __m256i, _mm256_blend_epi32, _mm256_or_si256, _mm256_permute2x128_si256, _mm256_setzero_si256 as zero,
    _mm256_slli_epi64, _mm256_srli_epi64, _mm256_unpackhi_epi64, _mm256_unpacklo_epi64,
};

use super::field::Field;

pub type Row = [__m256i; 4];

#[target_feature(enable = "avx2")]
pub fn push_rows(numbers: [Field; 3], rows: &mut Vec<Row>) {
    let mut words = [[zero(); 4]; 4];
    for (index, word) in words.as_flattened_mut()[..15].iter_mut().enumerate() {
        let limbs = &numbers[index / 5].0[2 * (index % 5)..];
        *word = _mm256_or_si256(limbs[0], _mm256_slli_epi64::<32>(limbs[1]));
    }
    for quarter in &mut words {
        *quarter = transpose(*quarter);
    }
    rows.extend((0..4).map(|lane| words.map(|quarter| quarter[lane])));
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn gather([a, b, c, d]: [&Row; 4]) -> [Field; 3] {
    let (mut words, mut numbers) = ([[zero(); 4]; 4], [Field([zero(); 10]); 3]);
    for (index, quarter) in words.iter_mut().enumerate() {
        *quarter = transpose([a[index], b[index], c[index], d[index]]);
    }
    for (index, word) in words.as_flattened()[..15].iter().enumerate() {
        let limbs = &mut numbers[index / 5].0[2 * (index % 5)..];
        (limbs[0], limbs[1]) = (_mm256_blend_epi32::<0xaa>(*word, zero()), _mm256_srli_epi64::<32>(*word));
    }
    numbers
}

#[inline]
#[target_feature(enable = "avx2")]
fn transpose([a, b, c, d]: [__m256i; 4]) -> [__m256i; 4] {
    let (even_ab, odd_ab) = (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
    let (even_cd, odd_cd) = (_mm256_unpacklo_epi64(c, d), _mm256_unpackhi_epi64(c, d));
    [
        _mm256_permute2x128_si256::<0x20>(even_ab, even_cd),
        _mm256_permute2x128_si256::<0x20>(odd_ab, odd_cd),
        _mm256_permute2x128_si256::<0x31>(even_ab, even_cd),
        _mm256_permute2x128_si256::<0x31>(odd_ab, odd_cd),
    ]
}
