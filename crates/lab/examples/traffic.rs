//! What each node sends and receives under a steady load, and how long payments wait, on the simulator's clock. It has
//! the network's distances and no shortage of processors, so it can rank designs, and run more validators than fit a
//! machine. It prints one line of JSON.
//!
//!     cargo run --release -p trellis-lab --example traffic -- networks/meridian.toml

use std::collections::BTreeMap;
use std::path::PathBuf;

use clap::Parser;
use rand::SeedableRng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use serde::Deserialize;
use serde_json::json;
use trellis_quorum::NodeId;
use trellis_sim::liars::Lie;
use trellis_sim::meter::{Flow, Kind, Traffic};
use trellis_sim::network::Network;
use trellis_sim::{Conduct, Fault, Graph, Plan, World, spend_spare_output};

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
    #[arg(long, default_value_t = 0)]
    ledger_ms: u64,
    /// How long the network runs before the load begins, in which nodes start and measure their distances.
    #[arg(long, default_value_t = 6_000)]
    idle_ms: u64,
    /// How long the load runs before it is measured.
    #[arg(long, default_value_t = 3_000)]
    warm_up_ms: u64,
    #[arg(long, default_value_t = 5_000)]
    measure_ms: u64,
    /// Caps every node's upload.
    #[arg(long)]
    upload_mbit_s: Option<u64>,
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

/// Hands out payments at a steady rate.
struct Load {
    entries: WeightedIndex<f64>,
    rng: SmallRng,
    rate: u64,
    elapsed_ms: u64,
    sent: u64,
    bytes: u64,
}

impl Load {
    fn run(&mut self, world: &mut World, for_ms: u64) -> anyhow::Result<()> {
        for _ in 0..for_ms {
            self.elapsed_ms += 1;
            let tip = world.header(world.height());
            let (network, expiry_ms) = (world.slot_after(tip).network, tip.close_time_ms + 60_000);
            while self.sent < self.elapsed_ms * self.rate / 1_000 {
                let payment = spend_spare_output(&network, self.sent as usize, expiry_ms);
                self.sent += 1;
                self.bytes += payment.bytes().len() as u64;
                world.submit(self.entries.sample(&mut self.rng), payment);
            }
            run_for(world, 1)?;
        }
        Ok(())
    }
}

fn run_for(world: &mut World, ms: u64) -> anyhow::Result<()> {
    world
        .run_for(ms)
        .map_err(|broken| anyhow::anyhow!("{broken}"))
}

fn start(args: &Args, network: &Network, faulty: &[usize]) -> anyhow::Result<World> {
    let mut plan = Plan::calm(args.seed, Graph::of_network(network)?);
    plan.charter = trellis_ledger::Charter {
        ledger_ms: args.ledger_ms,
        ..Default::default()
    };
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
    run_for(&mut world, args.idle_ms)?;
    world.start_meter(args.upload_mbit_s);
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
    let share = |node: usize| match is_faulty(&node) {
        true => 0.0,
        false => 1.0 / ((firm_of(node) + 1) * network.nodes_of(firm_of(node)).count()) as f64,
    };
    let mut world = start(&args, &network, &Vec::from_iter(nodes().filter(is_faulty)))?;
    let mut load = Load {
        entries: WeightedIndex::new(nodes().map(share))?,
        rng: SmallRng::seed_from_u64(args.seed),
        rate: args.rate,
        elapsed_ms: 0,
        sent: 0,
        bytes: 0,
    };

    load.run(&mut world, args.warm_up_ms)?;
    let mut confirmed = world.read_meter().waits_ms.len();
    let (first_ledger, bytes_before) = (world.height(), load.bytes);
    load.run(&mut world, args.measure_ms)?;
    let (ledgers, payment_bytes) = (world.height() - first_ledger, load.bytes - bytes_before);
    let readings = world.read_meter();
    let (mut waits_ms, end_ms) = (readings.waits_ms, world.now_ms() + DRAIN_MS);
    while confirmed + waits_ms.len() < load.sent as usize && world.now_ms() < end_ms {
        run_for(&mut world, 100)?;
        waits_ms.extend(world.read_meter().waits_ms);
    }
    confirmed += waits_ms.len();
    let mut waits_ms = Vec::from_iter(waits_ms.into_iter().map(|(_, ms)| ms));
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
        "payment_bytes": payment_bytes,
        "unconfirmed": load.sent as usize - confirmed,
        "batches_fetched": fetched.sum::<u64>(),
        "wait_ms": { "p50": wait_ms(500), "p99": wait_ms(990), "p99.9": wait_ms(999) },
        "median_receiver": describe(by_received[by_received.len() / 2]),
        "median_sender": describe(by_sent[by_sent.len() / 2]),
        "busiest_sender": describe(by_sent[by_sent.len() - 1]),
    });
    println!("{report}");
    Ok(())
}
