//! BLAKE3 of many short inputs at once.
//!
//! The library fills the processor's vectors only from one long input, but a ledger has tens of thousands of short
//! ones: ids, and the leaves and nodes of its tree. An input of up to 1,024 bytes is a single chunk, whose hash is a
//! plain chain of compressions. So inputs with equally many blocks go side by side, one in each lane of a vector.

#![expect(clippy::duplicate_mod, reason = "the chain is built once for each instruction set")]

mod avx2;
mod avx512;
#[cfg(test)]
mod tests;

use crate::{Domain, Hash};

/// As many as the widest vector has lanes.
const GROUP: usize = 16;
/// Fewer than this are quicker one by one.
const SMALLEST_GROUP: usize = 4;
const BLOCK_BYTES: usize = 64;
const CHUNK_BLOCKS: usize = 16;

type Chunk = [[u8; BLOCK_BYTES]; CHUNK_BLOCKS];

/// Inputs that all end in the same block, which is filled up with zeros.
#[repr(C, align(64))]
struct Group {
    chunks: [Chunk; GROUP],
    /// How much of the last block each one takes.
    last_bytes: [u32; GROUP],
    last_block: usize,
}

type Method = fn(key: &[u8; 32], &Group) -> [[u8; 32]; GROUP];

/// Those that this processor can run, the fastest first.
#[allow(unsafe_code)]
fn methods() -> impl Iterator<Item = Method> {
    // SAFETY: each function is safe but for the instructions that it needs, and is handed out only if those are there.
    let methods: [(bool, Method); 2] = [
        (is_x86_feature_detected!("avx512f"), |key, group| unsafe { avx512::hash_group(key, group) }),
        (is_x86_feature_detected!("avx2"), |key, group| unsafe { avx2::hash_group(key, group) }),
    ];
    methods.into_iter().filter_map(|(is_there, method)| is_there.then_some(method))
}

/// `None` if that would be no quicker than one by one.
pub(crate) fn hash_each(domain: &Domain, prefix: &[u8], inputs: &[&[u8]]) -> Option<Vec<Hash>> {
    let method = methods().next().filter(|_| inputs.len() >= SMALLEST_GROUP)?;
    Some(hash_each_by(method, domain, prefix, inputs))
}

fn hash_each_by(method: Method, domain: &Domain, prefix: &[u8], inputs: &[&[u8]]) -> Vec<Hash> {
    // The places of the inputs of one block, of two, and so on. Last are those of more than a chunk.
    let mut by_blocks: [Vec<usize>; CHUNK_BLOCKS + 1] = Default::default();
    for (place, input) in inputs.iter().enumerate() {
        by_blocks[((prefix.len() + input.len()).saturating_sub(1) / BLOCK_BYTES).min(CHUNK_BLOCKS)].push(place);
    }
    let mut hashes = vec![Hash::default(); inputs.len()];
    let mut group = Group { chunks: [[[0; _]; _]; _], last_bytes: [0; _], last_block: 0 };
    for (last_block, alike) in by_blocks.iter().enumerate() {
        for places in alike.chunks(GROUP) {
            if last_block == CHUNK_BLOCKS || places.len() < SMALLEST_GROUP {
                places.iter().for_each(|place| hashes[*place] = domain.hash_parts(&[prefix, inputs[*place]]));
            } else {
                group.fill(last_block, prefix, places.iter().map(|place| inputs[*place]));
                places.iter().zip(method(domain.key(), &group)).for_each(|(place, hash)| hashes[*place] = Hash(hash));
            }
        }
    }
    hashes
}

impl Group {
    /// Lanes that get no input keep what they held, and their hashes mean nothing.
    fn fill<'a>(&mut self, last_block: usize, prefix: &[u8], inputs: impl Iterator<Item = &'a [u8]>) {
        self.last_block = last_block;
        for ((chunk, last_bytes), input) in self.chunks.iter_mut().zip(&mut self.last_bytes).zip(inputs) {
            chunk[last_block] = [0; BLOCK_BYTES];
            let (front, rest) = chunk.as_flattened_mut().split_at_mut(prefix.len());
            front.copy_from_slice(prefix);
            rest[..input.len()].copy_from_slice(input);
            *last_bytes = (prefix.len() + input.len() - last_block * BLOCK_BYTES) as u32;
        }
    }
}
