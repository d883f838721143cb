//! Whether the books have all that a node had when a read came.
//!
//! Twins learn of each other's answers through their database. A copy on another database, a wallet and a restart of the network
//! leave no sign there. So a read waits until a node **vouches** for the books: it names its newest ledger, and the books have
//! that one or get it. That takes no new ledger, so it works in a stall. A node that is behind the books vouches for nothing, and
//! one that claims too much only fails to vouch, so neither holds up the others.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, select_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use trellis_books::rows::Link;
use trellis_client::Client;
use trellis_client::api::SealedHeader;
use trellis_ledger::Header;

use crate::books::Books;
use crate::error::{ErrorCode, Reply};
use crate::firm_name::sponsor_of;

/// Reads that come within this time share one question to a node.
const GAP: Duration = Duration::from_millis(5);
/// Each round that is still open adds this, so that about a dozen are open while none succeeds.
const GAP_PER_ROUND: Duration = Duration::from_millis(20);
/// How long the node that vouched last has, before the others are asked too.
const HEAD_START: Duration = Duration::from_millis(200);
const PAUSE: Duration = Duration::from_millis(100);
/// Seals reach a node a little after it has closed a ledger.
const SEALING_TIME: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(3);

type Round = Shared<BoxFuture<'static, bool>>;

pub struct Vouching {
    books: Arc<Books>,
    nodes: Vec<Client>,
    /// The place of the node that vouched last.
    favourite: AtomicUsize,
    has_failed: AtomicBool,
    /// How many rounds have begun and not ended.
    open: AtomicU32,
    /// The newest, and when it begins.
    round: Mutex<Option<(Instant, Round)>>,
}

impl Vouching {
    pub fn new(books: Arc<Books>, nodes: Vec<Client>) -> Arc<Vouching> {
        Arc::new(Vouching {
            books,
            nodes,
            favourite: AtomicUsize::new(0),
            has_failed: AtomicBool::new(false),
            open: AtomicU32::new(0),
            round: Mutex::default(),
        })
    }

    /// Returns once a node that was asked after this call has vouched for the books.
    pub async fn check(self: &Arc<Self>) -> Reply<()> {
        let why = "the gateway cannot tell that its books are up to date, since none of its `nodes` confirms that; ask again";
        let is_vouched = self.next_round().await;
        is_vouched
            .then_some(())
            .ok_or_else(|| ErrorCode::TryLater.because(why))
    }

    /// Whether the last check that has ended failed.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    fn next_round(self: &Arc<Self>) -> Round {
        let (mut newest, now) = (self.round.lock(), Instant::now());
        let begins = match &*newest {
            Some((begins, round)) if *begins > now => return round.clone(),
            Some((began, _)) => {
                now.max(*began + GAP + GAP_PER_ROUND * self.open.load(Ordering::Relaxed))
            }
            None => now,
        };
        let it = self.clone();
        let task = tokio::spawn(async move {
            sleep_until(begins).await;
            it.open.fetch_add(1, Ordering::Relaxed);
            let is_vouched = timeout(PATIENCE, it.until_any_vouches()).await.is_ok();
            it.open.fetch_sub(1, Ordering::Relaxed);
            it.has_failed.store(!is_vouched, Ordering::Relaxed);
            is_vouched
        });
        let round = task.map(|it| it.unwrap_or(false)).boxed().shared();
        newest.insert((begins, round)).1.clone()
    }

    async fn until_any_vouches(&self) {
        let favourite = self.favourite.load(Ordering::Relaxed);
        let asked = self.nodes.iter().enumerate().map(|(place, node)| {
            Box::pin(async move {
                if place != favourite {
                    sleep(HEAD_START).await;
                }
                self.until_vouched_by(node).await
            })
        });
        let ((), place, _) = select_all(Vec::from_iter(asked)).await;
        self.favourite.store(place, Ordering::Relaxed);
    }

    /// Ledgers are compared by their times, since books on a chain that was given up may have more than the network.
    async fn until_vouched_by(&self, node: &Client) {
        let mut heads = self.books.in_memory();
        let own_ms = heads.borrow().close_time_ms;
        let newest = loop {
            match node.latest_ledger().await {
                Ok(it) if it.header.close_time_ms >= own_ms => break it.header,
                _ => sleep(PAUSE).await,
            }
        };
        let mut sealed_by = Instant::now() + SEALING_TIME;
        while heads.borrow_and_update().close_time_ms < newest.close_time_ms {
            if timeout(PAUSE, heads.changed()).await.is_ok() {
                continue;
            } else if Instant::now() > sealed_by {
                if self.lacks_only_unsealed(node, &newest).await {
                    return;
                }
                sealed_by = Instant::now() + SEALING_TIME;
            }
            // That takes in what a twin has saved.
            let _ = self.books.look(|_| ()).await;
        }
    }

    /// A stall can begin before the last ledgers are sealed. No gateway posts those until it ends.
    async fn lacks_only_unsealed(&self, node: &Client, newest: &Header) -> bool {
        let (books, roster) = (&self.books, self.books.roster());
        let (mut last, firm) = (books.working.head().last, sponsor_of(books.firm()));
        while last.sequence < newest.sequence {
            let asked = node.proof(last.sequence + 1, firm, Duration::ZERO);
            let Ok(SealedHeader {
                header,
                seals,
                early_seals,
                ..
            }) = asked.await
            else {
                return false;
            };
            if header.parent != last.hash
                || header.trust_map != roster.hash()
                || roster.proves_early(&books.network(), firm, &header, &seals, &early_seals)
            {
                return false;
            }
            last = Link::of(&header);
        }
        last == Link::of(newest)
    }
}
