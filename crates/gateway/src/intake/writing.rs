//! The writer's loop. It decides requests in turns, and answers them as soon as their appends are posted.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use trellis_books::rows::{Head, Link};
use trellis_books::{Asked, Books as Rows, Decision, Flight, Request, Writer};
use trellis_ledger::Hash;
use trellis_ledger::accounts::{Act, Transfer};

use super::job::{Job, Outcome, end_stage};
use super::queue::Queue;
use crate::books::{Books, Phones};
use crate::clock::now_ms;
use crate::database::{DatabaseError, Needed, Result};
use crate::error::ApiError;
use crate::metrics::{Metrics, Stage};
use crate::submitter::appends::News;

/// About as many payments as fill an append.
const GROUP: usize = 320;
/// Turns begin this far apart for each append in flight. So a lone request waits for nothing, and where a ledger takes a
/// second, 45 appends share it and each request waits up to 22 ms.
const GAP_PER_FLIGHT: Duration = Duration::from_micros(500);
/// Under load most appends are full, and waiting longer would not make them fewer.
const LONGEST_GAP: Duration = Duration::from_millis(25);
/// A turn leaves the rest to the next after this long, since a twin waits for it, and the database ends one that takes 5 s.
const TURN_TIME: Duration = Duration::from_millis(250);
/// How long a turn waits for a ledger that is being posted.
const POSTING_TIME: Duration = Duration::from_millis(20);
/// The phone numbers of this many requests are fetched together.
const FETCHED_AT_ONCE: usize = 8 * GROUP;
/// Nothing but blocks is decided while the database lacks this many answers, which take it about a second (backpressure).
const MOST_UNSAVED_ANSWERS: usize = 16_384;
/// While anything waits, there is a turn at least this often.
const RECHECK: Duration = Duration::from_millis(250);
/// After losing to another copy this many times in a row, a gateway counts as starved.
const MOST_LOSSES: u32 = 5;

pub struct Writing {
    books: Arc<Books>,
    dispatcher: mpsc::UnboundedSender<News>,
    metrics: Arc<Metrics>,
    writer: Writer,
    queue: Queue,
    /// Where the books were when the parked requests were last woken.
    parked_at: Option<Link>,
    /// No request may be decided from before this ledger.
    least_ledger: u64,
    /// Gets the transfers that each append initiates or authorizes.
    new_transfers: mpsc::UnboundedSender<Vec<Hash>>,
    /// The jobs of each append in flight. A twin's has none here.
    sent: HashMap<Hash, Vec<Job>>,
    /// To be answered at the end of this turn. An error counts only if the books have no answer.
    ended: Vec<(Job, std::result::Result<Decision, ApiError>)>,
    /// Until then it cannot know of the blocks that an earlier process has left.
    has_had_a_turn: bool,
    losses: u32,
    starved_at: Arc<Mutex<Option<Instant>>>,
}

impl Writing {
    pub fn new(
        books: Arc<Books>,
        dispatcher: mpsc::UnboundedSender<News>,
        metrics: Arc<Metrics>,
        starved_at: Arc<Mutex<Option<Instant>>>,
        new_transfers: mpsc::UnboundedSender<Vec<Hash>>,
    ) -> Writing {
        Writing {
            writer: Writer::new(books.network(), Vec::new(), books.lifetime_ms()),
            books,
            dispatcher,
            metrics,
            queue: Queue::default(),
            least_ledger: 0,
            new_transfers,
            parked_at: None,
            sent: HashMap::new(),
            ended: Vec::new(),
            has_had_a_turn: false,
            losses: 0,
            starved_at,
        }
    }

    pub(super) async fn run(mut self, mut arrivals: mpsc::UnboundedReceiver<Job>) -> Infallible {
        let (mut postings, mut uncredited) = (self.books.in_memory(), self.books.uncredited());
        loop {
            let is_busy = self.is_busy();
            tokio::select! {
                () = async {}, if self.queue.has_backlog && !self.queue.due.is_empty() => {}
                Some(job) = arrivals.recv() => self.queue.new.push(job),
                _ = postings.changed(), if is_busy => {}
                _ = uncredited.changed(), if is_busy => {}
                () = sleep(RECHECK) => if !self.is_busy() { continue },
            }
            postings.mark_unchanged();
            let latest = uncredited.borrow_and_update().clone();
            if !Arc::ptr_eq(&latest, &self.writer.uncredited) {
                (self.writer.uncredited, self.parked_at) = (latest, None);
            }
            self.queue
                .new
                .extend(std::iter::from_fn(|| arrivals.try_recv().ok()));
            self.queue.drop_unwanted();
            let began = Instant::now();
            match self.turn().await {
                Ok(()) => self
                    .metrics
                    .order_batch_seconds
                    .observe(began.elapsed().as_secs_f64()),
                Err(DatabaseError::Behind) => {
                    if let Err(error) = self.await_a_ledger().await {
                        self.turn_away(error).await;
                    }
                }
                Err(error) => self.turn_away(error.into()).await,
            }
            let next_turn = began + LONGEST_GAP.min(GAP_PER_FLIGHT * self.sent.len() as u32);
            self.rest_until(next_turn).await;
        }
    }

    /// Answers wait for no turn.
    async fn rest_until(&mut self, next_turn: Instant) {
        let (books, mut heads) = (self.books.clone(), self.books.in_memory());
        let mut rested = std::pin::pin!(async {
            sleep_until(next_turn).await;
            let has_room = books
                .working
                .until(|lag| lag.answers < MOST_UNSAVED_ANSWERS);
            let _ = timeout(RECHECK, has_room).await;
        });
        heads.mark_changed();
        loop {
            tokio::select! {
                biased;
                () = &mut rested => return,
                // After a failure they are still there for the next turn.
                _ = heads.changed() => drop(self.answer().await),
            }
        }
    }

    fn is_busy(&self) -> bool {
        let has_jobs = !(self.queue.is_empty() && self.ended.is_empty() && self.sent.is_empty());
        has_jobs
            || !self.has_had_a_turn
            || self.writer.owes_blocks()
            || self.books.database.freshness().needed() == Needed::Unknown
    }

    /// After a start nothing is answered until a ledger has closed, which on a resting network would take seconds.
    async fn await_a_ledger(&mut self) -> std::result::Result<(), ApiError> {
        let has_posted = timeout(RECHECK, self.books.postings().changed())
            .await
            .is_ok();
        if has_posted || self.books.database.freshness().needed() != Needed::Unknown {
            return Ok(());
        }
        let mut turn = self.books.take_turn().await?;
        let head = self.books.working.newest().await?.0;
        self.books.check_recent(&head)?;
        turn.brief(&mut self.writer, &head).await?;
        self.land(&head, turn.seen);
        self.brief_writer();
        if let Some(flight) = self.writer.wake_network(&head) {
            self.launch(flight, Vec::new());
        }
        Ok(turn.end(&self.writer, &head, 0).await?)
    }

    async fn turn(&mut self) -> Result<()> {
        let mut turn = self.books.take_turn().await?;
        let head = self.admit().await?;
        turn.brief(&mut self.writer, &head).await?;
        self.land(&head, turn.seen);
        self.answer().await?;
        if let Err(unready) = self.books.check_recent(&head) {
            let rest = self.queue.take_due_but_blocks();
            self.ended
                .extend(rest.into_iter().map(|job| (job, Err(unready.clone()))));
        }
        self.brief_writer();
        let is_full = self.books.working.lag().answers >= MOST_UNSAVED_ANSWERS;
        let postponed = if is_full {
            self.queue.take_due_but_blocks()
        } else {
            VecDeque::new()
        };
        let decided = self.decide().await;
        self.queue.due.extend(postponed);
        decided?;
        self.queue.has_backlog = !self.queue.due.is_empty();
        let saved = self.books.postings().borrow().last.sequence;
        turn.end(&self.writer, &head, saved).await?;
        self.has_had_a_turn = true;
        self.answer().await
    }

    /// Makes those due whose askers cannot know of a later ledger than the head that this returns.
    async fn admit(&mut self) -> Result<Arc<Head>> {
        let promised = self.books.working.promised().await?;
        if self.queue.stamp_new(promised) {
            let mut heads = self.books.in_memory();
            let _ = timeout(
                POSTING_TIME,
                heads.wait_for(|it| it.last.sequence >= promised),
            )
            .await;
        }
        // A promise is taken back only when the books are rebuilt on another chain.
        let head = self.books.working.head();
        let has = |ledger: u64| ledger.min(promised) <= head.last.sequence;
        if !has(self.least_ledger) {
            return Err(DatabaseError::Behind);
        }
        self.least_ledger = head.last.sequence;
        self.queue.admit(has);
        Ok(head)
    }

    async fn decide(&mut self) -> Result<()> {
        let began = Instant::now();
        loop {
            let mut phones = Phones::default();
            let requests = Vec::from_iter(
                self.queue
                    .due
                    .iter()
                    .take(FETCHED_AT_ONCE)
                    .map(|job| &job.0.request),
            );
            let later = self.queue.due.len() - requests.len();
            let mut unforeseen = Some(requests);
            let foresee = |rows: &mut Rows| {
                for request in unforeseen.take().unwrap_or_default() {
                    request.foresee_phones(&mut rows.tables);
                }
                Ok(())
            };
            self.books.working.read(0, &mut phones, foresee).await?;
            loop {
                self.decide_group(&mut phones).await?;
                // The task that sends its append waits for this thread.
                tokio::task::yield_now().await;
                if self.queue.due.len() <= later {
                    break;
                }
            }
            if self.queue.due.is_empty() || began.elapsed() >= TURN_TIME {
                return Ok(());
            }
            self.answer().await?;
        }
    }

    /// While nothing can be decided, only blocks and what is in flight go on waiting.
    async fn turn_away(&mut self, error: ApiError) {
        for (_, asker) in self.queue.take_all_but_blocks() {
            let _ = asker.reply.send(Err(error.clone()));
        }
        sleep(RECHECK).await;
    }

    fn brief_writer(&mut self) {
        if self.writer.keys.len() != self.books.seeds().all().len() {
            self.writer.keys = self.books.seeds().account_keys();
        }
        let rulebook = self.books.rulebook();
        self.writer.least_amounts = rulebook.junk.min_amounts.clone();
        let freezable = (0..).zip(&rulebook.assets).filter(|(_, it)| it.freezable);
        self.writer.freezable = freezable.map(|(id, _)| id).collect();
        // Anew for each turn, since a snapshot of this process's memory may be started twice.
        (self.writer.clock_ms, self.writer.entropy) = (now_ms(), Hash(rand::random()));
    }

    /// Ends the jobs whose appends `head` has posted, and makes those due that may now be decided otherwise.
    fn land(&mut self, head: &Head, seen: u64) {
        let has_lost = self.writer.release_ended(head, seen);
        let (mut over, mut again) = (std::mem::take(&mut self.sent), Vec::new());
        for Flight { id, payment, .. } in self.writer.flights() {
            let jobs = over.remove(id).unwrap_or_else(|| {
                let _ = self.dispatcher.send(News::Adopted(*id, payment.clone()));
                Vec::new()
            });
            self.sent.insert(*id, jobs);
        }
        let has_moved = self.parked_at.replace(head.last) != Some(head.last) || !over.is_empty();
        for (id, mut jobs) in over {
            let was_accepted = head.account.as_ref().is_some_and(|it| it.has_accepted(&id));
            let _ = self.dispatcher.send(News::Ended { id, was_accepted });
            if was_accepted {
                end_stage(&mut jobs, Stage::Ledger, &self.metrics);
                (self.losses, self.least_ledger) = (0, self.least_ledger.max(head.last.sequence));
                self.ended
                    .extend(jobs.into_iter().map(|job| (job, Ok(Decision::Done))));
            } else {
                self.metrics.appends_given_up.inc();
                again.extend(jobs);
            }
        }
        if has_moved {
            self.queue.wake(again, &self.writer);
        }
        self.losses += u32::from(has_lost);
        if has_lost && self.losses >= MOST_LOSSES {
            tracing::warn!(
                "a copy of this gateway on another database keeps its appends out of the ledger"
            );
            *self.starved_at.lock() = Some(Instant::now());
        }
    }

    async fn decide_group(&mut self, phones: &mut Phones) -> Result<()> {
        let group = self.queue.take_group(GROUP).into_iter();
        let (requests, askers): (Vec<_>, Vec<_>) = group.unzip();
        let at_least = self.least_ledger;
        let decide = |rows: &mut Rows| {
            self.least_ledger = rows.head.last.sequence;
            self.writer.decide(rows, &requests)
        };
        let written = self.books.working.read(at_least, phones, decide).await;
        let jobs = requests.into_iter().zip(askers);
        let written = match written {
            Ok(written) => written,
            Err(error) => {
                self.queue.due.extend(jobs);
                return Err(error);
            }
        };
        let (mut recorded, mut left_over) = (Vec::new(), Vec::new());
        for (place, (job, decision)) in jobs.zip(written.decisions).enumerate() {
            match decision {
                Decision::Recorded => recorded.push(job),
                Decision::Wait if place < written.fitted => self.queue.parked.push(job),
                Decision::Behind => self.queue.behind.push(job),
                Decision::Wait => left_over.push(job),
                decision => self.ended.push((job, Ok(decision))),
            }
        }
        (left_over.into_iter().rev()).for_each(|job| self.queue.due.push_front(job));
        if let Some(flight) = written.flight {
            self.launch(flight, recorded);
        }
        Ok(())
    }

    fn launch(&mut self, flight: Flight, mut jobs: Vec<Job>) {
        end_stage(&mut jobs, Stage::Decide, &self.metrics);
        self.metrics.payments_signed.inc_by(
            jobs.iter()
                .filter(|(it, _)| matches!(it.request, Request::Order(_)))
                .count() as u64,
        );
        let _ = (self.dispatcher).send(News::Signed(flight.id, flight.payment.clone()));
        let _ = self.new_transfers.send(flight.transfers().collect());
        let mut transfers = self.transfers_in(&flight);
        for (Asked { request, .. }, asker) in &jobs {
            let transfer = match request {
                Request::Authorize { transfer, .. } => Some(transfer.clone()),
                _ => request
                    .payment()
                    .and_then(|id| transfers.remove(&flight.step_of(id)?)),
            };
            if let Some((listener, transfer)) = asker.transfers.as_ref().zip(transfer) {
                asker.has_left.store(true, Ordering::SeqCst);
                let _ = listener.send(transfer);
            }
        }
        self.sent.insert(flight.id, jobs);
    }

    /// By the steps that initiate them.
    fn transfers_in(&self, flight: &Flight) -> HashMap<u16, Transfer> {
        let Some(Act::Append(append)) = flight.payment.view().action().map(|it| it.act) else {
            unreachable!("a flight is an append")
        };
        let transfers = append.transfers(self.books.address(), flight.id);
        transfers.map(|it| (it.place, it)).collect()
    }

    /// Those that have ended, and those whose appends have been posted since the last turn.
    async fn answer(&mut self) -> Result<()> {
        let head = self.books.working.head();
        for (id, jobs) in &mut self.sent {
            if head.account.as_ref().is_some_and(|it| it.has_accepted(id)) {
                end_stage(jobs, Stage::Ledger, &self.metrics);
                self.ended
                    .extend(jobs.drain(..).map(|job| (job, Ok(Decision::Done))));
                self.least_ledger = self.least_ledger.max(head.last.sequence);
            }
        }
        if self.ended.is_empty() {
            return Ok(());
        }
        let ids = Vec::from_iter(self.ended.iter().map(|((it, _), _)| it.request.payment()));
        let find = |rows: &mut Rows| {
            Ok(Vec::from_iter(
                ids.iter()
                    .map(|id| rows.tables.answers.get(id.as_ref()?).cloned()),
            ))
        };
        let answers = self
            .books
            .working
            .read(self.least_ledger, &mut Phones::default(), find)
            .await?;
        for (((_, asker), decision), answer) in self.ended.drain(..).zip(answers) {
            let decision =
                decision.or_else(|error| answer.as_ref().map(|_| Decision::Done).ok_or(error));
            let _ = asker
                .reply
                .send(decision.map(|decision| Outcome { decision, answer }));
        }
        Ok(())
    }
}
