//! How long payments wait, and what nodes send, while links are cut or lose packets. It prints a row of a table for each fault.
//!
//! `cargo run --release -p trellis-sim --example broken_links -- NETWORK FIRST_SEED SEEDS [FAULT…]`

use trellis_quorum::NodeId;
use trellis_sim::network::Network;
use trellis_sim::{Aftermath, Fault, Graph, Load, Plan, SeededRng, World};

const FAULTS: [&str; 11] = [
    "calm",
    "slow-disks",
    "down",
    "two-links",
    "one-link-left",
    "paths",
    "packets-5",
    "packets-10",
    "packets-20",
    "packets-40",
    "messages",
];
const RATE: u64 = 20;
const FAULT_MS: u64 = 30_000;

/// The machines of a drawn quorum that can spare no firm.
fn bare_quorum(world: &World, rng: &mut SeededRng) -> Vec<usize> {
    let roster = world.replica(0).expect("it is up").state().roster();
    let (firms, mut up) = (roster.map().firms.len(), roster.validators());
    for firm in rng.some_of(0..firms, firms) {
        if roster.holds_a_quorum(&(up - roster.nodes_of(firm))) {
            up = up - roster.nodes_of(firm);
        }
    }
    let mut machines = rng.some_of(up.iter(), up.len());
    // The first is one that the rest cannot do without, if there is any.
    machines.sort_by_key(|node| roster.holds_a_quorum(&up.without(*node)));
    machines.into_iter().map(NodeId::index).collect()
}

fn strike(world: &mut World, name: &str, up: &[usize]) {
    let cut = |others: &[usize]| Fault::Cut {
        pairs: (others.iter().flat_map(|it| [(up[0], *it), (*it, up[0])])).collect(),
        noticed: false,
    };
    let fault = match name {
        "slow-disks" => Fault::SlowDisk {
            machines: up.to_vec(),
            sync_ms: 100,
            per_mille: 1_000,
        },
        "two-links" => cut(&up[1..3]),
        "one-link-left" => cut(&up[2..]),
        _ if name.starts_with("packets-") => Fault::LosePackets {
            machines: up[..3].to_vec(),
            percent: name["packets-".len()..].parse().expect("it is listed"),
        },
        "messages" => Fault::Lag {
            machines: up[..3].to_vec(),
            most_delay_ms: 1,
            loss_percent: 40,
            repeat_percent: 0,
        },
        "paths" => {
            world.leave_only_paths(up.iter().map(|it| NodeId(*it as u16)).collect());
            return;
        }
        _ => return,
    };
    world.begin(fault);
}

/// The longest wait of a payment, and the messages and bytes that a node sent in a second.
fn run(graph: &Graph, name: &str, seed: u64) -> [u64; 3] {
    let mut plan = Plan::calm(seed, graph.clone());
    (plan.payment_gap_ms, plan.spare_outputs) = (None, 50 * RATE as usize);
    let mut world = World::new(plan);
    world.run_for(3_000).expect("it starts");
    let all = 0..world.machine_count();
    let up = match name {
        "calm" | "slow-disks" => all.clone().collect(),
        _ => bare_quorum(&world, &mut SeededRng::new(seed)),
    };
    let mut load = Load::new(
        seed,
        RATE,
        all.clone().map(|at| u64::from(up.contains(&at))),
    );
    let machines = all.filter(|at| !up.contains(at)).collect();
    world.begin(Fault::Crash {
        machines,
        fuse: None,
        disk: Aftermath::Kept,
    });
    load.run(&mut world, 10_000).expect("no promise breaks");
    load.take_outcome();
    strike(&mut world, name, &up);
    world.start_meter();
    load.run(&mut world, FAULT_MS).expect("no promise breaks");
    let traffic = world.read_meter().traffic;
    let sent = || traffic.iter().flat_map(|it| it.sent.values());
    let each = |total: u64| total * 1_000 / FAULT_MS / up.len() as u64;
    let ended = load.take_outcome().waits_ms.into_iter().map(|it| it.1);
    let waiting = load.waiting_since_ms().map(|ms| world.now_ms() - ms);
    [
        ended.chain(waiting).max().unwrap_or(0),
        each(sent().map(|it| it.messages).sum()),
        each(sent().map(|it| it.bytes).sum()),
    ]
}

fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [network, first, count, names @ ..] = &arguments[..] else {
        anyhow::bail!("give a network's file, the first seed, how many, and any of {FAULTS:?}");
    };
    let graph = Graph::of_network(&Network::parse(&std::fs::read_to_string(network)?)?)?;
    let (first, count): (u64, u64) = (first.parse()?, count.parse()?);
    println!(
        "| Fault | Longest wait, median ms | Worst | Runs over 5 s | Messages a second | Bytes |"
    );
    for name in FAULTS
        .iter()
        .filter(|it| names.is_empty() || names.iter().any(|name| name == *it))
    {
        let mut runs = Vec::from_iter((first..first + count).map(|seed| run(&graph, name, seed)));
        runs.sort_unstable();
        let mean = |column: usize| runs.iter().map(|it| it[column]).sum::<u64>() / count;
        let late = runs.iter().filter(|it| it[0] > 5_000).count();
        let (median, worst) = (runs[runs.len() / 2][0], runs[runs.len() - 1][0]);
        println!(
            "| {name} | {median} | {worst} | {late} of {count} | {} | {} |",
            mean(1),
            mean(2)
        );
    }
    Ok(())
}
