use trellis_sim::{Aftermath, Damage, Fault, Graph, Plan, RarePath, Topic, World};

use crate::stage::{
    Scene, TWO_SEEDS, crash, never_resting, play, play_at_both_paces, side_by_side,
};

fn statements(world: &World) -> u64 {
    (0..world.machine_count())
        .map(|machine| world.statements_of(machine))
        .sum()
}

#[test]
fn power_lost_everywhere_between_any_two_statements_of_a_slot() {
    for seed in TWO_SEEDS {
        // Four nodes make at most seven statements each in a slot that goes well.
        for count in 0..=28 {
            play_at_both_paces(Plan::calm(seed, Graph::flat(3, 4)), |world| {
                let target = statements(world) + count;
                world.wait_for("the statements", |world| statements(world) >= target)?;
                world.restart(
                    0..4,
                    [Aftermath::Synced, Aftermath::Torn][count as usize % 2],
                );
                world.heal()
            });
        }
    }
}

#[test]
fn every_node_crashes_at_each_write_of_a_slot() {
    for writes in 0..30 {
        play_at_both_paces(Plan::calm(writes, Graph::flat(3, 4)), |world| {
            world.begin(Fault::Crash {
                machines: (0..4).collect(),
                fuse: Some(writes),
                disk: Aftermath::Torn,
            });
            world.wait_for("a crash", |world| {
                (0..4).any(|machine| world.replica(machine).is_none())
            })?;
            world.run_for(500)?;
            world.heal()
        });
    }
}

#[test]
fn a_value_that_was_committed_keeps_its_body_when_its_proposer_never_comes_back() {
    for gone in 0..4 {
        play_at_both_paces(Plan::calm(0, Graph::flat(3, 4)), |world| {
            let deaf = [Topic::AcceptedCommits, Topic::Seals].map(|to| {
                world.begin(Fault::Deaf {
                    machines: (0..4).collect(),
                    to,
                })
            });
            world.run_for(1_500)?;
            world.restart(0..4, Aftermath::Synced);
            world.begin(crash([gone], Aftermath::Synced));
            deaf.into_iter().for_each(|fault| world.end(fault));
            world.close_ledgers(3)
        });
    }
}

#[test]
fn a_full_disk_stops_a_node_and_with_room_it_goes_on() {
    play(Plan::calm(0, Graph::flat(3, 4)), |world| {
        world.begin(Fault::FullDisk {
            machine: 0,
            room: 100,
        });
        world.close_ledgers(6)?;
        assert!(world.tally().has_reached(RarePath::StoppedByFullDisk));
        world.heal()
    });
}

#[test]
fn a_failed_sync_and_a_later_power_cut_lose_nothing() {
    for after in 0..24 {
        play(Plan::calm(after, Graph::flat(1, 1)), |world| {
            world.close_ledgers(3)?;
            world.begin(Fault::FailedSync { machine: 0, after });
            // The node is started again on the same cache, and then once more without it.
            for _ in 0..8 {
                world.close_ledgers(1)?;
                world.restart([0], Aftermath::Synced);
            }
            world.heal()
        });
    }
}

#[test]
fn bad_sectors_cost_a_node_only_time() {
    for seed in 0..12 {
        play(Plan::calm(seed, Graph::flat(3, 4)), |world| {
            world.close_ledgers(6)?;
            (0..3).for_each(|_| _ = world.begin(Fault::Damage(0, Damage::BadSector)));
            world.restart([0], Aftermath::Kept);
            world.heal()
        });
    }
}

#[test]
fn damage_to_any_file_costs_a_node_only_time() {
    for seed in 0..12 {
        play_at_both_paces(Plan::calm(seed, Graph::flat(3, 4)), |world| {
            world.close_ledgers(6)?;
            for damage in [Damage::FlippedBit, Damage::BlankStretch, Damage::LostFile] {
                world.begin(Fault::Damage(0, damage));
            }
            world.restart([0], Aftermath::Kept);
            world.heal()
        });
    }
}

#[test]
fn a_validator_that_is_its_own_quorum_ends_its_turns_with_ledgers_back_to_back() {
    let plan = Plan::calm(0, Graph::flat(1, 1));
    play(never_resting(plan), World::heal);
}

#[test]
fn a_leader_does_not_stand_by_a_proposal_whose_batch_was_torn_off() {
    side_by_side(0..600, |seed| {
        play(
            Plan {
                payment_gap_ms: Some(100),
                ..Plan::calm(seed, Graph::flat(1, 1))
            },
            |world| {
                world.begin(Fault::Crash {
                    machines: vec![0],
                    fuse: Some(seed % 10),
                    disk: Aftermath::Torn,
                });
                world.wait_for("a crash", |world| world.replica(0).is_none())?;
                world.heal()
            },
        );
    });
}
