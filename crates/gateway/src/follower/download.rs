//! Downloading ledgers before seals have proved them, within a bound on the memory that a lying node can take up.
//!
//! A download reserves the most that it may read before it starts, and a ledger keeps its share until it has been posted.
//! Several ledgers are downloaded at once, so each must be small. Large ones are rare, and are downloaded one at a time.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;
use trellis_client::{Client, LedgerStream, MAX_REPLY_BYTES};
use trellis_ledger::{Hash, Header};

use super::error::FollowError;
use crate::books::AppliedLedger;

/// A node that shows no new ledger, or no seals, for this long may have hung, so reading from it starts again.
pub const QUIET_TIME: Duration = Duration::from_secs(4);
const DOWNLOADS_AT_ONCE: usize = 8;
const SMALL_BYTES: usize = MAX_REPLY_BYTES / DOWNLOADS_AT_ONCE;
/// For each node. A third is for downloads, and the rest holds about half a million payments that wait for seals.
const BUDGET_BYTES: usize = 3 * MAX_REPLY_BYTES;

pub struct Download {
    pub ledger: AppliedLedger,
    /// The ledger's share of the budget, in bytes.
    pub share: OwnedSemaphorePermit,
}

/// Sends on the node's ledgers from `next`, in order. Their headers are not proved yet.
pub async fn download(
    node: &Client,
    network: Hash,
    mut next: u64,
    sender: &mpsc::Sender<Result<Download, FollowError>>,
) -> Result<Infallible, FollowError> {
    let budget = Arc::new(Semaphore::new(BUDGET_BYTES));
    let mut are_large = false;
    loop {
        let most = if are_large {
            MAX_REPLY_BYTES
        } else {
            SMALL_BYTES
        };
        let headers = timeout(QUIET_TIME, node.stream_ledgers(Some(next)))
            .await
            .map_err(|_| FollowError::Quiet)??;
        let mut ledgers = ledgers(node, network, headers, budget.clone(), most);
        loop {
            let found = match ledgers.next().await.ok_or(FollowError::Quiet)? {
                Err(FollowError::TooLarge(_)) if !are_large => break,
                found => found?,
            };
            let is_small = found.share.num_permits() <= SMALL_BYTES;
            let _ = sender.send(Ok(found)).await;
            next += 1;
            if are_large && is_small {
                break;
            }
        }
        are_large = !are_large;
    }
}

/// Downloads as many at once as fit in the size of one reply, if each has `most` bytes.
fn ledgers(
    node: &Client,
    network: Hash,
    headers: LedgerStream,
    budget: Arc<Semaphore>,
    most: usize,
) -> BoxStream<'_, Result<Download, FollowError>> {
    // Room is reserved in the ledgers' order, so that later ones cannot take what an earlier one waits for.
    let reserved = stream::unfold((headers, budget), move |(mut headers, budget)| async move {
        let header = timeout(QUIET_TIME, headers.next()).await;
        let share = budget.clone().acquire_many_owned(most as u32).await;
        Some(((header, share.ok()?), (headers, budget)))
    });
    let ledgers = reserved.map(move |(header, share)| async move {
        let header = header.map_err(|_| FollowError::Quiet)??.header;
        with_payments(node, network, header, share).await
    });
    ledgers.buffered(MAX_REPLY_BYTES / most).boxed()
}

/// Reads no more than `share` allows, and gives back what the ledger does not need.
async fn with_payments(
    node: &Client,
    network: Hash,
    header: Header,
    mut share: OwnedSemaphorePermit,
) -> Result<Download, FollowError> {
    let ledger = if header.confirmed_count == 0 {
        AppliedLedger {
            header,
            payments: Vec::new(),
        }
    } else {
        // The client checks the body against the header that comes with it.
        let ledger = node
            .ledger_within(header.sequence, share.num_permits())
            .await?;
        let ledger = ledger.ok_or(FollowError::TooLarge(header.sequence))?;
        if ledger.header != header {
            return Err(FollowError::Forged(header.sequence));
        }
        AppliedLedger::of(ledger, &network)
    };
    let sizes = ledger
        .payments
        .iter()
        .map(|applied| size_of_val(applied) + applied.payment.view().bytes().len());
    drop(share.split(share.num_permits().saturating_sub(sizes.sum())));
    Ok(Download { ledger, share })
}

#[cfg(test)]
mod tests;
