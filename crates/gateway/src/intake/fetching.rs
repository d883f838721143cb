//! Fetches rows before the writer or a posting needs them, so that neither waits for the database. Only speed depends on it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use trellis_books::{Books as Rows, Tables};
use trellis_ledger::Hash;

use super::job::{Job, end_stage};
use crate::books::{Books, Phones};
use crate::metrics::{Metrics, Stage};

const MOST_AT_ONCE: usize = 4_096;
/// After this the writer gets them anyway, and tells their askers if the database has failed.
const FETCH_TIME: Duration = Duration::from_millis(500);
/// A round trip costs as much processor time as dozens of rows, so under load they begin at least this far apart.
const REQUESTS_GAP: Duration = Duration::from_millis(5);
const TRANSFERS_GAP: Duration = Duration::from_millis(100);

pub async fn ahead_of_deciding(
    books: Arc<Books>,
    metrics: Arc<Metrics>,
    mut arrivals: UnboundedReceiver<Job>,
    writer: UnboundedSender<Job>,
) -> Infallible {
    let (mut jobs, network) = (Vec::new(), books.network());
    while let count @ 1.. = arrivals.recv_many(&mut jobs, MOST_AT_ONCE).await {
        let began = Instant::now();
        fetch(&books, &jobs, |job, tables| {
            job.0.request.foresee(&network, tables)
        })
        .await;
        end_stage(&mut jobs, Stage::Read, &metrics);
        jobs.drain(..).for_each(|job| _ = writer.send(job));
        if count > 1 {
            sleep_until(began + REQUESTS_GAP).await;
        }
    }
    std::future::pending().await
}

/// A transfer's id is known only once its append is signed.
pub async fn ahead_of_posting(
    books: Arc<Books>,
    mut sent: UnboundedReceiver<Vec<Hash>>,
) -> Infallible {
    let mut appends = Vec::new();
    while sent.recv_many(&mut appends, MOST_AT_ONCE).await > 0 {
        let ids = Vec::from_iter(appends.drain(..).flatten());
        fetch(&books, &ids, |id, tables| _ = tables.transfers.get(id)).await;
        sleep(TRANSFERS_GAP).await;
    }
    std::future::pending().await
}

/// Fetches what `read` reads for each of the `items`.
async fn fetch<T>(books: &Books, items: &[T], read: impl Fn(&T, &mut Tables)) {
    let (mut unread, mut phones) = (items.iter(), Phones::default());
    let foresee = |rows: &mut Rows| {
        unread.by_ref().for_each(|it| read(it, &mut rows.tables));
        Ok(())
    };
    let _ = timeout(FETCH_TIME, books.working.read(0, &mut phones, foresee)).await;
}
