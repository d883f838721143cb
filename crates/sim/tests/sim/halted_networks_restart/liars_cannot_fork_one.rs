//! A lying survivor can stall a restart, but not fork it. Only skipping the checks can.

use trellis_ledger::trust::{Doubt, Notice, RestartVerdict};
use trellis_ledger::{Batch, Hash, Proposal};
use trellis_replica::{Envelope, Message, Stage};
use trellis_scp::{Ballot, Statement, Value};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Fault, Graph, Promise, Topic, World};

use super::{LOST, SURVIVORS, WINDOWS, cut_off, install_proved, plan, propose, see_it_through};
use crate::stage::{Scene, crash, play, side_by_side};

const YEAR_MS: u64 = 365 * 86_400_000;

#[test]
fn a_survivor_that_lies_about_what_it_accepted_can_stall_a_restart_but_not_fork_it() {
    let lies = [
        Lie::Equivocate,
        Lie::Flatter,
        Lie::Scramble,
        Lie::Recant,
        Lie::FalseSeal,
        Lie::FalseWitness,
    ];
    side_by_side((0..24).zip(lies.into_iter().cycle()), |(seed, lie)| {
        play(
            plan(seed, WINDOWS[seed as usize / 6 % 2], &[(0, lie)]),
            |world| {
                world.run_for(seed * 13)?;
                // The liar stays in touch with both sides.
                let pairs =
                    (1..6).flat_map(|near| LOST.flat_map(move |far| [(near, far), (far, near)]));
                let cut = world.begin(Fault::Cut {
                    pairs: pairs.collect(),
                    noticed: true,
                });
                world.run_for(2_000)?;
                install_proved(world, SURVIVORS);
                world.run_for(15_000)?;
                world.end(cut);
                world.run_for(5_000)
            },
        );
    });
}

/// What a survivor tells the others about each open slot.
#[derive(Clone, Copy, Debug)]
enum Claim {
    DecidedWithNoBody,
    PreparedWithNoBody,
    DecidedOneValueForEachHalf,
    DecidedForNextYear,
}

/// Machine 0 makes `claim` about `slot`, to the six other survivors.
fn make_claim(world: &mut World, claim: Claim, slot: u64) {
    let (key, state) = (test_key("f0-1"), world.replica(1).unwrap().state().clone());
    for (half, to) in [[1, 2, 3], [4, 5, 6]].iter().enumerate() {
        let ahead_ms = match claim {
            Claim::DecidedOneValueForEachHalf => half as u64,
            Claim::DecidedForNextYear => YEAR_MS,
            _ => 0,
        };
        let close_time_ms = state.tip().close_time_ms + ahead_ms;
        let proposal = Proposal::sign(&key, state.slot(slot), close_time_ms, Vec::new());
        let Hash(value) = proposal.value.hash();
        let mut statement = Statement::Accept(Value(value));
        match claim {
            Claim::DecidedWithNoBody => {}
            Claim::PreparedWithNoBody => {
                let ballot = Ballot {
                    round: 9,
                    value: Value(value),
                };
                statement = Statement::Commit(ballot);
            }
            _ => world.forge(0, to, Message::Proposal(proposal)),
        }
        let envelope = Envelope::sign(&state.network(), &key, slot, u32::MAX, statement);
        world.forge(0, to, Message::Statement(envelope));
    }
}

/// Here each firm needs eight, so three are lost, and the seven survivors are one more than a proof needs.
#[test]
fn a_second_plan_gets_past_whatever_a_lying_survivor_said_under_the_first() {
    use Claim::*;
    let claims = [
        DecidedWithNoBody,
        PreparedWithNoBody,
        DecidedOneValueForEachHalf,
        DecidedForNextYear,
    ];
    for (seed, claim) in (0..8).zip(claims.into_iter().cycle()) {
        println!("seed {seed}: {claim:?}");
        let mut plan = plan(seed, WINDOWS[seed as usize / 4], &[(0, Lie::BadHistory)]);
        plan.graph = Graph::flat(8, 10);
        play(plan, |world| {
            world.begin(crash(7..10, Aftermath::Synced));
            world.run_for(3_000)?;
            // The liar's own replica answers the handshake, and takes no step in any slot.
            let first_open = world.height() + 1;
            for slot in first_open..first_open + 20 {
                world.begin(Fault::Deaf {
                    machines: vec![0],
                    to: Topic::Slot(slot),
                });
            }
            let (first, _) = propose(world, 0..7);
            (1..7).for_each(|at| world.install_restart(at, &first));
            world.wait_for("their votes", |world| {
                (1..7).all(|at| world.is_at(at, Stage::Voting))
            })?;
            let state = world.replica(1).unwrap().state().clone();
            for slot in state.tip().sequence + 1..=state.last_open_slot() {
                make_claim(world, claim, slot);
            }
            world.run_for(10_000)?;

            world.begin(crash([0], Aftermath::Synced));
            install_proved(world, 1..7);
            see_it_through(world, 1..7)?;
            let close_time_ms = world.header(world.height()).close_time_ms;
            assert!(close_time_ms < state.tip().close_time_ms + YEAR_MS);
            Ok(())
        });
    }
}

#[test]
fn no_firm_can_slip_a_restart_into_a_running_network() {
    play(plan(0, WINDOWS[0], &[(0, Lie::Meddle)]), |world| {
        let (coup, _) = propose(world, 0..2);
        assert!(!world.submit_edit(1, coup.clone()));
        let (key, others) = (test_key("f0-1"), Vec::from_iter(1..10));
        for round in 0..60 {
            let state = world.replica(1).unwrap().state().clone();
            let notices = vec![Notice::Edit(coup.clone().into())];
            let batch = Batch::sign(
                &state.network(),
                &key,
                u64::MAX / 2 + round,
                notices,
                Vec::new(),
            )
            .unwrap();
            let manifest = world.manifest(1, std::slice::from_ref(&batch));
            let proposal = Proposal::sign(
                &key,
                state.next_slot(),
                state.tip().close_time_ms + 1,
                manifest,
            );
            world.forge(0, &others, Message::Batch(batch));
            world.forge(0, &others, Message::Proposal(proposal));
            world.close_ledgers(1)?;
        }
        assert!(world.map_changes().is_empty());
        Ok(())
    });
}

/// The control: the shipped code forks where `judge` gives no proof.
#[test]
fn a_restart_that_skips_the_checks_forks() {
    let mut world = World::new(plan(0, WINDOWS[0], &[]));
    world.close_ledgers(3).unwrap();
    cut_off(&mut world, 0..3);
    let (signed, verdict) = propose(&world, 0..3);
    assert!(matches!(verdict, RestartVerdict::Unproved(Doubt::Split(_))));
    world.close_ledgers(10).unwrap();
    (0..3).for_each(|at| world.install_restart(at, &signed));
    assert_eq!(
        world.run_for(30_000).unwrap_err().promise,
        Promise::Agreement
    );
}

/// The other control: each half is part of every quorum, but not of the other half.
#[test]
fn two_halves_that_both_restart_fork() {
    let mut world = World::new(plan(0, WINDOWS[0], &[]));
    world.close_ledgers(3).unwrap();
    cut_off(&mut world, 0..5);
    world.run_for(3_000).unwrap();
    for half in [0..5, 5..10] {
        let (signed, verdict) = propose(&world, half.clone());
        assert!(matches!(
            verdict,
            RestartVerdict::Unproved(Doubt::Rival { .. })
        ));
        half.for_each(|at| world.install_restart(at, &signed));
    }
    assert_eq!(
        world.run_for(30_000).unwrap_err().promise,
        Promise::Agreement
    );
}
