//! A validator that catches up must not slow the others, whose links and processors serve it.

use trellis_ledger::snapshot::Schedule;
use trellis_replica::Stage;
use trellis_sim::network::Network;
use trellis_sim::{Aftermath, Fault, Graph, Hardware, Load, Plan, World};

use crate::stage::{Scene, crash};

/// It is in Europe, where most leaders are.
const LATECOMER: usize = 4;
const RATE: u64 = 3_000;
const AWAY_MS: u64 = 20_000;

fn p99_ms(waits_ms: &[(u64, u64)], from_ms: u64, until_ms: u64) -> u64 {
    let of_then = (waits_ms.iter()).filter(|(since_ms, _)| (from_ms..until_ms).contains(since_ms));
    let mut waits_ms = Vec::from_iter(of_then.map(|(_, ms)| *ms));
    waits_ms.sort_unstable();
    waits_ms[waits_ms.len() * 99 / 100]
}

/// Holds the other nodes of `small.toml` to the lab's bound on their p99, from the latecomer's start until it lacks nothing. Its
/// link, of `kbit_s`, and theirs, of 50 Mbit/s, are so thin that this takes seconds. Returns for how long it voted meanwhile.
fn catch_up(disk: Aftermath, kbit_s: u64, snapshots: Option<Schedule>) -> u64 {
    let network = Network::parse(include_str!("../../../../networks/small.toml")).unwrap();
    let mut world = World::new(Plan {
        charter: network.staged_charter(),
        hardware: Some(Hardware {
            kbit_s: 50_000,
            packet_bytes: 60_000,
            ..Hardware::default()
        }),
        snapshots,
        payment_gap_ms: None,
        spare_outputs: 60 * RATE as usize,
        large_files: true,
        work_ms: 1,
        ..Plan::calm(0, Graph::of_network(&network).unwrap())
    });
    world.close_ledgers(3).unwrap();
    let (away, machines) = (world.begin(crash([LATECOMER], disk)), vec![LATECOMER]);
    world.begin(Fault::Throttle { machines, kbit_s });
    let shares = (0..).zip(network.shares_of_load());
    let shares = shares.map(|(at, share)| share * u64::from(at != LATECOMER));
    let mut load = Load::new(0, RATE, shares);
    load.run(&mut world, AWAY_MS).unwrap();
    world.end(away);

    let (back_ms, mut voted_ms) = (world.now_ms(), 0);
    // Between its handshake and its first request for history, it may call itself voting for a moment.
    let height = Some(world.height());
    let is_voting =
        |it: &World| it.is_at(LATECOMER, Stage::Voting) && it.tip_of(LATECOMER) >= height;
    while !is_voting(&world) || !world.gaps(LATECOMER).is_empty() {
        assert!(world.now_ms() < back_ms + 30_000, "it does not catch up");
        voted_ms += 100 * u64::from(is_voting(&world));
        load.run(&mut world, 100).unwrap();
    }
    let level_ms = world.now_ms();
    load.run(&mut world, 5_000).unwrap();
    assert!(load.waiting_since_ms().all(|ms| ms >= level_ms));
    let waits_ms = load.take_outcome().waits_ms;
    let before_ms = p99_ms(&waits_ms, back_ms - 10_000, back_ms - 1_000);
    let meanwhile_ms = p99_ms(&waits_ms, back_ms, level_ms);
    let took_ms = level_ms - back_ms;
    println!(
        "the p99 was {before_ms} ms, and {meanwhile_ms} for {took_ms} ms, of which it voted {voted_ms}"
    );
    assert!(took_ms >= 3_000, "it took only {took_ms} ms");
    assert!(
        meanwhile_ms * 10 <= before_ms * 11,
        "the p99 rose from {before_ms} to {meanwhile_ms} ms"
    );
    voted_ms
}

#[test]
fn a_latecomer_that_fetches_the_genesis_and_every_ledger_slows_nobody() {
    catch_up(Aftermath::Empty, 50_000, None);
}

#[test]
fn a_latecomer_that_votes_while_skipped_ledgers_fill_its_link_slows_nobody() {
    let schedule = Schedule {
        ledgers: 64,
        outputs: u64::MAX,
        chunk_outputs: 16_384,
    };
    let voted_ms = catch_up(Aftermath::Synced, 25_000, Some(schedule));
    assert!(voted_ms >= 1_000, "it voted for only {voted_ms} ms of that");
}
