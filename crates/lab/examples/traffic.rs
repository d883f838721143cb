//! What each node sends and receives under a steady load, and how long payments wait, on the simulator's clock. It has
//! the network's distances and no shortage of processors, so it can rank designs, and run more validators than fit a
//! machine. It prints one line of JSON.
//!
//!     cargo run --release -p trellis-lab --example traffic -- networks/meridian.toml

use std::collections::BTreeMap;
use std::path::PathBuf;

use clap::Parser;
use serde::Deserialize;
use serde_json::json;
use trellis_quorum::NodeId;
use trellis_sim::liars::Lie;
use trellis_sim::meter::{Flow, Kind, Traffic};
use trellis_sim::network::Network;
use trellis_sim::{Conduct, Fault, Graph, Load, Plan, World};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Payments that are submitted this long before the end have their waits counted, or are reported as unconfirmed.
const DRAIN_MS: u64 = 8_000;

#[derive(Parser)]
struct Args {
    network: PathBuf,
    /// Payments a second. Firms take them by Zipf's law, as in `peak.toml`.
    #[arg(long, default_value_t = 6_000)]
    rate: u64,
    /// How long the network runs before the load begins, in which nodes start and measure their distances.
    #[arg(long, default_value_t = 6_000)]
    idle_ms: u64,
    /// How long the load runs before it is measured.
    #[arg(long, default_value_t = 3_000)]
    warm_up_ms: u64,
    #[arg(long, default_value_t = 5_000)]
    measure_ms: u64,
    /// Firms that fail from the start, and take no payments.
    #[arg(long, value_delimiter = ',')]
    faulty: Vec<String>,
    /// How they lie, as in a workload. Without it they lose a fifth of their messages.
    #[arg(long)]
    lie: Option<String>,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// As for a run.
    #[arg(long, value_delimiter = ',')]
    tune: Vec<String>,
}

fn run(load: &mut Load, world: &mut World, ms: u64) -> anyhow::Result<()> {
    load.run(world, ms)
        .map_err(|broken| anyhow::anyhow!("{broken}"))
}

fn start(args: &Args, network: &Network, faulty: &[usize]) -> anyhow::Result<World> {
    let mut plan = Plan::calm(args.seed, Graph::of_network(network)?);
    plan.tuning = trellis_lab::node::tuned(&args.tune)?;
    (plan.payment_gap_ms, plan.work_ms) = (None, 1);
    (plan.ticks, plan.large_files) = (true, true);
    plan.spare_outputs = (args.rate * (args.warm_up_ms + args.measure_ms) / 1_000) as usize;
    if let Some(lie) = &args.lie {
        let conduct = Conduct::Lies(Lie::deserialize(toml::Value::from(lie.as_str()))?);
        let liars = faulty.iter().map(|node| (NodeId(*node as u16), conduct));
        plan.liars.extend(liars);
    }
    let mut world = World::new(plan);
    if args.lie.is_none() && !faulty.is_empty() {
        world.begin(Fault::Lag {
            machines: faulty.to_vec(),
            most_delay_ms: 1,
            loss_percent: 20,
            repeat_percent: 0,
        });
    }
    Ok(world)
}

fn total(flows: &BTreeMap<Kind, Flow>) -> u64 {
    flows.values().map(|flow| flow.bytes).sum()
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let network = Network::parse(&std::fs::read_to_string(&args.network)?)?;
    let firm_of = |node: usize| network.nodes[node].firm;
    let is_faulty = |node: &usize| {
        args.faulty
            .contains(&network.file.firms[firm_of(*node)].name)
    };
    let nodes = || 0..network.nodes.len();
    let shares = nodes().zip(network.shares_of_load());
    let shares = shares.map(|(node, share)| if is_faulty(&node) { 0 } else { share });
    let mut world = start(&args, &network, &Vec::from_iter(nodes().filter(is_faulty)))?;
    let mut load = Load::new(args.seed, 0, shares);

    run(&mut load, &mut world, args.idle_ms)?;
    load.rate = args.rate;
    run(&mut load, &mut world, args.warm_up_ms)?;
    world.start_meter();
    let (first_ledger, failed) = (world.height(), load.take_outcome().failed);
    run(&mut load, &mut world, args.measure_ms)?;
    let (ledgers, readings) = (world.height() - first_ledger, world.read_meter());
    let end_ms = world.now_ms() + DRAIN_MS;
    load.rate = 0;
    while load.waiting_since_ms().len() > 0 && world.now_ms() < end_ms {
        run(&mut load, &mut world, 100)?;
    }
    let outcome = load.take_outcome();
    let mut waits_ms = Vec::from_iter(outcome.waits_ms.into_iter().map(|(_, ms)| ms));
    waits_ms.sort_unstable();

    let wait_ms = |per_mille: usize| waits_ms.get(waits_ms.len() * per_mille / 1_000);
    let ranked = |bytes: fn(&Traffic) -> u64| {
        let mut honest: Vec<usize> = nodes().filter(|node| !is_faulty(node)).collect();
        honest.sort_by_key(|node| bytes(&readings.traffic[*node]));
        honest
    };
    let (by_sent, by_received) = (
        ranked(|it| total(&it.sent)),
        ranked(|it| total(&it.received)),
    );
    let describe =
        |node: usize| json!({ "name": network.name(node), "traffic": readings.traffic[node] });
    let fetched = nodes().filter_map(|node| Some(world.status(node)?.counters.batches_fetched));
    let report = json!({
        "validators": network.validators().count(),
        "rate": args.rate,
        "measure_ms": args.measure_ms,
        "ledgers": ledgers,
        "payment_bytes": outcome.bytes,
        "unconfirmed": failed + outcome.failed + load.waiting_since_ms().len() as u64,
        "batches_fetched": fetched.sum::<u64>(),
        "wait_ms": { "p50": wait_ms(500), "p99": wait_ms(990), "p99.9": wait_ms(999) },
        "median_receiver": describe(by_received[by_received.len() / 2]),
        "median_sender": describe(by_sent[by_sent.len() / 2]),
        "busiest_sender": describe(by_sent[by_sent.len() - 1]),
    });
    println!("{report}");
    Ok(())
}
