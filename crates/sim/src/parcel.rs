//! A message as links and the meter see it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use trellis_ledger::PublicKey;
use trellis_replica::{Channel, Message, Position};

/// A node compresses each vote up to this length, with its own key as the dictionary.
const MOST_COMPRESSED_BYTES: usize = 1 << 10;
const LENGTH_BYTES: usize = 4;

pub struct Parcel {
    pub message: Rc<Message>,
    /// The number of its variant in [`Message`].
    pub variant: u8,
    pub encoded_bytes: u64,
    pub wire_bytes: u64,
    /// Of its encoding.
    pub fingerprint: u64,
    /// It is another node's statement.
    pub is_relayed: bool,
    /// Set on the sender's own statement, which says all that its earlier ones of that slot did.
    position: Option<(u64, Position)>,
}

impl Parcel {
    pub fn new(message: Rc<Message>, sender: &PublicKey) -> Parcel {
        let encoded = message.encode();
        let mut body_bytes = encoded.len();
        if message.channel() == Channel::Votes && body_bytes <= MOST_COMPRESSED_BYTES {
            let compressed = lz4_flex::block::compress_with_dict(&encoded, &sender.0);
            body_bytes = body_bytes.min(compressed.len());
        }
        let mut hasher = DefaultHasher::new();
        encoded.hash(&mut hasher);
        let (position, is_relayed) = match &*message {
            Message::Statement(said) if said.node == *sender => {
                (Some((said.slot, said.position())), false)
            }
            other => (None, matches!(other, Message::Statement(_))),
        };
        Parcel {
            message,
            variant: encoded[0],
            encoded_bytes: encoded.len() as u64,
            wire_bytes: (LENGTH_BYTES + body_bytes) as u64,
            fingerprint: hasher.finish(),
            is_relayed,
            position,
        }
    }

    /// Whether it takes the other's place in an outbox.
    pub fn supersedes(&self, other: &Parcel) -> bool {
        let positions = self.position.zip(other.position);
        positions.is_some_and(|(ours, theirs)| ours.0 == theirs.0 && ours.1 > theirs.1)
    }
}
