//! Among many machines that are nearly full, every payment is slow. Lanes must not take that for a queue, and hold theirs back.

use trellis_sim::network::Network;
use trellis_sim::{Graph, Hardware, Load, Plan, World};

const RATE: u64 = 600;

/// The first nine firms of `meridian.toml`, any seven of which are a quorum. Their 34 nodes use forwarders.
fn nine_firms() -> Network {
    let firms =
        Vec::from_iter(include_str!("../../../../networks/meridian.toml").split("[[firm]]"));
    let names = Vec::from_iter((1..=9).map(|it| format!("m{it:02}")));
    let text = firms[..=9].join("[[firm]]");
    let lines = text.lines().map(|line| match line.split_once(" = ") {
        Some(("trusts", _)) => format!("trusts = {names:?}\n"),
        Some(("need", _)) => "need = 7\n".into(),
        _ => format!("{line}\n"),
    });
    Network::parse(&String::from_iter(lines)).unwrap()
}

#[test]
fn on_machines_that_are_nine_tenths_full_the_p99_is_within_twice_the_median() {
    let network = nine_firms();
    let mut world = World::new(Plan {
        charter: network.staged_charter(),
        hardware: Some(Hardware {
            millicores: 20,
            packet_bytes: 60_000,
            ..Hardware::default()
        }),
        payment_gap_ms: None,
        spare_outputs: 25 * RATE as usize,
        large_files: true,
        ..Plan::calm(0, Graph::of_network(&network).unwrap())
    });
    let mut load = Load::new(0, RATE, network.shares_of_load());
    world.run_for(4_000).unwrap();
    load.run(&mut world, 4_000).unwrap();
    load.take_outcome();

    load.run(&mut world, 20_000).unwrap();
    let mut waits_ms = Vec::from_iter(load.take_outcome().waits_ms.iter().map(|it| it.1));
    waits_ms.extend(load.waiting_since_ms().map(|ms| world.now_ms() - ms));
    waits_ms.sort_unstable();
    let [p50_ms, p99_ms] = [50, 99].map(|it| waits_ms[waits_ms.len() * it / 100]);
    assert!(
        p50_ms <= 5_000 && p99_ms <= 2 * p50_ms,
        "the median was {p50_ms} ms, and the p99 {p99_ms}"
    );
}
