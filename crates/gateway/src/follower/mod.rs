//! Follows the ledger once for all customers, and posts it to the books.
//!
//! It believes nothing on a node's word: see [`chain`]. Nor does it wait on one. It reads from the node that last gave a
//! proven ledger first, and the others stand by. One that shows a ledger which the books still lack a moment later is
//! read too, until it has lost a race. So a node that is dead, slow or lying costs about that moment, and a false
//! claim to be ahead stops no other node's work.
//!
//! The cursor is in the books, so after any failure reading starts again from there. Every gateway on a database
//! follows, and whichever is first posts.

mod chain;
mod download;
mod error;
mod opening;
mod search;
#[cfg(test)]
mod tests;
mod waiting;
#[cfg(test)]
mod withheld_seals_stop_no_gateway;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::BoxFuture;
use tokio::sync::{Mutex, broadcast, mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};
use trellis_client::Client;
use trellis_ledger::trust::{Restarts, Roster};
use trellis_ledger::{Hash, Header};

use self::chain::Chain;
use self::download::{QUIET_TIME, download};
use self::error::FollowError;
pub use self::opening::opening;
use self::search::{Found, Search};
use self::waiting::Waiting;
use crate::books::{AppliedLedger, Books, Trust};
use crate::database;
use crate::metrics::Metrics;

/// Seals reach a node a little after it has closed a ledger.
const SEALS_POLL: Duration = Duration::from_millis(10);
/// How long after a node has shown a ledger the books should have it. It allows for the seals to cross an ocean.
const HEAD_START: Duration = Duration::from_millis(200);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
const READ_AHEAD_LEDGERS: usize = 32;
/// A transaction takes no more ledgers once they make this many outputs, so that it stays short and small while catching up.
const POSTING_OUTPUTS: usize = 4_000;
const FEED_LENGTH: usize = 256;

/// Gives the books what they may lack to post those ledgers.
pub type BeforePosting =
    Box<dyn Fn(&[AppliedLedger]) -> BoxFuture<'_, database::Result<()>> + Send + Sync>;

/// Says that the books have moved on.
pub enum Posting {
    Ledgers {
        /// The ledger of each payment that they applied.
        applied: HashMap<Hash, u64>,
        close_time_ms: u64,
    },
    /// By ledgers that another gateway posted, and this one did not see.
    Unseen,
}

/// How other parts hear from the follower.
#[derive(Clone)]
pub struct Feed {
    postings: broadcast::Sender<Arc<Posting>>,
    roster: watch::Sender<Arc<Roster>>,
}

impl Feed {
    pub fn new(roster: Roster) -> Feed {
        Feed {
            postings: broadcast::Sender::new(FEED_LENGTH),
            roster: watch::Sender::new(roster.into()),
        }
    }

    /// Each comes after its transaction has been committed.
    pub fn subscribe(&self) -> broadcast::Receiver<Arc<Posting>> {
        self.postings.subscribe()
    }

    /// The newest trust map that seals have proved.
    pub fn roster(&self) -> Arc<Roster> {
        self.roster.borrow().clone()
    }
}

/// Consecutive ledgers that seals have proved.
struct Run {
    ledgers: Vec<AppliedLedger>,
    /// The map that the last one leaves, if it changed it.
    new_trust: Option<Trust>,
}

pub struct Follower {
    books: Arc<Books>,
    firm: String,
    restarts: Restarts,
    feed: Feed,
    metrics: Arc<Metrics>,
    /// If the firm has partners.
    recall: Option<BeforePosting>,
    /// The last ledger that the feed has told of. Whoever posts holds the lock, and waits for no node meanwhile.
    announced: Mutex<u64>,
    /// The place of the node whose ledgers were posted last.
    leader: AtomicUsize,
}

impl Follower {
    pub fn new(
        books: Arc<Books>,
        firm: &str,
        restarts: Restarts,
        feed: Feed,
        metrics: Arc<Metrics>,
        recall: Option<BeforePosting>,
    ) -> Follower {
        Follower {
            recall,
            books,
            firm: firm.into(),
            restarts,
            feed,
            metrics,
            announced: Mutex::new(0),
            leader: AtomicUsize::new(0),
        }
    }

    pub async fn run(self, nodes: Vec<Client>) -> Infallible {
        // Each node has a task of its own, so that the work which a liar causes holds up no other.
        let (follower, mut tasks) = (Arc::new(self), JoinSet::new());
        for (place, node) in nodes.into_iter().enumerate() {
            let follower = follower.clone();
            tasks.spawn(async move { follower.read(place, &node).await });
        }
        tasks.spawn(async move { follower.credit_deferred().await });
        let Some(Err(failure)) = tasks.join_next().await else {
            unreachable!("tasks never return")
        };
        std::panic::resume_unwind(failure.into_panic())
    }

    /// After each posting, which may have set bulk deposits aside.
    async fn credit_deferred(&self) -> Infallible {
        loop {
            let mut postings = self.feed.subscribe();
            if let Err(error) = self.books.credit_deferred(u64::MAX).await {
                tracing::warn!(%error, "cannot credit the deposits that wait");
            }
            let _ = timeout(QUIET_TIME, postings.recv()).await;
        }
    }

    async fn read(&self, place: usize, node: &Client) -> Infallible {
        loop {
            while !self.is_leader(place) && !self.is_ahead(node).await {}
            let Err(error) = self.follow(place, node).await;
            if !matches!(error, FollowError::Quiet | FollowError::Overtaken) {
                tracing::warn!(node = node.url(), %error, "stopped following a node");
                self.metrics.follower_failures.inc();
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }

    fn is_leader(&self, place: usize) -> bool {
        self.leader.load(Ordering::Relaxed) == place
    }

    /// Whether the node shows a ledger that the books still lack after the leader's head start. While they are busy
    /// posting, no node is what holds them up.
    async fn is_ahead(&self, node: &Client) -> bool {
        let shown = timeout(QUIET_TIME, node.latest_ledger()).await;
        sleep(HEAD_START).await;
        match (shown, self.announced.try_lock()) {
            (Ok(Ok(shown)), Ok(announced)) => shown.header.sequence > *announced,
            _ => false,
        }
    }

    async fn follow(&self, place: usize, node: &Client) -> Result<Infallible, FollowError> {
        let mut announced = self.announced.lock().await;
        let (progress, trust) = self.books.bookmark().await?;
        let mut chain = Chain::new(
            self.books.network(),
            &self.firm,
            progress,
            trust,
            self.restarts.clone(),
        );
        self.feed.roster.send_replace(chain.roster());
        if std::mem::replace(&mut *announced, progress.ledger) != progress.ledger {
            let _ = self.feed.postings.send(Posting::Unseen.into());
        }
        drop(announced);
        let (sender, downloaded) = mpsc::channel(READ_AHEAD_LEDGERS);
        let download = async {
            let Err(error) = download(node, progress.ledger + 1, &sender).await;
            // In the queue, so that what came before it is posted first.
            let _ = sender.send(Err(error)).await;
            std::future::pending().await
        };
        let waiting = Waiting::new(progress.ledger + 1, downloaded);
        tokio::select! {
            never = download => never,
            failed = self.prove_and_post(place, node, &mut chain, progress.rulebook, waiting) => failed,
        }
    }

    async fn prove_and_post(
        &self,
        place: usize,
        node: &Client,
        chain: &mut Chain,
        mut rulebook: Hash,
        mut waiting: Waiting,
    ) -> Result<Infallible, FollowError> {
        loop {
            if waiting.first().await? > chain.proven() {
                self.prove(node, chain, &mut waiting).await?;
            }
            let (downloads, network) = (waiting.take_proven(chain)?, self.books.network());
            let open = move || {
                let opened = downloads.iter().map_while(|it| it.open(&network));
                (Vec::from_iter(opened), downloads)
            };
            let (ledgers, downloads) = spawn_blocking(open).await.expect("decoding never panics");
            let forged = downloads.get(ledgers.len()).map(|it| it.header.sequence);
            if let Some(last) = ledgers.last() {
                let new_trust = chain.take(last.header.sequence);
                let run = Run { ledgers, new_trust };
                self.learn_assets(node, chain, &run, &mut rulebook).await?;
                self.post(place, chain, run).await?;
            }
            if let Some(sequence) = forged {
                return Err(FollowError::Forged(sequence));
            }
        }
    }

    /// Returns once the first ledger that waits is proved.
    async fn prove(
        &self,
        node: &Client,
        chain: &mut Chain,
        waiting: &mut Waiting,
    ) -> Result<(), FollowError> {
        let (mut search, mut deadline) = (Search::new(), Instant::now() + QUIET_TIME);
        loop {
            waiting.extend(chain)?;
            let found = search.round(node, chain).await?;
            if found == Found::Proof {
                return Ok(());
            }
            // A liar can make up a backlog without end, so it is progress only while no other node does better.
            let announced = *self.announced.lock().await;
            if found == Found::Backlog && announced <= chain.proven() {
                deadline = Instant::now() + QUIET_TIME;
            } else if Instant::now() >= deadline {
                return Err(FollowError::Unsealed(chain.proven()));
            }
            sleep(SEALS_POLL).await;
        }
    }

    /// Makes sure that the books can name every asset that `run` may have paid in. They have those of the rulebook `known`.
    async fn learn_assets(
        &self,
        node: &Client,
        chain: &Chain,
        run: &Run,
        known: &mut Hash,
    ) -> Result<(), FollowError> {
        let last = run.ledgers.last().map(|ledger| &ledger.header);
        if let Some(last) = last.filter(|last| last.rulebook != *known) {
            self.books
                .learn_rulebook(&chain.rulebook_since(node, last).await?, last.sequence)
                .await?;
            *known = last.rulebook;
        }
        Ok(())
    }

    /// Posts what no other node has given already.
    async fn post(&self, place: usize, chain: &Chain, run: Run) -> Result<(), FollowError> {
        let mut announced = self.announced.lock().await;
        let is_old = |ledger: &AppliedLedger| ledger.header.sequence <= *announced;
        let mut rest = &run.ledgers[run.ledgers.partition_point(is_old)..];
        if rest.is_empty() {
            return self
                .is_leader(place)
                .then_some(())
                .ok_or(FollowError::Overtaken);
        }
        while !rest.is_empty() {
            let mut outputs = 0;
            let is_full = |ledger: &AppliedLedger| {
                for applied in &ledger.payments {
                    outputs += applied.payment.view().outputs().len().max(1);
                }
                outputs >= POSTING_OUTPUTS
            };
            let length = rest
                .iter()
                .position(is_full)
                .map_or(rest.len(), |last| last + 1);
            let part;
            (part, rest) = rest.split_at(length);
            if let Some(recall) = &self.recall {
                recall(part).await?;
            }
            let began = Instant::now();
            self.books
                .post(part, run.new_trust.as_ref().filter(|_| rest.is_empty()))
                .await?;
            self.metrics
                .posting_seconds
                .observe(began.elapsed().as_secs_f64());
            let last = &part[length - 1].header;
            self.announce(part, last);
            *announced = last.sequence;
        }
        self.leader.store(place, Ordering::Relaxed);
        self.feed.roster.send_replace(chain.roster());
        Ok(())
    }

    fn announce(&self, ledgers: &[AppliedLedger], last: &Header) {
        let applied = ledgers.iter().flat_map(|ledger| {
            ledger
                .payments
                .iter()
                .map(|applied| (applied.id, ledger.header.sequence))
        });
        let posting = Posting::Ledgers {
            applied: applied.collect(),
            close_time_ms: last.close_time_ms,
        };
        let _ = self.feed.postings.send(posting.into());
    }
}
