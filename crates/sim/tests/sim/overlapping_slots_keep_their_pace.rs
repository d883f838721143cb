//! Dead leaders, liars and idle time, in a network that sets its own pace.

use trellis_replica::{Answer, Stage, Tuning};
use trellis_sim::{Aftermath, Graph, Plan, World};

use crate::stage::{Scene, overlapping, play};

#[test]
fn an_idle_network_rests_and_one_payment_wakes_it() {
    let rest_ms = Tuning::default().rest_ms;
    let mut plan = overlapping(Plan::calm(0, Graph::flat(3, 4).with_watcher(3)));
    (plan.payment_gap_ms, plan.tuning.rest_ms) = (None, rest_ms);
    play(plan, |world| {
        for machine in 0..5 {
            world.run_for(2_000)?;
            let height = world.height();
            world.run_for(3 * rest_ms + 1_300 * machine as u64)?;
            assert!(
                (2..=4).contains(&(world.height() - height)),
                "{}",
                world.account()
            );

            let payment = world.sound_payment();
            world.submit(machine, payment.clone());
            let is_confirmed = |world: &World| {
                matches!(
                    world.last_answer(machine, &payment),
                    Some(Answer::Confirmed { .. })
                )
            };
            assert!(world.run_until(600, is_confirmed)?, "{}", world.account());
        }
        Ok(())
    });
}

#[test]
fn a_resting_network_closes_the_ledgers_that_a_node_with_amnesia_must_sit_out() {
    let rest_ms = Tuning::default().rest_ms;
    let mut plan = overlapping(Plan::calm(0, Graph::flat(3, 4)));
    (plan.payment_gap_ms, plan.tuning.rest_ms) = (None, rest_ms);
    play(plan, |world| {
        world.restart([0], Aftermath::Empty);
        let votes = |world: &World| world.is_at(0, Stage::Voting);
        assert!(world.run_until(2 * rest_ms, votes)?, "{}", world.account());
        Ok(())
    });
}
