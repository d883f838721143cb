//! The last slot of the window was decided before the halt. With a restart installed, it opens again only once it is the first.

use trellis_ledger::Batch;
use trellis_ledger::trust::Notice;
use trellis_replica::Message;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Fault, FaultId, Topic, World};

use super::{LOST, SURVIVORS, WINDOWS, has_restarted, install_proved, plan, see_it_through};
use crate::stage::{Scene, WINDOW, crash, offer, overlapping, play};

/// Returns that slot, and the fault that holds up the first one.
fn halt_with_the_last_slot_decided(world: &mut World) -> Result<(u64, FaultId), Broken> {
    let first = world.height() + WINDOW + 1;
    let (machines, to) = (Vec::from_iter(0..LOST.end), Topic::Slot(first));
    let (last, stall) = (
        first + WINDOW - 1,
        world.begin(Fault::Deaf { machines, to }),
    );
    world.wait_for("the last slot's decision", |world| {
        let vote = |at| world.replica(at)?.vote_in(last)?.saved.accepted();
        (0..LOST.end).all(|at| vote(at).is_some())
    })?;
    Ok((last, stall))
}

/// The survivors have that slot's proposal from their disks, and nobody else has it.
#[test]
fn a_leader_cannot_push_out_its_decided_proposal_by_sending_another() {
    let mut tried = 0;
    for seed in 0..40 {
        play(overlapping(plan(seed, WINDOWS[0], &[])), |world| {
            let (last, stall) = halt_with_the_last_slot_decided(world)?;
            let leader = world.leader_of(last, 1).unwrap();
            if !LOST.contains(&leader) {
                return Ok(());
            }
            tried += 1;
            world.begin(crash(LOST.filter(|it| *it != leader), Aftermath::Synced));
            let pause = world.begin(crash([leader], Aftermath::Empty));
            install_proved(world, SURVIVORS);
            world.end(pause);
            world.run_for(3_000)?;
            offer(world, leader, &Vec::from_iter(SURVIVORS), last, 1);
            world.run_for(1_000)?;
            world.begin(crash([leader], Aftermath::Synced));
            world.end(stall);
            see_it_through(world, SURVIVORS)
        });
        if tried == 2 {
            return;
        }
    }
    panic!("no lost firm led the last slot");
}

/// A survivor tries to hurry the restart into the first slot, so that it would take effect with the last. If that survivor then withheld its
/// seal, readers would have no proof of the restart.
#[test]
fn the_value_of_a_restart_names_its_header_however_early_it_comes() {
    for seed in 0..4 {
        play(overlapping(plan(seed, WINDOWS[0], &[])), |world| {
            let (_, stall) = halt_with_the_last_slot_decided(world)?;
            world.begin(crash(LOST, Aftermath::Synced));
            let notices = vec![Notice::Edit(install_proved(world, SURVIVORS).into())];
            world.run_for(10_000)?;
            let network = world.replica(0).unwrap().state().network();
            let batch = Batch::sign(
                &network,
                &test_key("f0-1"),
                u64::MAX / 2,
                notices,
                Vec::new(),
            );
            world.forge(
                0,
                &Vec::from_iter(1..SURVIVORS.end),
                Message::Batch(batch.unwrap()),
            );
            world.run_for(1_000)?;
            world.end(stall);
            world.wait_for("the restart", |it| has_restarted(it, 1))?;
            let change = world.map_changes()[0];
            let ledger = world.history(1).unwrap().ledger(change).unwrap().unwrap();
            let is_named = ledger.proposal.value.outcome == Some(ledger.header.outcome());
            assert!(is_named, "no commit can prove the restart");
            Ok(())
        });
    }
}
