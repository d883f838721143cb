//! A network with nothing to do closes a ledger only every few seconds. That must not keep a client from paying.

use trellis_ledger::Payment;
use trellis_replica::Answer;
use trellis_sim::{Aftermath, Broken, Graph, Plan, World};

use crate::stage::{Scene, TWO_SEEDS, WINDOW, apart, crash, far_apart, play};

const VALIDATOR: usize = 0;
const WATCHER: usize = 1;

fn idle_network(seed: u64) -> Plan {
    far_apart(Plan {
        payment_gap_ms: None,
        ..Plan::calm(seed, Graph::flat(3, 4).with_watcher(0))
    })
}

fn answer_to(world: &mut World, machine: usize, payment: &Payment) -> Result<Answer, Broken> {
    world.submit(machine, payment.clone());
    let answer = |world: &World| {
        world
            .last_answer(machine, payment)
            .filter(|it| *it != Answer::Pending)
    };
    world.wait_for("an answer", |world| answer(world).is_some())?;
    Ok(answer(world).unwrap())
}

/// The watcher's validator loses a payment that it was handed, and another firm carries that. The validator is back by the end.
fn make_the_watcher_give_up(world: &mut World) -> Result<(), Broken> {
    let cut = world.begin(apart(VALIDATOR, 1..5, false));
    let lost = world.sound_payment();
    assert!(matches!(
        answer_to(world, WATCHER, &lost)?,
        Answer::Confirmed { .. }
    ));
    world.end(cut);
    let height = world.height();
    world.wait_for("the validator's return", |world| {
        world.tip_of(VALIDATOR) >= Some(height)
    })
}

/// The validator is its last resort for six windows.
#[test]
fn a_watcher_goes_back_to_its_own_validator() {
    for seed in TWO_SEEDS {
        play(idle_network(seed), |world| {
            make_the_watcher_give_up(world)?;
            let cut = |world: &World| world.replica(VALIDATOR).unwrap().counters().batches_cut;
            let (before, height) = (cut(world), world.height());
            while cut(world) == before {
                let payment = world.sound_payment();
                let answer = answer_to(world, WATCHER, &payment)?;
                assert!(matches!(answer, Answer::Confirmed { .. }), "{answer:?}");
                assert!(world.height() < height + 7 * WINDOW, "it never goes back");
            }
            Ok(())
        });
    }
}

#[test]
fn a_watcher_that_gave_up_on_its_validator_still_serves_though_nobody_else_pays() {
    for seed in TWO_SEEDS {
        play(idle_network(seed), |world| {
            make_the_watcher_give_up(world)?;
            world.run_for(15_000)?;
            let payment = world.sound_payment();
            assert!(matches!(
                answer_to(world, WATCHER, &payment)?,
                Answer::Confirmed { .. }
            ));
            Ok(())
        });
    }
}

#[test]
fn a_watcher_that_gave_up_on_its_validator_still_serves_when_that_is_back() {
    for seed in TWO_SEEDS {
        play(idle_network(seed), |world| {
            make_the_watcher_give_up(world)?;
            let payment = world.sound_payment();
            while !matches!(
                answer_to(world, VALIDATOR, &payment)?,
                Answer::Confirmed { .. }
            ) {
                world.run_for(100)?;
            }
            world.run_for(200)?;
            let payment = world.sound_payment();
            assert!(matches!(
                answer_to(world, WATCHER, &payment)?,
                Answer::Confirmed { .. }
            ));
            Ok(())
        });
    }
}

/// Wallets reckon an expiry from the latest close time, and give a payment half of the longest lifetime.
#[test]
fn the_latest_close_time_stays_fresh_enough_to_reckon_an_expiry_from() {
    let mut plan = idle_network(0);
    plan.charter.max_lifetime_ms = 10_000;
    play(plan, |world| {
        for _ in 0..3 {
            let next = world.height() + 1;
            assert!(world.run_until(3_000, |world| world.height() >= next)?);
        }
        Ok(())
    });
}

#[test]
fn an_idle_network_rests_as_long_with_a_firm_down() {
    for seed in TWO_SEEDS {
        let plan = Plan {
            payment_gap_ms: None,
            ..Plan::calm(seed, Graph::flat(4, 5))
        };
        play(plan, |world| {
            world.run_for(20_000)?;
            world.begin(crash([3], Aftermath::Synced));
            world.run_for(8_000)?;
            let before = world.height();
            world.run_for(80_000)?;
            let closed = world.height() - before;
            assert!(
                (9..=11).contains(&closed),
                "it closed {closed} ledgers in 80 s"
            );
            Ok(())
        });
    }
}
