//! A fork takes more faults than the margin allows. A node that comes to hold proof of one must still serve no more.

use trellis_replica::{Effect, Message};
use trellis_sim::{Aftermath, Fault, Graph, Plan};

use crate::stage::{Scene, WINDOW, never_resting, overlapping, play, spaced};

/// Four nodes of five are restored from a backup while the fifth is frozen, so their new chain forks from its own.
/// With one slot at a time it is always the fifth that stops. The next test has the default window.
#[test]
fn a_node_that_meets_a_quorum_on_another_chain_stops_and_stays_stopped() {
    // The frozen node is 20 ledgers past the backup. It wakes far ahead of the new chain, near it, or far behind it.
    for new_ledgers in [2, 18, 20, 21, 60] {
        play(spaced(Plan::calm(0, Graph::flat(4, 5)), 500), |world| {
            world.waive_promises();
            let backed_up = world.tip_of(0).unwrap();
            let backups = [0, 1, 2, 3].map(|machine| world.begin(Fault::OldMachine(machine)));
            world.wait_for("the old chain", |world| {
                world.tip_of(4) >= Some(backed_up + 20)
            })?;
            let frozen = world.begin(Fault::Pause(4));
            let old_chain_ms = world.replica(4).unwrap().state().tip().close_time_ms;
            backups.into_iter().for_each(|backup| world.end(backup));
            world.wait_for("the new chain", |world| {
                (0..4).all(|machine| world.tip_of(machine) >= Some(backed_up + new_ledgers))
            })?;

            world.end(frozen);
            let stopped = world.run_until(5_000, |world| world.replica(4).is_none())?;
            assert!(stopped, "{}both chains go on", world.account());
            let is_the_proof = |it: &Effect| {
                matches!(it, Effect::Send { message: Message::Seals { header, seals }, .. }
                    if header.close_time_ms > old_chain_ms && seals.len() >= 3)
            };
            assert!(
                world.last_words.iter().any(is_the_proof),
                "it keeps the proof to itself"
            );
            world.restart([4], Aftermath::Synced);
            assert!(!world.run_until(10_000, |world| world.replica(4).is_some())?);
            assert!(world.account().contains("the ledger has forked"));
            assert!((0..4).all(|machine| world.replica(machine).is_some()));
            Ok(())
        });
    }
}

/// A value names no parent, so the other chain's values are valid in the node's open slots. Only headers tell the chains apart.
#[test]
fn with_overlapping_slots_one_side_stops_and_neither_follows_the_other() {
    for new_ledgers in [2 * WINDOW, 4 * WINDOW, 4 * WINDOW + 3, 10 * WINDOW] {
        play(
            overlapping(never_resting(Plan::calm(0, Graph::flat(4, 5)))),
            |world| {
                world.waive_promises();
                let backed_up = world.tip_of(0).unwrap();
                let backups = [0, 1, 2, 3].map(|machine| world.begin(Fault::OldMachine(machine)));
                world.wait_for("the old chain", |world| {
                    world.tip_of(4) >= Some(backed_up + 4 * WINDOW)
                })?;
                let frozen = world.begin(Fault::Pause(4));
                world.run_for(100)?;
                let tip = world.tip_of(4).unwrap();
                backups.into_iter().for_each(|backup| world.end(backup));
                world.wait_for("the new chain", |world| {
                    (0..4).all(|machine| world.tip_of(machine) >= Some(backed_up + new_ledgers))
                })?;

                world.end(frozen);
                assert!(!world.run_until(5_000, |world| world.tip_of(4) > Some(tip + WINDOW))?);
                // Whichever side first gets the other's seals stops. The restored nodes may also be exposed, and fall silent.
                let serves = |machine| world.replica(machine).is_some_and(|it| it.is_serving());
                assert!(!(serves(4) && (0..4).any(serves)), "{}", world.account());
                Ok(())
            },
        );
    }
}
