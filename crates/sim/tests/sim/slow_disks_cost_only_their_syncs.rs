//! A payment waits for eight syncs in a row, and a slow disk should cost it little more than those.

use trellis_replica::{Answer, TryLater};
use trellis_sim::network::Network;
use trellis_sim::{Fault, Graph, HUNG_MS, Load, Plan, World};

use crate::stage::{Scene, overlapping, play, slow_disks};

const RATE: u64 = 200;
const FAULT_MS: u64 = 30_000;

/// The 99th percentile of the waits on `small.toml`, while a fault that is given the number of machines lasts.
fn p99_ms(seed: u64, fault: impl Fn(usize) -> Fault) -> u64 {
    let network = Network::parse(include_str!("../../../../networks/small.toml")).unwrap();
    let mut world = World::new(Plan {
        payment_gap_ms: None,
        spare_outputs: 40 * RATE as usize,
        work_ms: 1,
        large_files: true,
        ..Plan::calm(seed, Graph::of_network(&network).unwrap())
    });
    world.close_ledgers(2).unwrap();
    let mut load = Load::new(seed, RATE, vec![1; world.machine_count()]);
    load.run(&mut world, 5_000).unwrap();
    let began_ms = world.now_ms();
    world.begin(fault(world.machine_count()));
    load.run(&mut world, FAULT_MS).unwrap();
    load.rate = 0;
    load.run(&mut world, 30_000).unwrap();
    assert_eq!(load.waiting_since_ms().len(), 0);
    let waits = load.take_outcome().waits_ms.into_iter();
    let mut waits = Vec::from_iter(waits.filter(|it| it.0 >= began_ms).map(|it| it.1));
    waits.sort_unstable();
    waits[waits.len() * 99 / 100]
}

fn holds(sync_ms: u64, per_mille: u64, most_ms: u64) {
    let waits = [0, 1, 2].map(|seed| p99_ms(seed, |all| slow_disks(0..all, sync_ms, per_mille)));
    assert!(waits.iter().all(|it| *it <= most_ms), "p99: {waits:?} ms");
}

#[test]
fn payments_take_under_three_seconds_while_every_sync_takes_100_ms() {
    holds(100, 1_000, 3_000);
}

#[test]
fn payments_take_under_five_seconds_while_every_sync_takes_200_ms() {
    holds(200, 1_000, 5_000);
}

#[test]
#[should_panic(expected = "p99")] // Expected to fail: bug 146.
fn payments_take_under_four_seconds_while_one_sync_in_200_takes_two() {
    // Three seeds can all be lucky.
    for seed in 0..12 {
        let wait_ms = p99_ms(seed, |all| slow_disks(0..all, 2_000, 5));
        assert!(wait_ms <= 4_000, "p99: {wait_ms} ms");
    }
}

fn is_slow(world: &World, machine: usize) -> bool {
    world.status(machine).unwrap().is_disk_slow
}

#[test]
fn a_node_with_a_slow_or_hung_disk_sends_clients_away_within_two_seconds_until_it_is_well() {
    for sync_ms in [2_000, HUNG_MS] {
        play(overlapping(Plan::calm(0, Graph::flat(3, 4))), |world| {
            let fault = world.begin(slow_disks([0], sync_ms, 1_000));
            assert!(world.run_until(2_000, |it| is_slow(it, 0))?);
            assert!(!world.run_until(20_000, |it| !is_slow(it, 0) || is_slow(it, 1))?);
            let payment = world.sound_payment();
            world.submit(0, payment.clone());
            world.run_for(100)?;
            let refusal = Answer::TryLater(TryLater::SlowDisk);
            assert_eq!(world.last_answer(0, &payment), Some(refusal));
            world.end(fault);
            assert!(world.run_until(1_000, |it| !is_slow(it, 0))?);
            world.heal()
        });
    }
}

#[test]
fn syncs_of_300_ms_send_no_client_away() {
    play(overlapping(Plan::calm(0, Graph::flat(3, 4))), |world| {
        world.begin(slow_disks(0..4, 300, 1_000));
        assert!(!world.run_until(30_000, |it| (0..4).any(|at| is_slow(it, at)))?);
        Ok(())
    });
}
