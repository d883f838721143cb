//! How fast one channel of a peer is read, and how much of it one turn takes. What goes beyond either is left in the
//! socket, so that TCP slows that sender alone.

use crate::Channel;

/// By channel, the bytes that one peer may have waiting for a turn. A lane's last for a long turn at any rate that it may send.
pub const WHOLE_SHARE: [usize; 3] = [
    Channel::Votes.max_message_bytes(),
    4 << 20,
    Channel::History.max_message_bytes(),
];
/// However short they are, no more of its messages than this. It caps that peer's part of a turn.
pub(super) const MAX_WAITING_MESSAGES: usize = 128;
/// This makes 2,000 a second. A peer that relays for a whole network of 250 stays below that.
const MESSAGE_US: u64 = 500;
/// By channel, each this many bytes count as one more message. Decoding and checking a long one is that much more work.
const BYTES_PER_MESSAGE: [usize; 3] = [1 << 10, 32 << 10, usize::MAX];
/// A peer that has been quiet may send this much time's worth at once.
const BURST_US: u64 = 2_000_000;

/// How much of its channel's [`WHOLE_SHARE`] a message of this length takes, until a turn has handled it.
pub fn share_of_intake(channel: Channel, length: usize) -> usize {
    length.max(WHOLE_SHARE[channel as usize] / MAX_WAITING_MESSAGES)
}

/// A leaky bucket. Its times are by any one steady clock.
#[derive(Clone, Copy, Default)]
pub struct ReadingRate {
    /// When all that has been charged will have drained.
    empty_us: u64,
}

impl ReadingRate {
    /// Pays for a message of this length, going into debt if need be.
    pub fn charge(&mut self, now_ms: u64, channel: Channel, length: usize) {
        let messages = 1 + (length / BYTES_PER_MESSAGE[channel as usize]) as u64;
        self.empty_us = self.empty_us.max(now_ms * 1_000) + messages * MESSAGE_US;
    }

    /// When it will be out of debt, and reading may go on. It may be in the past.
    pub fn paid_ms(&self) -> u64 {
        self.empty_us.saturating_sub(BURST_US).div_ceil(1_000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_gets_two_seconds_of_its_rate_at_once_and_then_must_wait() {
        let mut rate = ReadingRate::default();
        (0..4_000).for_each(|_| rate.charge(60_000, Channel::Votes, 100));
        assert_eq!(rate.paid_ms(), 60_000);
        rate.charge(60_000, Channel::Votes, 199 << 10);
        assert_eq!(rate.paid_ms(), 60_100);
    }
}
