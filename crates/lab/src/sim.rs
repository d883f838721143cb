//! `trellis-lab sim`: the command line and the report of the deterministic simulator.

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use trellis_sim::network::Network;
use trellis_sim::{Campaign, Failure, Graph, Tally};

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
