//! Scenarios in the form that they had before they were loosened. `journal/checks/fault-tests-changed.md` has the verdicts.

use trellis_ledger::snapshot::Schedule;
use trellis_replica::Stage;
use trellis_sim::liars::Lie;
use trellis_sim::{Aftermath, Fault, Graph, Plan, RarePath, World};

use crate::stage::{Scene, crash, play, side_by_side, spaced, with_liars};

#[test]
#[should_panic(expected = "it was not caught")] // Expected to fail: bug 1176.
fn an_equivocating_leader_is_caught_at_the_first_chance() {
    side_by_side(0..48, |seed| {
        let plan = with_liars(seed, Graph::flat(3, 4), &[(0, Lie::Equivocate)]);
        play(plan, |world| {
            world.close_ledgers(20)?;
            let [from_liar, _] = [0, 2].map(|from| {
                world.begin(Fault::Cut {
                    pairs: vec![(from, 1)],
                    noticed: false,
                })
            });
            world.run_for(25_000)?;
            world.end(from_liar);
            world.run_for(5_000)?;
            assert!(
                world.tally().has_reached(RarePath::EvidenceKept),
                "it was not caught with the seed {seed}"
            );
            world.heal()
        });
    });
}

#[test]
fn liars_who_claim_to_hear_nobody_cause_under_ten_times_the_messages() {
    let messages = |count: u16| {
        let liars = Vec::from_iter((0..count).map(|node| (node, Lie::Flood)));
        let mut world = World::new(spaced(with_liars(0, Graph::flat(27, 40), &liars), 500));
        world.run_for(2_000).unwrap();
        let before = world.tally().messages;
        world.run_for(5_000).unwrap();
        world.tally().messages - before
    };
    let (calm, flooded) = (messages(0), messages(9));
    assert!(flooded < 10 * calm, "{flooded} messages against {calm}");
}

/// Whether it replays or takes a snapshot is its own choice.
#[test]
fn a_node_comes_back_from_any_gap_around_the_size_at_which_it_seeks_a_snapshot() {
    for missed in (10..=50).step_by(8) {
        for disk in [Aftermath::Synced, Aftermath::Empty] {
            let mut plan = Plan::calm(missed, Graph::flat(3, 4));
            plan.snapshots = Some(Schedule {
                ledgers: 10,
                outputs: u64::MAX,
                chunk_outputs: 4,
            });
            play(plan, |world| {
                let away = world.begin(crash([3], disk));
                world.close_ledgers(missed)?;
                world.end(away);
                world.wait_for("its vote", |it| it.is_at(3, Stage::Voting))?;
                world.heal()
            });
        }
    }
}
