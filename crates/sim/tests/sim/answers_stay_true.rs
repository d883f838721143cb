use trellis_replica::Answer;
use trellis_sim::{Aftermath, Fault, Graph, Plan, World};

use crate::stage::{Scene, never_resting, play};

/// The oracle fails the run if any of these copies is called rejected or expired.
#[test]
fn a_copy_of_a_confirmed_payment_is_confirmed_or_unknown_at_any_age_and_after_any_restart() {
    let mut plan = Plan {
        payment_gap_ms: None,
        ..Plan::calm(0, Graph::flat(3, 4))
    };
    plan.charter.max_lifetime_ms = 5_000;
    play(never_resting(plan), |world| {
        let payment = world.sound_payment();
        let id = payment
            .view()
            .id(&world.replica(0).unwrap().state().network());
        let answer = |world: &World| world.replica(3).map(|replica| replica.payment(&id));
        world.submit(0, payment.clone());
        world.wait_for("confirmation", |world| {
            matches!(answer(world), Some(Answer::Confirmed { .. }))
        })?;
        for ledger in 0..50 {
            match ledger % 10 {
                0 => world.restart([1], Aftermath::Synced),
                5 => world.restart([2], Aftermath::Empty),
                _ => {}
            }
            (0..4).for_each(|machine| world.submit(machine, payment.clone()));
            world.close_ledgers(1)?;
            world.run_for(1_000)?;
        }
        assert_eq!(
            answer(world),
            Some(Answer::Unknown),
            "the run should outlast the memory of ids"
        );
        Ok(())
    });
}

#[test]
fn a_node_that_is_cut_off_never_calls_a_payment_expired_that_the_others_confirmed() {
    let mut plan = Plan {
        payment_gap_ms: None,
        ..Plan::calm(0, Graph::flat(3, 4))
    };
    plan.charter.max_lifetime_ms = 5_000;
    play(plan, |world| {
        let payment = world.sound_payment();
        let id = payment
            .view()
            .id(&world.replica(0).unwrap().state().network());
        let answer = |world: &World| world.replica(0).unwrap().payment(&id);
        let cut = world.begin(Fault::partition(&[0], 4, false));
        (0..2).for_each(|machine| world.submit(machine, payment.clone()));
        world.run_for(15_000)?;
        assert_eq!(answer(world), Answer::Pending);
        world.end(cut);
        world.wait_for("confirmation", |world| {
            matches!(answer(world), Answer::Confirmed { .. })
        })
    });
}

/// The oracle fails the run if the node says `unknown` in the meantime.
#[test]
fn a_payment_stays_confirmed_until_it_expires_on_a_node_that_restarts_with_its_ledger_damaged() {
    let mut plan = Plan {
        payment_gap_ms: None,
        ..Plan::calm(0, Graph::flat(3, 4))
    };
    plan.charter.max_lifetime_ms = 60_000;
    play(never_resting(plan), |world| {
        let payment = world.sound_payment();
        let is_confirmed = |world: &World| {
            let answer = world.last_answer(3, &payment);
            matches!(answer, Some(Answer::Confirmed { .. }))
        };
        world.submit(3, payment.clone());
        world.wait_for("confirmation", is_confirmed)?;
        // Past a checkpoint, so that the start does not replay that ledger and find the damage that way.
        world.close_ledgers(20)?;
        assert!(world.damage_copies_of(3, payment.bytes()) > 0);
        world.restart([3], Aftermath::Synced);
        for _ in 0..1_000 {
            world.submit(3, payment.clone());
            world.run_for(10)?;
        }
        assert!(is_confirmed(world), "the repair should bring the id back");
        Ok(())
    });
}
