//! The end of the log, in memory. It gives each record its place, and cuts the bytes into pieces for the disk.

use borsh::BorshSerialize;
use trellis_ledger::Hash;

use super::{Kind, Place, Position, frame};
use crate::Options;

/// Records gather up to this size, and are then sent on to the disk, so that a sync finds little to do.
const PIECE_BYTES: usize = 128 << 10;
/// The same for fetched history, which comes a hundred times as fast. Longer writes cost the kernel less for each byte.
const FETCHED_PIECE_BYTES: usize = 1 << 20;

/// Whole records of one segment.
pub(crate) struct Piece {
    pub start: Position,
    pub bytes: Vec<u8>,
    /// Where the next piece goes, which may be in the next segment.
    pub next: Position,
    /// Whether most of the segment so far is fetched history.
    pub is_mostly_fetched: bool,
}

pub(crate) struct Appender {
    salt: Hash,
    segment_bytes: u32,
    /// Where `buffer` will go.
    start: Position,
    buffer: Vec<u8>,
    appended_bytes: u64,
    /// How much of the present segment is fetched history.
    fetched_bytes: u32,
}

impl Appender {
    /// `segment` must never have been used.
    pub fn new(options: &Options, segment: u32) -> Appender {
        Appender {
            salt: options.salt,
            segment_bytes: options.log_segment_bytes,
            start: Position { segment, offset: 0 },
            buffer: Vec::new(),
            appended_bytes: 0,
            fetched_bytes: 0,
        }
    }

    /// Where the next record goes.
    pub fn end(&self) -> Position {
        Position {
            offset: self.start.offset + self.buffer.len() as u32,
            ..self.start
        }
    }

    /// Since the store was opened.
    pub fn appended_bytes(&self) -> u64 {
        self.appended_bytes
    }

    /// Also returns a piece if this record has filled one.
    pub fn append(&mut self, kind: Kind, body: &impl BorshSerialize) -> (Place, Option<Piece>) {
        (self.buffer_record(kind, body), self.cut_at(PIECE_BYTES))
    }

    /// For a part of a ledger that the others closed without us.
    pub fn append_fetched(
        &mut self,
        kind: Kind,
        body: &impl BorshSerialize,
    ) -> (Place, Option<Piece>) {
        let place = self.buffer_record(kind, body);
        self.fetched_bytes += place.length;
        (place, self.cut_at(FETCHED_PIECE_BYTES))
    }

    /// All that is in no piece yet.
    pub fn cut(&mut self) -> Option<Piece> {
        self.cut_at(1)
    }

    fn buffer_record(&mut self, kind: Kind, body: &impl BorshSerialize) -> Place {
        let start = self.end();
        frame::encode(&self.salt, start, kind, body, &mut self.buffer);
        let length = self.end().offset - start.offset;
        self.appended_bytes += u64::from(length);
        Place { start, length }
    }

    fn cut_at(&mut self, least_bytes: usize) -> Option<Piece> {
        let mut next = self.end();
        let is_mostly_fetched = self.fetched_bytes > next.offset / 2;
        if next.offset >= self.segment_bytes {
            (next.segment, next.offset, self.fetched_bytes) = (next.segment + 1, 0, 0);
        } else if self.buffer.len() < least_bytes {
            return None;
        }
        let empty = Vec::with_capacity(self.buffer.len());
        Some(Piece {
            start: std::mem::replace(&mut self.start, next),
            bytes: std::mem::replace(&mut self.buffer, empty),
            next,
            is_mostly_fetched,
        })
    }
}
