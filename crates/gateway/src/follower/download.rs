//! Downloading ledgers before seals have proved them, within a bound on the memory that a lying node can take up.
//!
//! A download reserves the most that it may read before it starts, and a ledger keeps its share until it has been posted.
//! Several ledgers are downloaded at once, so each must be small. Large ones are rare, and are downloaded one at a time.
//! A body stays as the bytes that came until its header is proved, since what is decoded from them can be far larger.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use trellis_client::{Client, LedgerStream, MAX_REPLY_BYTES};
use trellis_ledger::{Header, Ledger};

use super::error::FollowError;

/// A node that shows no new ledger, or no seals, for this long may have hung, so reading from it starts again.
pub const QUIET_TIME: Duration = Duration::from_secs(4);
const DOWNLOADS_AT_ONCE: usize = 8;
const SMALL_BYTES: usize = MAX_REPLY_BYTES / DOWNLOADS_AT_ONCE;
/// For each node. A third is for downloads, and the rest holds ledgers that wait for seals or for their turn.
const BUDGET_BYTES: usize = 3 * MAX_REPLY_BYTES;

pub struct Download {
    pub header: Header,
    /// When its body was asked for.
    pub began: Instant,
    /// From then until the last byte.
    pub took: Duration,
    /// Unchecked. Even a ledger that applied no payment may have ended transfers.
    body: Vec<u8>,
    /// The ledger's share of the budget, in bytes.
    share: OwnedSemaphorePermit,
}

impl Download {
    /// `None` if the body is not the one in the header. It blocks.
    pub fn open(&self) -> Option<Ledger> {
        let ledger: Ledger = borsh::from_slice(&self.body).ok()?;
        let is_true = ledger.header == self.header && ledger.check_body().is_ok();
        is_true.then_some(ledger)
    }
}

/// How many bodies a node may be asked for at once. One that has yet to win a race may be giving what another does too.
#[derive(Clone)]
pub struct Window(Arc<Semaphore>);

impl Window {
    pub fn of_one() -> Window {
        Window(Semaphore::new(1).into())
    }

    pub fn wide() -> Window {
        let window = Window::of_one();
        window.widen();
        window
    }

    pub fn widen(&self) {
        self.0.close();
    }
}

/// Sends on the node's ledgers from `next`, in order. Their headers are not proved yet.
pub async fn download(
    node: &Client,
    mut next: u64,
    window: &Window,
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
        let mut ledgers = ledgers(node, headers, budget.clone(), window, most);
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
fn ledgers<'a>(
    node: &'a Client,
    headers: LedgerStream,
    budget: Arc<Semaphore>,
    window: &'a Window,
    most: usize,
) -> BoxStream<'a, Result<Download, FollowError>> {
    // Room is reserved in the ledgers' order, so that later ones cannot take what an earlier one waits for.
    let reserved = stream::unfold((headers, budget), move |(mut headers, budget)| async move {
        let header = timeout(QUIET_TIME, headers.next()).await;
        let share = budget.clone().acquire_many_owned(most as u32).await;
        let turn = window.0.acquire().await.ok();
        Some(((header, share.ok()?, turn), (headers, budget)))
    });
    let ledgers = reserved.map(move |(header, share, turn)| async move {
        let header = header.map_err(|_| FollowError::Quiet)??.header;
        // In a task of its own, which ends with this set. A reply that nobody read while the queue is full would run
        // out of time, and block all others on the node's connection.
        let mut task = JoinSet::new();
        task.spawn(with_body(node.clone(), header, share));
        let done = task.join_next().await.and_then(Result::ok);
        drop(turn);
        done.ok_or(FollowError::Quiet)?
    });
    ledgers.buffered(MAX_REPLY_BYTES / most).boxed()
}

/// Reads no more than `share` allows, and gives back what the ledger does not need.
async fn with_body(
    node: Client,
    header: Header,
    mut share: OwnedSemaphorePermit,
) -> Result<Download, FollowError> {
    let began = Instant::now();
    let read = node.ledger_bytes_within(header.sequence, share.num_permits());
    let body = read.await?.ok_or(FollowError::TooLarge(header.sequence))?;
    drop(share.split(share.num_permits() - body.len()));
    Ok(Download {
        header,
        began,
        took: began.elapsed(),
        body,
        share,
    })
}

#[cfg(test)]
mod tests;
