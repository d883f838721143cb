//! Hashing sixteen short inputs side by side, whatever their lengths. Each comes out as [`Domain::hash`] would give it.
//!
//! The library's routine for many inputs takes only whole blocks, and neither a payment nor a leaf ends on one. So this is
//! BLAKE3's compression function in a loop over lanes, which the compiler turns into vector instructions.

use blake3::BLOCK_LEN;
use blake3::platform::{le_bytes_from_words_32, words_from_le_bytes_32};
use multiversion::multiversion;

use crate::hash_many::{CHUNK_END, CHUNK_START, KEYED_HASH, ROOT};
use crate::{Domain, Hash};

const LANES: usize = 16;
/// Fewer inputs are quicker one by one.
const FEWEST: usize = 4;
/// All lanes wait for the longest, so a longer input is hashed alone.
const MOST_BYTES: usize = 4 * BLOCK_LEN;
// From BLAKE3's specification.
const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];

type Lanes = [u32; LANES];

impl Domain {
    /// The hash of each item's two parts, laid end to end.
    pub fn hash_each(&self, items: &[[&[u8]; 2]]) -> Vec<Hash> {
        let mut hashes = Vec::with_capacity(items.len());
        for some in items.chunks(LANES) {
            let words = (some.len() >= FEWEST).then(|| self.hash_lanes(some));
            hashes.extend(some.iter().enumerate().map(|(lane, parts)| match &words {
                Some(words) if is_short(parts) => {
                    Hash(le_bytes_from_words_32(&std::array::from_fn(|it| {
                        words[it][lane]
                    })))
                }
                _ => self.hash_parts(parts),
            }));
        }
        hashes
    }

    fn hash_lanes(&self, items: &[[&[u8]; 2]]) -> [Lanes; 8] {
        let (mut padded, mut lengths) = ([[0; MOST_BYTES]; LANES], [0; LANES]);
        for (lane, [head, tail]) in items.iter().enumerate().filter(|it| is_short(it.1)) {
            padded[lane][..head.len()].copy_from_slice(head);
            padded[lane][head.len()..][..tail.len()].copy_from_slice(tail);
            lengths[lane] = (head.len() + tail.len()) as u32;
        }
        let mut chain = words_from_le_bytes_32(&self.0).map(|word| [word; LANES]);
        let longest = lengths.into_iter().fold(1, u32::max);
        for offset in (0..longest).step_by(BLOCK_LEN) {
            let mut block = [[0; LANES]; 16];
            for (lane, bytes) in padded.iter().enumerate() {
                let (words, _) = bytes[offset as usize..][..BLOCK_LEN].as_chunks();
                for (lanes, word) in block.iter_mut().zip(words) {
                    lanes[lane] = u32::from_le_bytes(*word);
                }
            }
            compress(&mut chain, &block, &lengths, offset);
        }
        chain
    }
}

fn is_short([head, tail]: &[&[u8]; 2]) -> bool {
    head.len() + tail.len() <= MOST_BYTES
}

/// Takes in the block at `offset` of each input that is long enough to have one.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn compress(chain: &mut [Lanes; 8], block: &[Lanes; 16], lengths: &Lanes, offset: u32) {
    let flags = KEYED_HASH | if offset == 0 { CHUNK_START } else { 0 };
    for lane in 0..LANES {
        let (mut state, mut message) = ([0; 16], [0; 16]);
        for word in 0..16 {
            message[word] = block[word][lane];
        }
        for word in 0..8 {
            state[word] = chain[word][lane];
        }
        let left = lengths[lane].saturating_sub(offset);
        let last = if left <= BLOCK_LEN as u32 {
            CHUNK_END | ROOT
        } else {
            0
        };
        [state[8], state[9], state[10], state[11]] = IV;
        (state[14], state[15]) = (left.min(BLOCK_LEN as u32), u32::from(flags | last));
        // Written out, since only an innermost loop is vectorized.
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        let kept = if left == 0 && offset > 0 { u32::MAX } else { 0 };
        for word in 0..8 {
            chain[word][lane] = chain[word][lane] & kept | (state[word] ^ state[word + 8]) & !kept;
        }
    }
}

#[inline(always)]
fn round(state: &mut [u32; 16], message: &mut [u32; 16]) {
    let [a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p] = *message;
    mix(state, [0, 4, 8, 12], a, b);
    mix(state, [1, 5, 9, 13], c, d);
    mix(state, [2, 6, 10, 14], e, f);
    mix(state, [3, 7, 11, 15], g, h);
    mix(state, [0, 5, 10, 15], i, j);
    mix(state, [1, 6, 11, 12], k, l);
    mix(state, [2, 7, 8, 13], m, n);
    mix(state, [3, 4, 9, 14], o, p);
    *message = [c, g, d, k, h, a, e, n, b, l, m, f, j, o, p, i];
}

#[inline(always)]
fn mix(state: &mut [u32; 16], places: [usize; 4], first: u32, second: u32) {
    half_mix(state, places, first, [16, 12]);
    half_mix(state, places, second, [8, 7]);
}

#[inline(always)]
fn half_mix(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], word: u32, turns: [u32; 2]) {
    state[a] = state[a].wrapping_add(word).wrapping_add(state[b]);
    state[d] = (state[d] ^ state[a]).rotate_right(turns[0]);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(turns[1]);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_of_any_lengths_hash_as_they_do_alone() {
        let domain = Domain::new("test");
        let bytes = Vec::from_iter((0..40).flat_map(|n| domain.hash(&[n]).0));
        for (step, count) in [(1, 331), (37, 331), (64, 35), (0, 20), (5, 3), (1, 0)] {
            let items = Vec::from_iter((0..count).map(|n| {
                let input = &bytes[n..][..n * step % 331];
                <[&[u8]; 2]>::from(input.split_at(input.len().min(n % 40)))
            }));
            let alone = items.iter().map(|parts| domain.hash(&parts.concat()));
            assert_eq!(domain.hash_each(&items), Vec::from_iter(alone));
        }
    }
}
