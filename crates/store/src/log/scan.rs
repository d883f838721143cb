//! Walking the log from a position to its end, past whatever is torn or damaged.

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
    let numbers: Vec<u32> = (reader.files.list()?.into_iter())
        .filter_map(|name| {
            if let Name::Log(number) = name {
                Some(number)
            } else {
                None
            }
        })
        .filter_map(|number| number.try_into().ok())
        .filter(|number| *number >= from.segment)
        .collect();
    for number in numbers {
        let Some(segment) = reader.segment(number)? else {
            continue;
        };
        let window = Window {
            size: segment.size()?.min(u32::MAX.into()),
            segment,
            offset: 0,
            bytes: Vec::new(),
        };
        scan_segment(
            window,
            salt,
            from.max(Position {
                segment: number,
                offset: 0,
            }),
            &mut visit,
        )?;
    }
    Ok(())
}

fn scan_segment(
    mut window: Window,
    salt: &Hash,
    mut at: Position,
    visit: &mut impl FnMut(Place, Found) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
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
    Ok(())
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
}

impl Window {
    /// `None` if the segment ends first. Offsets never go back.
    fn get(&mut self, offset: u64, length: u64) -> Result<Option<&[u8]>, StorageError> {
        if offset + length > self.size {
            return Ok(None);
        }
        if offset + length > self.offset + self.bytes.len() as u64 {
            let wanted = length.max(WINDOW_BYTES).min(self.size - offset);
            let Some(bytes) = self.segment.read_vec(offset, wanted as usize)? else {
                return Ok(None);
            };
            (self.offset, self.bytes) = (offset, bytes);
        }
        Ok(Some(
            &self.bytes[(offset - self.offset) as usize..][..length as usize],
        ))
    }
}
