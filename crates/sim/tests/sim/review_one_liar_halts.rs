//! In published SCP, one firm that watches the timers keeps a slot open for as long as it likes. Every honest node is up, and
//! every message arrives in 85 to 113 ms.
//!
//! Here that firm is the [adversary](trellis_sim::adversary). It splits the honest firms between two values just before their
//! timers fire, completes a quorum for some of them alone, lies about its locks, and never stops.

use trellis_quorum::NodeId;
use trellis_scp::Path;
use trellis_sim::{Conduct, Fault, Graph, Plan, Topic, World};

use crate::stage::{Scene, nodes};

const NETWORKS: [(usize, usize); 3] = [(3, 4), (5, 7), (9, 13)];

/// Returns the longest time that a slot stayed open, and whether a value was ever carried from a lock into a later round.
fn attack(seed: u64, need: usize, firms: usize, lies: bool) -> (u64, bool) {
    let liar = firms - 1;
    // The firms that the liar does not need for a quorum are the best connected, so that their timers fire first.
    let is_near = |machine| (need - 1..liar).contains(&machine);
    let way = |from, to| {
        if is_near(from) || is_near(to) {
            85
        } else {
            100
        }
    };
    let row = |from| Vec::from_iter((0..firms).map(|to| way(from, to)));
    let graph = Graph {
        one_way_ms: (0..firms).map(row).collect(),
        ..Graph::flat(need, firms)
    };
    let mut plan = Plan::calm(seed, graph);
    plan.liars = vec![(NodeId(liar as u16), Conduct::Adapts)];
    plan.first_attacked_slot = if lies { 3 } else { u64::MAX };
    (plan.charter.safety_margin, plan.charter.liveness_margin) = (1, 1);
    // The leaders' schedule is drawn from the genesis, so this gives each seed another.
    plan.charter.max_lifetime_ms = 150_000 + seed;
    let mut world = World::new(plan);
    let times = world.time_slots_at(nodes(0..liar as u16), 3..33);
    let times = times.unwrap_or_else(|broken| panic!("{}{broken}", world.account()));
    let is_carried_over = (world.tally().paths).contains_key(Path::ValueCarriedOver.name());
    (times.into_iter().max().unwrap(), is_carried_over)
}

#[test]
fn one_liar_that_watches_the_timers_cannot_halt_the_network() {
    for (need, firms) in NETWORKS {
        for seed in 0..12 {
            let (open_ms, _) = attack(seed, need, firms, true);
            assert!(
                open_ms < 4_000,
                "{need} of {firms}, seed {seed}: {open_ms} ms"
            );
        }
    }
}

/// The control. Unless this passes, the test above guards nothing.
#[test]
fn the_same_liar_does_hold_slots_open_and_leave_nodes_locked() {
    let mut carried_over = 0;
    for (need, firms) in NETWORKS {
        let calm_ms = |seed| attack(seed, need, firms, false).0;
        let attacks = Vec::from_iter((0..6).map(|seed| attack(seed, need, firms, true)));
        assert!(
            (0..)
                .zip(&attacks)
                .any(|(seed, it)| it.0 > calm_ms(seed) + 400),
            "{need} of {firms}"
        );
        carried_over += attacks.iter().filter(|it| it.1).count();
    }
    assert!(carried_over > 0);
}

/// A second control: the measure above would show a halt.
#[test]
fn a_slot_that_never_closes_is_measured_as_far_too_long() {
    let mut world = World::new(Plan::calm(0, Graph::flat(3, 4)));
    world.close_ledgers(3).unwrap();
    world.begin(Fault::Deaf {
        machines: (0..4).collect(),
        to: Topic::Slot(20),
    });
    let times = world.time_slots_at(nodes(0..3), 3..33).unwrap();
    assert!(times.into_iter().max() > Some(100_000));
}
