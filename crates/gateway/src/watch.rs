//! Telling a gateway that was only stopped from one whose whole machine was put back from an image.
//!
//! Nothing on the machine's disks can tell them apart. So a gateway pays only once one of these has spoken for the books:
//!
//! 1. Its own *witness*, which is in the machine's memory. That covers every start but the first after the machine's.
//!    It has seen nothing while its gateway was stopped, so if there are twins, theirs must agree too.
//! 2. The witness of a twin that has kept running.
//! 3. The ledger. A payment shows there by itself. A refusal, a block or a new customer does not, so its answer waits until
//!    the *beacon* has paid itself. Books that have lost the decision have then lost that payment too, and meet it as an
//!    unknown spend. This needs a beacon with some money.
//! 4. An operator, since without any of those the gateway raises an alarm.
//!
//! A snapshot with the machine's memory has the witness in it, and need not start again. Against that, the same payments of
//! the beacon release the keys' decisions, which the books withhold until then: see `books/withheld.rs`.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::books::{BEACON, Books, Decision, Fate, Order, Sweep};
use crate::clock::{Pulse, millis, now_ms};
use crate::error::{ApiError, ErrorCode, SetupError};
use crate::follower::Feed;
use crate::intake::Intake;
use crate::model::PaymentStatus;
use crate::submitter::Submitter;

const PAUSE: Duration = Duration::from_millis(500);
/// How long a gateway without a witness or a beacon gives a twin to answer.
const TWIN_TIME: Duration = Duration::from_secs(10);
/// The same for one that has its witness, and waits for twins that went down with it.
const REUNION_TIME: Duration = Duration::from_secs(60);
/// How long an answer waits for the beacon's payment.
const MARK_TIME: Duration = Duration::from_secs(10);

/// A start for which a twin or the ledger has yet to speak.
pub struct Unsure {
    witness: PathBuf,
    asked: u64,
    since: Instant,
    has_witness: bool,
    has_beacon: bool,
}

/// Must come before the books follow the ledger, since it may raise the alarm under which they hold credits.
pub async fn examine_start(
    books: &Books,
    last_ledger_file: &Path,
) -> Result<Option<Unsure>, SetupError> {
    let witness = books.witness_path(last_ledger_file);
    let witness = witness.map_err(|error| SetupError::file(last_ledger_file, error))?;
    // Books that no gateway has witnessed are from a time in which the beacon marked nothing.
    let is_witnessed = books.watch_row().await?.witnessed != 0;
    let has_beacon = is_witnessed && !books.beacons_outputs().await?.is_empty();
    if !has_beacon {
        tracing::warn!(
            "the customer {BEACON} has no money that it can pay, so after this machine's next start the gateway may need an operator"
        );
    }
    let has_witness = witness.exists() || books.are_untouched().await?;
    if has_witness {
        // Unsure for now, so that it strikes no twin.
        books.set_unsure(true, false);
        books.take_witness(&witness).await?;
        if !books.lacks_a_witness(i64::MAX.unsigned_abs()).await? {
            books.set_unsure(false, false);
            return Ok(None);
        }
    }
    let (asked, since) = (books.ask_for_a_witness().await?, Instant::now());
    if has_witness || has_beacon {
        books.set_unsure(true, has_beacon);
        return Ok(Some(Unsure {
            witness,
            asked,
            since,
            has_witness,
            has_beacon,
        }));
    }
    while books.watch_row().await?.vouched < asked {
        if since.elapsed() >= TWIN_TIME {
            books.suspect_image().await?;
            break;
        }
        sleep(PAUSE / 5).await;
    }
    books.take_witness(&witness).await?;
    Ok(None)
}

/// Has a thread of its own beat the books' pulse for as long as they are open, so that no load passes for a standstill.
pub fn keep_pulse(books: &Arc<Books>) {
    let books = Arc::downgrade(books);
    std::thread::spawn(move || {
        while let Some(books) = books.upgrade() {
            books.pulse().beat(now_ms());
            drop(books);
            std::thread::sleep(Pulse::GAP / 10);
        }
    });
}

/// The same as [`Watch::secure`], for an operator's command. A running gateway has the beacon pay.
pub async fn secure_from_outside(books: &Books) -> Result<(), ApiError> {
    let (decision, since) = (books.count_decision().await?, Instant::now());
    while books.needs_marks().await? && books.watch_row().await?.marked < decision {
        if since.elapsed() >= MARK_TIME {
            return Err(ErrorCode::TryLater.because(format!(
                "it is in force, but {BEACON} has not marked it on the ledger, so a restore could lose it unnoticed; \
                 run the same command again while a gateway is ready"
            )));
        }
        sleep(PAUSE / 10).await;
    }
    Ok(())
}

pub struct Watch {
    books: Arc<Books>,
    intake: Intake,
    feed: Feed,
    submitter: Submitter,
    /// The last count of decisions, and when it began. All that were committed before then share it (group commit).
    counted: Mutex<Option<(Instant, u64)>>,
    /// The last decision that needs to wait for the beacon no longer.
    marked: watch::Sender<u64>,
}

impl Watch {
    pub fn new(books: Arc<Books>, intake: Intake, feed: Feed, submitter: Submitter) -> Watch {
        Watch {
            books,
            intake,
            feed,
            counted: Mutex::default(),
            submitter,
            marked: watch::Sender::new(0),
        }
    }

    /// Call it between committing a decision that the ledger cannot show, and answering. Once it has succeeded, books that
    /// lack the decision will not pay.
    pub async fn secure(&self) -> Result<(), ApiError> {
        // Restored books that counted now could catch up with the witness of a twin that has yet to come back.
        let since = Instant::now();
        while self.books.is_unsure() && !self.books.are_in_doubt().await? {
            if since.elapsed() >= MARK_TIME {
                return Err(ErrorCode::TryLater.because(
                    "it is in force, but the gateway is making sure that its books were not restored; send the same request again",
                ));
            }
            sleep(PAUSE / 5).await;
        }
        let decision = self.count().await?;
        if !self.books.needs_marks().await? {
            return Ok(());
        }
        let mut marked = self.marked.subscribe();
        self.intake.wants_mark().notify_one();
        let waited = timeout(MARK_TIME, marked.wait_for(|marked| *marked >= decision)).await;
        waited.map(drop).map_err(|_| {
            ErrorCode::TryLater.because(format!(
                "it is in force, but {BEACON} has not marked it on the ledger yet; send the same request again, and if this \
                 lasts, give that customer an asset in which it is not frozen"
            ))
        })
    }

    /// Succeeds once the withheld decision about the payment `id` may be told, unless `deadline` comes first.
    pub async fn await_release(&self, id: &str, deadline: Instant) -> Result<(), ApiError> {
        loop {
            let mut marked = self.marked.subscribe();
            match self.books.fate_of(id).await? {
                Fate::Released => return Ok(()),
                Fate::Withheld if Instant::now() < deadline => {}
                Fate::Withheld | Fate::Void => {
                    return Err(ErrorCode::TryLater.because(format!(
                        "{BEACON} has not marked it on the ledger yet, and it may still pay; send the same request again, and \
                         if this lasts, give that customer an asset in which it is not frozen"
                    )));
                }
            }
            let _ = timeout_at(deadline.min(Instant::now() + PAUSE), marked.changed()).await;
        }
    }

    async fn count(&self) -> Result<u64, ApiError> {
        let committed = Instant::now();
        let mut last = self.counted.lock().await;
        if let Some((_, count)) = last.filter(|(began, _)| *began > committed) {
            return Ok(count);
        }
        let (began, count) = (Instant::now(), self.books.count_decision().await?);
        *last = Some((began, count));
        Ok(count)
    }

    pub async fn run(self: Arc<Watch>, mut unsure: Option<Unsure>) -> Infallible {
        let tend = async {
            loop {
                if let Err(error) = self.tend(&mut unsure).await {
                    tracing::warn!(%error, "cannot compare the books with the witness");
                }
                sleep(PAUSE).await;
            }
        };
        let mark = async {
            loop {
                let mut postings = self.feed.subscribe();
                match self.mark().await {
                    Ok(true) => drop(timeout(PAUSE, self.intake.wants_mark().notified()).await),
                    // An error has been logged, or says that the books are not ready.
                    Ok(false) | Err(_) => drop(timeout(PAUSE, postings.recv()).await),
                }
            }
        };
        tokio::select! {
            never = tend => never,
            never = mark => never,
        }
    }

    async fn tend(&self, unsure: &mut Option<Unsure>) -> Result<(), SetupError> {
        if let Some(start) = unsure
            && self.is_spoken_for(start).await?
        {
            self.books.take_witness(&start.witness).await?;
            self.books.set_unsure(false, false);
            // For the expiries and the settings that were left uncounted meanwhile.
            self.books.count_decision().await?;
            *unsure = None;
        }
        Ok(self.books.tend_witness().await?)
    }

    /// It is also true once an alarm about a restore has left that to an operator.
    async fn is_spoken_for(&self, start: &Unsure) -> Result<bool, SetupError> {
        let books = &self.books;
        let is_vouched = books.watch_row().await?.vouched >= start.asked;
        let have_all_spoken = start.has_witness && !books.lacks_a_witness(start.asked).await?;
        if is_vouched || have_all_spoken || (start.has_witness && books.are_in_doubt().await?) {
            return Ok(true);
        } else if start.has_beacon {
            // Lost books may have signed payments up to this start, which show only once they are applied.
            let started_ms = now_ms().saturating_sub(millis(start.since.elapsed()));
            return Ok(books.progress().await?.close_time_ms > started_ms + books.settling_ms());
        }
        let is_late = start.since.elapsed() >= REUNION_TIME;
        if is_late {
            books.suspect_absence().await?;
        }
        Ok(is_late)
    }

    /// Has one payment of the beacon cover all decisions so far. Returns false if it must be tried again.
    async fn mark(&self) -> Result<bool, ApiError> {
        let (books, withholding) = (&self.books, self.books.withholding().await?);
        // A twin's mark may have been applied, or one from before this gateway started. Or the beacon's money may be gone.
        if withholding.has_marked
            || (withholding.has_any && books.beacons_outputs().await?.is_empty())
        {
            self.release().await?;
        }
        let row = books.watch_row().await?;
        self.marked.send_replace(row.marked);
        let is_wanted = row.marked < row.decisions || withholding.needs_mark;
        if !is_wanted || !books.needs_marks().await? {
            return Ok(!withholding.has_any);
        }
        for output in self.books.beacons_outputs().await? {
            let order = Order::Mark(Sweep {
                customer: output.customer,
                asset: output.asset,
                output: output.number,
            });
            let decision = self.intake.decide(order, Duration::ZERO).await?;
            if let Decision::Payment(payment) = decision
                && self.is_confirmed(&payment.id).await?
            {
                self.release().await?;
                if row.marked < row.decisions {
                    self.books.note_marked(row.decisions).await?;
                }
                self.marked.send_replace(row.decisions);
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn release(&self) -> Result<(), ApiError> {
        self.submitter.send(self.books.release_withheld().await?);
        Ok(())
    }

    async fn is_confirmed(&self, id: &str) -> Result<bool, ApiError> {
        loop {
            let mut postings = self.feed.subscribe();
            match self.books.payment(id).await?.map(|row| row.status) {
                Some(PaymentStatus::Pending) => drop(timeout(PAUSE, postings.recv()).await),
                status => return Ok(status == Some(PaymentStatus::Confirmed)),
            }
        }
    }
}
