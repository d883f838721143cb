//! Group commit, and the same for reads: all who ask while one statement runs share the next.

use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::database;
use crate::door::Rounds;
use crate::error::{ApiError, Reply};

const MOST_AT_ONCE: usize = 4_096;
/// Batches begin this far apart, since a transaction costs as much as a hundred rows. A lone request waits for nothing.
const GAP: Duration = Duration::from_millis(8);
/// After a batch that several have shared. Halving it would save each 4 ms, and cost a gateway and its database 0.1 to 0.2 cores.
const BUSY_GAP: Duration = Duration::from_millis(16);

/// Each in the queue has a caller that waits, which bounds it.
pub struct Batcher<T, R>(mpsc::UnboundedSender<(T, oneshot::Sender<Reply<R>>)>);

impl<T: Send + 'static, R: Send + 'static> Batcher<T, R> {
    /// `work` gives one result for each item. Its task ends when this is dropped.
    pub fn new<F>(work: impl Fn(Vec<T>) -> F + Send + 'static) -> Batcher<T, R>
    where
        F: Future<Output = database::Result<Vec<R>>> + Send,
    {
        let (sender, mut queue) = mpsc::unbounded_channel::<(T, oneshot::Sender<Reply<R>>)>();
        tokio::spawn(async move {
            let (mut group, mut rounds) = (Vec::new(), Rounds::new());
            while queue.recv_many(&mut group, MOST_AT_ONCE).await > 0 {
                let (began, gap) = (Instant::now(), if group.len() > 1 { BUSY_GAP } else { GAP });
                let waiting = group.drain(..).filter(|(_, reply)| !reply.is_closed());
                let (items, replies): (Vec<_>, Vec<_>) = waiting.unzip();
                let replies = replies.into_iter();
                match work(items).await.map_err(ApiError::from) {
                    Ok(results) => replies
                        .zip(results)
                        .for_each(|(to, it)| _ = to.send(Ok(it))),
                    Err(error) => replies.for_each(|to| _ = to.send(Err(error.clone()))),
                }
                rounds.note_end(began);
                sleep_until(began + gap).await;
            }
        });
        Batcher(sender)
    }

    pub async fn ask(&self, item: T) -> Reply<R> {
        let (reply, answer) = oneshot::channel();
        let _ = self.0.send((item, reply));
        answer.await.expect("no batch panics")
    }
}
