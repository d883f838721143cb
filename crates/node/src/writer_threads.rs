//! The threads that wait for the disk in the replica's place: one for each stage of the store's writer.

use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tokio::sync::Notify;
use trellis_store::{Stage, Writer};

use crate::metrics::Metrics;
use crate::threads::{Priority, Thread};

/// *News* is a write that has reached the log or become durable, or a failure.
pub(crate) struct WriterThreads {
    shared: Arc<Shared>,
    /// Each comes with the longest sync since the news before.
    news: mpsc::Receiver<Duration>,
    _threads: Vec<Thread>,
}

struct Shared {
    writer: Arc<Writer>,
    metrics: Arc<Metrics>,
    longest_us: AtomicU64,
    news: mpsc::Sender<Duration>,
    /// For when the replica's thread is waiting on its sockets.
    has_news: Notify,
}

impl WriterThreads {
    pub fn start(writer: Arc<Writer>, metrics: Arc<Metrics>) -> io::Result<WriterThreads> {
        let (sender, news) = mpsc::channel();
        let mut started = WriterThreads {
            shared: Arc::new(Shared {
                writer,
                metrics,
                longest_us: AtomicU64::new(0),
                news: sender,
                has_news: Notify::new(),
            }),
            news,
            _threads: Vec::new(),
        };
        for _ in Stage::ALL {
            let shared = started.shared.clone();
            let thread = Thread::spawn("writer", Priority::Votes, move || shared.work())?;
            started._threads.push(thread);
        }
        Ok(started)
    }

    /// Sleeps until there is news, but not past `until`. Returns the longest sync that the news took.
    pub fn wait_for_news(&self, until: Instant) -> Option<Duration> {
        let left = until.saturating_duration_since(Instant::now());
        let first = self.news.recv_timeout(left).ok()?;
        pin!(self.shared.has_news.notified()).enable();
        Some(self.news.try_iter().fold(first, Duration::max))
    }

    /// Ready once [`WriterThreads::wait_for_news`] may have some.
    pub async fn has_news(&self) {
        self.shared.has_news.notified().await;
    }
}

impl Shared {
    fn work(&self) {
        while let Some(stage) = self.writer.wait_for_step() {
            let (began, is_sync) = (Instant::now(), self.writer.will_sync(stage));
            let is_news = self.writer.finish(stage);
            let took = began.elapsed();
            if is_sync {
                self.metrics.sync_seconds.observe(took.as_secs_f64());
            }
            (self.longest_us).fetch_max(took.as_micros() as u64, Ordering::Relaxed);
            if is_news {
                let longest_us = self.longest_us.swap(0, Ordering::Relaxed);
                _ = self.news.send(Duration::from_micros(longest_us));
                self.has_news.notify_one();
            }
        }
    }
}

impl Drop for WriterThreads {
    fn drop(&mut self) {
        self.shared.writer.close();
    }
}
