//! Walking the log from a position to its end, past whatever is torn or damaged.

use std::collections::BTreeSet;

use trellis_ledger::{Hash, Proposal};
use trellis_replica::StorageError;

use super::frame::{FRAME_BYTES, Frame};
use super::{Kind, LedgerRecord, Place, Position, Reader, SealsRecord};
use crate::disk::Handle;
use crate::{FORMAT_VERSION, Name};

/// How much of a segment is read at a time.
const WINDOW_BYTES: u64 = 4 << 20;

pub(crate) enum Found {
    Batch { kept_at: u64 },
    Proposal(Box<Proposal>),
    Ledger(Box<LedgerRecord>),
    Seals { sequence: u64 },
}

/// Shows `visit` every sound record from `from` on, in order.
pub(crate) fn scan(
    reader: &Reader,
    salt: &Hash,
    from: Position,
    mut visit: impl FnMut(Place, Found) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    for segment in segments_from(reader, from.segment)? {
        let start = from.max(Position { segment, offset: 0 });
        scan_segment(reader, salt, start, &mut visit)?;
    }
    Ok(())
}

/// The ledgers that could no longer be read from the log without some segment, since it has their record or one of their
/// batches.
pub(crate) struct Users {
    pub ledgers: Vec<u64>,
    /// The ledgers that were the tip when its batches were kept.
    pub kept_at: BTreeSet<u64>,
    /// No later ledger uses it. This covers also one that was closed again after its record was damaged, which may lie
    /// anywhere further on. `None` if a read failed, since what that held may come back.
    pub bound: Option<u64>,
}

/// A batch is taken within `lifetime` ledgers of being kept, or never.
pub(crate) fn ledgers_using(
    reader: &Reader,
    salt: &Hash,
    segment: u32,
    lifetime: u64,
) -> Result<Users, StorageError> {
    let (mut ledgers, mut last_taker, mut last_seen) = (Vec::new(), 0, 0);
    let (mut is_all_read, mut tips) = (true, BTreeSet::new());
    let is_in_it = |place: &Place| place.start.segment == segment;
    for segment in segments_from(reader, segment)? {
        let start = Position { segment, offset: 0 };
        is_all_read &= scan_segment(reader, salt, start, &mut |place, found| {
            match found {
                Found::Batch { kept_at } if is_in_it(&place) => {
                    tips.insert(kept_at);
                    last_taker = last_taker.max(kept_at + lifetime)
                }
                Found::Ledger(record) => {
                    last_seen = last_seen.max(record.header.sequence);
                    if is_in_it(&place) || record.batches.iter().any(is_in_it) {
                        ledgers.push(record.header.sequence);
                    }
                }
                _ => {}
            }
            Ok(())
        })?;
        if last_seen >= last_taker {
            break;
        }
    }
    let bound = is_all_read.then(|| ledgers.iter().copied().fold(last_taker, u64::max));
    Ok(Users {
        ledgers,
        kept_at: tips,
        bound,
    })
}

fn segments_from(reader: &Reader, first: u32) -> Result<Vec<u32>, StorageError> {
    let numbers = (reader.files.list()?.into_iter()).filter_map(|name| match name {
        Name::Log(number) => u32::try_from(number).ok(),
        _ => None,
    });
    Ok(numbers.filter(|number| *number >= first).collect())
}

/// Returns whether every read succeeded.
fn scan_segment(
    reader: &Reader,
    salt: &Hash,
    mut at: Position,
    visit: &mut impl FnMut(Place, Found) -> Result<(), StorageError>,
) -> Result<bool, StorageError> {
    let Some(segment) = reader.segment(at.segment)? else {
        return Ok(true);
    };
    let mut window = Window {
        size: segment.size()?.min(u32::MAX.into()),
        segment,
        offset: 0,
        bytes: Vec::new(),
        is_all_read: true,
    };
    let name = Name::Log(at.segment.into());
    let (mut searching, mut bad_since) = (false, None);
    while let Some(bytes) = window.get(at.offset.into(), FRAME_BYTES as u64)? {
        let Some(frame) =
            Frame::decode(at, bytes).filter(|frame| !searching || frame.is_marked(salt, at))
        else {
            searching = true;
            bad_since.get_or_insert(at.offset);
            at.offset += 1;
            continue;
        };
        searching = false;
        if frame.version != FORMAT_VERSION {
            return Err(crate::other_format(name, frame.version));
        }
        let Some(body) = window.get(
            u64::from(at.offset) + FRAME_BYTES as u64,
            frame.body_bytes.into(),
        )?
        else {
            break;
        };
        let place = Place {
            start: at,
            length: FRAME_BYTES as u32 + frame.body_bytes,
        };
        if let Some(found) = frame
            .kind()
            .filter(|_| frame.fits(body))
            .and_then(|kind| Found::decode(kind, body))
        {
            if let Some(offset) = bad_since.take() {
                tracing::warn!(
                    "bytes {offset} to {} of {name} are torn or damaged",
                    at.offset
                );
            }
            visit(place, found)?;
        } else {
            bad_since.get_or_insert(at.offset);
        }
        at.offset += place.length;
    }
    Ok(window.is_all_read)
}

impl Found {
    fn decode(kind: Kind, body: &[u8]) -> Option<Found> {
        Some(match kind {
            Kind::Batch => Found::Batch {
                kept_at: u64::from_le_bytes(*body.first_chunk()?),
            },
            Kind::Proposal => Found::Proposal(borsh::from_slice(body).ok()?),
            Kind::Ledger => Found::Ledger(Box::new(borsh::from_slice(body).ok()?)),
            Kind::Seals => Found::Seals {
                sequence: borsh::from_slice::<SealsRecord>(body).ok()?.sequence,
            },
        })
    }
}

struct Window {
    segment: Handle,
    size: u64,
    offset: u64,
    bytes: Vec<u8>,
    is_all_read: bool,
}

impl Window {
    /// `None` if the segment ends first. Offsets never go back.
    fn get(&mut self, offset: u64, length: u64) -> Result<Option<&[u8]>, StorageError> {
        if offset + length > self.size {
            return Ok(None);
        }
        if offset + length > self.offset + self.bytes.len() as u64 {
            let wanted = length.max(WINDOW_BYTES).min(self.size - offset);
            let mut bytes = vec![0; wanted as usize];
            self.is_all_read &= self.segment.read_around_damage(offset, &mut bytes)?;
            (self.offset, self.bytes) = (offset, bytes);
        }
        Ok(Some(
            &self.bytes[(offset - self.offset) as usize..][..length as usize],
        ))
    }
}
