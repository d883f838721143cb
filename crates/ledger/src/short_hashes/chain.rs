//! The hash of one chunk in each lane, over whichever vectors the parent module has.
//!
//! Everything here is inlined into the parent's one function that may use its instructions.

use super::super::{BLOCK_BYTES, Chunk, GROUP, Group};
use super::{LANES, Vector};

const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
/// The order in which each round takes the words of a block.
const SCHEDULE: [[usize; 16]; 7] = [
    [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15],
    [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8],
    [3, 4, 10, 12, 13, 2, 7, 14, 6, 5, 9, 0, 11, 15, 8, 1],
    [10, 7, 12, 9, 14, 3, 13, 15, 4, 0, 11, 2, 5, 8, 1, 6],
    [12, 13, 9, 11, 15, 10, 14, 8, 7, 2, 5, 3, 0, 1, 6, 4],
    [9, 14, 11, 5, 8, 12, 15, 1, 13, 3, 0, 10, 2, 6, 4, 7],
    [11, 15, 5, 0, 1, 9, 8, 6, 14, 10, 2, 12, 3, 4, 7, 13],
];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;
const KEYED_HASH: u32 = 16;
const VECTOR_BYTES: usize = 4 * LANES;

#[inline(always)]
pub(super) fn hash_group(key: &[u8; 32], group: &Group) -> [[u8; 32]; GROUP] {
    let mut hashes = [[0; 32]; GROUP];
    for first in (0..GROUP).step_by(LANES) {
        let mut chain = [Vector::splat(0); 8];
        for (vector, word) in chain.iter_mut().zip(key.as_chunks().0) {
            *vector = Vector::splat(u32::from_le_bytes(*word));
        }
        for block in 0..=group.last_block {
            let (mut bytes, mut flags) = (Vector::splat(BLOCK_BYTES as u32), KEYED_HASH);
            if block == 0 {
                flags |= CHUNK_START;
            }
            if block == group.last_block {
                bytes = Vector::from_words(group.last_bytes.as_chunks().0[first / LANES]);
                flags |= CHUNK_END | ROOT;
            }
            compress(&mut chain, &words_of(&group.chunks[first..][..LANES], block), bytes, flags);
        }
        let room = hashes[first..].as_flattened_mut().as_chunks_mut().0;
        for (bytes, vector) in room.iter_mut().zip(transpose(chain, 8)) {
            *bytes = vector.to_bytes();
        }
    }
    hashes
}

/// For each word of that block, a vector with that word of every chunk.
#[inline(always)]
fn words_of(chunks: &[Chunk], block: usize) -> [Vector; 16] {
    let mut vectors = [Vector::splat(0); 16];
    for (row, chunk) in vectors.chunks_exact_mut(BLOCK_BYTES / VECTOR_BYTES).zip(chunks) {
        for (vector, bytes) in row.iter_mut().zip(chunk[block].as_chunks().0) {
            *vector = Vector::from_bytes(*bytes);
        }
    }
    transpose(vectors, LANES)
}

/// The words of all the vectors are a table, laid out row after row. Shuffling them like cards moves the top bit of
/// each one's place to the bottom, so doing that for each bit of the row's number lays them out column after column.
#[inline(always)]
fn transpose<const N: usize>(mut vectors: [Vector; N], rows: usize) -> [Vector; N] {
    for _ in 0..rows.ilog2() {
        let before = vectors;
        for place in 0..N / 2 {
            [vectors[2 * place], vectors[2 * place + 1]] = before[place].interleave(before[N / 2 + place]);
        }
    }
    vectors
}

#[inline(always)]
fn compress(chain: &mut [Vector; 8], words: &[Vector; 16], bytes: Vector, flags: u32) {
    let mut state = [Vector::splat(0); 16];
    state[..8].copy_from_slice(chain);
    for (place, word) in (8..).zip(IV) {
        state[place] = Vector::splat(word);
    }
    (state[14], state[15]) = (bytes, Vector::splat(flags));
    for order in &SCHEDULE {
        mix(&mut state, [0, 4, 8, 12], words[order[0]], words[order[1]]);
        mix(&mut state, [1, 5, 9, 13], words[order[2]], words[order[3]]);
        mix(&mut state, [2, 6, 10, 14], words[order[4]], words[order[5]]);
        mix(&mut state, [3, 7, 11, 15], words[order[6]], words[order[7]]);
        mix(&mut state, [0, 5, 10, 15], words[order[8]], words[order[9]]);
        mix(&mut state, [1, 6, 11, 12], words[order[10]], words[order[11]]);
        mix(&mut state, [2, 7, 8, 13], words[order[12]], words[order[13]]);
        mix(&mut state, [3, 4, 9, 14], words[order[14]], words[order[15]]);
    }
    for (place, word) in chain.iter_mut().enumerate() {
        *word = state[place].xor(state[place + 8]);
    }
}

#[inline(always)]
fn mix(state: &mut [Vector; 16], [a, b, c, d]: [usize; 4], first: Vector, second: Vector) {
    state[a] = state[a].add(first).add(state[b]);
    state[d] = state[d].xor(state[a]).rotate_right::<16>();
    state[c] = state[c].add(state[d]);
    state[b] = state[b].xor(state[c]).rotate_right::<12>();
    state[a] = state[a].add(second).add(state[b]);
    state[d] = state[d].xor(state[a]).rotate_right::<8>();
    state[c] = state[c].add(state[d]);
    state[b] = state[b].xor(state[c]).rotate_right::<7>();
}
