//! Liars that see every ballot and timer. `examples/adaptive_liars.rs` does the same on a network of full size.

use trellis_quorum::NodeId;
use trellis_scp::Path;
use trellis_sim::{Conduct, Graph, Plan, World};

use crate::stage::nodes;

/// The first `firms - need` firms lie. Firms are 100 ms apart, and ledgers are back to back.
fn plan(seed: u64, need: usize, firms: usize) -> Plan {
    let graph = Graph {
        one_way_ms: vec![vec![100; firms]; firms],
        ..Graph::flat(need, firms)
    };
    let mut plan = Plan::calm(seed, graph);
    let liars = (0..firms - need).map(|liar| (NodeId(liar as u16), Conduct::Adapts));
    (plan.liars, plan.first_attacked_slot) = (liars.collect(), 3);
    // The leaders' schedule is drawn from the genesis, so this gives each seed another.
    plan.charter.max_lifetime_ms = 150_000 + seed;
    plan
}

fn slowest_slot_ms(plan: Plan) -> u64 {
    let honest = nodes(plan.liars.len() as u16..plan.graph.node_count() as u16);
    let mut world = World::new(plan);
    // The first two show how nodes start.
    match world.time_slots_at(honest, 3..13) {
        Ok(times) => times.into_iter().max().unwrap(),
        Err(broken) => panic!("{}{broken}", world.account()),
    }
}

#[test]
fn as_many_as_the_network_can_bear_keep_no_slot_open_for_ten_seconds() {
    for (need, firms) in [(3, 4), (5, 7), (9, 13)] {
        for (seed, keeps_bodies_back) in (0..24).flat_map(|seed| [(seed, false), (seed, true)]) {
            let mut plan = plan(seed, need, firms);
            plan.keeps_bodies_back = keeps_bodies_back;
            // With one slot at a time, the liars can give that slot all their attention.
            if seed % 2 == 0 {
                plan.charter.max_open_slots = 1;
            }
            let slowest_ms = slowest_slot_ms(plan);
            assert!(
                slowest_ms < 10_000,
                "{need} of {firms}, seed {seed}, {keeps_bodies_back}: {slowest_ms} ms"
            );
        }
    }
}

/// The control. Liars that were merely silent would cost rounds too, but could leave no node locked.
#[test]
fn the_same_liars_do_slow_slots_down_and_leave_values_to_be_carried_over() {
    let (mut slower, mut carried_over) = (0, 0);
    for seed in 0..24 {
        let mut calm = plan(seed, 5, 7);
        calm.first_attacked_slot = u64::MAX;
        let mut world = World::new(Plan {
            keeps_bodies_back: true,
            ..plan(seed, 5, 7)
        });
        let times = world.time_slots_at(nodes(2..7), 3..13).unwrap();
        slower += u32::from(times.into_iter().max() > Some(2 * slowest_slot_ms(calm)));
        let paths = &world.tally().paths;
        carried_over += u32::from(paths.contains_key(Path::ValueCarriedOver.name()));
    }
    assert!(
        slower >= 12 && carried_over >= 3,
        "{slower}, {carried_over}"
    );
}
