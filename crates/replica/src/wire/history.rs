//! What a node that is behind asks of history, and the replies.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::snapshot::Part;
use trellis_ledger::trust::MapChange;
use trellis_ledger::{Batch, Genesis, Header, Ledger, Proposal, Results, Seal};

use crate::HeaderRun;
pub(crate) use crate::wire::header_run::MAX_HEADERS;

/// A node with one distant peer gets this many in a round trip, which must be more than can close in that time.
pub(crate) const MAX_LEDGERS: u32 = 256;
/// Each comes with every validator's seal, which the receiver must check.
pub(crate) const MAX_MAP_CHANGES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryRequest {
    Genesis,
    GenesisChunk(u64),
    Headers {
        from: u64,
    },
    Ledgers {
        from: u64,
        count: u32,
    },
    /// From `last` backward, no further than `first`.
    EarlierLedgers {
        first: u64,
        last: u64,
    },
    MapChanges {
        after: u64,
    },
    SnapshotPart {
        sequence: u64,
        part: Part,
    },
    /// Like `Ledgers`, from a node that has their headers and a thin link. A header is over half of an empty ledger.
    Bodies {
        from: u64,
        count: u32,
    },
    /// Like `Headers`, from a node on a thin link.
    HeaderRun {
        from: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryReply {
    Genesis(Genesis),
    GenesisChunk(u64, Vec<u8>),
    /// Consecutive headers, ending no later than the first that changes the trust map, and seals on the last.
    Headers {
        headers: Vec<Header>,
        seals: Vec<Seal>,
    },
    /// Consecutive ledgers, perhaps fewer than were asked for.
    Ledgers(Vec<Ledger>),
    /// The sender does not hold that, or is too busy. Ask another.
    Unavailable(HistoryRequest),
    /// Consecutive ledgers, newest first, perhaps fewer than were asked for.
    EarlierLedgers(Vec<Ledger>),
    /// The next few, as far as the sender's newest snapshot.
    MapChanges(Vec<MapChange>),
    SnapshotPart {
        sequence: u64,
        part: Part,
        bytes: Vec<u8>,
    },
    /// Of consecutive ledgers, perhaps fewer than were asked for.
    Bodies {
        from: u64,
        bodies: Vec<LedgerBody>,
    },
    /// The same as `Headers`, in less room.
    HeaderRun {
        run: Box<HeaderRun>,
        seals: Vec<Seal>,
    },
}

/// A ledger without its header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerBody {
    pub proposal: Proposal,
    pub batches: Vec<Batch>,
    pub results: Results,
}

impl LedgerBody {
    pub(crate) fn of(ledger: Ledger) -> LedgerBody {
        LedgerBody {
            proposal: ledger.proposal,
            batches: ledger.batches,
            results: ledger.results,
        }
    }

    /// Nothing is checked here.
    pub(crate) fn under(self, header: Header) -> Ledger {
        Ledger {
            header,
            proposal: self.proposal,
            batches: self.batches,
            results: self.results,
        }
    }
}
