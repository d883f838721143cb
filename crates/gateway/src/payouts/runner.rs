//! Keeps a job going for each payout that has work. Any gateway may run any job, and running one twice is harmless.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use trellis_books::Id;
use trellis_books::records::PayoutAction;
use trellis_books::rows::Payout;

use super::Payouts;
use super::delays::{Delays, Way};
use super::file::Manifest;
use super::lane::{Job, lanes_to};
use super::row::Sender;
use crate::books::Kept;
use crate::error::{ErrorCode, Reply};

/// Beyond this, the payouts that have a delay take turns at the places that the others leave.
const MOST_JOBS: u64 = 1_024;
/// How often it looks for payouts that have changed, while any has work.
const RECHECK: Duration = Duration::from_millis(50);
/// How often leases are renewed, and a job that has ended begins again.
const RENEWAL: Duration = Duration::from_secs(1);

struct Running {
    version: u32,
    delays: Arc<Delays>,
    /// Dropping it ends the job.
    task: JoinSet<Reply<()>>,
}

struct Runner {
    payouts: Arc<Payouts>,
    /// Its name in leases.
    holder: Id,
    jobs: HashMap<Id, Running>,
    /// The payouts that had work at the last renewal, with their versions.
    seen: Vec<(Id, u32)>,
    renewed: Instant,
}

impl Payouts {
    pub async fn run(self: Arc<Self>) -> Infallible {
        let (mut postings, mut orders) = (self.books.postings(), self.unsaved.additions());
        let mut runner = Runner {
            payouts: self,
            holder: Id(rand::random()),
            jobs: HashMap::new(),
            seen: Vec::new(),
            renewed: Instant::now(),
        };
        loop {
            let saved = postings.borrow_and_update().clone();
            let unsaved = runner.payouts.unsaved.after(saved.last.sequence);
            if saved.busy_payouts == 0 && unsaved.is_empty() {
                runner.jobs.clear();
            } else {
                if let Err(error) = runner.look_for_work(unsaved).await {
                    tracing::debug!(%error, "cannot look for payouts that have work");
                }
                sleep(RECHECK).await;
            }
            tokio::select! {
                _ = timeout(RENEWAL, postings.changed()) => {}
                _ = orders.changed() => {}
            }
        }
    }

    async fn work_on(self: Arc<Self>, payout: Payout, delays: Arc<Delays>) -> Reply<()> {
        if payout.is_stopping() {
            self.record(payout.id(), PayoutAction::Fence, None, None)
                .await?;
        }
        let Some(manifest) = Manifest::load(&self.books, payout.order.details).await? else {
            // As after a retry of a payout that had completed before its payer was erased.
            if !payout.is_cancelled
                && matches!(
                    self.books.details(payout.order.details).await?,
                    Kept::Erased { .. }
                )
            {
                self.record(payout.id(), PayoutAction::Cancel, None, None)
                    .await?;
            }
            let way = Way {
                firm: self.books.firm().into(),
                exchange: false,
            };
            delays.set(&way, Some(ErrorCode::TryLater));
            return Ok(());
        };
        let sender = Sender::of(&payout, &manifest.terms);
        let job = Arc::new(Job {
            payouts: self,
            payout,
            manifest,
            sender,
            delays,
        });
        let lanes = job
            .manifest
            .firms
            .iter()
            .map(|firm| lanes_to(job.clone(), firm.clone()));
        JoinSet::from_iter(lanes).join_all().await;
        Ok(())
    }
}

impl Runner {
    async fn look_for_work(&mut self, unsaved: Vec<Id>) -> Reply<()> {
        // Books that are catching up pass through payouts that have long ended.
        let books = &self.payouts.books;
        books.check_ready().await?;
        self.payouts.policy.settled().await?;
        let busy = books.busy_payouts(unsaved, MOST_JOBS).await?;
        let mut seen = Vec::from_iter(busy.iter().map(|it| (it.id(), it.version)));
        seen.sort();
        if seen == self.seen && self.renewed.elapsed() < RENEWAL {
            return Ok(());
        }
        let wanted = seen.iter().map(|(id, _)| {
            (
                *id,
                self.jobs
                    .get(id)
                    .map(|it| it.delays.list())
                    .unwrap_or_default(),
            )
        });
        let leased = books.lease_payouts(self.holder, wanted.collect()).await?;
        (self.seen, self.renewed) = (seen, Instant::now());
        let mut before = std::mem::take(&mut self.jobs);
        for payout in busy.into_iter().filter(|it| leased.contains(&it.id())) {
            let id = payout.id();
            let job = self.go_on(payout, before.remove(&id));
            self.jobs.insert(id, job);
        }
        Ok(())
    }

    fn go_on(&self, payout: Payout, last: Option<Running>) -> Running {
        let Some(mut last) = last else {
            return self.start(payout);
        };
        if last.version == payout.version && last.task.try_join_next().is_none() {
            last
        } else if payout.is_stopping() {
            // No row is sent now, and the former delays may be all that says why it has paused.
            Running {
                delays: last.delays,
                ..self.start(payout)
            }
        } else {
            self.start(payout)
        }
    }

    fn start(&self, payout: Payout) -> Running {
        let (version, delays) = (payout.version, Arc::<Delays>::default());
        let work = self.payouts.clone().work_on(payout, delays.clone());
        Running {
            version,
            delays,
            task: JoinSet::from_iter([work]),
        }
    }
}
