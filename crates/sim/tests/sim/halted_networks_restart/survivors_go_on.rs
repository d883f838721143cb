//! The survivors go on, and keep every ledger that was closed anywhere.

use std::ops::Range;

use trellis_ledger::trust::{Change, NamedQuorumSet, RestartVerdict};
use trellis_ledger::{Amendment, Payment, Rejection};
use trellis_replica::{Answer, Stage, TryLater};
use trellis_sim::{Aftermath, Broken, Fault, Topic, World};

use super::{
    LOST, SURVIVORS, WINDOWS, cut_off, has_restarted, install_proved, names, plan, propose,
    see_it_through,
};
use crate::stage::{Scene, crash, play, side_by_side};

#[test]
fn the_survivors_go_on_whenever_the_others_are_lost() {
    side_by_side(0..24, |seed| {
        play(plan(seed, WINDOWS[seed as usize % 2], &[]), |world| {
            world.run_for(seed * 7)?;
            world.begin(crash(LOST, Aftermath::Synced));
            world.run_for(5_000)?;
            install_proved(world, SURVIVORS);
            see_it_through(world, SURVIVORS)
        });
    });
}

#[test]
fn the_gone_firms_return_from_a_partition_at_any_moment_and_confirm_nothing_that_conflicts() {
    side_by_side(0..24, |seed| {
        play(plan(seed, WINDOWS[seed as usize % 2], &[]), |world| {
            let cut = cut_off(world, LOST);
            world.run_for(3_000)?;
            let (signed, _) = propose(world, SURVIVORS);
            for at in SURVIVORS {
                world.install_restart(at, &signed);
                if at as u64 == seed % 8 {
                    world.end(cut);
                }
                world.run_for(seed * 40)?;
            }
            see_it_through(world, SURVIVORS)?;
            if seed % 8 >= SURVIVORS.end as u64 {
                world.end(cut);
            }
            world.run_for(10_000)
        });
    });
}

/// The lost firms close a ledger with the votes of three survivors, which never hear that it was decided. The other
/// three survivors hear nothing of that slot at all.
fn close_a_ledger_that_no_survivor_sees(world: &mut World) -> Result<u64, Broken> {
    let excluded = cut_off(world, 3..6);
    world.close_ledgers(2)?;
    let deaf = [Topic::AcceptedCommits, Topic::Seals, Topic::History].map(|to| {
        world.begin(Fault::Deaf {
            machines: (0..3).collect(),
            to,
        })
    });
    let furthest =
        |world: &World, machines: Range<usize>| machines.filter_map(|at| world.tip_of(at)).max();
    world.run_for(5_000)?;
    let unseen = furthest(world, LOST).unwrap();
    world.begin(crash(LOST, Aftermath::Synced));
    world.run_for(1_000)?;
    deaf.into_iter()
        .chain([excluded])
        .for_each(|fault| world.end(fault));
    world.run_for(5_000)?;
    Ok(unseen.saturating_sub(furthest(world, SURVIVORS).unwrap()))
}

#[test]
fn a_last_ledger_that_no_survivor_saw_close_is_kept() {
    let mut unseen = 0;
    for seed in 0..12 {
        play(plan(seed, WINDOWS[seed as usize % 2], &[]), |world| {
            unseen += close_a_ledger_that_no_survivor_sees(world)?;
            install_proved(world, SURVIVORS);
            see_it_through(world, SURVIVORS)
        });
    }
    assert!(unseen > 0, "no run had such a ledger");
}

/// The slots up to the edit's may be decided already, and then no ledger under the old map can carry the restart.
#[test]
fn a_halt_while_an_endorsed_edit_is_on_its_way_costs_one_more_plan_at_most() {
    let mut replanned = 0;
    for seed in 0..8 {
        play(plan(seed, WINDOWS[0], &[]), |world| {
            let stricter = Change::Trust(NamedQuorumSet::of_firms(8, names(0..10)));
            let edit = world.sign_edit(0, stricter, 600_000);
            assert!(world.submit_edit(0, edit));
            world.wait_for("the endorsements", |world| {
                let governance = world.replica(0).unwrap().state().governance();
                governance.changes_at().is_some()
            })?;
            // In the last two runs every slot up to the change is decided, and no survivor has heard that.
            let change = world.replica(0).unwrap().state().governance().changes_at();
            let change = change.unwrap();
            let (machines, to) = ((0..LOST.end).collect(), Topic::Decision(change - seed % 2));
            let stall = (seed >= 6).then(|| world.begin(Fault::Deaf { machines, to }));
            world.run_for(if stall.is_some() { 3_000 } else { seed * 25 })?;
            world.begin(crash(LOST, Aftermath::Synced));
            world.run_for(100)?;
            stall.into_iter().for_each(|fault| world.end(fault));
            world.run_for(5_000)?;
            let halted = world.map().clone();
            install_proved(world, SURVIVORS);
            world.wait_for("a new map", |world| *world.map() != halted)?;
            if world.map().firms.len() == halted.firms.len() {
                replanned += 1;
                install_proved(world, SURVIVORS);
            }
            see_it_through(world, SURVIVORS)
        });
    }
    assert!(replanned > 0, "the edit never came first");
}

#[test]
fn of_two_rival_restarts_only_one_comes_into_force() {
    for seed in 0..8 {
        play(plan(seed, WINDOWS[seed as usize % 2], &[]), |world| {
            let cut = cut_off(world, LOST);
            world.run_for(3_000)?;
            let ((first, _), (second, verdict)) =
                (propose(world, SURVIVORS), propose(world, 4..10));
            assert_eq!(verdict, RestartVerdict::Proved);
            SURVIVORS.for_each(|at| world.install_restart(at, &first));
            LOST.for_each(|at| world.install_restart(at, &second));
            // The two firms that both need change sides while the first is under way.
            world.run_for(seed * 150)?;
            world.end(cut);
            cut_off(world, 0..4);
            (4..6).for_each(|at| world.install_restart(at, &second));
            world.run_for(20_000)?;
            assert!(world.map_changes().len() <= 1);
            Ok(())
        });
    }
}

#[test]
fn a_survivor_that_loses_its_disk_holds_the_restart_up_and_votes_in_no_slot_that_it_forgot() {
    play(plan(0, WINDOWS[0], &[]), |world| {
        let lost = world.begin(crash(LOST, Aftermath::Synced));
        world.run_for(3_000)?;
        install_proved(world, SURVIVORS);
        world.restart([0], Aftermath::Empty);
        let height = world.height();
        world.run_for(20_000)?;
        assert!(world.height() == height && !world.is_at(0, Stage::Voting));
        world.end(lost);
        world.run_for(10_000)
    });
}

/// The amendment was agreed before the halt, and the survivors learn of it only under their restart, which it voids.
/// All ten firms are voters again, under the same map, so the survivors have other places among them.
#[test]
fn an_amendment_that_comes_first_costs_one_more_plan() {
    for seed in 0..2 {
        play(plan(seed, WINDOWS[0], &[]), |world| {
            let mut charter = world.replica(0).unwrap().state().rulebook().charter.clone();
            charter.ledger_ms += 1;
            let amendment = Change::Amend(Amendment::SetCharter(charter));
            let edit = world.sign_edit(0, amendment, 600_000);
            assert!(world.submit_edit(0, edit));
            let changes_at = |world: &World| world.replica(0)?.state().governance().changes_at();
            world.wait_for("the endorsements", |world| changes_at(world).is_some())?;
            let change = changes_at(world).unwrap();
            let (machines, to) = ((0..LOST.end).collect(), Topic::Decision(change - seed));
            let stall = world.begin(Fault::Deaf { machines, to });
            world.run_for(3_000)?;
            world.begin(crash(0..4, Aftermath::Synced));
            install_proved(world, 4..10);
            world.run_for(20_000)?;
            world.end(stall);
            world.wait_for("the amendment", |world| world.height() >= change)?;
            world.run_for(10_000)?;
            assert!(world.map_changes().is_empty());
            install_proved(world, 4..10);
            world.wait_for("the restart", |world| {
                (4..10).all(|at| has_restarted(world, at) && world.is_at(at, Stage::Voting))
            })?;
            // After so long a halt the drawn clients pause for seconds, so this test pays by itself.
            let mut payment = world.sound_payment();
            world.submit(4, payment.clone());
            // One of theirs may have drawn the same input.
            let has_a_rival = |world: &World, payment: &Payment| {
                matches!(
                    world.last_answer(4, payment),
                    Some(Answer::Rejected(Rejection::SpentInput { .. }))
                        | Some(Answer::TryLater(TryLater::InputPending { .. }))
                )
            };
            for _ in 0..5 {
                if !world.run_until(2_000, |world| has_a_rival(world, &payment))? {
                    break;
                }
                payment = world.sound_payment();
                world.submit(4, payment.clone());
            }
            world.wait_for("the payment", |world| {
                matches!(
                    world.last_answer(4, &payment),
                    Some(Answer::Confirmed { .. })
                )
            })
        });
    }
}
