//! The rows of one payout for one firm, with exchange or without. Each such group has a lane of its own, so a firm or a desk that
//! is slow or down holds up only the rows that need it.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use trellis_books::records::{PauseCause, PayoutAction, RowKey};
use trellis_books::rows::{PART_ROWS, Payout, PayoutPart, PayoutStatus, RowStage};

use super::Payouts;
use super::delays::{Delays, Way};
use super::file::Manifest;
use super::row::{Sender, Sent};
use super::window::Window;
use crate::error::{ErrorCode, Reply};
use crate::model::PayoutItem;

/// Between two passes over the rows that are left.
const PAUSE: Duration = Duration::from_millis(250);
/// After this many rows in a row that came to nothing, a lane sends one at a time, since each can cost the ledger two records.
const MOST_UNDECIDED: u32 = 64;
/// It then waits a quarter as long as the trouble has lasted, up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// A payout pauses once all its rows have needed a person for this long. A partner that is being set up may turn them away briefly.
const STUCK_TIME: Duration = Duration::from_secs(20);

/// What the lanes of one payout share. It ends when the payout gets another version.
pub struct Job {
    pub payouts: Arc<Payouts>,
    pub payout: Payout,
    pub manifest: Manifest,
    pub sender: Sender,
    pub delays: Arc<Delays>,
}

struct Lane {
    job: Arc<Job>,
    way: Way,
    /// Starts the lane for the same firm's rows with exchange. Most payouts have none, and need not be read twice.
    sibling: Option<oneshot::Sender<()>>,
    window: Arc<Window>,
    under_way: JoinSet<(u32, Sent)>,
    /// The rows for new payees, which have found the day's look-ups at their firm used up. Rows for known payees still go.
    rationed: HashSet<u32>,
    /// While that lasts, each pass tries only one of them.
    is_rationed: bool,
    /// How many rows in a row have come to nothing, and since when.
    undecided: Option<(u32, Instant)>,
    halted: Option<PauseCause>,
}

/// Sends the rows for `firm` until the books have each as paid or failed.
pub async fn lanes_to(job: Arc<Job>, firm: String) {
    let lane = |exchange: bool, sibling| {
        let desk = exchange.then(|| job.manifest.terms.desk.clone().unwrap_or_default());
        Lane::new(
            job.clone(),
            Way {
                firm: firm.clone(),
                exchange,
            },
            sibling,
            job.payouts.windows.of((firm.clone(), desk)),
        )
    };
    let (start, started) = oneshot::channel();
    let with_exchange = async {
        if started.await.is_ok() {
            lane(true, None).run().await;
        }
    };
    tokio::join!(lane(false, Some(start)).run(), with_exchange);
}

impl Lane {
    fn new(
        job: Arc<Job>,
        way: Way,
        sibling: Option<oneshot::Sender<()>>,
        window: Arc<Window>,
    ) -> Lane {
        job.delays.set(&way, None);
        Lane {
            job,
            way,
            sibling,
            window,
            under_way: JoinSet::new(),
            rationed: HashSet::new(),
            is_rationed: false,
            undecided: None,
            halted: None,
        }
    }

    /// Goes over its rows again and again, until the books have each as paid or failed.
    async fn run(mut self) {
        let rows = self.job.payout.order.rows;
        // For each part, the rows that may be left. At first that is all, whichever firm they are for.
        let mut parts: Vec<Option<Vec<u32>>> = vec![None; rows.div_ceil(PART_ROWS) as usize];
        loop {
            let mut may_probe = true;
            for (part, left) in (0..).zip(&mut parts) {
                let all =
                    || Vec::from_iter(part * PART_ROWS + 1..=rows.min((part + 1) * PART_ROWS));
                let left = left.get_or_insert_with(all);
                while !left.is_empty() && self.send_due(part, left, &mut may_probe).await.is_err() {
                    sleep(PAUSE).await;
                }
                left.shrink_to_fit();
            }
            self.finish().await;
            if parts.iter().flatten().all(Vec::is_empty) {
                self.job.delays.end(&self.way);
                return;
            }
            sleep(self.pause()).await;
        }
    }

    /// Sends those of the part's rows that are `left` and due. It takes out those that have ended, or are another lane's.
    async fn send_due(
        &mut self,
        part: u32,
        left: &mut Vec<u32>,
        may_probe: &mut bool,
    ) -> Reply<()> {
        let (job, numbers) = (self.job.clone(), left.clone());
        let (books, payout) = (&job.payouts.books, job.payout.id());
        let found = books.look(move |rows| {
            let found = numbers
                .iter()
                .filter_map(|&row| Some((row, rows.tables.payout_row(payout, row)?)));
            Vec::from_iter(found)
        });
        let mut open = found.await?;
        open.retain(|(_, it)| !matches!(it.stage, RowStage::Paid | RowStage::Failed { .. }));
        // A row that is pending may be that of a gateway which has died. Sending it again ends its transfer.
        let is_running = job.payout.status() == PayoutStatus::Running;
        let is_due =
            |stage| stage == RowStage::Pending || (stage == RowStage::Waiting && is_running);
        let mut due = Vec::new();
        if open.iter().any(|(_, it)| is_due(it.stage)) {
            let lost = || ErrorCode::TryLater.because("a part of the rows has been lost");
            let mut items = job.manifest.part(books, part).await?.ok_or_else(lost)?;
            open.retain(|&(row, it)| {
                let item = std::mem::take(&mut items[PayoutPart::place_of(row).1]);
                let is_for_firm = item.firm.as_deref().unwrap_or(books.firm()) == self.way.firm;
                let is_ours = is_for_firm && item.payee_asset.is_some() == self.way.exchange;
                if let Some(sibling) = self.sibling.take_if(|_| is_for_firm && !is_ours) {
                    let _ = sibling.send(());
                }
                if is_ours && is_due(it.stage) {
                    due.push((
                        RowKey {
                            payout,
                            row,
                            attempt: it.attempt,
                        },
                        it.stage,
                        item,
                    ));
                }
                is_ours
            });
        }
        *left = open.into_iter().map(|(row, _)| row).collect();
        for (key, stage, item) in due {
            if self.is_rationed && self.rationed.contains(&key.row) && !std::mem::take(may_probe) {
                continue;
            }
            self.await_turn().await;
            self.start(key, stage, item).await;
        }
        Ok(())
    }

    async fn start(&mut self, key: RowKey, stage: RowStage, item: PayoutItem) {
        // One that is pending has had its place, and only waits now.
        let place = match stage {
            RowStage::Pending => None,
            _ => Some(self.window.place().await),
        };
        let (job, began) = (self.job.clone(), Instant::now());
        self.under_way.spawn(async move {
            let sent = job.payouts.send(&job.sender, key, item).await;
            if let (Sent::Paid, Some(place)) = (&sent, place) {
                place.paid_after(began.elapsed());
            }
            (key.row, sent)
        });
    }

    async fn await_turn(&mut self) {
        while let Some(sent) = self.under_way.try_join_next() {
            self.note(sent.expect("no row panics"));
        }
        if self.halted.is_some()
            || self
                .undecided
                .is_some_and(|(count, _)| count >= MOST_UNDECIDED)
        {
            self.finish().await;
            if self.undecided.is_some() {
                sleep(self.pause()).await;
            }
        }
    }

    /// Waits for the rows that are under way, and pauses the payout if one of them has found that none can be paid.
    async fn finish(&mut self) {
        while let Some(sent) = self.under_way.join_next().await {
            self.note(sent.expect("no row panics"));
        }
        let has_lasted = (self.undecided).is_some_and(|(_, since)| since.elapsed() > STUCK_TIME);
        // The record has no cause for this, so the payout's delays give it.
        let stuck =
            (has_lasted && self.job.delays.all_need_a_person()).then_some(PauseCause::Requested);
        if let Some(cause) = self.halted.take().or(stuck) {
            let Job {
                payouts, payout, ..
            } = &*self.job;
            // If this fails, the next row finds the same.
            let _ = payouts
                .record(
                    payout.id(),
                    PayoutAction::Pause(cause),
                    None,
                    Some(payout.version),
                )
                .await;
        }
    }

    fn note(&mut self, (row, sent): (u32, Sent)) {
        self.is_rationed &= !self.rationed.remove(&row);
        match sent {
            Sent::Undecided(code @ ErrorCode::TooManyLookUps) => {
                self.rationed.insert(row);
                self.is_rationed = true;
                self.undecided.get_or_insert((0, Instant::now()));
                self.job.delays.set(&self.way, Some(code));
            }
            Sent::Halted(cause) => self.halted = Some(cause),
            Sent::Undecided(code) => {
                self.undecided.get_or_insert((0, Instant::now())).0 += 1;
                self.job.delays.set(&self.way, Some(code));
            }
            Sent::Paid | Sent::Unpaid => {
                if self.undecided.take().is_some() {
                    self.job.delays.set(&self.way, None);
                }
            }
        }
    }

    fn pause(&self) -> Duration {
        let lasted = self
            .undecided
            .map(|(_, since)| since.elapsed())
            .unwrap_or_default();
        (lasted / 4).clamp(PAUSE, LONGEST_PAUSE)
    }
}
