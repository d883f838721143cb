//! The writer's loop. Each turn reads the books once, answers the requests whose appends that read has, and decides the rest.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use trellis_books::rows::{Head, Link};
use trellis_books::{Books as Rows, Change, Decision, Flight, Request, Writer};
use trellis_ledger::Hash;
use trellis_ledger::accounts::{Act, Transfer};

use super::job::{Job, Outcome};
use crate::books::{Books, read_head, with_rows};
use crate::clock::now_ms;
use crate::database::{DatabaseError, Needed, Result, Session};
use crate::error::ApiError;
use crate::metrics::Metrics;
use crate::submitter::Submitter;

/// About as many payments as fill an append.
const GROUP: usize = 320;
/// Turns begin this far apart for each append in flight. So a lone request waits for nothing, and where a ledger takes a
/// second, 45 appends share it and each request waits up to 22 ms.
const GAP_PER_FLIGHT: Duration = Duration::from_micros(500);
/// A turn leaves the rest to the next after this long, since a twin waits for it, and the database ends one that takes 5 s.
const TURN_TIME: Duration = Duration::from_millis(250);
const RESEND_AFTER: Duration = Duration::from_secs(1);
/// While anything waits, there is a turn at least this often.
const RECHECK: Duration = Duration::from_millis(250);
/// After losing to another copy this many times in a row, a gateway counts as starved.
const MOST_LOSSES: u32 = 5;

/// An append in flight. A twin's has no jobs here.
struct Sent {
    jobs: Vec<Job>,
    last_sent: Instant,
    attempts: usize,
}

impl Sent {
    fn new(jobs: Vec<Job>) -> Sent {
        Sent {
            jobs,
            last_sent: Instant::now(),
            attempts: 1,
        }
    }
}

/// One read of the books.
struct Read {
    session: Session,
    rows: Rows,
}

pub struct Writing {
    books: Arc<Books>,
    submitter: Submitter,
    metrics: Arc<Metrics>,
    writer: Writer,
    /// To be decided at the next turn, oldest first.
    due: VecDeque<Job>,
    /// Whether the last turn left some of those. They then go ahead of the parked ones, which could otherwise fill every turn.
    has_backlog: bool,
    /// To be decided once the books have moved on from `parked_at`, or a flight has ended.
    parked: Vec<Job>,
    parked_at: Option<Link>,
    sent: HashMap<Hash, Sent>,
    /// To be answered at the end of this turn. An error counts only if the books have no answer.
    ended: Vec<(Job, std::result::Result<Decision, ApiError>)>,
    losses: u32,
    starved_at: Arc<Mutex<Option<Instant>>>,
}

impl Writing {
    pub fn new(
        books: Arc<Books>,
        submitter: Submitter,
        metrics: Arc<Metrics>,
        starved_at: Arc<Mutex<Option<Instant>>>,
    ) -> Writing {
        Writing {
            writer: Writer::new(books.network(), Vec::new(), books.lifetime_ms()),
            books,
            submitter,
            metrics,
            due: VecDeque::new(),
            has_backlog: false,
            parked: Vec::new(),
            parked_at: None,
            sent: HashMap::new(),
            ended: Vec::new(),
            losses: 0,
            starved_at,
        }
    }

    pub(super) async fn run(mut self, mut queue: mpsc::UnboundedReceiver<Job>) -> Infallible {
        let (mut postings, mut uncredited) = (self.books.postings(), self.books.uncredited());
        loop {
            let is_busy = self.is_busy();
            tokio::select! {
                () = async {}, if self.has_backlog && !self.due.is_empty() => {}
                Some(job) = queue.recv() => self.due.push_back(job),
                _ = postings.changed(), if is_busy => {}
                _ = uncredited.changed(), if is_busy => {}
                () = sleep(RECHECK) => if !self.is_busy() { continue },
            }
            postings.mark_unchanged();
            let latest = uncredited.borrow_and_update().clone();
            if !Arc::ptr_eq(&latest, &self.writer.uncredited) {
                (self.writer.uncredited, self.parked_at) = (latest, None);
            }
            self.due
                .extend(std::iter::from_fn(|| queue.try_recv().ok()));
            self.due.retain(is_wanted);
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
            self.resend();
            sleep_until(began + GAP_PER_FLIGHT * self.sent.len() as u32).await;
        }
    }

    fn is_busy(&self) -> bool {
        self.due.len() + self.parked.len() + self.ended.len() + self.sent.len() > 0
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
        let turn = self.books.take_turn(&mut self.writer).await?;
        let head = self.books.head().await?;
        self.books.check_recent(&head)?;
        self.land(&head, turn.seen);
        self.brief_writer();
        if let Some(flight) = self.writer.wake_network(&head) {
            self.launch(flight, Vec::new());
        }
        Ok(turn.end(self.writer.flights(), &head).await?)
    }

    async fn turn(&mut self) -> Result<()> {
        let turn = self.books.take_turn(&mut self.writer).await?;
        let mut session = self.books.database.rows_at_once().await?;
        let rows = Rows::partial(read_head(&mut session).await?);
        let mut read = Read { session, rows };
        self.land(&read.rows.head, turn.seen);
        self.answer(&mut read).await?;
        if let Err(unready) = self.books.check_recent(&read.rows.head) {
            let (blocks, rest) = self.due.drain(..).partition(is_block);
            self.due = blocks;
            self.ended
                .extend(rest.into_iter().map(|job| (job, Err(unready.clone()))));
        }
        self.brief_writer();
        let began = Instant::now();
        self.decide_group(&mut read).await?;
        while !self.due.is_empty() && began.elapsed() < TURN_TIME {
            self.decide_group(&mut read).await?;
        }
        self.has_backlog = !self.due.is_empty();
        self.answer(&mut read).await?;
        turn.end(self.writer.flights(), &read.rows.head).await
    }

    /// While nothing can be decided, only blocks and what is in flight go on waiting.
    async fn turn_away(&mut self, error: ApiError) {
        let (blocks, rest) = self
            .parked
            .drain(..)
            .chain(self.due.drain(..))
            .partition(is_block);
        self.due = blocks;
        for (_, asker) in rest {
            let _ = asker.reply.send(Err(error.clone()));
        }
        sleep(RECHECK).await;
    }

    fn brief_writer(&mut self) {
        if self.writer.keys.len() != self.books.seeds().all().len() {
            self.writer.keys = self.books.seeds().account_keys();
        }
        self.writer.least_amounts = self.books.rulebook().junk.min_amounts.clone();
        self.writer.clock_ms = now_ms();
    }

    /// Ends the jobs whose appends `head` has posted, and makes those due that may now be decided otherwise.
    fn land(&mut self, head: &Head, seen: u64) {
        let has_lost = self.writer.release_ended(head, seen);
        let (mut over, mut again) = (std::mem::take(&mut self.sent), Vec::new());
        for Flight { id, .. } in self.writer.flights() {
            let sent = over.remove(id).unwrap_or_else(|| Sent::new(Vec::new()));
            self.sent.insert(*id, sent);
        }
        let has_moved = self.parked_at.replace(head.last) != Some(head.last) || !over.is_empty();
        for (id, Sent { jobs, .. }) in over {
            if head.account.as_ref().is_some_and(|it| it.has_accepted(&id)) {
                self.losses = 0;
                self.ended
                    .extend(jobs.into_iter().map(|job| (job, Ok(Decision::Done))));
            } else {
                self.metrics.appends_given_up.inc();
                again.extend(jobs);
            }
        }
        if has_moved {
            again.append(&mut self.parked);
            again.retain(is_wanted);
            let count = again.len();
            self.due.extend(again);
            if !self.has_backlog {
                self.due.rotate_right(count);
            }
        }
        self.losses += u32::from(has_lost);
        if has_lost && self.losses >= MOST_LOSSES {
            tracing::warn!(
                "a copy of this gateway on another database keeps its appends out of the ledger"
            );
            *self.starved_at.lock() = Some(Instant::now());
        }
    }

    async fn decide_group(&mut self, Read { session, rows }: &mut Read) -> Result<()> {
        let group = self.due.drain(..GROUP.min(self.due.len()));
        let (requests, askers): (Vec<_>, Vec<_>) = group.unzip();
        let written = with_rows(session, rows, |rows| self.writer.decide(rows, &requests)).await;
        let jobs = requests.into_iter().zip(askers);
        let written = match written {
            Ok(written) => written,
            Err(error) => {
                self.due.extend(jobs);
                return Err(error);
            }
        };
        let (mut recorded, mut waiting) = (Vec::new(), Vec::new());
        for (job, decision) in jobs.zip(written.decisions) {
            match decision {
                Decision::Recorded => recorded.push(job),
                Decision::Wait => waiting.push(job),
                decision => self.ended.push((job, Ok(decision))),
            }
        }
        match written.flight {
            Some(flight) => {
                self.launch(flight, recorded);
                // They may only have lacked room in that append.
                waiting
                    .into_iter()
                    .rev()
                    .for_each(|job| self.due.push_front(job));
            }
            None => self.parked.extend(waiting),
        }
        Ok(())
    }

    fn launch(&mut self, flight: Flight, jobs: Vec<Job>) {
        self.metrics.payments_signed.inc_by(
            jobs.iter()
                .filter(|(it, _)| matches!(it, Request::Order(_)))
                .count() as u64,
        );
        self.submitter.send(flight.payment.clone(), 0);
        let mut transfers = self.transfers_in(&flight);
        for (request, asker) in &jobs {
            let transfer = match request {
                Request::Authorize { transfer, .. } => Some(transfer.clone()),
                _ => request
                    .payment()
                    .and_then(|id| transfers.remove(&flight.step_of(id)?)),
            };
            if let Some((listener, transfer)) = asker.transfers.as_ref().zip(transfer) {
                let _ = listener.send(transfer);
            }
        }
        self.sent.insert(flight.id, Sent::new(jobs));
    }

    /// By the steps that initiate them.
    fn transfers_in(&self, flight: &Flight) -> HashMap<u16, Transfer> {
        let Some(Act::Append(append)) = flight.payment.view().action().map(|it| it.act) else {
            unreachable!("a flight is an append")
        };
        let transfers = append.transfers(self.books.address(), flight.id);
        transfers.map(|it| (it.place, it)).collect()
    }

    async fn answer(&mut self, Read { session, rows }: &mut Read) -> Result<()> {
        let ids = Vec::from_iter(self.ended.iter().map(|((request, _), _)| request.payment()));
        let find = |rows: &mut Rows| {
            Ok(Vec::from_iter(
                ids.iter()
                    .map(|id| rows.tables.answers.get(id.as_ref()?).cloned()),
            ))
        };
        let answers = with_rows(session, rows, find).await?;
        for (((_, asker), decision), answer) in self.ended.drain(..).zip(answers) {
            let decision =
                decision.or_else(|error| answer.as_ref().map(|_| Decision::Done).ok_or(error));
            let _ = asker
                .reply
                .send(decision.map(|decision| Outcome { decision, answer }));
        }
        Ok(())
    }

    /// Also a twin's, which may have died before it sent them.
    fn resend(&mut self) {
        for flight in self.writer.flights() {
            if let Some(sent) = self.sent.get_mut(&flight.id)
                && sent.last_sent.elapsed() >= RESEND_AFTER
            {
                self.metrics.payments_resent.inc();
                self.submitter.send(flight.payment.clone(), sent.attempts);
                (sent.last_sent, sent.attempts) = (Instant::now(), sent.attempts + 1);
            }
        }
    }
}

fn is_block((request, _): &Job) -> bool {
    matches!(request, Request::Change { change: Change::Controls(controls), .. } if controls.blocked)
}

/// A block acts even if whoever asked for it has given up.
fn is_wanted(job: &Job) -> bool {
    !job.1.reply.is_closed() || is_block(job)
}
