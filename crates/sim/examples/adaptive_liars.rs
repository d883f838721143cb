//! How long the most trusted firms can keep a slot open, if they see every ballot and timer and adapt their lies.
//!
//!     cargo run --release -p trellis-sim --example adaptive_liars -- networks/meridian.toml --seeds 200
//!
//! With an even seed the attack waits for a slot whose first leaders are all top firms, and those are the liars, which
//! is the worst case. With an odd one they are drawn. A slot's time runs from when the first node begins it until the last intact
//! node closes its ledger. It fails if any slot takes longer than the limit.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use parking_lot::Mutex;
use trellis_ledger::Charter;
use trellis_ledger::trust::Roster;
use trellis_quorum::NodeSet;
use trellis_sim::network::Network;
use trellis_sim::{Conduct, Graph, Plan, SeededRng, World, intact};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The slots before this one show how nodes start.
const FIRST_ATTACKED_SLOT: u64 = 20;

#[derive(Parser)]
struct Args {
    network: PathBuf,
    /// How many firms lie. One that would leave nobody intact is passed over.
    #[arg(long, default_value_t = 4)]
    firms: usize,
    /// The liars are among this many firms at the top of the file.
    #[arg(long, default_value_t = 13)]
    among: usize,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 8)]
    seeds: u64,
    #[arg(long, default_value_t = 8)]
    slots: u64,
    #[arg(long, default_value_t = Charter::default().max_open_slots)]
    max_open_slots: u32,
    #[arg(long, default_value_t = 10_000)]
    limit_ms: u64,
    #[arg(long, default_value_t = 8)]
    threads: usize,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let network = Network::parse(&std::fs::read_to_string(&args.network)?)?;
    let (next_seed, times) = (AtomicU64::new(args.first_seed), Mutex::new(Vec::new()));
    let work = || -> Result<()> {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        for seed in seeds.take_while(|seed| *seed < args.first_seed + args.seeds) {
            let slots = run(&args, &network, seed).with_context(|| format!("seed {seed}"))?;
            times.lock().extend(slots);
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..args.threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().try_for_each(|it| it.join().unwrap())
    })?;
    let mut times = times.into_inner();
    times.sort_unstable();
    let [p50, p90, p99, most] = [50, 90, 99, 100].map(|at| times[(times.len() - 1) * at / 100]);
    let count = times.len();
    println!("{count} slots, ms: p50 {p50}, p90 {p90}, p99 {p99}, max {most}");
    ensure!(most <= args.limit_ms, "a slot stayed open for {most} ms");
    Ok(())
}

/// Returns the time of each slot under attack.
fn run(args: &Args, network: &Network, seed: u64) -> Result<Vec<u64>> {
    let graph = Graph::of_network(network)?;
    let roster = Roster::new(graph.map.clone());
    let mut plan = Plan::calm(seed, graph);
    plan.charter = network.file.charter.clone();
    (plan.charter.ledger_ms, plan.first_attacked_slot) = (0, FIRST_ATTACKED_SLOT);
    (plan.charter.max_open_slots, plan.ticks) = (args.max_open_slots, true);
    // The schedule of leaders is drawn from the genesis.
    plan.charter.max_lifetime_ms += seed;
    let mut candidates = SeededRng::new(seed).some_of(0..args.among, args.among);
    if seed.is_multiple_of(2) {
        (plan.first_attacked_slot, candidates) =
            slot_led_by_top_firms(args, plan.clone(), &roster)?;
    }
    let first_attacked_slot = plan.first_attacked_slot;
    let (mut firms, mut liars) = (Vec::new(), NodeSet::EMPTY);
    for firm in candidates {
        let more = liars | (roster.nodes_of(firm) & roster.validators());
        if firms.len() < args.firms && more != liars && !intact(roster.fbas(), more).is_empty() {
            firms.push(&roster.map().firms[firm].name);
            liars = more;
        }
    }
    plan.liars = liars.iter().map(|node| (node, Conduct::Adapts)).collect();
    let (mut world, watched) = (World::new(plan), intact(roster.fbas(), liars));
    let times = world.time_slots_at(
        watched,
        first_attacked_slot..first_attacked_slot + args.slots,
    );
    let times = times.map_err(|broken| anyhow!("{broken}"))?;
    let intact = watched.len();
    println!("seed {seed}: {firms:?} lie, {intact} nodes are intact, slots took {times:?} ms");
    Ok(times)
}

/// Returns the slot and those firms. They are found by running the network without liars, as it runs until the attack.
fn slot_led_by_top_firms(args: &Args, plan: Plan, roster: &Roster) -> Result<(u64, Vec<usize>)> {
    let top_leaders_of = |world: &World, sequence| {
        let slot = world.replica(0)?.slot(sequence)?;
        let top_firm =
            |round| Some(roster.firm_index(slot.leader_of(round))).filter(|it| *it < args.among);
        let firms: Option<Vec<usize>> = (1..=args.firms as u32).map(top_firm).collect();
        Some((sequence, firms?))
    };
    let window = plan.charter.window();
    let find = |world: &World| {
        let mut open = FIRST_ATTACKED_SLOT.max(world.height() + 1)..=world.height() + window;
        open.find_map(|sequence| top_leaders_of(world, sequence))
    };
    let mut world = World::new(plan);
    let reached = world.run_until(60_000, |world| find(world).is_some());
    reached.map_err(|broken| anyhow!("{broken}"))?;
    find(&world).context("no slot was led by top firms alone")
}
