//! What goes before each record of the log.
//!
//! ```text
//! "TL" | version 1 | kind 1 | body length 4 | body's CRC 4 | mark 8 | CRC of the position and all before it 4
//! ```
//! The mark is a hash of the position under the node's salt. It is looked at only in a search for the next record
//! after a damaged frame, where the bytes being searched may have been chosen by whoever wrote a payment.

use borsh::BorshSerialize;
use trellis_ledger::{Domain, Hash};

use super::{Kind, Position};
use crate::FORMAT_VERSION;

pub(super) const FRAME_BYTES: usize = 24;
const MAGIC: [u8; 2] = *b"TL";
const MARK: Domain = Domain::new("trellis/log-mark");

pub(super) struct Frame {
    pub version: u8,
    kind: u8,
    pub body_bytes: u32,
    body_check: u32,
    mark: [u8; 8],
}

fn mark(salt: &Hash, at: Position) -> [u8; 8] {
    let hash = MARK.hash_parts(&[&salt.0, &at.segment.to_le_bytes(), &at.offset.to_le_bytes()]);
    std::array::from_fn(|byte| hash.0[byte])
}

fn check(at: Position, fields: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    [&at.segment.to_le_bytes(), &at.offset.to_le_bytes(), fields]
        .into_iter()
        .for_each(|part| hasher.update(part));
    hasher.finalize().to_le_bytes()
}

/// Appends a whole record to `buffer`, for the position `at`.
pub(super) fn encode(
    salt: &Hash,
    at: Position,
    kind: Kind,
    body: &impl BorshSerialize,
    buffer: &mut Vec<u8>,
) {
    let start = buffer.len();
    buffer.resize(start + FRAME_BYTES, 0);
    body.serialize(buffer)
        .expect("writing to memory cannot fail");
    let (frame, body) = buffer[start..].split_at_mut(FRAME_BYTES);
    let (fields, checksum) = frame.split_at_mut(FRAME_BYTES - 4);
    (
        MAGIC,
        FORMAT_VERSION,
        kind as u8,
        body.len() as u32,
        crc32fast::hash(body),
        mark(salt, at),
    )
        .serialize(&mut &mut *fields)
        .expect("the fields fill the frame");
    checksum.copy_from_slice(&check(at, fields));
}

/// The body of the record that fills `bytes`, if it is sound and of this kind.
pub(super) fn body(at: Position, kind: Kind, bytes: &[u8]) -> Option<&[u8]> {
    let frame = Frame::decode(at, bytes)?;
    let body = &bytes[FRAME_BYTES..];
    (frame.version == FORMAT_VERSION && frame.kind() == Some(kind) && frame.fits(body))
        .then_some(body)
}

impl Frame {
    pub fn decode(at: Position, bytes: &[u8]) -> Option<Frame> {
        let (fields, checksum) = bytes.get(..FRAME_BYTES)?.split_at(FRAME_BYTES - 4);
        let rest = fields
            .strip_prefix(&MAGIC)
            .filter(|_| check(at, fields) == checksum)?;
        let (version, kind, body_bytes, body_check, mark) = borsh::from_slice(rest).ok()?;
        Some(Frame {
            version,
            kind,
            body_bytes,
            body_check,
            mark,
        })
    }

    pub fn kind(&self) -> Option<Kind> {
        [Kind::Batch, Kind::Proposal, Kind::Ledger, Kind::Seals]
            .into_iter()
            .find(|kind| *kind as u8 == self.kind)
    }

    pub fn fits(&self, body: &[u8]) -> bool {
        body.len() == self.body_bytes as usize && crc32fast::hash(body) == self.body_check
    }

    pub fn is_marked(&self, salt: &Hash, at: Position) -> bool {
        self.mark == mark(salt, at)
    }
}
