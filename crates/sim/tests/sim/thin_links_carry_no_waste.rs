//! Links carry nothing that their receiver has no use for, so thin ones still have room for what it needs.

use trellis_sim::liars::Lie;
use trellis_sim::{Aftermath, Fault, Graph, Hardware, Plan, World};

use crate::stage::{
    Scene, TWO_SEEDS, WINDOW, crash, far_apart, never_resting, nodes, play, with_liars,
};

fn over_links_of(kbit_s: u64, plan: Plan) -> Plan {
    let hardware = Some(Hardware {
        kbit_s,
        ..Hardware::default()
    });
    Plan { hardware, ..plan }
}

fn is_within(world: &World, machine: usize, windows: u64) -> bool {
    world.tip_of(machine) >= Some(world.height() - windows * WINDOW)
}

/// A lone validator closes 33 ledgers a second, and its live votes alone come to 240 kbit/s. On the thinner link the
/// watcher then trails by what one round of fetching takes. On the other it must also find its way back into the slots.
#[test]
fn a_node_that_is_far_behind_gains_on_a_thin_link() {
    for (kbit_s, windows) in [(700, 8), (1_000, 1)] {
        let plan = never_resting(far_apart(Plan::calm(0, Graph::flat(1, 1).with_watcher(0))));
        play(over_links_of(kbit_s, plan), |world| {
            let away = world.begin(crash([1], Aftermath::Synced));
            world.close_ledgers(500)?;
            world.end(away);
            world.wait_for("the watcher's return", |world| is_within(world, 1, windows))
        });
    }
}

/// Each of the liar's batches takes the thin link far longer than a node waits before it asks again.
#[test]
fn a_node_on_a_thin_link_gets_past_ledgers_that_a_liar_has_stuffed() {
    for seed in TWO_SEEDS {
        let plan = far_apart(with_liars(seed, Graph::flat(3, 4), &[(3, Lie::Stuff)]));
        let mut world = World::new(over_links_of(1_000_000, plan));
        let (machines, kbit_s) = (vec![0], 4_000);
        world.begin(Fault::Throttle { machines, kbit_s });
        world.run_for(5_000).unwrap();
        world.begin(crash([3], Aftermath::Synced));
        world.demand_progress(nodes(0..3)).unwrap();
    }
}

/// It gets level by way of its neighbours, before its link to a distant validator is up.
#[test]
fn a_restarted_node_has_nothing_relayed_for_links_that_are_still_coming_up() {
    let mut plan = never_resting(Plan::calm(0, Graph::flat(3, 5)));
    for other in 0..4 {
        (
            plan.graph.one_way_ms[4][other],
            plan.graph.one_way_ms[other][4],
        ) = (200, 200);
    }
    play(plan, |world| {
        let away = world.begin(crash([0], Aftermath::Synced));
        world.close_ledgers(5 * WINDOW)?;
        world.end(away);
        // Its neighbours' links take up to 230 ms, in any order, and the distant one over 600.
        world.wait_for("its start", |world| world.replica(0).is_some())?;
        let dialling = world.begin(Fault::Pause(0));
        world.run_for(240)?;
        world.end(dialling);
        world.run_for(2_760)?;
        assert!(is_within(world, 0, 1));
        world.start_meter();
        world.run_for(3_000)?;
        let labels = world.read_meter().labels;
        assert!(
            !labels.iter().any(|it| it.contains("relayed")),
            "{labels:?}"
        );
        Ok(())
    });
}
