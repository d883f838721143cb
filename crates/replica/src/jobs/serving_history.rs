//! Serving history to a node that is behind. It needs only the disk, so it runs apart from the replica.

use trellis_ledger::trust::MapChange;
use trellis_ledger::{Genesis, Header, Ledger, Seal};

use crate::wire::history::{MAX_HEADERS, MAX_LEDGERS, MAX_MAP_CHANGES};
use crate::{HeaderRun, History, HistoryReply, HistoryRequest, LedgerBody, StorageError};

/// A reply takes no further ledger once it is this long.
const FULL_REPLY_BYTES: usize = 2 << 20;
/// The same for earlier ledgers, which can be asked for only one reply at a time.
const FULL_EARLIER_BYTES: usize = 6 << 20;
const MAX_SHARED_REPLY_BYTES: usize = 50 << 20;

pub fn serve(history: &dyn History, request: HistoryRequest) -> Result<HistoryReply, StorageError> {
    let reply = match request {
        HistoryRequest::Genesis => Some(HistoryReply::Genesis(Genesis::clone(&history.genesis()))),
        HistoryRequest::GenesisChunk(index) => history
            .genesis_chunk(index)?
            .map(|bytes| HistoryReply::GenesisChunk(index, bytes)),
        HistoryRequest::Headers { from } => {
            headers(history, from)?.map(|(headers, seals)| HistoryReply::Headers { headers, seals })
        }
        HistoryRequest::HeaderRun { from } => {
            headers(history, from)?.and_then(|(headers, seals)| {
                let run = Box::new(HeaderRun::of(&headers)?);
                Some(HistoryReply::HeaderRun { run, seals })
            })
        }
        HistoryRequest::Ledgers { from, count } => {
            let sequences = (from..=u64::MAX).take(count.min(MAX_LEDGERS) as usize);
            ledgers(history, sequences, FULL_REPLY_BYTES)?.map(HistoryReply::Ledgers)
        }
        HistoryRequest::Bodies { from, count } => {
            let sequences = (from..=u64::MAX).take(count.min(MAX_LEDGERS) as usize);
            ledgers(history, sequences, FULL_REPLY_BYTES)?.map(|ledgers| HistoryReply::Bodies {
                from,
                bodies: ledgers.into_iter().map(LedgerBody::of).collect(),
            })
        }
        HistoryRequest::EarlierLedgers { first, last } => {
            let sequences = (first..=last).rev().take(MAX_HEADERS);
            ledgers(history, sequences, FULL_EARLIER_BYTES)?.map(HistoryReply::EarlierLedgers)
        }
        HistoryRequest::MapChanges { after } => Some(map_changes(history, after)?),
        HistoryRequest::SnapshotPart { sequence, part } => history
            .snapshot_part(sequence, part)?
            .map(|bytes| HistoryReply::SnapshotPart {
                sequence,
                part,
                bytes,
            }),
    };
    Ok(reply.unwrap_or(HistoryReply::Unavailable(request)))
}

/// Headers, and seals on the last.
type Sealed = (Vec<Header>, Vec<Seal>);

fn headers(history: &dyn History, from: u64) -> Result<Option<Sealed>, StorageError> {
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
    Ok(Some((headers, seals)))
}

fn ledgers(
    history: &dyn History,
    sequences: impl Iterator<Item = u64>,
    full_bytes: usize,
) -> Result<Option<Vec<Ledger>>, StorageError> {
    let (mut ledgers, mut bytes) = (Vec::new(), 0);
    for sequence in sequences {
        let Some(ledger) = history.ledger(sequence)? else {
            break;
        };
        bytes += ledger.size();
        // The largest ledger must travel alone, or the reply would be longer than a message may be.
        if bytes < MAX_SHARED_REPLY_BYTES || ledgers.is_empty() {
            ledgers.push(ledger);
        }
        if bytes >= full_bytes {
            break;
        }
    }
    Ok((!ledgers.is_empty()).then_some(ledgers))
}

fn map_changes(history: &dyn History, after: u64) -> Result<HistoryReply, StorageError> {
    let newest = history.snapshots().into_iter().next();
    let until = newest.map_or(0, |snapshot| snapshot.header.sequence);
    let all = history.map_changes(until)?;
    let sealed = (all.iter())
        .filter(|(header, _)| after < header.sequence && header.sequence <= until)
        .take(MAX_MAP_CHANGES)
        .cloned()
        .map(|(header, edit)| {
            let seals = history.seals(header.sequence)?;
            let commits = history.commits(header.sequence)?;
            Ok(MapChange {
                header,
                edit,
                seals,
                commits,
            })
        });
    sealed
        .collect::<Result<_, _>>()
        .map(HistoryReply::MapChanges)
}
