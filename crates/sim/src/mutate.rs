//! Byte-level mutation, shared by the scrambling liar and the fuzz tests.

use rand::{Rng, RngExt};

/// One small change, of the kinds that break parsers: a bit, a number at its limit, a piece cut out or repeated.
pub fn mutate(rng: &mut impl Rng, bytes: &mut Vec<u8>) {
    if bytes.is_empty() {
        return bytes.push(rng.random());
    }
    // Tags, counts and sequence numbers crowd at the front.
    let reach = if rng.random_bool(0.5) {
        bytes.len()
    } else {
        bytes.len().min(64)
    };
    let at = rng.random_range(0..reach);
    let piece = at..bytes
        .len()
        .min(at + [1, 4, 8, 8, 32][rng.random_range(0..5)]);
    match rng.random_range(0..8) {
        0 => bytes[at] ^= 1 << rng.random_range(0..8),
        1 => bytes[at] = bytes[at].wrapping_add(1),
        2 => bytes[at] = bytes[at].wrapping_sub(1),
        3 => bytes[piece].fill(0),
        4 => bytes[piece].fill(0xff),
        5 => bytes[piece].fill(if rng.random_bool(0.5) { b'9' } else { 0xff }),
        6 => _ = bytes.drain(piece),
        _ => _ = bytes.splice(at..at, bytes[piece].to_vec()),
    }
}
