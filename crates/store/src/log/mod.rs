//! The log: numbered segments of checksummed records, appended and never changed.
//!
//! A batch is written once, when it arrives, and a ledger's record lists the places of its batches. Each start of the
//! node begins a new segment, so a torn tail is simply left behind, and no place is ever used twice.

mod appender;
mod frame;
mod index;
mod reader;
mod scan;
mod segments;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Header, Proposal, Results, Seal};
use trellis_replica::Certificate;

pub(crate) use appender::{Appender, Piece};
pub(crate) use index::Index;
pub(crate) use reader::Reader;
pub(crate) use scan::{Found, Users, ledgers_using, scan};
pub(crate) use segments::Segments;

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct Position {
    pub segment: u32,
    pub offset: u32,
}

/// Where a record is, with its frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Place {
    pub start: Position,
    pub length: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// The sequence of the last ledger at the time, and a batch.
    Batch = 1,
    Proposal = 2,
    Ledger = 3,
    Seals = 4,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct LedgerRecord {
    pub header: Header,
    pub proposal: Proposal,
    pub results: Results,
    pub batches: Vec<Place>,
    pub certificate: Option<Certificate>,
}

/// The header is a second copy. It is what a replacement for a damaged ledger is checked against.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct LedgerEntry {
    pub header: Header,
    pub place: Place,
}

/// Seals come in over time, so a ledger's are a chain of these, of which the index names the last.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SealsRecord {
    pub sequence: u64,
    pub earlier: Option<Place>,
    pub seals: Vec<Seal>,
}

impl Place {
    pub fn end(self) -> u64 {
        u64::from(self.start.offset) + u64::from(self.length)
    }
}
