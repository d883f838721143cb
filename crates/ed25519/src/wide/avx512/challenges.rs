//! SHA-512 of eight challenges at once. With a message of 32 bytes, each is one block.

use std::arch::x86_64::{
    __m512i, _mm512_add_epi64 as add, _mm512_ror_epi64 as turn, _mm512_set1_epi64 as splat,
    _mm512_srli_epi64 as down, _mm512_ternarylogic_epi64 as logic,
};

use super::LANES;
use crate::Claim;
use crate::wide::challenge::challenge;

// The constants of FIPS 180-4.
#[rustfmt::skip]
const START: [u64; 8] = [
    0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
    0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
];
#[rustfmt::skip]
const ROUNDS: [u64; 80] = [
    0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc,
    0x3956c25bf348b538, 0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118,
    0xd807aa98a3030242, 0x12835b0145706fbe, 0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2,
    0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235, 0xc19bf174cf692694,
    0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
    0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5,
    0x983e5152ee66dfab, 0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4,
    0xc6e00bf33da88fc2, 0xd5a79147930aa725, 0x06ca6351e003826f, 0x142929670a0e6e70,
    0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed, 0x53380d139d95b3df,
    0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
    0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30,
    0xd192e819d6ef5218, 0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8,
    0x19a4c116b8d2d0c8, 0x1e376c085141ab53, 0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8,
    0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373, 0x682e6ff3d6b2b8a3,
    0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
    0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b,
    0xca273eceea26619c, 0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178,
    0x06f067aa72176fba, 0x0a637dc5a2c898a6, 0x113f9804bef90dae, 0x1b710b35131c471b,
    0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc, 0x431d67c49c100d4c,
    0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
];

// Truth tables of three bits.
const PARITY: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

/// The [`challenge`] of each.
#[target_feature(enable = "avx512f")]
pub fn challenges<D: AsRef<[u8]>>(claims: &[Claim<D>]) -> Vec<[u8; 64]> {
    if claims.iter().any(|it| it.digest.as_ref().len() != 32) {
        return claims.iter().map(challenge).collect();
    }
    let mut hashes = vec![[0; 64]; claims.len()];
    for (claims, hashes) in claims.chunks(LANES).zip(hashes.chunks_mut(LANES)) {
        let mut block = [[0_u64; LANES]; 16];
        // The padding: a set bit, and the length in bits.
        (block[12], block[15]) = ([1 << 63; LANES], [96 * 8; LANES]);
        for (lane, claim) in claims.iter().enumerate() {
            let parts = [&claim.signature, &claim.key[..], claim.digest.as_ref()];
            for (index, lanes) in block[..12].iter_mut().enumerate() {
                lanes[lane] = u64::from_be_bytes(parts[index / 4].as_chunks().0[index % 4]);
            }
        }
        let sums: [[u64; LANES]; 8] = bytemuck::cast(compress(bytemuck::cast(block)));
        for (lane, hash) in hashes.iter_mut().enumerate() {
            for (word, lanes) in hash.as_chunks_mut().0.iter_mut().zip(&sums) {
                *word = lanes[lane].to_be_bytes();
            }
        }
    }
    hashes
}

#[target_feature(enable = "avx512f")]
fn compress(block: [__m512i; 16]) -> [__m512i; 8] {
    let mut words = [splat(0); 80];
    words[..16].copy_from_slice(&block);
    for index in 16..80 {
        let (far, near) = (words[index - 15], words[index - 2]);
        let far = logic::<PARITY>(turn::<1>(far), turn::<8>(far), down::<7>(far));
        let near = logic::<PARITY>(turn::<19>(near), turn::<61>(near), down::<6>(near));
        words[index] = add(add(words[index - 16], far), add(words[index - 7], near));
    }
    let start = START.map(|word| splat(word as i64));
    let mut state = start;
    for (word, constant) in words.iter().zip(&ROUNDS) {
        let [a, b, c, d, e, f, g, h] = state;
        let of_e = logic::<PARITY>(turn::<14>(e), turn::<18>(e), turn::<41>(e));
        let of_a = logic::<PARITY>(turn::<28>(a), turn::<34>(a), turn::<39>(a));
        let given = add(h, add(*word, splat(*constant as i64)));
        let first = add(given, add(of_e, logic::<CHOICE>(e, f, g)));
        let second = add(of_a, logic::<MAJORITY>(a, b, c));
        state = [add(first, second), a, b, c, add(d, first), e, f, g];
    }
    std::array::from_fn(|index| add(state[index], start[index]))
}
