//! How the API reaches the replica, which lives on a thread of its own.
//!
//! This is also the one place that decides which ledger a client may see. The replica serves only once it is as far as it
//! ever was before a restart. Each read then reflects the replica's tip at some moment during the request, whether it
//! comes from the replica, the log or the indexes. So no read that begins after another has ended can reflect an
//! earlier ledger.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::{Semaphore, oneshot, watch};
use trellis_ledger::accounts::{Accounts, SealedAccounts};
use trellis_ledger::trust::{
    Governance, Motion, Restarts, Roster, SealedMotions, SignedEdit, Verdict,
};
use trellis_ledger::{Frozen, Genesis, Hash, Header, Rulebook, Seal};
use trellis_replica::{
    Answer, EditNotTaken, Evidence, History, Now, OutputState, Progress, Replica, Stage, Status,
    TryLater,
};

use crate::absences::Absences;
use crate::answer_queue::Subscriber;
use crate::clock::Clock;
use crate::command::{AsOf, Command, QueuePlaces, QueuedPayment, Reply, Screened, Sought};
use crate::inbox::{Inbox, Item};
use crate::metrics::Metrics;
use crate::recent_seals::RecentSeals;

/// Commands that may wait for the replica at once. It also bounds how long clients can hold up a turn.
const MAX_COMMANDS: u32 = 256;
/// A question about an id takes a microsecond or two, so this many count as one command.
const LOOK_UPS_PER_COMMAND: u32 = 16;
/// A replica whose disk has hung still answers what needs no write, unless its own thread is stuck in one.
const HUNG_DISK_WAIT: Duration = Duration::from_secs(2);

/// The replica's state as of its last durable ledger, and its refusals as of its last turn. Reading it costs the replica nothing.
#[derive(Clone, Debug)]
pub(crate) struct View {
    /// While this is false, nothing about the ledger may be shown to clients.
    pub serving: bool,
    /// How many of the process's absences came before a quorum last showed how far the ledger is.
    pub cleared_absences: u64,
    /// Durable, and readable through [`Handle::history`].
    pub tip: Header,
    pub roster: Arc<Roster>,
    pub rulebook: Arc<Rulebook>,
    pub frozen: Frozen,
    pub accounts: Accounts,
    pub restarts: Restarts,
    /// Why all new payments would be refused now.
    pub refusal: Option<TryLater>,
    /// Whether admission control is shedding load, so that some new payments may be refused.
    pub overloaded: bool,
}

impl View {
    pub fn of(replica: &Replica, now: Now, cleared_absences: u64) -> View {
        View {
            cleared_absences,
            serving: replica.is_serving(),
            tip: replica.state().tip().clone(),
            roster: replica.state().roster().clone(),
            rulebook: replica.state().rulebook().clone(),
            frozen: replica.state().frozen().clone(),
            accounts: replica.state().accounts().clone(),
            restarts: replica.restarts().clone(),
            refusal: replica.refusal(now),
            overloaded: replica.is_overloaded(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Unavailable {
    #[error("this node is stopping; try another")]
    Stopped,
    #[error("{}", TryLater::NotInSync)]
    NotServing,
    #[error("{}", TryLater::SlowDisk)]
    SlowDisk,
}

type Served<T> = Result<AsOf<T>, Unavailable>;

/// Cheap to clone. On a busy node a command may wait some milliseconds, so that many share one wake-up of the replica.
#[derive(Clone)]
pub(crate) struct Handle {
    inbox: Arc<Inbox>,
    commands: Arc<Semaphore>,
    view: watch::Receiver<View>,
    recent_seals: watch::Receiver<RecentSeals>,
    /// Apart from the view, so that those who wait for it are not woken by each ledger.
    is_disk_hung: watch::Receiver<bool>,
    /// The latest ledger that the replica has shown to anyone. The [`View`] follows at once.
    shown: Arc<AtomicU64>,
    history: Arc<dyn History>,
    metrics: Arc<Metrics>,
    clock: Clock,
    absences: Arc<Absences>,
}

impl Handle {
    #[expect(
        clippy::too_many_arguments,
        reason = "one for each thing that the replica's thread shares"
    )]
    pub fn new(
        inbox: Arc<Inbox>,
        view: watch::Receiver<View>,
        recent_seals: watch::Receiver<RecentSeals>,
        is_disk_hung: watch::Receiver<bool>,
        history: Arc<dyn History>,
        metrics: Arc<Metrics>,
        clock: Clock,
        absences: Arc<Absences>,
    ) -> Handle {
        Handle {
            inbox,
            commands: Arc::new(Semaphore::new(
                (MAX_COMMANDS * LOOK_UPS_PER_COMMAND) as usize,
            )),
            view,
            recent_seals,
            is_disk_hung,
            shown: Arc::default(),
            history,
            metrics,
            clock,
            absences,
        }
    }

    /// Changes after each turn that changed it, and closes when the replica stops.
    pub fn view(&self) -> &watch::Receiver<View> {
        &self.view
    }

    /// Changes whenever a seal or an early seal comes.
    pub fn recent_seals(&self) -> &watch::Receiver<RecentSeals> {
        &self.recent_seals
    }

    /// The ledger that a read which begins now must reflect.
    pub async fn served(&self) -> Result<View, Unavailable> {
        let (shown, mut views) = (self.shown.load(Ordering::Relaxed), self.view.clone());
        match views.wait_for(|view| view.tip.sequence >= shown).await {
            Ok(view) if view.serving => Ok(view.clone()),
            _ => Err(Unavailable::NotServing),
        }
    }

    /// Whether the process has been away since the view was last shown to be the network's.
    pub fn is_in_doubt(&self) -> bool {
        self.view.borrow().cleared_absences < self.absences.count()
    }

    /// It also ends if the replica stops.
    pub async fn until_out_of_doubt(&self) {
        // An idle replica finds out at its next turn.
        _ = self.ping().await;
        let is_clear = |view: &View| view.cleared_absences >= self.absences.count();
        _ = self.view.clone().wait_for(is_clear).await;
    }

    /// Notes that a client is about to see the replica's state after this ledger.
    pub fn note_shown(&self, sequence: u64) {
        self.shown.fetch_max(sequence, Ordering::Relaxed);
    }

    /// No reply so far has reflected a later ledger.
    pub fn latest_shown(&self) -> u64 {
        let tip = self.view.borrow().tip.sequence;
        tip.max(self.shown.load(Ordering::Relaxed))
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

    pub async fn ping(&self) -> Result<(), Unavailable> {
        self.request(Command::Ping).await
    }

    /// It waits for no write, so its tip is the last durable one.
    pub async fn status(&self) -> Result<Status, Unavailable> {
        let status = self.request(Command::Status).await?;
        let is_in_doubt = self.is_in_doubt();
        let view = self.view.borrow();
        Ok(Status {
            serving: status.serving && view.serving && !is_in_doubt,
            stage: match status.stage {
                Stage::Voting | Stage::Following if is_in_doubt => Stage::Starting,
                stage => stage,
            },
            tip: view.tip.clone(),
            ..status
        })
    }

    /// What `work` gives, unless the disk hangs first. Whatever waits for a write must give up then.
    pub async fn unless_disk_hangs<T>(
        &self,
        work: impl Future<Output = T>,
    ) -> Result<T, Unavailable> {
        let mut is_disk_hung = self.is_disk_hung.clone();
        tokio::select! {
            biased;
            Ok(_) = is_disk_hung.wait_for(|it| *it) => Err(Unavailable::SlowDisk),
            done = work => Ok(done),
        }
    }

    /// With the last ledger applied, whether or not the replica is serving.
    pub async fn governance(&self) -> Result<(u64, Governance), Unavailable> {
        self.read(Command::Governance).await
    }

    pub async fn screen(&self, payments: Vec<QueuedPayment>) -> Result<Screened, Unavailable> {
        self.request(|reply| Command::Screen { payments, reply })
            .await
    }

    /// The payments have places of their own, so they never wait behind reads. If the replica has stopped, their
    /// subscribers are dropped.
    pub fn submit(&self, payments: Vec<QueuedPayment>, places: QueuePlaces) {
        let command = Command::Submit { payments, places };
        self.inbox.push(Item::Command(command), None);
    }

    /// If the replica has stopped, the subscriber is dropped.
    pub async fn subscribe(&self, id: Hash, subscriber: Subscriber) {
        let command = |reply| Command::Subscribe {
            id,
            subscriber,
            reply,
        };
        if let Ok(sequence) = self.read(command).await {
            self.note_shown(sequence);
        }
    }

    pub async fn confirmed_after(
        &self,
        payments: Vec<Sought>,
        sequence: u64,
    ) -> Served<Vec<Option<Answer>>> {
        self.query(|reply| Command::ConfirmedAfter {
            payments,
            sequence,
            reply,
        })
        .await
    }

    pub async fn progress(&self, ids: Vec<Hash>) -> Served<Result<Vec<Progress>, TryLater>> {
        self.query(|reply| Command::Progress(ids, reply)).await
    }

    pub async fn output(&self, number: u64) -> Served<OutputState> {
        self.query(|reply| Command::Output(number, reply)).await
    }

    pub async fn supplies(&self) -> Served<Vec<u64>> {
        self.query(Command::Supplies).await
    }

    pub async fn seals(&self, sequence: u64) -> Served<Vec<Seal>> {
        self.query(|reply| Command::Seals(sequence, reply)).await
    }

    pub async fn request_seals(&self, sequence: u64, roster: Arc<Roster>) -> Served<bool> {
        self.query(|reply| Command::RequestSeals {
            sequence,
            roster,
            reply,
        })
        .await
    }

    pub async fn present_validators(&self) -> Served<Vec<String>> {
        self.query(Command::PresentValidators).await
    }

    pub async fn evidence(&self) -> Served<Vec<Evidence>> {
        self.query(Command::Evidence).await
    }

    pub async fn edits(&self) -> Served<Vec<(Motion, Option<Verdict>)>> {
        self.query(Command::Edits).await
    }

    pub async fn sealed_accounts(&self) -> Served<SealedAccounts> {
        self.query(Command::Accounts).await
    }

    pub async fn motions(&self) -> Served<SealedMotions> {
        self.query(Command::Motions).await
    }

    pub async fn submit_edit(&self, signed: SignedEdit) -> Served<Result<(), EditNotTaken>> {
        self.query(|reply| Command::SubmitEdit(Box::new(signed), reply))
            .await
    }

    async fn query<T>(&self, command: impl FnOnce(Reply<T>) -> Command) -> Served<T> {
        let served = self.read(command).await?.ok_or(Unavailable::NotServing)?;
        self.note_shown(served.sequence);
        Ok(served)
    }

    /// For a command whose reply waits for a write.
    async fn read<T>(
        &self,
        command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Result<T, Unavailable> {
        self.unless_disk_hangs(self.request(command)).await?
    }

    async fn request<T>(
        &self,
        command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Result<T, Unavailable> {
        let (reply, replied) = oneshot::channel();
        let mut answered = pin!(async {
            self.send(command(reply)).await;
            replied.await.map_err(|_| Unavailable::Stopped)
        });
        match self.unless_disk_hangs(&mut answered).await {
            Ok(answer) => answer,
            Err(hung) => {
                (tokio::time::timeout(HUNG_DISK_WAIT, answered).await).unwrap_or(Err(hung))
            }
        }
    }

    async fn send(&self, command: Command) {
        let weight = match &command {
            Command::Subscribe { .. } => 1,
            Command::ConfirmedAfter { payments, .. } if payments.len() == 1 => 1,
            _ => LOOK_UPS_PER_COMMAND,
        };
        let place = self.commands.clone().acquire_many_owned(weight).await.ok();
        self.inbox.push(Item::Command(command), place);
    }
}
