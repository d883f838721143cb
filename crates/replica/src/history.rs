//! Serving history to a node that is behind. It needs only the disk, so it runs apart from the replica.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Batch, Genesis, Header, Ledger, Seal};

use crate::{History, StorageError};

/// The most headers in one reply, and so the most that a node holds unproven.
pub(crate) const MAX_HEADERS: usize = 2048;
/// A node with one distant peer gets this many in a round trip, which must be more than can close in that time.
pub(crate) const MAX_LEDGERS: u32 = 256;
/// A reply takes no further ledger once it is this long.
const FULL_REPLY_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryRequest {
    Genesis,
    GenesisChunk(u64),
    Headers { from: u64 },
    Ledgers { from: u64, count: u32 },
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
}

pub fn serve(history: &dyn History, request: HistoryRequest) -> Result<HistoryReply, StorageError> {
    let reply = match request {
        HistoryRequest::Genesis => Some(HistoryReply::Genesis(Genesis::clone(&history.genesis()))),
        HistoryRequest::GenesisChunk(index) => history
            .genesis_chunk(index)?
            .map(|bytes| HistoryReply::GenesisChunk(index, bytes)),
        HistoryRequest::Headers { from } => headers(history, from)?,
        HistoryRequest::Ledgers { from, count } => ledgers(history, from, count.min(MAX_LEDGERS))?,
    };
    Ok(reply.unwrap_or(HistoryReply::Unavailable(request)))
}

fn headers(history: &dyn History, from: u64) -> Result<Option<HistoryReply>, StorageError> {
    let Some(parent) = history.header(from.saturating_sub(1))? else {
        return Ok(None);
    };
    let mut headers: Vec<Header> = Vec::new();
    while headers.len() < MAX_HEADERS
        && headers
            .last()
            .is_none_or(|last| last.trust_map == parent.trust_map)
    {
        let Some(header) = history.header(from + headers.len() as u64)? else {
            break;
        };
        headers.push(header);
    }
    let Some(last) = headers.last() else {
        return Ok(None);
    };
    let seals = history.seals(last.sequence)?;
    Ok(Some(HistoryReply::Headers { headers, seals }))
}

fn ledgers(
    history: &dyn History,
    from: u64,
    count: u32,
) -> Result<Option<HistoryReply>, StorageError> {
    let (mut ledgers, mut bytes) = (Vec::new(), 0);
    while ledgers.len() < count as usize && bytes < FULL_REPLY_BYTES {
        let Some(ledger) = history.ledger(from + ledgers.len() as u64)? else {
            break;
        };
        bytes += ledger.batches.iter().map(Batch::size).sum::<usize>();
        ledgers.push(ledger);
    }
    Ok((!ledgers.is_empty()).then_some(HistoryReply::Ledgers(ledgers)))
}
