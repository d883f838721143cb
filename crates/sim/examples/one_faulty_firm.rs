//! How much one firm can slow the payments of the others, by crashing, freezing, leading late or lying.
//!
//!     cargo run --release -p trellis-sim --example one_faulty_firm -- networks/small.toml --firms 7
//!
//! Each of the first firms in the file takes each part in turn. The waits of the other firms' clients are measured from the
//! moment of the fault, so the time until the firm is passed over counts. A liar lies from the start.

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use clap::Parser;
use parking_lot::Mutex;
use trellis_ledger::trust::Roster;
use trellis_sim::liars::Lie;
use trellis_sim::network::Network;
use trellis_sim::{Aftermath, Conduct, Fault, Graph, Plan, World};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Nodes have started, and measured their links, by then.
const SETTLED_MS: u64 = 12_000;

#[derive(Parser)]
struct Args {
    network: PathBuf,
    #[arg(long, default_value_t = 4)]
    firms: usize,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Only the parts whose names contain one of these.
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
    #[arg(long, default_value_t = 8)]
    threads: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Part {
    Honest,
    Crashes,
    Freezes,
    /// Its proposals leave this many milliseconds late.
    Dawdles(u64),
    Acts(Conduct),
}

fn main() -> Result<()> {
    let args = Args::parse();
    let network = Network::parse(&std::fs::read_to_string(&args.network)?)?;
    let mut parts = vec![Part::Crashes, Part::Freezes, Part::Acts(Conduct::Adapts)];
    parts.extend([60, 120, 180, 240].map(Part::Dawdles));
    parts.extend(Lie::ALL.map(|lie| Part::Acts(Conduct::Lies(lie))));
    parts.push(Part::Acts(Conduct::Lies(Lie::Censor)));
    let is_named = |part: &Part| args.only.iter().any(|it| format!("{part:?}").contains(it));
    parts.retain(|part| args.only.is_empty() || is_named(part));
    parts.insert(0, Part::Honest);

    let runs = Mutex::new(0..parts.len() * args.firms);
    let p99s_ms = Mutex::new(vec![vec![0; args.firms]; parts.len()]);
    let work = || -> Result<()> {
        for at in std::iter::from_fn(|| runs.lock().next()) {
            let (part, firm) = (at / args.firms, at % args.firms);
            let p99_ms = run(&args, &network, firm, parts[part])?;
            p99s_ms.lock()[part][firm] = p99_ms;
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..args.threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().try_for_each(|it| it.join().unwrap())
    })?;

    let p99s_ms = p99s_ms.into_inner();
    for (part, by_firm) in parts.iter().zip(&p99s_ms) {
        let ratios = (by_firm.iter().zip(&p99s_ms[0])).map(|(ms, calm)| *ms as f64 / *calm as f64);
        let worst = ratios.fold(0.0, f64::max);
        println!("{part:?}: at most {worst:.2} times; p99 by firm {by_firm:?} ms");
    }
    Ok(())
}

/// Returns the 99th percentile of the waits at the other firms.
fn run(args: &Args, network: &Network, firm: usize, part: Part) -> Result<u64> {
    let graph = Graph::of_network(network)?;
    let nodes = Roster::new(graph.map.clone()).nodes_of(firm);
    let machines = Vec::from_iter(nodes.iter().map(|node| node.index()));
    let mut plan = Plan::calm(firm as u64, graph);
    plan.charter = network.file.charter.clone();
    (plan.payment_gap_ms, plan.ledgers, plan.large_files) = (Some(20), 6_000, true);
    if let Part::Acts(conduct) = part {
        plan.liars = nodes.iter().map(|node| (node, conduct)).collect();
    }
    let faults = match part {
        Part::Crashes => vec![Fault::Crash {
            machines: machines.clone(),
            fuse: None,
            disk: Aftermath::Kept,
        }],
        Part::Freezes => machines.iter().map(|it| Fault::Pause(*it)).collect(),
        Part::Dawdles(ms) => vec![Fault::Dawdle {
            machines: machines.clone(),
            ms,
        }],
        Part::Honest | Part::Acts(_) => Vec::new(),
    };
    let (mut world, broken) = (World::new(plan), |it| anyhow!("{part:?}: {it}"));
    world.run_for(SETTLED_MS).map_err(broken)?;
    faults.into_iter().for_each(|fault| _ = world.begin(fault));
    world.start_meter();
    world.run_for(1_000 * args.seconds).map_err(broken)?;
    let waits = world.read_meter().waits_ms.into_iter();
    let mut waits_ms = Vec::from_iter(waits.filter(|it| !machines.contains(&it.0)).map(|it| it.1));
    waits_ms.sort_unstable();
    let p99_ms = waits_ms.get(waits_ms.len() * 99 / 100).copied();
    p99_ms.ok_or_else(|| anyhow!("{part:?}: no payment was confirmed"))
}
