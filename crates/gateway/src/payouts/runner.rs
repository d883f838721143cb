//! Keeps a job going for each payout that has work. Any gateway may run any job, and running one twice is harmless.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use trellis_books::Id;
use trellis_books::records::PayoutAction;
use trellis_books::rows::Payout;

use super::Payouts;
use super::file::Manifest;
use super::lane::{Job, Lane};
use super::row::Sender;
use super::window::Window;
use crate::config::Scope;
use crate::error::{ErrorCode, Reply};
use crate::model::{PayoutDelay, PayoutTerms};

/// Later payouts wait until one of these has no more work.
const MOST_JOBS: u64 = 1_024;
/// How often it looks for payouts that have changed, while any has work.
const RECHECK: Duration = Duration::from_millis(50);
/// How often leases are renewed, and a job that has ended begins again.
const RENEWAL: Duration = Duration::from_secs(1);

/// By firm. All payouts share them, and one that no lane uses is forgotten.
type Windows = Arc<Mutex<HashMap<String, Weak<Window>>>>;
type Delays = Arc<Mutex<BTreeMap<String, ErrorCode>>>;

struct Running {
    version: u32,
    delays: Delays,
    /// Dropping it ends the job.
    task: JoinSet<Reply<()>>,
}

struct Runner {
    payouts: Arc<Payouts>,
    /// Its name in leases.
    holder: Id,
    windows: Windows,
    jobs: HashMap<Id, Running>,
    /// The payouts that had work at the last renewal, with their versions.
    seen: Vec<(Id, u32)>,
    renewed: Instant,
}

impl Payouts {
    pub async fn run(self: Arc<Self>) -> Infallible {
        let mut postings = self.books.postings();
        let mut runner = Runner {
            payouts: self,
            holder: Id(rand::random()),
            windows: Windows::default(),
            jobs: HashMap::new(),
            seen: Vec::new(),
            renewed: Instant::now(),
        };
        loop {
            if postings.borrow_and_update().busy_payouts == 0 {
                runner.jobs.clear();
            } else {
                if let Err(error) = runner.look_for_work().await {
                    tracing::debug!(%error, "cannot look for payouts that have work");
                }
                sleep(RECHECK).await;
            }
            let _ = timeout(RENEWAL, postings.changed()).await;
        }
    }

    async fn work_on(
        self: Arc<Self>,
        payout: Payout,
        windows: Windows,
        delays: Delays,
    ) -> Reply<()> {
        if payout.is_stopping() {
            self.record(payout.id(), PayoutAction::Fence, None, None)
                .await?;
        }
        let Some(manifest) = Manifest::load(&self.books, payout.order.details).await? else {
            return Ok(());
        };
        let sender = Sender {
            token: Scope::Pay.held_by(&payout.order.key.token),
            terms: PayoutTerms {
                from: payout.order.payer.to_string(),
                ..manifest.terms.clone()
            },
        };
        let job = Arc::new(Job {
            payouts: self,
            payout,
            manifest,
            sender,
            delays,
        });
        let lanes = job.manifest.firms.iter().map(|firm| {
            let mut windows = windows.lock();
            let window = windows
                .get(firm)
                .and_then(Weak::upgrade)
                .unwrap_or_default();
            windows.insert(firm.clone(), Arc::downgrade(&window));
            Lane::new(job.clone(), firm.clone(), window).run()
        });
        JoinSet::from_iter(lanes).join_all().await;
        Ok(())
    }
}

impl Runner {
    async fn look_for_work(&mut self) -> Reply<()> {
        // Books that are catching up pass through payouts that have long ended.
        let books = &self.payouts.books;
        books.check_ready().await?;
        self.payouts.policy.settled().await?;
        let busy = books.busy_payouts(MOST_JOBS).await?;
        let seen = Vec::from_iter(busy.iter().map(|it| (it.id(), it.version)));
        if seen == self.seen && self.renewed.elapsed() < RENEWAL {
            return Ok(());
        }
        let wanted = seen.iter().map(|(id, _)| {
            (
                *id,
                self.jobs.get(id).map(Running::delays).unwrap_or_default(),
            )
        });
        let leased = books.lease_payouts(self.holder, wanted.collect()).await?;
        (self.seen, self.renewed) = (seen, Instant::now());
        let mut before = std::mem::take(&mut self.jobs);
        before.retain(|_, job| job.task.try_join_next().is_none());
        for payout in busy.into_iter().filter(|it| leased.contains(&it.id())) {
            let id = payout.id();
            let kept = before.remove(&id).filter(|it| it.version == payout.version);
            self.jobs
                .insert(id, kept.unwrap_or_else(|| self.start(payout)));
        }
        Ok(())
    }

    fn start(&self, payout: Payout) -> Running {
        let (version, delays) = (payout.version, Delays::default());
        let work = self
            .payouts
            .clone()
            .work_on(payout, self.windows.clone(), delays.clone());
        Running {
            version,
            delays,
            task: JoinSet::from_iter([work]),
        }
    }
}

impl Running {
    fn delays(&self) -> Vec<PayoutDelay> {
        let delays = self.delays.lock().clone().into_iter();
        delays
            .map(|(firm, code)| PayoutDelay { firm, code })
            .collect()
    }
}
