//! A node that loses its disk is silent in the slot that it forgot. What it said before is signed, and its peers hold it.

use trellis_sim::{Aftermath, Fault, Graph, Plan, Topic, World};

use crate::stage::{Scene, TWO_SEEDS, WINDOW, crash, play};

/// Node 0 can close the slot only with the acceptance of node 2, which only node 1 has heard.
#[test]
fn the_last_statement_of_a_linked_node_that_lost_its_disk_is_relayed() {
    for seed in TWO_SEEDS {
        play(Plan::calm(seed, Graph::flat(3, 4)), |world| {
            world.begin(crash([3], Aftermath::Kept));
            world.close_ledgers(2)?;
            // The ledger before must have its seals, or node 2 could not prove it.
            let slot = world.height() + WINDOW + 1;
            let (machines, to) = (vec![0, 1, 2], Topic::Slot(slot));
            let stall = world.begin(Fault::Deaf { machines, to });
            world.wait_for("the stall", |world| world.height() == slot - 1)?;
            world.run_for(100)?;
            let deafness = [
                (vec![0], Topic::AcceptedCommits),
                (vec![0, 1, 2], Topic::Seals),
            ]
            .map(|(machines, to)| world.begin(Fault::Deaf { machines, to }));
            world.end(stall);
            world.wait_for("node 1's ledger", |world| world.tip_of(1) >= Some(slot))?;
            world.restart([2], Aftermath::Empty);
            world.wait_for("node 2's return", |world| world.tip_of(2) == Some(slot - 1))?;
            deafness.into_iter().for_each(|fault| world.end(fault));
            world.wait_for("node 0's ledger", |world| world.tip_of(0) >= Some(slot))
        });
    }
}

/// Peers ignore a statement that is behind one that they hold, so a node that began the slot afresh would never be heard.
#[test]
fn a_node_whose_amnesia_is_overridden_goes_on_from_what_its_peers_remember_of_it() {
    for (seed, step) in (0..).zip([
        Topic::PrepareVotes,
        Topic::CommitVotes,
        Topic::AcceptedCommits,
    ]) {
        play(Plan::calm(seed, Graph::flat(3, 4)), |world| {
            world.begin(crash([3], Aftermath::Kept));
            world.close_ledgers(2)?;
            world.run_for(100)?;
            let deafness = world.begin(Fault::Deaf {
                machines: vec![0, 1, 2],
                to: step,
            });
            world.run_for(3_000)?;
            world.restart([0], Aftermath::Empty);
            world.end(deafness);
            let advice = |world: &World| world.status(0)?.slot.override_amnesia_from;
            world.wait_for("the advice", |world| advice(world).is_some())?;
            world.override_amnesia(0, advice(world).unwrap());
            world.restart([0], Aftermath::Kept);
            world.close_ledgers(3)?;
            assert_eq!(world.replica(1).unwrap().evidence().count(), 0);
            Ok(())
        });
    }
}
