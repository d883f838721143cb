//! What waits to be sent to one peer on one channel.
//!
//! A peer cannot tell a late answer from a lost one, so on a thin link it asks again and again. If each request queued
//! another copy, the link would soon carry nothing else. So lanes and history take no copy of what they have yet to send.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::LazyLock;
use std::time::Duration;

use borsh::BorshSerialize;
use bytes::Bytes;
use hashbrown::{DefaultHashBuilder, HashSet};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use trellis_ledger::PublicKey;
use trellis_replica::{Channel, Message, Position};

use super::compression::{COMPRESSED, compress, pack};

/// An outbox that holds this much takes no more. A broadcast's bytes are shared by all the outboxes that hold it.
const FULL_BYTES: [usize; 3] = [1 << 20, 16 << 20, 8 << 20];
/// Frames that are ready together go out in one write, up to about this length.
pub(super) const WRITE_BYTES: usize = 32 << 10;
pub(super) const LENGTH_BYTES: usize = 4;

static FINGERPRINTER: LazyLock<DefaultHashBuilder> = LazyLock::new(Default::default);

/// A message as it travels: its length in four bytes, then its encoding, which may be compressed. Cheap to clone.
#[derive(Clone)]
pub(super) struct Frame {
    bytes: Bytes,
    /// Set on the sender's own statement, which makes its earlier ones of that slot and kind needless.
    position: Option<((u64, u8), Position)>,
    /// Of its bytes. Votes have none, since they are short and mostly wait in the socket.
    fingerprint: Option<u64>,
}

impl Frame {
    pub fn new(message: &Message, sender: &PublicKey) -> Frame {
        let length = borsh::object_length(message).unwrap_or_default();
        let mut bytes = Vec::with_capacity(LENGTH_BYTES + length);
        (length as u32, message)
            .serialize(&mut bytes)
            .expect("writing to memory cannot fail");
        if message.channel() == Channel::Votes
            && let Some(compressed) = compress(&bytes[LENGTH_BYTES..], sender)
        {
            bytes = [
                &(compressed.len() as u32 | COMPRESSED).to_le_bytes()[..],
                &compressed,
            ]
            .concat();
        }
        let position = match message {
            Message::Statement(envelope) if envelope.node == *sender => Some((
                (envelope.slot, envelope.statement.kind() as u8),
                envelope.position(),
            )),
            _ => None,
        };
        Frame {
            fingerprint: (message.channel() != Channel::Votes)
                .then(|| FINGERPRINTER.hash_one(&bytes)),
            bytes: bytes.into(),
            position,
        }
    }

    /// The same for a peer that can unpack, if that is shorter: the packed length, the unpacked one, and the packed bytes.
    pub fn packed(&self, sender: &PublicKey) -> Frame {
        let (length, encoded) = self.bytes.split_at(LENGTH_BYTES);
        let packed = pack(encoded, sender);
        if LENGTH_BYTES + packed.len() >= encoded.len() {
            return self.clone();
        }
        let prefix = (packed.len() as u32 | COMPRESSED).to_le_bytes();
        Frame {
            bytes: [&prefix, length, &packed].concat().into(),
            ..*self
        }
    }

    fn supersedes(&self, other: &Frame) -> bool {
        self.position
            .zip(other.position)
            .is_some_and(|(ours, theirs)| ours.0 == theirs.0 && ours.1 > theirs.1)
    }
}

pub(super) struct Outbox {
    full_bytes: usize,
    queue: Mutex<Queue>,
    filled: Notify,
}

#[derive(Default)]
struct Queue {
    /// Each with the time before which it must not leave.
    frames: VecDeque<(Instant, Frame)>,
    bytes: usize,
    /// The fingerprints of those frames, and of the ones that are being written.
    unsent: HashSet<u64>,
    /// Those of the latter alone.
    writing: Vec<u64>,
}

impl Outbox {
    pub fn new(channel: Channel) -> Outbox {
        Outbox {
            full_bytes: FULL_BYTES[channel as usize],
            queue: Mutex::default(),
            filled: Notify::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.queue.lock().bytes
    }

    pub fn is_full(&self) -> bool {
        self.bytes() >= self.full_bytes
    }

    /// False if there was no room for it.
    pub fn push(&self, frame: Frame, now: Instant, delay: Duration) -> bool {
        let mut queue = self.queue.lock();
        if (frame.fingerprint).is_some_and(|it| queue.unsent.contains(&it)) {
            return true;
        }
        // A delayed frame stands for one that is on the wire, and so beyond recall, until it is due.
        let stale = |(due, old): &(Instant, Frame)| *due <= now && frame.supersedes(old);
        let replaced = frame
            .position
            .and_then(|_| queue.frames.iter().rposition(stale));
        if let Some((_, old)) = replaced.and_then(|place| queue.frames.remove(place)) {
            queue.bytes -= old.bytes.len();
        } else if queue.bytes >= self.full_bytes {
            return false;
        }
        queue.bytes += frame.bytes.len();
        queue.unsent.extend(frame.fingerprint);
        queue.frames.push_back((now + delay, frame));
        if queue.frames.len() == 1 {
            self.filled.notify_one();
        }
        true
    }

    /// Waits for the next bytes to write, and says how many frames they are. The last must have been written by now.
    pub async fn next(&self) -> (Bytes, usize) {
        loop {
            match self.take_due(Instant::now()) {
                Ok(taken) => return taken,
                Err(Some(due)) => tokio::time::sleep_until(due).await,
                Err(None) => self.filled.notified().await,
            }
        }
    }

    /// If nothing is due, the error says when something will be.
    fn take_due(&self, now: Instant) -> Result<(Bytes, usize), Option<Instant>> {
        let mut queue = self.queue.lock();
        let Queue {
            frames,
            bytes,
            unsent,
            writing,
        } = &mut *queue;
        writing.drain(..).for_each(|it| _ = unsent.remove(&it));
        let Some((_, first)) = frames.pop_front_if(|(due, _)| *due <= now) else {
            return Err(frames.front().map(|(due, _)| *due));
        };
        let (mut more, mut length) = (Vec::new(), first.bytes.len());
        writing.extend(first.fingerprint);
        while let Some((_, frame)) = frames
            .pop_front_if(|(due, frame)| *due <= now && length + frame.bytes.len() <= WRITE_BYTES)
        {
            length += frame.bytes.len();
            writing.extend(frame.fingerprint);
            more.push(frame.bytes);
        }
        *bytes -= length;
        if more.is_empty() {
            return Ok((first.bytes, 1));
        }
        more.insert(0, first.bytes);
        Ok((more.concat().into(), more.len()))
    }
}
