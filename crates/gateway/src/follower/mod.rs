//! Follows the ledger once for all customers, and posts it to the books.
//!
//! It reads from one node at a time and believes nothing on that node's word: see [`chain`]. The cursor is in the books,
//! so after any failure it starts again from there, at the next node. Every gateway on a database follows, and
//! whichever is first posts.

mod chain;
mod error;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::sync::{broadcast, mpsc, watch};
use tokio::time::{Instant, sleep, timeout};
use trellis_client::Client;
use trellis_ledger::trust::{Restarts, Roster};
use trellis_ledger::{Hash, Header};

use self::chain::{Chain, Run};
use self::error::FollowError;
use crate::books::{AppliedLedger, Books};
use crate::metrics::Metrics;

/// A node that shows no new ledger, or no seals, for this long may be cut off, so the others are asked.
const QUIET_TIME: Duration = Duration::from_secs(4);
/// Seals reach a node a little after it has closed a ledger.
const SEALS_POLL: Duration = Duration::from_millis(10);
const PROBE_TIME: Duration = Duration::from_millis(500);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
const DOWNLOADS_AT_ONCE: usize = 8;
const READ_AHEAD_LEDGERS: usize = 32;
/// A transaction takes no more ledgers once it has this many payments, so that it stays short while catching up.
const POSTING_PAYMENTS: usize = 2_000;
const FEED_LENGTH: usize = 256;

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

pub struct Follower {
    books: Arc<Books>,
    firm: String,
    restarts: Restarts,
    feed: Feed,
    metrics: Arc<Metrics>,
    /// The last ledger that the feed has told of.
    announced: u64,
    /// The hash of a rulebook whose assets the books are known to have.
    rulebook: Hash,
}

impl Follower {
    pub fn new(
        books: Arc<Books>,
        firm: &str,
        restarts: Restarts,
        feed: Feed,
        metrics: Arc<Metrics>,
    ) -> Follower {
        Follower {
            rulebook: Hash::default(),
            books,
            firm: firm.into(),
            restarts,
            feed,
            metrics,
            announced: 0,
        }
    }

    pub async fn run(mut self, nodes: Vec<Client>) -> Infallible {
        let mut place = 0;
        loop {
            let Err(error) = self.follow(&nodes[place]).await;
            let mut others = (place + 1..nodes.len()).chain(0..place);
            place = if let FollowError::Quiet = error {
                first_ahead(&nodes, others.collect(), self.announced)
                    .await
                    .unwrap_or(place)
            } else {
                tracing::warn!(node = nodes[place].url(), %error, "stopped following a node");
                self.metrics.follower_failures.inc();
                sleep(PAUSE_AFTER_FAILURE).await;
                others.next().unwrap_or(place)
            };
        }
    }

    async fn follow(&mut self, node: &Client) -> Result<Infallible, FollowError> {
        let (progress, trust) = self.books.bookmark().await?;
        self.rulebook = progress.rulebook;
        let mut chain = Chain::new(
            self.books.network(),
            &self.firm,
            progress,
            trust,
            self.restarts.clone(),
        );
        self.feed.roster.send_replace(chain.roster());
        if std::mem::replace(&mut self.announced, progress.ledger) != progress.ledger {
            let _ = self.feed.postings.send(Posting::Unseen.into());
        }
        let (sender, mut downloaded) = mpsc::channel(READ_AHEAD_LEDGERS);
        let network = self.books.network();
        let download = async {
            let Err(error) = download(node, network, progress.ledger + 1, &sender).await;
            // In the queue, so that what came before it is posted first.
            let _ = sender.send(Err(error)).await;
            std::future::pending().await
        };
        tokio::select! {
            never = download => never,
            failed = self.prove_and_post(node, &mut chain, &mut downloaded) => failed,
        }
    }

    async fn prove_and_post(
        &mut self,
        node: &Client,
        chain: &mut Chain,
        downloaded: &mut mpsc::Receiver<Result<AppliedLedger, FollowError>>,
    ) -> Result<Infallible, FollowError> {
        let mut deadline = Instant::now() + QUIET_TIME;
        loop {
            if chain.is_empty() {
                chain.push(downloaded.recv().await.ok_or(FollowError::Quiet)??)?;
                deadline = Instant::now() + QUIET_TIME;
            }
            while chain.has_room()
                && let Ok(ledger) = downloaded.try_recv()
            {
                chain.push(ledger?)?;
            }
            match chain.prove(node).await? {
                Some(run) => {
                    self.learn_assets(node, chain, &run).await?;
                    self.post(run).await?;
                    self.feed.roster.send_replace(chain.roster());
                    deadline = Instant::now() + QUIET_TIME;
                }
                None if Instant::now() >= deadline => {
                    return Err(FollowError::Unsealed(self.announced));
                }
                None => sleep(SEALS_POLL).await,
            }
        }
    }

    /// Makes sure that the books can name every asset that `run` may have paid in.
    async fn learn_assets(
        &mut self,
        node: &Client,
        chain: &Chain,
        run: &Run,
    ) -> Result<(), FollowError> {
        let last = run.ledgers.last().map(|ledger| &ledger.header);
        if let Some(last) = last.filter(|last| last.rulebook != self.rulebook) {
            self.books
                .add_assets(&chain.rulebook_since(node, last).await?)
                .await?;
            self.rulebook = last.rulebook;
        }
        Ok(())
    }

    async fn post(&mut self, run: Run) -> Result<(), FollowError> {
        let mut rest = &run.ledgers[..];
        while !rest.is_empty() {
            let mut payments = 0;
            let is_full = |ledger: &AppliedLedger| {
                payments += ledger.payments.len();
                payments >= POSTING_PAYMENTS
            };
            let length = rest
                .iter()
                .position(is_full)
                .map_or(rest.len(), |last| last + 1);
            let part;
            (part, rest) = rest.split_at(length);
            let began = Instant::now();
            self.books
                .post(part, run.new_trust.as_ref().filter(|_| rest.is_empty()))
                .await?;
            self.metrics
                .posting_seconds
                .observe(began.elapsed().as_secs_f64());
            self.announce(part, &part[length - 1].header);
        }
        Ok(())
    }

    fn announce(&mut self, ledgers: &[AppliedLedger], last: &Header) {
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
        self.announced = last.sequence;
    }
}

/// The first of the nodes at `places` that says it is past `ledger`. If none is, the network has nothing to do.
async fn first_ahead(nodes: &[Client], places: Vec<usize>, ledger: u64) -> Option<usize> {
    let probe = |place: usize| async move {
        let latest = timeout(PROBE_TIME, nodes[place].latest_ledger())
            .await
            .ok()?
            .ok()?;
        (latest.header.sequence > ledger).then_some(place)
    };
    join_all(places.into_iter().map(probe))
        .await
        .into_iter()
        .flatten()
        .next()
}

/// Sends on the node's ledgers from `first`, in order. Their headers are not proved yet.
async fn download(
    node: &Client,
    network: Hash,
    first: u64,
    sender: &mpsc::Sender<Result<AppliedLedger, FollowError>>,
) -> Result<Infallible, FollowError> {
    let headers = timeout(QUIET_TIME, node.stream_ledgers(Some(first)))
        .await
        .map_err(|_| FollowError::Quiet)??;
    let headers = stream::unfold(headers, |mut headers| async {
        let next = timeout(QUIET_TIME, headers.next())
            .await
            .map_err(|_| FollowError::Quiet);
        Some((next.and_then(|info| Ok(info?.header)), headers))
    });
    let ledgers = headers.map(|header| async move { with_payments(node, network, header?).await });
    let mut ledgers = std::pin::pin!(ledgers.buffered(DOWNLOADS_AT_ONCE));
    while let Some(ledger) = ledgers.next().await {
        let _ = sender.send(Ok(ledger?)).await;
    }
    Err(FollowError::Quiet)
}

async fn with_payments(
    node: &Client,
    network: Hash,
    header: Header,
) -> Result<AppliedLedger, FollowError> {
    if header.confirmed_count == 0 {
        return Ok(AppliedLedger {
            header,
            payments: Vec::new(),
        });
    }
    // The client checks the body against the header that comes with it.
    let ledger = node.ledger(header.sequence).await?;
    if ledger.header != header {
        return Err(FollowError::Forged(header.sequence));
    }
    Ok(AppliedLedger::of(ledger, &network))
}
