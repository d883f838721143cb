//! Where every request that decides anything goes. Those that arrive together share an append.

mod asker;
mod late_trades;
mod writing;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};
use trellis_books::{Asked, Decision, Grounds, Request};
use trellis_client::Client;
use trellis_engine::Unanswered;
pub use trellis_engine::{Outcome, SentTransfer};

use self::asker::{Asker, Listener, Times};
use self::late_trades::{Bargain, LateTrades};
use self::writing::Writing;
use crate::books::Books;
pub use crate::books::grounds;
use crate::error::{ApiError, ErrorCode};
use crate::metrics::Metrics;
use crate::submitter::appends;

/// How long a copy whose appends keep losing asks balancers to stay away.
const STARVED_TIME: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Intake {
    books: Arc<Books>,
    metrics: Arc<Metrics>,
    late_trades: Arc<LateTrades>,
    starved_at: Arc<Mutex<Option<Instant>>>,
}

impl Intake {
    /// Adds the loops that do the work to `tasks`.
    pub fn new(
        books: Arc<Books>,
        nodes: Vec<Client>,
        metrics: Arc<Metrics>,
        tasks: &mut JoinSet<Infallible>,
    ) -> Intake {
        let ((dispatcher, news), starved_at) = (mpsc::unbounded_channel(), Arc::default());
        tasks.spawn(appends::dispatch(nodes, metrics.clone(), news));
        tasks.spawn(heed_uncredited(books.clone()));
        let writing = Writing::new(&books, dispatcher, metrics.clone(), Arc::clone(&starved_at));
        books.working.begin_writing(writing);
        Intake {
            books,
            metrics,
            late_trades: Arc::default(),
            starved_at,
        }
    }

    /// Decides `request` again and again, until the posted books have its outcome. At the `deadline`, or when this is dropped,
    /// the request is withdrawn, but an append that has it may still be accepted, and a block stays owed.
    pub async fn ask(
        &self,
        request: Request,
        grounds: &Grounds,
        deadline: Instant,
    ) -> Result<Outcome, ApiError> {
        self.enqueue(request, grounds, deadline, None).await
    }

    /// The same, and `transfers` gets the transfer that it initiates or authorizes as soon as its append has left. If
    /// that append is given up, the request is decided again, and another follows.
    pub async fn ask_telling(
        &self,
        request: Request,
        grounds: &Grounds,
        deadline: Instant,
        transfers: mpsc::UnboundedSender<SentTransfer>,
    ) -> Result<Outcome, ApiError> {
        self.enqueue(request, grounds, deadline, Some(transfers))
            .await
    }

    /// Returns once the books have every ledger that had closed when the request with those `grounds` came. A final "no" that
    /// the writer does not record must be judged after this. The decision is `Done` if the grounds still hold.
    pub async fn await_the_present(
        &self,
        grounds: &Grounds,
        deadline: Instant,
    ) -> Result<Decision, ApiError> {
        Ok(self
            .ask(Request::CatchUp, grounds, deadline)
            .await?
            .decision)
    }

    /// Fails while a busier copy of the gateway, on another database, keeps this one's appends out of the ledger.
    pub fn check_heard(&self) -> Result<(), ApiError> {
        match *self.starved_at.lock() {
            Some(time) if time.elapsed() < STARVED_TIME => Err(ErrorCode::TryLater.because(
                "a copy of this gateway writes to the account from another database; stop one, or give both the same database",
            )),
            _ => Ok(()),
        }
    }

    fn explain(&self, why: Unanswered) -> ApiError {
        let working = &self.books.working;
        match self.books.check_recent(&working.head()) {
            Err(unready) if why == Unanswered::Unready => unready,
            _ => working.explain(why),
        }
    }

    async fn enqueue(
        &self,
        request: Request,
        grounds: &Grounds,
        deadline: Instant,
        transfers: Option<mpsc::UnboundedSender<SentTransfer>>,
    ) -> Result<Outcome, ApiError> {
        let mut asked = Asked {
            request,
            grounds: grounds.clone(),
        };
        let ((reply, outcome), has_left) = (oneshot::channel(), Arc::<AtomicBool>::default());
        let is_change = matches!(asked.request, Request::Change { .. });
        let bargain = Bargain::of(&asked.request);
        let came =
            (bargain.as_ref().and_then(|it| self.late_trades.take(it))).unwrap_or(grounds.came);
        asked.grounds.came = came;
        let asker = Asker {
            reply,
            listener: transfers.map(|transfers| Listener {
                transfers,
                has_left: has_left.clone(),
            }),
            metrics: self.metrics.clone(),
            is_order: matches!(asked.request, Request::Order(_)),
            times: Times::new(),
        };
        self.books.working.ask(asked, asker);
        let outcome = async {
            let outcome = outcome.await?.map_err(|why| self.explain(why));
            // An erasure has not happened until it is saved, and a command ends with its change.
            if is_change && outcome.is_ok() {
                let (ledger, mut saves) = (
                    self.books.working.head().last.sequence,
                    self.books.postings(),
                );
                let _ = saves.wait_for(|head| head.last.sequence >= ledger).await;
            }
            Ok::<_, oneshot::error::RecvError>(outcome)
        };
        match timeout_at(deadline, outcome).await {
            Ok(Ok(outcome)) => outcome,
            _ => {
                if let Some(bargain) = bargain.filter(|_| !has_left.load(Ordering::SeqCst)) {
                    self.late_trades.keep(bargain, came);
                }
                Err(undecided())
            }
        }
    }
}

/// Requests that wait for money which is not credited yet are decided again whenever more is known of that.
async fn heed_uncredited(books: Arc<Books>) -> Infallible {
    let mut uncredited = books.uncredited();
    loop {
        uncredited
            .changed()
            .await
            .expect("the books have its sender");
        books.working.rouse();
    }
}

/// The answer to a request that no ledger has decided in time.
pub fn undecided() -> ApiError {
    try_later("no ledger has decided it yet")
}

fn try_later(why: &str) -> ApiError {
    ErrorCode::TryLater.because(format!("{why}; send the same request again"))
}
