//! A node that is far behind goes on from a snapshot, and is then as good as one that replayed every ledger.

use trellis_ledger::snapshot::Schedule;
use trellis_replica::{Answer, HistoryReply, HistoryRequest, Message, Stage, TryLater};
use trellis_sim::liars::Lie;
use trellis_sim::{Aftermath, Broken, Fault, Graph, Plan, Topic, World};

use crate::consortium::{Edit, play_among_with};
use crate::stage::{Scene, TWO_SEEDS, WINDOW, crash, never_resting, nodes, play, with_liars};

const SCHEDULE: Schedule = Schedule {
    ledgers: 10,
    outputs: u64::MAX,
    chunk_outputs: 4,
};
/// A node that has missed this many ledgers looks for a snapshot.
const FAR: u64 = 10 * WINDOW;
const LAGGARD: usize = 3;

fn with_snapshots(plan: Plan) -> Plan {
    Plan {
        snapshots: Some(SCHEDULE),
        ..plan
    }
}

fn stay_away(world: &mut World, disk: Aftermath) -> Result<(), Broken> {
    let away = world.begin(crash([LAGGARD], disk));
    world.close_ledgers(FAR)?;
    world.end(away);
    Ok(())
}

fn await_snapshot(world: &mut World, machine: usize) -> Result<(), Broken> {
    world.wait_for("a start from a snapshot", |world| {
        world.snapshots_fetched(machine) > 0
    })?;
    world.wait_for("its vote", |world| world.is_at(machine, Stage::Voting))
}

#[test]
fn a_node_skips_ahead_with_its_disk_or_without_and_then_fetches_what_it_skipped() {
    for disk in [Aftermath::Synced, Aftermath::Empty] {
        play(with_snapshots(Plan::calm(0, Graph::flat(3, 4))), |world| {
            stay_away(world, disk)?;
            let missed_up_to = world.height();
            world.wait_for("a gap", |world| !world.gaps(LAGGARD).is_empty())?;
            let skipped = world.gaps(LAGGARD).pop().unwrap();
            let count = skipped.clone().filter(|it| *it <= missed_up_to).count() as u64;
            assert!(count + 20 > FAR, "it skipped only {skipped:?}");
            await_snapshot(world, LAGGARD)?;
            // Whatever else it fetched had closed since it came back.
            let replayed = world.status(LAGGARD).unwrap().counters.ledgers_fetched;
            let newer = world.tip_of(LAGGARD).unwrap().saturating_sub(missed_up_to);
            assert!(replayed < 20 + newer, "it replayed {replayed} ledgers");
            world.heal()
        });
    }
}

/// The oracle fails the run if the node asks for a part of a snapshot that no honest node made.
#[test]
fn a_liar_can_neither_get_its_own_snapshot_fetched_nor_spoil_the_true_one() {
    for seed in 0..6 {
        let plan = with_liars(seed, Graph::flat(4, 6), &[(0, Lie::BadHistory)]);
        play(with_snapshots(plan), |world| {
            stay_away(world, Aftermath::Empty)?;
            await_snapshot(world, LAGGARD)?;
            world.heal()
        });
    }
}

/// The same oracle judges this.
#[test]
fn a_liar_that_alone_is_heard_cannot_bring_in_a_map_under_which_its_snapshot_is_proved() {
    let plan = with_liars(0, Graph::flat(4, 6), &[(0, Lie::Usurp)]);
    play(with_snapshots(plan), |world| {
        let cut = world.begin(crate::stage::apart(LAGGARD, [1, 2, 4, 5], true));
        stay_away(world, Aftermath::Synced)?;
        world.overhear();
        world.run_for(10_000)?;
        let has_both_changes = |message: &Message| {
            matches!(message, Message::HistoryReply(reply)
                if matches!(&**reply, HistoryReply::MapChanges(changes) if changes.len() == 2))
        };
        assert!(world.overhear().iter().any(has_both_changes));
        world.end(cut);
        world.heal()
    });
}

#[test]
fn a_snapshot_that_too_few_have_signed_is_not_fetched() {
    play(with_snapshots(Plan::calm(0, Graph::flat(5, 7))), |world| {
        let cut = world.begin(crate::stage::apart(LAGGARD, [0, 1, 2], true));
        stay_away(world, Aftermath::Synced)?;
        let deafness = world.begin(Fault::Deaf {
            machines: vec![LAGGARD],
            to: Topic::History,
        });
        let asks_for_part = |message: &Message| {
            matches!(
                message,
                Message::HistoryRequest(HistoryRequest::SnapshotPart { .. })
            )
        };
        world.overhear();
        world.run_for(5_000)?;
        let heard = world.overhear();
        assert!(
            heard
                .iter()
                .any(|message| matches!(message, Message::Snapshots(_)))
        );
        assert!(!heard.iter().any(asks_for_part));
        world.end(cut);
        world.run_for(5_000)?;
        assert!(world.overhear().iter().any(asks_for_part));
        world.end(deafness);
        world.heal()
    });
}

/// The oracle fails the run if a copy is called rejected, expired or unknown.
#[test]
fn a_node_gives_no_final_answer_on_a_spent_input_until_it_has_the_ledgers_that_could_hold_the_payment()
 {
    let mut plan = Plan {
        payment_gap_ms: None,
        ..Plan::calm(0, Graph::flat(3, 4))
    };
    // Shorter rests, so that the node falls far behind while the payment still lives.
    plan.tuning.rest_ms = 500;
    play(with_snapshots(plan), |world| {
        let away = world.begin(crash([LAGGARD], Aftermath::Synced));
        let payment = world.sound_payment();
        world.submit(0, payment.clone());
        world.close_ledgers(FAR)?;
        let deafness = world.begin(Fault::Deaf {
            machines: vec![LAGGARD],
            to: Topic::SkippedLedgers,
        });
        // A replay of so few payments would be over before the snapshot had come.
        let replay = world.begin(Fault::Deaf {
            machines: vec![LAGGARD],
            to: Topic::Headers,
        });
        world.end(away);
        await_snapshot(world, LAGGARD)?;
        world.end(replay);
        let ask = |world: &mut World| {
            world.submit(LAGGARD, payment.clone());
            world
                .run_for(1_000)
                .map(|()| world.last_answer(LAGGARD, &payment))
        };
        world.close_ledgers(3)?;
        assert_eq!(ask(world)?, Some(Answer::TryLater(TryLater::NotInSync)));
        world.end(deafness);
        world.wait_for("its history", |world| world.gaps(LAGGARD).is_empty())?;
        assert!(matches!(ask(world)?, Some(Answer::Confirmed { .. })));
        Ok(())
    });
}

#[test]
fn a_node_replays_when_no_part_of_the_proved_snapshot_comes() {
    play(with_snapshots(Plan::calm(0, Graph::flat(3, 4))), |world| {
        world.begin(Fault::Deaf {
            machines: vec![LAGGARD],
            to: Topic::SnapshotParts,
        });
        stay_away(world, Aftermath::Synced)?;
        world.wait_for("the fetch", |world| {
            let catch_up = world.status(LAGGARD).and_then(|status| status.catch_up);
            catch_up.is_some_and(|catch_up| catch_up.snapshot.is_some())
        })?;
        assert!(world.demand_progress(nodes(0..4))?);
        assert_eq!(world.snapshots_fetched(LAGGARD), 0);
        Ok(())
    });
}

#[test]
fn a_node_reaches_a_snapshot_that_no_key_of_its_own_map_has_signed() {
    for seed in TWO_SEEDS {
        let plan = |graph| with_snapshots(never_resting(Plan::calm(seed, graph)));
        play_among_with(plan, (3, 4), &[0, 1, 2], |it| {
            let follower = it.validator(4);
            let away = it.world.begin(crash([follower], Aftermath::Synced));
            let mut changes = Vec::new();
            for firm in 0..3 {
                let count = it.propose(Edit::Rotate(firm));
                changes.push(it.await_change(count)?);
                it.world.run_for(100)?;
                it.follow_map();
                it.world.close_ledgers(12)?;
            }
            it.world.close_ledgers(FAR)?;
            // No replay can take it across the changes.
            it.world.begin(Fault::Deaf {
                machines: vec![follower],
                to: Topic::Headers,
            });
            it.world.end(away);
            it.world.wait_for("a start from a snapshot", |world| {
                world.snapshots_fetched(follower) > 0 && world.replica(follower).is_some()
            })?;
            for change in changes {
                assert!(
                    it.world.can_prove(follower, change),
                    "it cannot prove ledger {change}"
                );
            }
            Ok(())
        });
    }
}
