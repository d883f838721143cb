//! Group commit, and the same for reads: all who ask while one statement runs share the next.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::database::{self, Database};
use crate::door::Rounds;
use crate::error::{ApiError, Reply};

const MOST_AT_ONCE: usize = 4_096;
/// Batches begin this far apart, since a transaction costs as much as a hundred rows. A lone request waits for nothing.
const GAP: Duration = Duration::from_millis(8);
/// After a batch that several have shared. Halving it would save each 4 ms, and cost a gateway and its database 0.1 to 0.2 cores.
const BUSY_GAP: Duration = Duration::from_millis(16);

/// Each in the queue has a caller that waits, which bounds it.
pub struct Batcher<T, R>(mpsc::UnboundedSender<Waiting<T, R>>);

struct Waiting<T, R> {
    item: T,
    reply: oneshot::Sender<Reply<R>>,
    came: Instant,
}

impl<T: Send + 'static, R: Send + 'static> Batcher<T, R> {
    /// `work` gives one result for each item. Its task ends when this is dropped.
    pub fn new<F>(work: impl Fn(Vec<T>) -> F + Send + 'static) -> Batcher<T, R>
    where
        F: Future<Output = database::Result<Vec<R>>> + Send + 'static,
    {
        Batcher::start(1, work)
    }

    /// For work whose order does not matter. A batch mostly waits for round trips, so in PostgreSQL the next need not wait for it.
    pub fn overlapping<F>(
        database: &Database,
        work: impl Fn(Vec<T>) -> F + Send + 'static,
    ) -> Batcher<T, R>
    where
        F: Future<Output = database::Result<Vec<R>>> + Send + 'static,
    {
        Batcher::start(if database.is_postgres() { 2 } else { 1 }, work)
    }

    fn start<F>(at_once: usize, work: impl Fn(Vec<T>) -> F + Send + 'static) -> Batcher<T, R>
    where
        F: Future<Output = database::Result<Vec<R>>> + Send + 'static,
    {
        let (sender, mut queue) = mpsc::unbounded_channel::<Waiting<T, R>>();
        let places = Arc::new(Semaphore::new(at_once));
        tokio::spawn(async move {
            let (mut group, rounds) = (Vec::new(), Arc::new(Mutex::new(Rounds::new())));
            while let Ok(place) = places.clone().acquire_owned().await
                && queue.recv_many(&mut group, MOST_AT_ONCE).await > 0
            {
                let (began, gap) = (Instant::now(), if group.len() > 1 { BUSY_GAP } else { GAP });
                let came = group[0].came;
                let waiting = group.drain(..).filter(|it| !it.reply.is_closed());
                let (items, replies): (Vec<_>, Vec<_>) =
                    waiting.map(|it| (it.item, it.reply)).unzip();
                let (batch, replies, rounds) = (work(items), replies.into_iter(), rounds.clone());
                tokio::spawn(async move {
                    let results = batch.await.map_err(ApiError::from);
                    rounds.lock().note_end(came);
                    drop(place);
                    match results {
                        Ok(results) => replies
                            .zip(results)
                            .for_each(|(to, it)| _ = to.send(Ok(it))),
                        Err(error) => replies.for_each(|to| _ = to.send(Err(error.clone()))),
                    }
                });
                sleep_until(began + gap).await;
            }
        });
        Batcher(sender)
    }

    pub async fn ask(&self, item: T) -> Reply<R> {
        let (reply, answer) = oneshot::channel();
        let came = Instant::now();
        let _ = self.0.send(Waiting { item, reply, came });
        answer.await.expect("no batch panics")
    }
}
