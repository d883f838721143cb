//! Compressing votes, which with many slots a second weigh as much as the payments do, and packing batches.
//!
//! A statement names its value several times, and a statement or a seal names its sender, whom the link has proved.
//! LZ4 with the sender's key as its dictionary halves a statement. Each message is compressed alone, so a broadcast is
//! compressed once for all links.
//!
//! A batch of appends names the same accounts again and again. It is *packed* in the same way, but behind its unpacked
//! length, and only for a peer that has said in its handshake that it can unpack. Records are encrypted by then, so
//! a length tells nothing of them.

use trellis_ledger::PublicKey;
use trellis_replica::{Channel, HistoryReply, Message};

/// The bit of a frame's length that marks it as compressed, or on any channel but that of votes, as packed.
pub(super) const COMPRESSED: u32 = 1 << 31;
/// No longer vote is compressed, so none can expand to more.
const MAX_BYTES: usize = 1 << 10;
/// A shorter one, such as a `Have`, repeats nothing, and each try sets up a table of several kilobytes.
const MIN_BYTES: usize = 40;

/// `None` if that gains nothing.
pub(super) fn compress(encoded: &[u8], sender: &PublicKey) -> Option<Vec<u8>> {
    if !(MIN_BYTES..=MAX_BYTES).contains(&encoded.len()) {
        return None;
    }
    let compressed = pack(encoded, sender);
    (compressed.len() < encoded.len()).then_some(compressed)
}

pub(super) fn decompress(compressed: &[u8], sender: &PublicKey) -> Option<Vec<u8>> {
    lz4_flex::block::decompress_with_dict(compressed, MAX_BYTES, &sender.0).ok()
}

/// Whether it holds payments. Headers are left alone, since a node measures its link by them.
pub(super) fn is_worth_packing(message: &Message) -> bool {
    match message {
        Message::HistoryReply(reply) => {
            matches!(
                **reply,
                HistoryReply::Ledgers(_) | HistoryReply::Bodies { .. }
            )
        }
        _ => message.channel() == Channel::Lanes,
    }
}

pub(super) fn pack(encoded: &[u8], sender: &PublicKey) -> Vec<u8> {
    lz4_flex::block::compress_with_dict(encoded, &sender.0)
}

/// `None` unless it comes to exactly `length`. It never takes more memory than that.
pub(super) fn unpack(packed: &[u8], length: usize, sender: &PublicKey) -> Option<Vec<u8>> {
    let unpacked = lz4_flex::block::decompress_with_dict(packed, length, &sender.0).ok();
    unpacked.filter(|it| it.len() == length)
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

    #[test]
    fn a_packed_message_unpacks_only_to_the_length_that_it_claims() {
        let packed = pack(&[0; 5_000], &SENDER);
        let lengths =
            [4_999, 5_000, 5_001].map(|it| unpack(&packed, it, &SENDER).map(|it| it.len()));
        assert_eq!(lengths, [None, Some(5_000), None]);
    }
}
