//! How the API reaches the replica, which lives on a thread of its own.

use std::sync::Arc;

use tokio::sync::{Semaphore, oneshot, watch};
use trellis_ledger::trust::Roster;
use trellis_ledger::{Genesis, Hash, Header};
use trellis_replica::{Answer, Halt, History, Now, Replica, TryLater};

use crate::clock::Clock;
use crate::inbox::{Haste, Inbox, Item};
use crate::metrics::Metrics;

/// Calls that may wait for the replica at once. It also bounds how long clients can hold up a turn.
const MAX_CALLS: usize = 256;

/// What the replica last said of itself. Reading it costs the replica nothing.
#[derive(Clone, Debug)]
pub struct View {
    /// While this is false, nothing about the ledger may be shown to clients.
    pub serving: bool,
    /// Durable, and readable through [`Handle::history`].
    pub tip: Header,
    pub roster: Arc<Roster>,
    /// Why new payments would be refused now.
    pub refusal: Option<TryLater>,
    /// Whether some may be refused for want of room all the same.
    pub rationing: bool,
}

impl View {
    pub(crate) fn of(replica: &Replica, now: Now) -> View {
        let (tip, roster) = (
            replica.state().tip().clone(),
            replica.state().roster().clone(),
        );
        View {
            serving: replica.is_serving(),
            tip,
            roster,
            refusal: replica.refusal(now),
            rationing: replica.is_overloaded(),
        }
    }

    pub(crate) fn differs(&self, other: &View) -> bool {
        (self.serving, self.tip.sequence, self.refusal)
            != (other.serving, other.tip.sequence, other.refusal)
    }
}

/// Told of the replica's effects on the replica's own thread, so it must not block. [`View`] is already up to date.
pub trait Observer: Send {
    /// The last word on payments that were answered with [`Answer::Pending`]. It may overtake that answer.
    fn answers(&mut self, answers: Vec<(Hash, Answer)>);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node is stopping; try another")]
pub struct Stopped;

/// Cheap to clone.
#[derive(Clone)]
pub struct Handle {
    inbox: Arc<Inbox>,
    calls: Arc<Semaphore>,
    view: watch::Receiver<View>,
    history: Arc<dyn History>,
    metrics: Arc<Metrics>,
    clock: Clock,
}

impl Handle {
    pub(crate) fn new(
        inbox: Arc<Inbox>,
        view: watch::Receiver<View>,
        history: Arc<dyn History>,
        metrics: Arc<Metrics>,
        clock: Clock,
    ) -> Handle {
        Handle {
            inbox,
            calls: Arc::new(Semaphore::new(MAX_CALLS)),
            view,
            history,
            metrics,
            clock,
        }
    }

    /// Runs `work` on the replica's thread, which on a busy node may take some milliseconds to begin, so that many
    /// calls share one waking. Votes wait while it runs, so it must be short. A [`Halt`] stops the node.
    pub async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Replica, Now) -> Result<T, Halt> + Send + 'static,
    ) -> Result<T, Stopped> {
        let (reply, replied) = oneshot::channel();
        self.post(move |replica, now| work(replica, now).map(|outcome| drop(reply.send(outcome))))
            .await;
        replied.await.map_err(|_| Stopped)
    }

    /// Like [`Handle::call`], but the caller is not woken afterwards. If the replica stops first, `work` is dropped.
    pub async fn post(
        &self,
        work: impl FnOnce(&mut Replica, Now) -> Result<(), Halt> + Send + 'static,
    ) {
        let place = self.calls.clone().acquire_owned().await.ok();
        self.inbox
            .push(Item::Call(Box::new(work)), place, Haste::Soon);
    }

    /// Changes after each turn that changed it, and closes when the replica stops.
    pub fn view(&self) -> &watch::Receiver<View> {
        &self.view
    }

    /// Reads the disk, so it blocks.
    pub fn history(&self) -> &Arc<dyn History> {
        &self.history
    }

    pub fn genesis(&self) -> Arc<Genesis> {
        self.history.genesis()
    }

    pub fn now(&self) -> Now {
        self.clock.now()
    }

    /// The API adds its own metrics with [`Metrics::register`].
    pub fn metrics(&self) -> &Metrics {
        &self.metrics
    }

    /// The body of `/metrics`, in the OpenMetrics text format.
    pub async fn metrics_text(&self) -> Result<String, Stopped> {
        let status = self.call(|replica, now| Ok(replica.status(now))).await?;
        Ok(self.metrics.text(status))
    }
}
