//! The `Money` oracle's model must agree on every payment of every ledger, and the `Answer` oracle fails a run in which a
//! payment that a thaw could let through is called rejected.

use std::collections::BTreeSet;

use trellis_sim::{Aftermath, Graph, Plan};

use crate::stage::{Scene, never_resting, play};

#[test]
fn every_node_agrees_who_is_frozen_whether_it_applied_the_ledgers_or_replayed_them() {
    for seed in 0..3 {
        let plan = Plan {
            freezes: true,
            payment_gap_ms: Some(20),
            ..Plan::calm(seed, Graph::flat(3, 4))
        };
        play(never_resting(plan), |world| {
            let mut lists = BTreeSet::new();
            for step in 0..40 {
                match step % 10 {
                    2 => world.restart([1], Aftermath::Synced),
                    6 => world.restart([2], Aftermath::Empty),
                    _ => {}
                }
                world.close_ledgers(1)?;
                world.run_for(500)?;
                lists.insert(
                    world
                        .replica(0)
                        .unwrap()
                        .state()
                        .frozen()
                        .owners(0)
                        .cloned(),
                );
            }
            assert!(lists.len() > 5, "owners should be frozen and thawed");
            Ok(())
        });
    }
}
