//! Follows the ledger once for all customers, and posts it to the books.
//!
//! It believes nothing on a node's word: see [`chain`]. Nor does it wait on one. It reads from the node that last gave a
//! proven ledger first, and the others stand by. One that shows a ledger which the books still lack a moment later is
//! read too, until it has lost a race. So a node that is dead, slow or lying costs about that moment, and a false
//! claim to be ahead stops no other node's work. The loser of a race rests for longer the slower its download was, so that
//! races add little to links that are full.
//!
//! The cursor is in the books, so after any failure reading starts again from there. Every gateway on a database
//! follows and posts, and whichever is first saves.

mod chain;
mod contact;
mod download;
mod error;
mod ledgers;
mod other_chain;
mod search;
#[cfg(test)]
mod tests;
mod vouching;
mod waiting;
#[cfg(test)]
mod withheld_seals_stop_no_gateway;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::{Mutex, mpsc};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};
use trellis_books::Stop;
use trellis_books::rows::Head;
use trellis_client::Client;
use trellis_ledger::Ledger;
use trellis_ledger::trust::{self, Restarts};

use self::chain::Chain;
use self::download::{QUIET_TIME, Window, download};
use self::error::FollowError;
pub use self::ledgers::Ledgers;
use self::search::{Found, Search};
pub use self::vouching::Vouching;
use self::waiting::Waiting;
use crate::books::{Books, Trust};
use crate::clock::Pulse;
use crate::config::Config;
use crate::database::{DatabaseError, Needed};
use crate::metrics::{Metrics, Stage};

/// Between the rounds of a search. A node that lies, or is of an earlier version, does not hold its answers back.
const SEALS_POLL: Duration = Duration::from_millis(10);
/// How long after a node has shown a ledger the books should have it. It allows for the seals to cross an ocean.
const HEAD_START: Duration = Duration::from_millis(200);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// The loser of a race rests this many times as long as its download took...
const REST_FACTOR: u32 = 8;
/// ...unless the books get no ledger for this many times as long.
const PATIENCE_FACTOR: u32 = 2;
const READ_AHEAD_LEDGERS: usize = 32;

/// Consecutive ledgers that seals have proved.
struct Run {
    ledgers: Vec<Ledger>,
    /// The map that the last one leaves, if it changed it.
    new_trust: Option<Trust>,
    /// How long the slowest took to download.
    took: Duration,
}

pub struct Follower {
    books: Arc<Books>,
    sponsor: String,
    restarts: Restarts,
    metrics: Arc<Metrics>,
    /// The books' last ledger, as far as is known. Whoever posts holds the lock, and waits for no node meanwhile.
    announced: Mutex<u64>,
    /// The place of the node whose ledgers were posted last.
    leader: AtomicUsize,
}

impl Follower {
    /// From now on nobody is answered from books that are behind, so it must be run.
    pub fn new(books: Arc<Books>, config: &Config, metrics: Arc<Metrics>) -> Follower {
        books.database.freshness().beat();
        Follower {
            books,
            sponsor: config.sponsor().into(),
            restarts: config.restarts.clone(),
            metrics,
            announced: Mutex::new(0),
            leader: AtomicUsize::new(0),
        }
    }

    pub async fn run(self, nodes: Vec<Client>) -> Infallible {
        // Each node has a task of its own, so that the work which a liar causes holds up no other.
        let (follower, mut tasks) = (Arc::new(self), JoinSet::new());
        let vouching = Vouching::new(follower.books.clone(), nodes.clone());
        for (place, node) in nodes.into_iter().enumerate() {
            let (follower, vouching) = (follower.clone(), vouching.clone());
            tasks.spawn(async move {
                tokio::select! {
                    never = follower.read(place, &node) => never,
                    never = contact::keep(&follower.books, &node, &vouching) => never,
                    never = follower.watch_for_other_chain(&node) => never,
                }
            });
        }
        let books = follower.books.clone();
        tasks.spawn(async move { books.keep_admitted().await });
        tasks.spawn(async move { follower.keep_pulse().await });
        let Some(Err(failure)) = tasks.join_next().await else {
            unreachable!("tasks never return")
        };
        std::panic::resume_unwind(failure.into_panic())
    }

    async fn keep_pulse(&self) -> Infallible {
        loop {
            self.books.database.freshness().beat();
            sleep(Pulse::GAP / 10).await;
        }
    }

    async fn read(&self, place: usize, node: &Client) -> Infallible {
        loop {
            while !self.is_leader(place) && !self.is_ahead(node).await {}
            let Err(error) = self.follow(place, node).await;
            match error {
                FollowError::Quiet | FollowError::Elsewhere => {}
                FollowError::Overtaken { took } => self.rest(took).await,
                FollowError::Stopped => sleep(10 * PAUSE_AFTER_FAILURE).await,
                FollowError::Database(DatabaseError::NotWhole(_)) => {
                    sleep(PAUSE_AFTER_FAILURE).await
                }
                error => {
                    tracing::warn!(node = node.url(), %error, "stopped following a node");
                    self.metrics.follower_failures.inc();
                    sleep(PAUSE_AFTER_FAILURE).await;
                }
            }
        }
    }

    /// For a node that was no quicker than the leader, although that has kept the books waiting.
    async fn rest(&self, took: Duration) {
        let (mut heads, patience) = (
            self.books.in_memory(),
            HEAD_START.max(PATIENCE_FACTOR * took),
        );
        let stand_still =
            async { while let Ok(Ok(())) = timeout(patience, heads.changed()).await {} };
        let _ = timeout(REST_FACTOR * took, stand_still).await;
    }

    /// Only while nobody is answered anyway, as after the start that brings a restart's file. So no node can stop books that
    /// ledgers still come for.
    async fn watch_for_other_chain(&self, node: &Client) -> Infallible {
        let is_waiting = || self.books.database.freshness().needed() == Needed::Unknown;
        loop {
            sleep(10 * PAUSE_AFTER_FAILURE).await;
            if is_waiting()
                && let Ok((Head { last, .. }, trust)) = self.books.place().await
                && let asked =
                    other_chain::is_shown_by(node, self.first_reader(), &trust, last.sequence)
                && let Ok(Ok(true)) = timeout(QUIET_TIME, asked).await
                && is_waiting()
            {
                self.stop(last.sequence, Stop::OtherChain(last.sequence))
                    .await;
            }
        }
    }

    fn first_reader(&self) -> trust::Follower {
        trust::Follower {
            restarts: self.restarts.clone(),
            ..trust::Follower::from_genesis(self.books.genesis(), &self.sponsor)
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
        let (head, trust) = self.books.bookmark().await?;
        let last = head.last.sequence;
        *announced = last;
        drop(announced);
        let mut chain = self.chain_after(last, trust, node).await?;
        self.books.set_roster(chain.roster());
        let (sender, downloaded) = mpsc::channel(READ_AHEAD_LEDGERS);
        let window = match self.is_leader(place) {
            true => Window::wide(),
            false => Window::of_one(),
        };
        let download = async {
            let Err(error) = download(node, last + 1, &window, &sender).await;
            // In the queue, so that what came before it is posted first.
            let _ = sender.send(Err(error)).await;
            std::future::pending().await
        };
        let waiting = Waiting::new(last + 1, downloaded);
        tokio::select! {
            never = download => never,
            failed = self.prove_and_post(place, node, &mut chain, waiting, &window) => failed,
        }
    }

    /// While books load their base they go back, perhaps to before the `trust` that they have.
    async fn chain_after(
        &self,
        last: u64,
        mut trust: Trust,
        node: &Client,
    ) -> Result<Chain, FollowError> {
        let (firm, restarts) = (&self.sponsor, self.restarts.clone());
        if trust.ledger > last {
            let mut reader = self.first_reader();
            node.follow_trust_map(&mut reader, last).await?;
            trust = Trust {
                ledger: reader.sequence,
                map: reader.roster.map().clone(),
            };
        }
        Ok(Chain::new(
            self.books.network(),
            firm,
            last,
            trust,
            restarts,
        ))
    }

    async fn prove_and_post(
        &self,
        place: usize,
        node: &Client,
        chain: &mut Chain,
        mut waiting: Waiting,
        window: &Window,
    ) -> Result<Infallible, FollowError> {
        let mut rulebook = self.books.rulebook().hash();
        let (mut heads, mut posted) = (self.books.in_memory(), chain.proven());
        let mut search = Search::new(node, chain);
        loop {
            let first = tokio::select! {
                first = waiting.first() => first?,
                // The next ledger would show that too, but a resting network closes none for seconds.
                _ = heads.wait_for(|head| head.last.sequence < posted) => return Err(FollowError::Elsewhere),
            };
            if first > chain.proven() {
                self.prove(node, chain, &mut waiting, &mut search).await?;
            }
            let downloads = waiting.take_proven(chain)?;
            (downloads.iter())
                .for_each(|it| self.metrics.observe(Stage::Proof, it.began.elapsed()));
            let open = move || {
                let opened = downloads.iter().map_while(|it| it.open());
                (Vec::from_iter(opened), downloads)
            };
            let (ledgers, downloads) = spawn_blocking(open).await.expect("decoding never panics");
            let forged = downloads.get(ledgers.len()).map(|it| it.header.sequence);
            if let Some(last) = ledgers.last() {
                posted = last.header.sequence;
                let new_trust = chain.take(posted);
                // First, so that the books can name every asset that these ledgers may have paid in.
                if last.header.rulebook != rulebook {
                    let proven = chain.rulebook_since(node, &last.header).await?;
                    self.books
                        .learn_rulebook(&proven, last.header.sequence)
                        .await?;
                    rulebook = last.header.rulebook;
                }
                let took = downloads.iter().map(|it| it.took).max().unwrap_or_default();
                self.post(
                    place,
                    chain,
                    Run {
                        ledgers,
                        new_trust,
                        took,
                    },
                )
                .await?;
                window.widen();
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
        search: &mut Search,
    ) -> Result<(), FollowError> {
        let mut deadline = Instant::now() + QUIET_TIME;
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

    /// Posts what no other node has given already.
    async fn post(&self, place: usize, chain: &Chain, run: Run) -> Result<(), FollowError> {
        let mut announced = self.announced.lock().await;
        let is_old = |ledger: &Ledger| ledger.header.sequence <= *announced;
        let rest = &run.ledgers[run.ledgers.partition_point(is_old)..];
        let Some(last) = rest.last() else {
            return self
                .is_leader(place)
                .then_some(())
                .ok_or(FollowError::Overtaken { took: run.took });
        };
        let began = Instant::now();
        let posted = self.books.post(rest, run.new_trust.as_ref()).await?;
        self.metrics
            .posting_seconds
            .observe(began.elapsed().as_secs_f64());
        *announced = self.books.working.head().last.sequence;
        if let Err(stop) = posted {
            return Err(self.stop(*announced, stop).await);
        } else if *announced < last.header.sequence {
            return Err(FollowError::Elsewhere);
        }
        self.leader.store(place, Ordering::Relaxed);
        self.books.set_roster(chain.roster());
        Ok(())
    }

    /// The next ledger is tried again and again, so the books go on once the cause is mended.
    async fn stop(&self, last: u64, stop: Stop) -> FollowError {
        let (seeds, mut why) = (self.books.seeds(), stop.to_string());
        if let Stop::MissingSeed { key, .. } = stop {
            let newest = seeds.newest();
            why += &match seeds.read_until(&key).await {
                Ok(_) if seeds.newest() > newest => return FollowError::Elsewhere,
                Ok(_) => format!(": {}", seeds.next_file().display()),
                Err(error) => format!(": {error}"),
            };
        }
        self.books.note_stop(last, why);
        FollowError::Stopped
    }
}
