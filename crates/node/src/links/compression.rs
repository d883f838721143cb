//! Compressing votes, which with many slots a second weigh as much as the payments do.
//!
//! A statement names its value several times, and a statement or a seal names its sender, whom the link has proved.
//! LZ4 with the sender's key as its dictionary halves a statement. Each message is compressed alone, so a broadcast is
//! compressed once for all links.

use trellis_ledger::PublicKey;

/// The bit of a frame's length that marks it as compressed.
pub(super) const COMPRESSED: u32 = 1 << 31;
/// No longer message is compressed, so none can expand to more.
const MAX_BYTES: usize = 1 << 10;
/// A shorter one, such as a `Have`, repeats nothing, and each try sets up a table of several kilobytes.
const MIN_BYTES: usize = 40;

/// `None` if that gains nothing.
pub(super) fn compress(encoded: &[u8], sender: &PublicKey) -> Option<Vec<u8>> {
    if !(MIN_BYTES..=MAX_BYTES).contains(&encoded.len()) {
        return None;
    }
    let compressed = lz4_flex::block::compress_with_dict(encoded, &sender.0);
    (compressed.len() < encoded.len()).then_some(compressed)
}

pub(super) fn decompress(compressed: &[u8], sender: &PublicKey) -> Option<Vec<u8>> {
    lz4_flex::block::decompress_with_dict(compressed, MAX_BYTES, &sender.0).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SENDER: PublicKey = PublicKey([7; 32]);

    #[test]
    fn a_message_comes_back_as_it_was_and_its_repeats_cost_little() {
        let value: Vec<u8> = (0..32).collect();
        let message = [&SENDER.0[..], &value, &value, &value, &value].concat();
        let compressed = compress(&message, &SENDER).unwrap();
        assert!(compressed.len() < 64);
        assert_eq!(decompress(&compressed, &SENDER), Some(message));
    }

    #[test]
    fn a_short_frame_cannot_expand_into_a_long_message() {
        let bomb = lz4_flex::block::compress_with_dict(&[0; MAX_BYTES + 1], &SENDER.0);
        assert_eq!(decompress(&bomb, &SENDER), None);
    }
}
