//! Runs a network under a steady load on the simulator's clock, with processors and links that fill, and prints every few
//! seconds how it is doing. A fault can take away most of either for a time, to see whether the network comes back.
//!
//!     cargo run --release -p trellis-lab --example congestion -- networks/meridian.toml --starve 0.1

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::anyhow;
use clap::Parser;
use trellis_quorum::NodeId;
use trellis_sim::liars::Lie;
use trellis_sim::meter::{Readings, Traffic};
use trellis_sim::network::Network;
use trellis_sim::{
    Aftermath, Conduct, Fault, Graph, Hardware, Load, Outcome, Plan, SeededRng, World,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A node's line names this many kinds of message, the commonest first.
const KINDS_SHOWN: usize = 7;
/// Waits and messages are compared with the calm ones over stretches of this many seconds.
const STRETCH_S: usize = 5;
/// So long after a fault begins, the network should have settled into it.
const ONSET_S: usize = 6;

#[derive(Parser)]
struct Args {
    network: PathBuf,
    /// Payments a second. Firms take them by Zipf's law, as in `peak.toml`.
    #[arg(long, default_value_t = 1_000)]
    rate: u64,
    /// How long a client waits for a final answer before it sends its payment again.
    #[arg(long, default_value_t = 5_000)]
    retry_ms: u64,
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
    /// The rush builds up over this long.
    #[arg(long, default_value_t = 0)]
    ramp_s: u64,
    /// A fault that cuts these firms or regions off from the rest, and tells nobody.
    #[arg(long, value_delimiter = ',')]
    cut: Vec<String>,
    /// Those that are cut off still hear the rest.
    #[arg(long)]
    one_way: bool,
    /// A fault that kills these firms or regions.
    #[arg(long, value_delimiter = ',')]
    kill: Vec<String>,
    /// A fault that loses a fifth of what these firms or regions send.
    #[arg(long, value_delimiter = ',')]
    lossy: Vec<String>,
    /// These firms flood from start to end, so the calm to compare with is another run's.
    #[arg(long, value_delimiter = ',')]
    flood: Vec<String>,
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
        let is_aimed = [&self.cut, &self.kill, &self.lossy]
            .iter()
            .any(|it| !it.is_empty());
        let is_calm = !is_shortage && self.rush.is_none() && !is_aimed;
        self.until_s.unwrap_or(match is_calm {
            true => self.load_from_s + 15,
            false => self.fault_from_s + self.fault_for_s + 20,
        })
    }

    fn rate_in(&self, second: u64) -> u64 {
        let into_s = second.checked_sub(self.fault_from_s);
        match self.rush.zip(into_s.filter(|it| *it < self.fault_for_s)) {
            _ if second < self.load_from_s => 0,
            Some((rush, into_s)) if into_s < self.ramp_s => {
                (self.rate * (self.ramp_s - into_s) + rush * into_s) / self.ramp_s
            }
            Some((rush, _)) => rush,
            None => self.rate,
        }
    }

    fn plan(&self, network: &Network) -> anyhow::Result<Plan> {
        let mut plan = Plan::calm(self.seed, Graph::of_network(network)?);
        plan.charter = network.file.charter.clone();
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
            ..Hardware::default()
        });
        let flooders = nodes_of(network, &self.flood).into_iter();
        (plan.liars).extend(flooders.map(|it| (NodeId(it as u16), Conduct::Lies(Lie::Flood))));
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
        let kill = (!self.kill.is_empty()).then(|| Fault::Crash {
            machines: nodes_of(network, &self.kill),
            fuse: None,
            disk: Aftermath::Kept,
        });
        let cut_off = nodes_of(network, &self.cut);
        let is_cut = |node: usize| cut_off.contains(&node);
        let pairs = (0..count).flat_map(|from| (0..count).map(move |to| (from, to)));
        let is_lost = |(from, to): &(usize, usize)| {
            is_cut(*from) != is_cut(*to) && (is_cut(*from) || !self.one_way)
        };
        let cut = (!self.cut.is_empty()).then(|| Fault::Cut {
            pairs: pairs.filter(is_lost).collect(),
            noticed: false,
        });
        let loss = (!self.lossy.is_empty()).then(|| Fault::Lag {
            machines: nodes_of(network, &self.lossy),
            most_delay_ms: 1,
            loss_percent: 20,
            repeat_percent: 0,
        });
        [starve, throttle, cut, kill, loss].into_iter().flatten()
    }
}

/// The nodes of these firms or regions.
fn nodes_of(network: &Network, names: &[String]) -> Vec<usize> {
    let is_named = |node: &usize| {
        let firm = &network.file.firms[network.nodes[*node].firm];
        names.contains(&firm.name) || names.contains(&firm.region)
    };
    (0..network.nodes.len()).filter(is_named).collect()
}

fn thousandths(amount: f64) -> u64 {
    ((amount * 1e3).round() as u64).max(1)
}

fn messages(traffic: &Traffic) -> u64 {
    traffic.labelled.iter().sum()
}

fn describe_waits(waits_ms: &[(u64, u64)]) -> String {
    let mut waits_ms = Vec::from_iter(waits_ms.iter().map(|(_, ms)| *ms));
    waits_ms.sort_unstable();
    let at = |per_mille: usize| waits_ms.get(waits_ms.len() * per_mille / 1_000);
    let text = |ms: Option<&u64>| ms.map_or("-".into(), |ms| format!("{:.2}", *ms as f64 / 1e3));
    let [p50, p99, p999] = [500, 990, 999].map(|per_mille| text(at(per_mille)));
    format!("p50 {p50} s, p99 {p99} s, p99.9 {p999} s")
}

/// What happened in one second.
struct Second {
    /// How far the median machine's tip moved.
    ledgers: u64,
    outcome: Outcome,
    readings: Readings,
}

fn outcome_of(seconds: &[Second]) -> Outcome {
    seconds.iter().map(|it| &it.outcome).sum()
}

fn total(seconds: &[Second], node: usize, count: impl Fn(&Traffic) -> u64) -> u64 {
    (seconds.iter().map(|it| count(&it.readings.traffic[node]))).sum()
}

/// Prints the median node and the busiest, by the messages that they were sent.
fn print_nodes(seconds: &[Second], nodes: usize) {
    let mut ranked = Vec::from_iter(0..nodes);
    ranked.sort_by_cached_key(|node| total(seconds, *node, messages));
    let labels = &seconds[seconds.len() - 1].readings.labels;
    for (name, node) in [
        ("median", ranked[nodes / 2]),
        ("busiest", ranked[nodes - 1]),
    ] {
        let rate =
            |count: &dyn Fn(&Traffic) -> u64| total(seconds, node, count) / seconds.len() as u64;
        let of_kind = |place| rate(&|it| it.labelled.get(place).copied().unwrap_or(0));
        let mut kinds = Vec::from_iter((0..).map(of_kind).zip(labels).filter(|it| it.0 > 0));
        kinds.sort_by(|a, b| b.cmp(a));
        let kinds = kinds.iter().take(KINDS_SHOWN);
        let kinds = kinds.map(|(count, label)| format!("{label} {count}"));
        println!(
            "      {name:>7}: {:.3} cores, {:.1} Mbit/s; a second {} packets, {} messages, {} dropped: {}",
            rate(&|it| it.cpu_us) as f64 / 1e6,
            rate(&|it| it.received.values().map(|flow| flow.bytes).sum()) as f64 * 8e-6,
            rate(&|it| it.packets),
            rate(&messages),
            rate(&|it| it.dropped),
            Vec::from_iter(kinds).join(", ")
        );
    }
}

/// Compares the fault, and what followed, with the calm stretch before it. `waits_ms` also says when each began.
fn print_verdict(args: &Args, network: &Network, seconds: &[Second], waits_ms: &[(u64, u64)]) {
    let from = args.fault_from_s as usize;
    let (to, calm) = (
        from + args.fault_for_s as usize,
        from.saturating_sub(STRETCH_S),
    );
    let mut by_second = BTreeMap::<usize, Vec<u64>>::new();
    for (since_ms, ms) in waits_ms {
        (by_second.entry(*since_ms as usize / 1_000).or_default()).push(*ms);
    }
    let p99_ms = |from: usize| {
        let stretch = by_second.range(from..from + STRETCH_S);
        let mut waits_ms = Vec::from_iter(stretch.flat_map(|(_, waits_ms)| waits_ms));
        waits_ms.sort_unstable();
        waits_ms.get(waits_ms.len() * 99 / 100).map_or(0, |ms| **ms)
    };
    // The payments of the last seconds before the fault are caught by it.
    let calm_ms = p99_ms(calm.saturating_sub(2));
    let starts = (to..=seconds.len() - STRETCH_S).rev();
    let back = (starts.take_while(|start| p99_ms(*start) <= calm_ms * 6 / 5)).last();
    let gaps = seconds[from..].split(|it| it.ledgers > 0).map(<[_]>::len);
    let growth = |node| {
        let stretches = seconds[from..].windows(STRETCH_S);
        let worst = stretches.map(|it| total(it, node, messages)).max();
        worst.unwrap_or(0) as f64 / total(&seconds[calm..from], node, messages) as f64
    };
    let mut growths = Vec::from_iter((0..network.nodes.len()).map(growth));
    growths.sort_by(f64::total_cmp);
    let settled = &seconds[from + ONSET_S.max(args.ramp_s as usize).min(to - from - 1)..to];
    let outcome = outcome_of(settled);
    println!(
        "the fault: {} confirmed a second, least fair share {:.2}; at most {} s without a ledger; \
         messages grew {:.2} times, or {:.2} at the worst node; p99 {calm_ms} ms before, {} ms 10 s after, and back after {} s",
        outcome.waits_ms.len() / settled.len(),
        outcome.least_fair_share(|node| network.nodes[node].firm),
        gaps.max().unwrap_or(0),
        growths[growths.len() / 2],
        growths[growths.len() - 1],
        p99_ms(to + 10),
        back.map_or("-".into(), |start| (start - to).to_string())
    );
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

    let (mut faults, mut seconds, mut tip) = (Vec::new(), Vec::<Second>::new(), 0);
    for second in 0..args.until_s() {
        load.rate = args.rate_in(second);
        if second == args.fault_from_s {
            for fault in args.faults(&network) {
                println!("{second:>3} s: the fault begins");
                faults.push(world.begin(fault));
            }
        }
        if second == args.fault_from_s + args.fault_for_s {
            for fault in faults.drain(..) {
                println!("{second:>3} s: the fault ends");
                world.end(fault);
            }
        }
        load.run(&mut world, 1_000).map_err(|it| anyhow!("{it}"))?;
        let before = std::mem::replace(&mut tip, median_tip(&world));
        seconds.push(Second {
            ledgers: tip - before,
            outcome: load.take_outcome(),
            readings: world.read_meter(),
        });
        if (second + 1) % args.every_s == 0 {
            let last = &seconds[seconds.len() - args.every_s as usize..];
            let outcome = outcome_of(last);
            println!(
                "{:>3} s: {} ledgers; {} confirmed, {}; {} waiting, {} retries, {} failed; least fair share {:.2}",
                second + 1,
                last.iter().map(|it| it.ledgers).sum::<u64>(),
                outcome.waits_ms.len(),
                describe_waits(&outcome.waits_ms),
                load.waiting_since_ms().len(),
                outcome.retries,
                outcome.failed,
                outcome.least_fair_share(|node| network.nodes[node].firm)
            );
            print_nodes(last, network.nodes.len());
        }
    }
    let mut waits_ms = outcome_of(&seconds).waits_ms;
    waits_ms.extend((load.waiting_since_ms()).map(|at_ms| (at_ms, world.now_ms() - at_ms)));
    println!(
        "in all, with those that still wait at their age: {}",
        describe_waits(&waits_ms)
    );
    if args.until_s() >= args.fault_from_s + args.fault_for_s + STRETCH_S as u64 {
        print_verdict(&args, &network, &seconds, &waits_ms);
    }
    Ok(())
}
