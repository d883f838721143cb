//! `trellis-lab sim`: many seeds, on all cores.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::Serialize;
use trellis_ledger::Hash;

use super::{Broken, Graph, Plan, Promise, Tally, World};
use crate::network::Network;
use crate::report::{Report, read_input};

/// Of further failures, only the seed and the broken promise are printed.
const FULL_ACCOUNTS: usize = 1;

/// Runs the shipped replica and store on a simulated clock, network and disk, under drawn faults and liars.
#[derive(clap::Args)]
pub struct Args {
    /// Such as 0..2000, or one seed. Split a range to share a campaign between machines.
    #[arg(long, value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Use this network's trust graph and distances, instead of drawing them.
    #[arg(long)]
    network: Option<PathBuf>,
    #[arg(long, default_value = "out/sim")]
    out: PathBuf,
    /// Default: one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Print every message, answer and fault. For one seed.
    #[arg(long)]
    trace: bool,
}

#[derive(Default, Serialize)]
pub struct Campaign {
    #[serde(flatten)]
    pub tally: Tally,
    pub failed_seeds: Vec<u64>,
    /// The exclusive or of the runs' digests, so that those of parts of a range combine into that of the whole.
    pub digest: Hash,
    pub failures: BTreeMap<u64, Failure>,
    /// The seeds whose runs showed no progress, because they failed or left no quorum intact.
    #[serde(skip)]
    pub unhealed_seeds: BTreeSet<u64>,
}

#[derive(Debug, Serialize)]
pub struct Failure {
    pub broken: String,
    #[serde(skip)]
    pub account: String,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let number = |text: &str| {
        text.parse::<u32>()
            .map(u64::from)
            .map_err(|error| format!("{text:?}: {error}"))
    };
    let seeds = match text.split_once("..") {
        Some((from, to)) => number(from)?..number(to)?,
        None => number(text)?..number(text)? + 1,
    };
    if seeds.is_empty() {
        Err("the range is empty; its end is not part of it".into())
    } else {
        Ok(seeds)
    }
}

impl Campaign {
    pub fn run(seeds: Range<u64>, graph: Option<&Graph>, threads: usize, trace: bool) -> Campaign {
        let (next, campaign) = (AtomicU64::new(seeds.start), Mutex::new(Campaign::default()));
        let work = || {
            for seed in std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed))
                .take_while(|it| *it < seeds.end)
            {
                let mut world = World::new(Plan::draw(seed, graph));
                if trace {
                    println!("{}", world.account());
                    world.trace();
                }
                let verdict =
                    catch_unwind(AssertUnwindSafe(|| world.run())).unwrap_or_else(|panic| {
                        let text = panic
                            .downcast_ref::<String>()
                            .map(String::as_str)
                            .or(panic.downcast_ref().copied());
                        Err(Broken {
                            promise: Promise::Survival,
                            what: format!("panic: {}", text.unwrap_or_default()),
                        })
                    });
                campaign.lock().add(seed, &mut world, verdict.err());
            }
        };
        std::thread::scope(|scope| (0..threads.max(1)).for_each(|_| _ = scope.spawn(work)));
        let mut campaign = campaign.into_inner();
        campaign.failed_seeds = campaign.failures.keys().copied().collect();
        campaign
    }

    fn add(&mut self, seed: u64, world: &mut World, broken: Option<Broken>) {
        let tally = world.tally();
        self.unhealed_seeds
            .extend((tally.runs_healed == 0).then_some(seed));
        self.tally.add(tally);
        self.digest
            .0
            .iter_mut()
            .zip(world.digest().0)
            .for_each(|(all, one)| *all ^= one);
        if let Some(broken) = broken {
            eprintln!("seed {seed} FAILED. {broken}");
            self.failures.insert(
                seed,
                Failure {
                    broken: broken.to_string(),
                    account: world.account(),
                },
            );
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let read = |path: &PathBuf| read_input(path, |text| Graph::of_network(&Network::parse(text)?));
    let graph = args.network.as_ref().map(read).transpose()?;
    let cores = || std::thread::available_parallelism().map_or(1, usize::from);
    let campaign = Campaign::run(
        args.seeds.clone(),
        graph.as_ref(),
        args.threads.unwrap_or_else(cores),
        args.trace,
    );
    print_summary(&campaign.tally);
    let network = args.network.map_or(String::new(), |path| {
        format!(" --network {}", path.display())
    });
    for (index, (seed, Failure { broken, account })) in campaign.failures.iter().enumerate() {
        if index < FULL_ACCOUNTS {
            println!("\n{account}to repeat it: trellis-lab sim --seeds {seed}{network} --trace");
        }
        println!("seed {seed} FAILED. {broken}");
    }
    println!(
        "{} of {} seeds failed; digest {}",
        campaign.failures.len(),
        campaign.tally.runs,
        campaign.digest
    );
    let violations = campaign.failures.len() as u64;
    Report {
        passed: violations == 0,
        violations,
        fields: campaign,
    }
    .write(&args.out)
}

fn print_summary(tally: &Tally) {
    let Tally {
        runs,
        ledgers,
        faults_done,
        payments_confirmed,
        turns,
        messages,
        runs_healed,
        ..
    } = tally;
    println!("{runs} runs: {ledgers} ledgers, {payments_confirmed} payments, {faults_done} faults");
    println!("{turns} turns, {messages} messages");
    let (slowest_ms, seed) = tally.slowest_recovery_ms;
    println!(
        "{runs_healed} runs left a quorum intact; the slowest to recover took {slowest_ms} ms (seed {seed})"
    );
    println!("runs that reached each rare path:");
    let never = tally.never_reached().into_iter().map(|name| (name, 0));
    for (name, runs) in tally
        .paths
        .iter()
        .map(|(name, runs)| (*name, *runs))
        .chain(never)
    {
        println!("{runs:>9}  {name}");
    }
}
