//! How long slots take on the simulator's clock while the most trusted firms lie. A real run sees a few bad slots in a
//! minute; this sees hundreds, so it can rank designs by their worst.
//!
//!     cargo run --release -p trellis-lab --example slot_times -- networks/meridian.toml --lie equivocate

use std::path::PathBuf;
use std::sync::Mutex;

use clap::Parser;
use serde::Deserialize;
use trellis_ledger::trust::Roster;
use trellis_sim::liars::Lie;
use trellis_sim::network::Network;
use trellis_sim::{Conduct, Graph, Plan, SeededRng, World};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    network: PathBuf,
    /// As in a workload. The firms take the lies that are given in turn.
    #[arg(long)]
    lie: Vec<String>,
    #[arg(long, default_value_t = 4)]
    firms: usize,
    /// The liars are drawn from this many firms at the top of the file.
    #[arg(long, default_value_t = 13)]
    among: usize,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 32)]
    runs: u64,
    #[arg(long, default_value_t = 10)]
    ledgers: u64,
    /// As for a run.
    #[arg(long, value_delimiter = ',')]
    tune: Vec<String>,
}

fn plan(args: &Args, network: &Network, lies: &[Lie], seed: u64) -> anyhow::Result<Plan> {
    let mut plan = Plan::calm(seed, Graph::of_network(network)?);
    (plan.charter.max_open_slots, plan.payment_gap_ms) = (1, Some(60));
    let roster = Roster::new(plan.graph.map.clone());
    for (firm, lie) in SeededRng::new(seed)
        .some_of(0..args.among, args.firms)
        .into_iter()
        .zip(lies.iter().cycle())
    {
        let validators = roster.nodes_of(firm) & roster.validators();
        plan.liars
            .extend(validators.iter().map(|node| (node, Conduct::Lies(*lie))));
    }
    plan.tuning = trellis_lab::node::tuned(&args.tune)?;
    // The schedule of leaders is drawn from the genesis.
    plan.charter.max_lifetime_ms += seed;
    Ok(plan)
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let network = Network::parse(&std::fs::read_to_string(&args.network)?)?;
    let lies = args
        .lie
        .iter()
        .map(|lie| Lie::deserialize(toml::Value::from(lie.as_str())));
    let lies = lies.collect::<Result<Vec<_>, _>>()?;
    let plans = (args.first_seed..)
        .take(args.runs as usize)
        .map(|seed| plan(&args, &network, &lies, seed));
    let (plans, slots) = (
        Mutex::new(plans.collect::<anyhow::Result<Vec<_>>>()?),
        Mutex::new(Vec::new()),
    );
    let next_plan = || plans.lock().unwrap().pop();
    let work = || {
        while let Some(plan) = next_plan() {
            let (seed, mut world) = (plan.seed, World::new(plan));
            // The first ledgers show how nodes start.
            for ledger in 1..3 + args.ledgers {
                let took_ms = world
                    .time_a_slot()
                    .unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
                slots
                    .lock()
                    .unwrap()
                    .extend((ledger >= 3).then_some((took_ms, seed, ledger)));
            }
        }
    };
    let threads = std::thread::available_parallelism()?.get();
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));

    let mut slots = slots.into_inner()?;
    slots.sort_unstable();
    let at = |percent: usize| slots[(slots.len() - 1) * percent / 100].0;
    let over = |ms| slots.iter().filter(|slot| slot.0 > ms).count();
    println!(
        "{} slots, ms: p50 {}, p90 {}, p95 {}, p99 {}, max {}",
        slots.len(),
        at(50),
        at(90),
        at(95),
        at(99),
        at(100)
    );
    println!("over 1,500: {}; over 2,000: {}", over(1_500), over(2_000));
    println!(
        "worst (ms, seed, ledger): {:?}",
        slots.iter().rev().take(8).collect::<Vec<_>>()
    );
    Ok(())
}
