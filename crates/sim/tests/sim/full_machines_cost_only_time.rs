//! Machines that lose most of their processors or their bandwidth slow down, and break no promise.

use trellis_sim::{Aftermath, Fault, Graph, Hardware, Load, Plan, World};

use crate::stage::{crash, far_apart};

const MACHINES: usize = 7;
const RATE: u64 = 100;
const PHASE_MS: u64 = 4_000;

/// Returns the longest wait before the fault, and the longest from then on. One machine also restarts during it.
fn play(fault: &Fault) -> (u64, u64, World) {
    let mut world = World::new(Plan {
        hardware: Some(Hardware::default()),
        payment_gap_ms: None,
        spare_outputs: (3 * RATE * PHASE_MS / 1_000) as usize,
        large_files: true,
        ..far_apart(Plan::calm(0, Graph::flat(5, MACHINES)))
    });
    let mut load = Load::new(0, 0, [1; MACHINES]);
    // Clients that keep trying a silent machine are the harder case.
    load.avoid_ms = 0;
    let mut run = |world: &mut World, rate, for_ms| {
        load.rate = rate;
        load.run(world, for_ms).unwrap();
        let outcome = load.take_outcome();
        assert_eq!(outcome.failed, 0);
        let longest_ms = outcome.waits_ms.iter().map(|(_, ms)| *ms).max();
        (longest_ms.unwrap_or(0), load.waiting_since_ms().len())
    };
    run(&mut world, 0, PHASE_MS);
    let (calm_ms, _) = run(&mut world, RATE, PHASE_MS);

    let shortage = world.begin(fault.clone());
    let (first_ms, _) = run(&mut world, RATE, PHASE_MS);
    let crash = world.begin(crash([0], Aftermath::Synced));
    world.end(crash);
    let (second_ms, _) = run(&mut world, RATE, PHASE_MS);
    world.end(shortage);
    let (last_ms, waiting) = run(&mut world, 0, 30_000);
    assert_eq!(waiting, 0, "{}", world.account());
    (calm_ms, first_ms.max(second_ms).max(last_ms), world)
}

#[test]
fn every_payment_is_confirmed_after_a_shortage_and_a_seed_plays_the_same_twice() {
    let machines = || Vec::from_iter(0..MACHINES);
    for fault in [
        Fault::Starve {
            machines: machines(),
            millicores: 2,
        },
        Fault::Throttle {
            machines: machines(),
            kbit_s: 100,
        },
    ] {
        let (calm_ms, slowed_ms, world) = play(&fault);
        assert!(
            (160..1_000).contains(&calm_ms) && slowed_ms > 2_000,
            "{calm_ms} ms, and under {fault:?}, {slowed_ms} ms"
        );
        assert_eq!(world.digest(), play(&fault).2.digest());
    }
}

/// Each machine's uplink carries a third of what its lane's batches need. Left alone, they would queue for ever longer.
#[test]
fn ledgers_keep_taking_payments_over_links_that_are_too_thin_and_the_old_waits_come_back() {
    let mut world = World::new(Plan {
        hardware: Some(Hardware::default()),
        payment_gap_ms: None,
        spare_outputs: 55_000,
        large_files: true,
        ..far_apart(Plan::calm(0, Graph::flat(5, MACHINES)))
    });
    let mut load = Load::new(0, 0, [1; MACHINES]);
    load.run(&mut world, PHASE_MS).unwrap();
    load.rate = 1_500;
    let mut run = |world: &mut World| {
        let since_ms = world.now_ms();
        load.run(world, PHASE_MS).unwrap();
        let waits_ms = load.take_outcome().waits_ms;
        let of_new = waits_ms.iter().filter(|(at_ms, _)| *at_ms >= since_ms);
        (waits_ms.len(), of_new.map(|(_, ms)| *ms).max())
    };
    let calm_ms = run(&mut world).1.unwrap();
    let shortage = world.begin(Fault::Throttle {
        machines: (0..MACHINES).collect(),
        kbit_s: 1_500,
    });
    let confirmed = [(); 5].map(|()| run(&mut world).0);
    assert!(confirmed.iter().all(|it| *it >= 300), "{confirmed:?}");
    world.end(shortage);
    let [.., (_, longest_ms)] = [(); 3].map(|()| run(&mut world));
    assert!(longest_ms.unwrap() <= calm_ms * 6 / 5, "{longest_ms:?}");
}
