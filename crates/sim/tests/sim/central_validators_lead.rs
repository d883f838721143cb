//! Ten firms in a row, of which those in the middle are nearest to all the others.

use std::collections::BTreeSet;

use trellis_ledger::PublicKey;
use trellis_sim::network::test_key;
use trellis_sim::{Broken, Fault, Graph, Plan, World};

use crate::stage::{Scene, WINDOW, overlapping, play, proposal_in};

fn in_a_row() -> Plan {
    let mut plan = overlapping(Plan::calm(0, Graph::flat(6, 10)));
    let from = |a: u64| (0..10).map(|b: u64| 5 + 15 * a.abs_diff(b)).collect();
    plan.graph.one_way_ms = (0..10).map(from).collect();
    plan
}

/// The firms that propose in the next few windows.
fn proposers(world: &mut World) -> Result<BTreeSet<usize>, Broken> {
    world.overhear();
    world.close_ledgers(4 * WINDOW)?;
    let firm_of =
        |key: PublicKey| (0..10).find(|firm| test_key(&format!("f{firm}-1")).public() == key);
    let proposer = |message| firm_of(proposal_in(&message)?.value.proposer);
    Ok(world.overhear().into_iter().filter_map(proposer).collect())
}

#[test]
fn remote_firms_lead_no_first_round_until_the_central_ones_are_gone() {
    play(in_a_row(), |world| {
        world.run_for(20_000)?;
        let central = proposers(world)?;
        assert!(
            !central.is_empty() && central.is_subset(&(2..8).collect()),
            "{central:?}"
        );

        (3..7).for_each(|machine| _ = world.begin(Fault::Pause(machine)));
        world.run_for(20_000)?;
        assert!(proposers(world)?.is_disjoint(&(3..7).collect()));
        Ok(())
    });
}
