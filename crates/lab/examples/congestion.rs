//! Runs a network under a steady load on the simulator's clock, with processors and links that fill, and prints every few
//! seconds how it is doing. A fault can take away most of either for a time, to see whether the network comes back.
//!
//!     cargo run --release -p trellis-lab --example congestion -- networks/meridian.toml --starve 0.1

use std::path::PathBuf;

use anyhow::anyhow;
use clap::Parser;
use trellis_sim::meter::{Readings, Traffic};
use trellis_sim::network::Network;
use trellis_sim::{Fault, Graph, Hardware, Load, Plan, SeededRng, World};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A node's line names this many kinds of message, the commonest first.
const KINDS_SHOWN: usize = 7;

#[derive(Parser)]
struct Args {
    network: PathBuf,
    /// Payments a second. Firms take them by Zipf's law, as in `peak.toml`.
    #[arg(long, default_value_t = 1_000)]
    rate: u64,
    /// How long a client waits for a final answer before it sends its payment again.
    #[arg(long, default_value_t = 5_000)]
    retry_ms: u64,
    #[arg(long, default_value_t = 0)]
    ledger_ms: u64,
    /// Lowers the charter's ceilings for a ledger and for a firm to this many bytes.
    #[arg(long)]
    ceiling: Option<u64>,
    /// Of each machine. 137 nodes that share four cores have 0.03 each.
    #[arg(long, default_value_t = 2.0)]
    cores: f64,
    /// Of each machine, each way.
    #[arg(long, default_value_t = 1_000.0)]
    mbit_s: f64,
    #[arg(long, default_value_t = 1_500)]
    packet_bytes: u64,
    /// A fault that leaves a machine this many cores.
    #[arg(long)]
    starve: Option<f64>,
    /// A fault that leaves a machine this many Mbit/s, each way.
    #[arg(long)]
    throttle: Option<f64>,
    /// A fault that raises the payments a second to this.
    #[arg(long)]
    rush: Option<u64>,
    /// A fault that cuts these firms or regions off from the rest, and tells nobody.
    #[arg(long, value_delimiter = ',')]
    cut: Vec<String>,
    /// Those that are cut off still hear the rest.
    #[arg(long)]
    one_way: bool,
    /// The share of the machines that a shortage strikes.
    #[arg(long, default_value_t = 100)]
    percent: usize,
    /// When the load begins. Before that, nodes start and measure their distances.
    #[arg(long, default_value_t = 5)]
    load_from_s: u64,
    #[arg(long, default_value_t = 15)]
    fault_from_s: u64,
    #[arg(long, default_value_t = 30)]
    fault_for_s: u64,
    /// Default: 20 s after the fault, or without one, 15 s after the load began.
    #[arg(long)]
    until_s: Option<u64>,
    #[arg(long, default_value_t = 5)]
    every_s: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// As for a run.
    #[arg(long, value_delimiter = ',')]
    tune: Vec<String>,
}

impl Args {
    fn until_s(&self) -> u64 {
        let is_shortage = self.starve.or(self.throttle).is_some();
        let is_calm = !is_shortage && self.rush.is_none() && self.cut.is_empty();
        self.until_s.unwrap_or(match is_calm {
            true => self.load_from_s + 15,
            false => self.fault_from_s + self.fault_for_s + 20,
        })
    }

    fn plan(&self, network: &Network) -> anyhow::Result<Plan> {
        let mut plan = Plan::calm(self.seed, Graph::of_network(network)?);
        plan.charter = trellis_ledger::Charter {
            ledger_ms: self.ledger_ms,
            ..Default::default()
        };
        if let Some(bytes) = self.ceiling {
            (plan.charter.max_ledger_bytes, plan.charter.max_firm_bytes) = (bytes, bytes);
        }
        plan.tuning = trellis_lab::node::tuned(&self.tune)?;
        (plan.payment_gap_ms, plan.work_ms, plan.large_files) = (None, 1, true);
        // The simulator ends a run that sends far more than its planned ledgers need.
        plan.ledgers = 1_000 * self.until_s();
        plan.spare_outputs =
            (self.rate * self.until_s() + self.rush.unwrap_or(0) * self.fault_for_s) as usize;
        plan.hardware = Some(Hardware {
            millicores: thousandths(self.cores),
            kbit_s: thousandths(self.mbit_s),
            packet_bytes: self.packet_bytes,
        });
        Ok(plan)
    }

    fn faults(&self, network: &Network) -> impl Iterator<Item = Fault> {
        let count = network.nodes.len();
        let machines = || SeededRng::new(self.seed).some_of(0..count, count * self.percent / 100);
        let starve = self.starve.map(|cores| Fault::Starve {
            machines: machines(),
            millicores: thousandths(cores),
        });
        let throttle = self.throttle.map(|mbit_s| Fault::Throttle {
            machines: machines(),
            kbit_s: thousandths(mbit_s),
        });
        let is_cut = |node: usize| {
            let firm = &network.file.firms[network.nodes[node].firm];
            self.cut.contains(&firm.name) || self.cut.contains(&firm.region)
        };
        let pairs = (0..count).flat_map(|from| (0..count).map(move |to| (from, to)));
        let is_lost = |(from, to): &(usize, usize)| {
            is_cut(*from) != is_cut(*to) && (is_cut(*from) || !self.one_way)
        };
        let cut = (!self.cut.is_empty()).then(|| Fault::Cut {
            pairs: pairs.filter(is_lost).collect(),
            noticed: false,
        });
        starve.into_iter().chain(throttle).chain(cut)
    }
}

fn thousandths(amount: f64) -> u64 {
    ((amount * 1e3).round() as u64).max(1)
}

fn messages(traffic: &Traffic) -> u64 {
    traffic.labelled.iter().sum()
}

fn describe_waits(mut waits_ms: Vec<u64>) -> String {
    waits_ms.sort_unstable();
    let at = |per_mille: usize| waits_ms.get(waits_ms.len() * per_mille / 1_000);
    let text = |ms: Option<&u64>| ms.map_or("-".into(), |ms| format!("{:.2}", *ms as f64 / 1e3));
    let [p50, p99, p999] = [500, 990, 999].map(|per_mille| text(at(per_mille)));
    format!("p50 {p50} s, p99 {p99} s, p99.9 {p999} s")
}

/// Prints the median node and the busiest, by the messages that they were sent.
fn print_nodes(readings: &Readings, seconds: u64) {
    let mut ranked = Vec::from_iter(&readings.traffic);
    ranked.sort_by_key(|traffic| messages(traffic));
    for (name, rank) in [("median", ranked.len() / 2), ("busiest", ranked.len() - 1)] {
        let traffic = ranked[rank];
        let bytes: u64 = traffic.received.values().map(|flow| flow.bytes).sum();
        let mut kinds = Vec::from_iter(traffic.labelled.iter().zip(&readings.labels));
        kinds.retain(|(count, _)| **count >= seconds);
        kinds.sort_by(|a, b| b.cmp(a));
        let kinds = kinds.iter().take(KINDS_SHOWN);
        let kinds = kinds.map(|(count, label)| format!("{label} {}", *count / seconds));
        println!(
            "      {name:>7}: {:.3} cores, {:.1} Mbit/s; a second {} packets, {} messages, {} dropped: {}",
            traffic.cpu_us as f64 / 1e6 / seconds as f64,
            bytes as f64 * 8e-6 / seconds as f64,
            traffic.packets / seconds,
            messages(traffic) / seconds,
            traffic.dropped / seconds,
            Vec::from_iter(kinds).join(", ")
        );
    }
}

/// The last ledger that half of the machines have closed.
fn median_tip(world: &World) -> u64 {
    let tip = |at| world.replica(at).map_or(0, |it| it.state().tip().sequence);
    let mut tips = Vec::from_iter((0..world.machine_count()).map(tip));
    tips.sort_unstable();
    tips[tips.len() / 2]
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let network = Network::parse(&std::fs::read_to_string(&args.network)?)?;
    let mut world = World::new(args.plan(&network)?);
    let mut load = Load::new(args.seed, 0, network.shares_of_load());
    load.patience_ms = args.retry_ms;
    world.start_meter();

    let (mut faults, mut all_waits_ms, mut last_tip) = (Vec::new(), Vec::new(), 0);
    for second in 0..args.until_s() {
        if second == args.load_from_s {
            load.rate = args.rate;
        }
        if second == args.fault_from_s {
            load.rate = args.rush.unwrap_or(args.rate);
            for fault in args.faults(&network) {
                println!("{second:>3} s: the fault begins");
                faults.push(world.begin(fault));
            }
        }
        if second == args.fault_from_s + args.fault_for_s {
            load.rate = args.rate;
            for fault in faults.drain(..) {
                println!("{second:>3} s: the fault ends");
                world.end(fault);
            }
        }
        load.run(&mut world, 1_000).map_err(|it| anyhow!("{it}"))?;
        if (second + 1) % args.every_s == 0 {
            let (outcome, tip) = (load.take_outcome(), median_tip(&world));
            let waits_ms = Vec::from_iter(outcome.waits_ms.iter().map(|(_, ms)| *ms));
            all_waits_ms.extend(&waits_ms);
            println!(
                "{:>3} s: {} ledgers; {} confirmed, {}; {} waiting, {} retries, {} failed; least fair share {:.2}",
                second + 1,
                tip - std::mem::replace(&mut last_tip, tip),
                waits_ms.len(),
                describe_waits(waits_ms),
                load.waiting_since_ms().len(),
                outcome.retries,
                outcome.failed,
                outcome.least_fair_share(|node| network.nodes[node].firm)
            );
            print_nodes(&world.read_meter(), args.every_s);
        }
    }
    let waiting_ms = load
        .waiting_since_ms()
        .map(|since_ms| world.now_ms() - since_ms);
    all_waits_ms.extend(waiting_ms);
    println!(
        "in all, with those that still wait at their age: {}",
        describe_waits(all_waits_ms)
    );
    Ok(())
}
