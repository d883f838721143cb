//! How long clients wait on simulated hardware under a steady load, and what that costs the machines.
//!
//!     cargo run --release -p trellis-sim --example waits_under_load -- networks/small.toml --rate 1000 --lie Withhold
//!
//! Each seed prints one line. With `--lie`, as many of the first firms as the safety margin allows lie from the start, and
//! have no clients. Which firms those are moves with the seed.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use clap::Parser;
use trellis_quorum::NodeId;
use trellis_sim::liars::Lie;
use trellis_sim::network::Network;
use trellis_sim::{Conduct, Fault, Graph, Hardware, Load, Plan, World};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Nodes start, and then get used to the load, for this long each.
const SETTLING_MS: u64 = 4_000;

#[derive(Parser)]
struct Args {
    network: PathBuf,
    /// Payments a second.
    #[arg(long, default_value_t = 1_000)]
    rate: u64,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Each has a thread.
    #[arg(long, default_value_t = 4)]
    seeds: u64,
    #[arg(long, value_parser = parse_lie)]
    lie: Option<Lie>,
    /// Syncs take this long while the waits are measured...
    #[arg(long)]
    sync_ms: Option<u64>,
    /// ...or so many in a thousand do.
    #[arg(long, default_value_t = 1_000)]
    per_mille: u64,
    /// Every link gains this much, each way.
    #[arg(long)]
    delay_ms: Option<u64>,
    /// Each machine's processors, in thousandths of a core.
    #[arg(long, default_value_t = 2_000)]
    millicores: u64,
}

fn parse_lie(name: &str) -> Result<Lie> {
    let mut lies = Lie::ALL.into_iter().chain([Lie::Censor, Lie::Frame]);
    (lies.find(|it| format!("{it:?}") == name)).context("no lie has that name")
}

fn main() -> Result<()> {
    let args = &Args::parse();
    let network = &Network::parse(&std::fs::read_to_string(&args.network)?)?;
    std::thread::scope(|scope| {
        let seeds = args.first_seed..args.first_seed + args.seeds;
        let runs = Vec::from_iter(seeds.map(|seed| scope.spawn(move || run(args, network, seed))));
        for run in runs {
            println!("{}", run.join().expect("a run has panicked")?);
        }
        Ok(())
    })
}

fn run(args: &Args, network: &Network, seed: u64) -> Result<String> {
    let charter = network.staged_charter();
    let firms = (seed as usize % 4..).take(charter.safety_margin as usize);
    let liars = firms.flat_map(|firm| network.nodes_of(firm));
    let liars = Vec::from_iter(liars.filter_map(|node| Some((node, args.lie?))));
    let mut world = World::new(Plan {
        charter,
        liars: (liars.iter())
            .map(|(node, lie)| (NodeId(*node as u16), Conduct::Lies(*lie)))
            .collect(),
        hardware: Some(Hardware {
            millicores: args.millicores,
            packet_bytes: 60_000,
            ..Hardware::default()
        }),
        payment_gap_ms: None,
        spare_outputs: (args.rate * (args.seconds + 5)) as usize,
        large_files: true,
        ..Plan::calm(seed, Graph::of_network(network)?)
    });
    let shares = (0..).zip(network.shares_of_load());
    let is_honest = |node| liars.iter().all(|it| it.0 != node);
    let shares = shares.map(|(node, share)| share * u64::from(is_honest(node)));
    let mut load = Load::new(seed, args.rate, shares);
    let broken = |it| anyhow!("seed {seed}: {it}");
    world.run_for(SETTLING_MS).map_err(broken)?;
    load.run(&mut world, SETTLING_MS).map_err(broken)?;
    load.take_outcome();

    if let Some(sync_ms) = args.sync_ms {
        world.begin(Fault::SlowDisk {
            machines: Vec::from_iter(0..world.machine_count()),
            sync_ms,
            per_mille: args.per_mille,
        });
    }
    if let Some(ms) = args.delay_ms {
        let machines = Vec::from_iter(0..world.machine_count());
        world.begin(Fault::Delay { machines, ms });
    }
    world.start_meter();
    load.run(&mut world, 1_000 * args.seconds).map_err(broken)?;
    let mut waits_ms = Vec::from_iter(load.take_outcome().waits_ms.iter().map(|it| it.1));
    waits_ms.extend(load.waiting_since_ms().map(|ms| world.now_ms() - ms));
    waits_ms.sort_unstable();
    let [p50, p99, most] = [50, 99, 100].map(|it| waits_ms[(waits_ms.len() - 1) * it / 100]);
    let traffic = world.read_meter().traffic;
    let each = |sum: u64| sum / args.seconds / traffic.len() as u64;
    let sent = traffic.iter().flat_map(|it| it.sent.values());
    Ok(format!(
        "seed {seed}: p50 {p50}, p99 {p99}, longest {most} ms; a node's second: {} us, {} packets, {} bytes",
        each(traffic.iter().map(|it| it.cpu_us).sum()),
        each(traffic.iter().map(|it| it.packets).sum()),
        each(sent.map(|it| it.bytes).sum()),
    ))
}
