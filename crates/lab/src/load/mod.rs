//! An open loop of clients: payments fall due by the clock, however the network is doing, and are timed from then.
//!
//! One thread decides every payment, so that there is one set of books. Signing and talking to the nodes happen in a
//! task for each payment, on as many threads as the rate calls for.

mod arrivals;
mod client;
mod dispatcher;
mod entry;
mod hedgers;
mod line;
mod mix;
mod order;
mod punctuality;
mod spender;

#[cfg(test)]
mod tests;

use std::sync::{Arc, mpsc};

use indicatif::{ProgressBar, ProgressStyle};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use trellis_client::Client;

pub use arrivals::arrivals;
pub use client::{FIRST_BACKOFF, GIVE_UP_AFTER};
pub use entry::EntryShares;
pub use line::Habits;
pub use mix::{Count, Crowd, Mix, Weighted};
pub use order::{Mint, Order, Signed};
pub use punctuality::{MOST_LATE, Punctuality};
pub use spender::{Spender, Void};

use self::client::Clients;
use self::dispatcher::{Books, Dispatcher};
use self::entry::Entrances;
use self::hedgers::Hedgers;
use self::line::{Line, Log};
use crate::clock::Clock;
use crate::faults::Schedule;
use crate::record::Record;
use crate::workload::Workload;
use trellis_sim::network::Network;

/// A thread could send ten times this, but a whole ledger's answers come at once, and each is timed when it is read.
const RATE_PER_THREAD: f64 = 1_500.0;
const MOST_THREADS: usize = 12;
/// Real clients have processors of their own, and do not wait for a validator to finish with one.
const NICENESS: i32 = -10;
/// For errands, set aside before the run.
const MOST_ROOM: usize = 1 << 25;

/// One host's part of the load.
pub struct Load {
    pub network: Arc<Network>,
    pub workload: Arc<Workload>,
    pub schedule: Arc<Schedule>,
    pub shares: EntryShares,
    /// The firms whose entering traffic it carries.
    pub firms: Vec<usize>,
    /// `shares`, less what other hosts carry of the same firms.
    pub carried: EntryShares,
    /// Of every node's API.
    pub urls: Vec<String>,
    pub spender: Spender,
    pub mint: Mint,
    pub seed: u64,
    pub habits: Habits,
    /// Whether nodes run on the cores that it does.
    pub shares_cores: bool,
}

impl Load {
    /// Blocks until the last phase is over and every client is done, or the run is void. The record has no polls yet.
    pub fn run(mut self, clock: Clock) -> anyhow::Result<(Record, Option<Void>)> {
        // The runtime's threads inherit it. Where it is not allowed, the report shows what that cost in lateness.
        _ = rustix::process::setpriority_process(None, NICENESS);
        let runtime = self.runtime()?;
        let entered = runtime.enter();
        let logs: Vec<Arc<Log>> = self.urls.iter().map(|_| Arc::default()).collect();
        let (clients, endings) = self.clients(clock, &logs)?;
        let (mut rng, progress) = (SmallRng::seed_from_u64(self.seed), self.progress_bar()?);
        let most = self.most_payments();
        let (spender, books) = (
            &mut self.spender,
            Books::with_room_for(MOST_ROOM.min((1.01 * most) as usize)),
        );
        let mut dispatcher = Dispatcher {
            spender,
            endings,
            rng: SmallRng::from_rng(&mut rng),
            progress,
            books,
        };

        let void =
            self.workload
                .timed_phases()
                .enumerate()
                .try_for_each(|(number, (start_s, phase))| {
                    dispatcher.progress.set_prefix(phase.name.clone());
                    arrivals(
                        phase,
                        start_s,
                        self.carried.of_firms(number, &self.firms),
                        rng.random(),
                    )
                    .try_for_each(|due| {
                        dispatcher.wait_for(&clients, due.max(1));
                        clients.punctuality.check()?;
                        dispatcher.dispatch(&clients, number, due)
                    })
                });
        drop(clients);
        match void {
            Ok(()) => dispatcher.wait_for_clients(),
            Err(void) => dispatcher.progress.suspend(|| eprintln!("{void}")),
        }
        // This ends the requests that nobody waits for any more, which puts them in the logs.
        drop(entered);
        drop(runtime);
        let errands = dispatcher.finish().errands;
        let mut record = Record {
            errands,
            ..Record::default()
        };
        logs.iter().for_each(|log| log.move_to(&mut record));
        Ok((record, void.err()))
    }

    fn most_payments(&self) -> f64 {
        let phases = self.workload.phases.iter().enumerate();
        let payments = phases.map(|(number, phase)| {
            phase.highest_rate() * phase.duration_s * self.carried.of_firms(number, &self.firms)
        });
        payments.sum()
    }

    fn runtime(&self) -> std::io::Result<tokio::runtime::Runtime> {
        let phases = self.workload.phases.iter().enumerate();
        let rates = phases.map(|(number, phase)| {
            phase.highest_rate() * self.carried.of_firms(number, &self.firms)
        });
        let wanted = 1 + (rates.fold(0.0, f64::max) / RATE_PER_THREAD).ceil() as usize;
        // After a stall, retries would fill every core. The load outranks the nodes, so the stall would then never end.
        let cores = std::thread::available_parallelism()?.get();
        let own_cores = if self.shares_cores { cores / 2 } else { cores };
        let threads = wanted.min(own_cores.clamp(1, MOST_THREADS));
        tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("load")
            .enable_all()
            .build()
    }

    fn clients(
        &self,
        clock: Clock,
        logs: &[Arc<Log>],
    ) -> anyhow::Result<(Arc<Clients>, mpsc::Receiver<client::Ending>)> {
        let entrances = Arc::new(Entrances::new(
            &self.network,
            &self.shares,
            &self.firms,
            self.schedule.clone(),
            clock,
        ));
        let apis = self
            .urls
            .iter()
            .map(|url| Client::new(url).map(|it| it.forgetful()));
        let apis = apis.collect::<Result<Vec<_>, _>>()?;
        let hedgers = || Hedgers::new(&apis, &entrances, self.seed);
        let hedgers = self.habits.hedges.then(hedgers).transpose()?;
        let line = |(node, api): (usize, Client)| {
            Line::open(
                node,
                api,
                clock,
                entrances.clone(),
                logs[node].clone(),
                self.habits,
            )
        };
        let lines = apis.into_iter().enumerate().map(line).collect();
        let wallets = self.workload.wallets.count;
        let mixes = self
            .workload
            .phases
            .iter()
            .map(|phase| Mix::new(&phase.traffic, wallets))
            .collect();
        let (endings, ended) = mpsc::channel();
        Ok((
            Arc::new(Clients {
                clock,
                mint: self.mint.clone(),
                mixes,
                entrances,
                lines,
                hedgers,
                punctuality: Punctuality::of(self.most_payments() as u64),
                endings,
            }),
            ended,
        ))
    }

    fn progress_bar(&self) -> anyhow::Result<ProgressBar> {
        let style = ProgressStyle::with_template("{prefix} {wide_bar} {pos}/{len} s, {msg}")?;
        Ok(ProgressBar::new(self.workload.duration_s().ceil() as u64).with_style(style))
    }
}
