//! A node that loses its disk is silent in the slot that it forgot. What it said before is signed, and its peers hold it.

use trellis_sim::{Aftermath, Fault, Graph, Plan, Topic};

use crate::stage::{Scene, TWO_SEEDS, crash, play};

/// Node 0 can close the slot only with the acceptance of node 2, which only node 1 has heard.
#[test]
fn the_last_statement_of_a_linked_node_that_lost_its_disk_is_relayed() {
    for seed in TWO_SEEDS {
        play(Plan::calm(seed, Graph::flat(3, 4)), |world| {
            world.begin(crash([3], Aftermath::Kept));
            world.close_ledgers(2)?;
            world.run_for(100)?;
            let slot = world.height() + 1;
            let deafness = [
                (vec![0], Topic::AcceptedCommits),
                (vec![0, 1, 2], Topic::Seals),
            ]
            .map(|(machines, to)| world.begin(Fault::Deaf { machines, to }));
            world.wait_for("node 1's ledger", |world| world.tip_of(1) == Some(slot))?;
            world.restart([2], Aftermath::Empty);
            world.wait_for("node 2's return", |world| world.tip_of(2) == Some(slot - 1))?;
            deafness.into_iter().for_each(|fault| world.end(fault));
            world.wait_for("node 0's ledger", |world| world.tip_of(0) == Some(slot))
        });
    }
}
