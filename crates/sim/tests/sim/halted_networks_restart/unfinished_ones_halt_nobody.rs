//! An old quorum goes on beside a restart that some survivor has not installed, has taken out, or does not help with.

use trellis_ledger::trust::SignedEdit;
use trellis_replica::{Installed, Message, Stage};
use trellis_scp::{Certificate, Claim, Kind, Statement};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Fault, FaultId, Topic, World};

use super::{LOST, SURVIVORS, WINDOWS, install_proved, plan, propose, see_it_through};
use crate::stage::{Scene, WINDOW, apart, crash, declare, offer, play, prepare, side_by_side};

fn halt_and_plan(world: &mut World) -> Result<(FaultId, SignedEdit), Broken> {
    let lost = world.begin(crash(LOST, Aftermath::Synced));
    world.run_for(3_000)?;
    Ok((lost, propose(world, SURVIVORS).0))
}

fn certificates(world: &World, at: usize, slot: u64) -> Vec<Certificate> {
    let open = world.replica(at).and_then(|it| it.slot(slot));
    open.map_or(Vec::new(), |it| it.saved().certificates)
}

/// An old quorum has one signer more.
fn is_by_the_survivors(certificate: &Certificate) -> bool {
    certificate.statements().count() == SURVIVORS.len()
}

fn assert_the_old_map_goes_on(world: &mut World) -> Result<(), Broken> {
    let target = world.height() + 3 * WINDOW;
    let goes_on = world.run_until(300_000, |world| world.height() >= target)?;
    assert!(goes_on, "an old quorum is up, and closes no ledgers");
    assert!(world.map_changes().is_empty());
    Ok(())
}

#[test]
fn the_old_quorum_goes_on_however_many_survivors_short_of_all_have_installed_it() {
    for seed in 0..10 {
        play(plan(seed, WINDOWS[seed as usize % 2], &[]), |world| {
            let (lost, signed) = halt_and_plan(world)?;
            (0..=seed as usize / 2).for_each(|at| world.install_restart(at, &signed));
            world.run_for(5_000)?;
            // Only just a quorum is left, so it needs every node that has the file.
            world.begin(crash(7..10, Aftermath::Kept));
            world.end(lost);
            assert_the_old_map_goes_on(world)
        });
    }
}

#[test]
fn the_word_of_a_survivor_that_has_taken_the_file_out_counts_no_more() {
    for seed in 0..6 {
        play(plan(seed, WINDOWS[seed as usize % 2], &[]), |world| {
            let (lost, signed) = halt_and_plan(world)?;
            (0..5).for_each(|at| world.install_restart(at, &signed));
            world.run_for(5_000)?;
            world.remove_restarts(0);
            world.run_for(2_000)?;
            world.install_restart(5, &signed);
            world.run_for(10_000)?;
            let certificates = SURVIVORS.flat_map(|at| certificates(world, at, world.height() + 1));
            assert!(!Vec::from_iter(certificates).iter().any(is_by_the_survivors));
            world.end(lost);
            assert_the_old_map_goes_on(world)
        });
    }
}

/// The liar repeats the old word all the time, so that it also arrives just as a link with that survivor comes up.
#[test]
fn a_withdrawn_word_counts_no_more_though_a_liar_relays_it() {
    const LIAR: usize = 4;
    for seed in 0..4 {
        let plan = plan(
            seed,
            WINDOWS[seed as usize % 2],
            &[(LIAR as u16, Lie::BadHistory)],
        );
        play(plan, |world| {
            let (lost, signed) = halt_and_plan(world)?;
            let word = Installed::sign(&test_key("f0-1"), signed.edit.id());
            let repeat = |world: &mut World| {
                (0..200).try_for_each(|_| {
                    world.forge(LIAR, &[1, 2, 3, 5], Message::Installed(word));
                    world.run_for(5)
                })
            };
            (0..5).for_each(|at| world.install_restart(at, &signed));
            world.run_for(5_000)?;
            world.remove_restarts(0);
            let away = world.begin(crash([0], Aftermath::Synced));
            world.run_for(10_000)?;
            world.end(away);
            repeat(world)?;
            world.install_restart(5, &signed);
            repeat(world)?;
            world.run_for(20_000)?;
            let certificates = SURVIVORS.flat_map(|at| certificates(world, at, world.height() + 1));
            assert!(!Vec::from_iter(certificates).iter().any(is_by_the_survivors));
            world.end(lost);
            assert_the_old_map_goes_on(world)
        });
    }
}

/// Machine 0 lacks the file, and tells the other survivors, which have it, that it has it too.
fn give_a_false_word(world: &mut World, signed: &SignedEdit) -> Result<(), Broken> {
    (1..6).for_each(|at| world.install_restart(at, signed));
    world.wait_for("their votes", |world| {
        (1..6).all(|at| world.is_at(at, Stage::Voting))
    })?;
    world.run_for(2_000)?;
    let word = Installed::sign(&test_key("f0-1"), signed.edit.id());
    world.forge(0, &Vec::from_iter(1..6), Message::Installed(word));
    Ok(())
}

#[test]
fn a_survivor_that_gives_its_word_and_then_no_vote_halts_nobody() {
    for seed in 0..6 {
        let plan = plan(seed, WINDOWS[seed as usize % 2], &[(0, Lie::BadHistory)]);
        play(plan, |world| {
            let (lost, signed) = halt_and_plan(world)?;
            give_a_false_word(world, &signed)?;
            world.run_for(1)?;
            world.begin(crash([0], Aftermath::Kept));
            world.run_for(5_000)?;
            world.end(lost);
            assert_the_old_map_goes_on(world)
        });
    }
}

/// The liar helps the rounds on until it leads one, and has the others lock on a value of its own, which carries no restart.
/// Returns the fault that keeps the lost firms away, and the slot.
fn lock_the_survivors(world: &mut World) -> Result<(FaultId, u64), Broken> {
    // The liar's own replica must have no value to vote for, or the slot might close before the liar leads.
    let (machines, to) = (Vec::from_iter(1..LOST.end), Topic::Proposals);
    let held_up = world.begin(Fault::Deaf { machines, to });
    world.begin(Fault::Deaf {
        machines: vec![0],
        to,
    });
    world.run_for(1_000)?;
    let (lost, signed) = halt_and_plan(world)?;
    world.end(held_up);
    give_a_false_word(world, &signed)?;
    let (slot, others) = (world.height() + 1, Vec::from_iter(1..6));
    let round_at = |world: &World, at| world.replica(at)?.slot(slot).map(|it| it.round());
    let mut round = round_at(world, 1).unwrap();
    loop {
        round += 1;
        let locked_in = 0;
        let request = Statement::Request { round, locked_in };
        declare(world, 0, &others, slot, request);
        world.wait_for("the round", |it| {
            (1..6).all(|at| round_at(it, at) == Some(round))
        })?;
        let open = world.replica(1).unwrap().slot(slot).unwrap();
        if open.leader_of(round).index() == 0 {
            break;
        }
    }
    let value = offer(world, 0, &others, slot, 1);
    declare(world, 0, &others, slot, prepare(round, value));
    world.wait_for("their locks", |it| {
        (1..6).all(|at| it.said(at, slot, Kind::Commit).is_some())
    })?;
    Ok((lost, slot))
}

fn lock_on_a_plain_value(world: &mut World, gone: usize) -> Result<(), Broken> {
    let (lost, _) = lock_the_survivors(world)?;
    leave_it_to_an_old_quorum(world, gone, lost)
}

/// The first `gone` survivors go down, of which the liar is one, and the lost firms return.
fn leave_it_to_an_old_quorum(world: &mut World, gone: usize, lost: FaultId) -> Result<(), Broken> {
    world.begin(crash(0..gone, Aftermath::Kept));
    world.run_for(60_000)?;
    world.end(lost);
    assert_the_old_map_goes_on(world)
}

#[test]
fn a_survivor_that_gives_its_word_and_locks_the_others_on_a_plain_value_halts_nobody() {
    for seed in 0..6 {
        let plan = plan(seed, WINDOWS[seed as usize % 2], &[(0, Lie::BadHistory)]);
        play(plan, |world| lock_on_a_plain_value(world, 1));
    }
}

/// The three survivors that are left make a quorum with the four firms that return, but do not block them.
#[test]
fn survivors_that_are_locked_on_a_plain_value_halt_nobody_though_few_are_left() {
    side_by_side(0..30, |seed| {
        let plan = plan(seed, WINDOWS[seed as usize % 2], &[(0, Lie::BadHistory)]);
        play(plan, |world| lock_on_a_plain_value(world, 3));
    });
}

/// The liar completes the commit certificate once all but three of the others have gone, so only those three accept the value.
#[test]
fn nor_do_a_few_that_have_accepted_a_plain_value_on_the_survivors_certificate() {
    for seed in 0..8 {
        let plan = plan(seed, WINDOWS[seed as usize % 2], &[(0, Lie::BadHistory)]);
        play(plan, |world| {
            let (lost, slot) = lock_the_survivors(world)?;
            world.run_for(50)?;
            world.begin(crash(1..3, Aftermath::Kept));
            let vote = world.said(3, slot, Kind::Commit).unwrap();
            declare(world, 0, &[3, 4, 5], slot, vote);
            world.wait_for("their acceptances", |it| {
                (3..6).all(|at| it.said(at, slot, Kind::Accept).is_some())
            })?;
            if seed >= 4 {
                world.restart(3..6, Aftermath::Synced);
            }
            leave_it_to_an_old_quorum(world, 1, lost)
        });
    }
}

/// All the survivors accept the value, but only three hear the liar's acceptance, and close the ledger. Two others go before.
fn close_with_three(world: &mut World) -> Result<FaultId, Broken> {
    let (lost, slot) = lock_the_survivors(world)?;
    let (machines, to) = (vec![0], Topic::AcceptedCommits);
    world.begin(Fault::Deaf { machines, to });
    let vote = world.said(3, slot, Kind::Commit).unwrap();
    declare(world, 0, &[1, 2, 3, 4, 5], slot, vote);
    world.wait_for("their acceptances", |it| {
        (1..6).all(|at| it.said(at, slot, Kind::Accept).is_some())
    })?;
    world.run_for(500)?;
    assert_eq!(world.height(), slot - 1, "a ledger closed too soon");
    world.begin(crash(1..3, Aftermath::Kept));
    let acceptance = world.said(3, slot, Kind::Accept).unwrap();
    declare(world, 0, &[3, 4, 5], slot, acceptance);
    world.wait_for("their ledger", |it| {
        (3..6).all(|at| it.tip_of(at) >= Some(slot))
    })?;
    Ok(lost)
}

/// They vote no more in that slot, but pass on the acceptances of those who have gone.
#[test]
fn nor_do_a_few_that_have_closed_a_plain_ledger() {
    for seed in 0..4 {
        let plan = plan(seed, WINDOWS[seed as usize % 2], &[(0, Lie::BadHistory)]);
        play(plan, |world| {
            let lost = close_with_three(world)?;
            leave_it_to_an_old_quorum(world, 1, lost)
        });
    }
}

/// The acceptances that closed it are in their journals.
#[test]
fn nor_do_a_few_that_have_closed_a_plain_ledger_and_then_started_again() {
    for seed in 0..4 {
        let plan = plan(seed, WINDOWS[0], &[(0, Lie::BadHistory)]);
        play(plan, |world| {
            let lost = close_with_three(world)?;
            world.restart(3..6, Aftermath::Synced);
            leave_it_to_an_old_quorum(world, 1, lost)
        });
    }
}

/// Just before they were lost, the four firms voted to commit a value that no survivor saw prepared.
#[test]
fn nor_do_a_few_whose_lock_is_later_than_one_of_the_firms_that_return() {
    for seed in 0..4 {
        play(plan(seed, 1, &[(0, Lie::BadHistory)]), |world| {
            let slot = world.await_slot_led_by(|leaders| SURVIVORS.contains(&leaders[0]))?;
            let (machines, to) = (Vec::from_iter(0..LOST.end), Topic::Proposals);
            let held_up = world.begin(Fault::Deaf { machines, to });
            world.wait_for("the slot", |it| {
                (0..LOST.end).all(|at| it.tip_of(at) == Some(slot - 1))
            })?;
            let pairs = LOST.flat_map(|from| SURVIVORS.map(move |to| (from, to)));
            let (pairs, noticed) = (pairs.collect(), false);
            let unheard = world.begin(Fault::Cut { pairs, noticed });
            world.end(held_up);
            let is_locked =
                |it: &World| { LOST }.all(|at| it.said(at, slot, Kind::Commit).is_some());
            if !world.run_until(2_000, is_locked)? {
                return Ok(());
            }
            let (lost, _) = lock_the_survivors(world)?;
            world.end(unheard);
            leave_it_to_an_old_quorum(world, 3, lost)
        });
    }
}

/// All install the file, and vote until certificates of the survivors alone have locked them. Returns what keeps them from deciding.
fn vote_for_the_restart(world: &mut World, signed: &SignedEdit) -> Result<FaultId, Broken> {
    let (machines, to) = (SURVIVORS.collect(), Topic::CommitVotes);
    let undecided = world.begin(Fault::Deaf { machines, to });
    SURVIVORS.for_each(|at| world.install_restart(at, signed));
    let is_locked = |world: &World, at, slot| {
        let is_lock = |it: &Certificate| matches!(it.claim(), Some(Claim::Prepared(_)));
        (certificates(world, at, slot).iter()).any(|it| is_lock(it) && is_by_the_survivors(it))
    };
    world.wait_for("their locks", |world| {
        let mut slots = world.height() + 1..=world.height() + WINDOW;
        slots.any(|slot| (1..6).all(|at| is_locked(world, at, slot)))
    })?;
    // While they are still in that round, the votes of those who come back could make it an old quorum's certificate.
    world.run_for(20_000)?;
    Ok(undecided)
}

/// Machine 0 then goes for good. The lost firms come back, and cannot accept those certificates.
fn desert_after_voting(world: &mut World) -> Result<SignedEdit, Broken> {
    let (lost, signed) = halt_and_plan(world)?;
    let undecided = vote_for_the_restart(world, &signed)?;
    world.begin(crash([0], Aftermath::Kept));
    world.run_for(1_000)?;
    world.end(undecided);
    world.end(lost);
    Ok(signed)
}

#[test]
#[should_panic(expected = "an old quorum is up, and closes no ledgers")] // Expected to fail: bug 39.
fn a_survivor_that_votes_and_then_deserts_halts_nobody() {
    play(plan(0, WINDOWS[0], &[]), |world| {
        desert_after_voting(world)?;
        assert_the_old_map_goes_on(world)
    });
}

#[test]
fn the_firms_that_came_back_can_finish_a_deserted_restart_by_installing_it() {
    for seed in 0..4 {
        play(plan(seed, WINDOWS[seed as usize % 2], &[]), |world| {
            let signed = desert_after_voting(world)?;
            world.run_for(10_000)?;
            LOST.for_each(|at| world.install_restart(at, &signed));
            see_it_through(world, 1..6)
        });
    }
}

/// It would otherwise run, and seem well, while the others wait for it to vote for that value again.
#[test]
fn a_survivor_that_has_voted_for_a_restart_does_not_start_without_it() {
    play(plan(0, WINDOWS[0], &[]), |world| {
        let (_, signed) = halt_and_plan(world)?;
        let undecided = vote_for_the_restart(world, &signed)?;
        world.remove_restarts(0);
        world.end(undecided);
        world.run_for(10_000)?;
        assert!(world.replica(0).is_none(), "it runs without the file");
        world.install_restart(0, &signed);
        see_it_through(world, SURVIVORS)
    });
}

#[test]
fn survivors_that_cannot_link_hear_each_others_word_through_the_rest() {
    for seed in 0..4 {
        play(plan(seed, WINDOWS[seed as usize % 2], &[]), |world| {
            world.begin(crash(LOST, Aftermath::Synced));
            world.begin(apart(0, [1], seed < 2));
            world.run_for(3_000)?;
            install_proved(world, SURVIVORS);
            see_it_through(world, SURVIVORS)
        });
    }
}
