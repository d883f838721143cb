//! No node crosses a restart that its operator has not installed, whether by voting, replaying or a snapshot.

use trellis_ledger::snapshot::Schedule;
use trellis_ledger::trust::{Change, Doubt, NamedQuorumSet, Restart, RestartVerdict, Roster};
use trellis_ledger::{Amendment, Charter};
use trellis_replica::Stage;
use trellis_sim::{Aftermath, Broken, Fault, Graph, Plan, Topic, World};

use super::{LOST, SURVIVORS, WINDOWS, all_go_on, has_restarted, names, plan, sign_proved};
use crate::stage::{Scene, WINDOW, crash, play};

/// A node that replays from before the amendment finds the restart planned for too low a margin, but only until then.
#[test]
fn an_empty_disk_crosses_a_restart_that_followed_a_lowering_of_the_margin() {
    let mut plan = plan(0, WINDOWS[0], &[]);
    plan.graph = plan.graph.with_watcher(5);
    plan.charter.safety_margin = 2;
    let (watcher, lower) = (SURVIVORS.end, plan.charter.clone());
    play(plan, |world| {
        let lower = Amendment::SetCharter(Charter {
            safety_margin: 1,
            ..lower
        });
        let amendment = world.sign_edit(0, Change::Amend(lower), 60_000);
        assert!(world.submit_edit(0, amendment));
        world.wait_for("the amendment", |world| {
            let rulebook = world.replica(0).unwrap().state().rulebook();
            rulebook.charter.safety_margin == 1
        })?;
        world.close_ledgers(10)?;
        world.begin(crash(watcher + 1..=LOST.end, Aftermath::Synced));
        let away = world.begin(crash([watcher], Aftermath::Empty));
        world.run_for(3_000)?;
        let halted = Roster::new(world.map().clone());
        let signed = sign_proved(world, &halted, 1, &Vec::from_iter(LOST));
        SURVIVORS.for_each(|at| world.install_restart(at, &signed));
        all_go_on(world, &halted, &Vec::from_iter(SURVIVORS))?;
        world.install_restart(watcher, &signed);
        world.end(away);
        all_go_on(world, &halted, &[watcher])
    });
}

#[test]
fn a_node_with_an_empty_disk_crosses_a_restart_only_once_it_is_installed() {
    let mut plan = plan(0, WINDOWS[0], &[]);
    plan.graph = plan.graph.with_watcher(5);
    // The watcher comes between the survivors' machines and the others'.
    let watcher = SURVIVORS.end;
    play(plan, |world| {
        world.begin(crash(watcher + 1..=LOST.end, Aftermath::Synced));
        world.run_for(3_000)?;
        let halted = Roster::new(world.map().clone());
        let signed = world.sign_restart(Restart::propose(
            &halted,
            1,
            names(SURVIVORS),
            names(LOST),
            &|| true,
        ));
        SURVIVORS.for_each(|at| world.install_restart(at, &signed));
        world.restart([watcher], Aftermath::Empty);
        world.close_ledgers(30)?;
        let change = world.map_changes()[0];
        assert!(world.tip_of(watcher) < Some(change));
        world.install_restart(watcher, &signed);
        world.wait_for("the watcher", |world| {
            world.is_at(watcher, Stage::Following) && world.tip_of(watcher) > Some(change)
        })
    });
}

/// The first firm is outside the core, and relies on three of five of its firms. That is safe within the margin.
fn plan_with_an_outer_firm() -> Plan {
    let core = NamedQuorumSet::of_firms(7, names(1..11));
    let outer = NamedQuorumSet::of_firms(3, names(1..6));
    let firms = [(1, outer)].into_iter().chain(vec![(1, core); 10]);
    Plan {
        graph: Graph::new("a core and one more", firms),
        ..plan(0, WINDOWS[0], &[])
    }
}

#[test]
fn a_node_whose_quorum_set_the_survivors_satisfy_crosses_no_restart_that_it_was_not_given() {
    play(plan_with_an_outer_firm(), |world| {
        let (outer, survivors, lost) = (0, 1..4, 4..11);
        world.begin(crash(lost.clone(), Aftermath::Synced));
        world.run_for(3_000)?;
        let halted = Roster::new(world.map().clone());
        let restart = Restart::propose(&halted, 1, names(survivors.clone()), names(lost), &|| true);
        assert!(matches!(
            restart.judge(&halted, &|| true),
            Ok(RestartVerdict::Unproved(Doubt::Split(_)))
        ));
        let signed = world.sign_restart(restart);
        survivors.for_each(|at| world.install_restart(at, &signed));
        world.wait_for("the restart", |world| has_restarted(world, 1))?;
        world.run_for(10_000)?;
        assert!(
            !has_restarted(world, outer),
            "it is at ledger {:?} and {:?}, past the unproved restart in ledger {}",
            world.tip_of(outer),
            world.status(outer).map(|status| status.stage),
            world.map_changes()[0]
        );
        Ok(())
    });
}

/// Keeps machines 1 to 3 from the slot that brings a restart into force. The whole window up to it can close in one turn, so
/// slots are let through one by one until it is known.
fn hold_the_change(world: &mut World) -> Result<trellis_sim::FaultId, Broken> {
    let changes_at = |world: &World| world.replica(1)?.state().governance().changes_at();
    let first = world.height() + 1;
    let hold = |slot| {
        let (machines, to) = (vec![1, 2, 3], Topic::Slot(slot));
        (slot, world.begin(Fault::Deaf { machines, to }))
    };
    let mut held = std::collections::BTreeMap::from_iter((first..first + 4 * WINDOW).map(hold));
    while changes_at(world).is_none() {
        let (slot, fault) = held.pop_first().unwrap();
        world.end(fault);
        world.wait_for("the next ledger", |world| world.tip_of(1) >= Some(slot))?;
    }
    let kept = held.remove(&changes_at(world).unwrap()).unwrap();
    held.into_values().for_each(|fault| world.end(fault));
    Ok(kept)
}

/// The survivors' newest snapshot has the restart in force, or else they are held just before that, with it pending.
#[test]
fn no_snapshot_takes_a_node_across_a_restart_that_it_was_not_given() {
    for (ledgers, wait_ms, is_held) in [
        (4, 0, false),
        (4, 3_000, false),
        (12, 0, false),
        (12, 3_000, false),
        (1, 3_000, true),
    ] {
        let mut plan = plan_with_an_outer_firm();
        plan.snapshots = Some(Schedule {
            ledgers,
            outputs: u64::MAX,
            chunk_outputs: 50,
        });
        play(plan, |world| {
            let (outer, survivors, lost) = (0, 1..4, 4..11);
            let away = world.begin(crash([outer], Aftermath::Empty));
            world.close_ledgers(40)?;
            world.begin(crash(lost.clone(), Aftermath::Synced));
            world.run_for(3_000)?;
            let halted = Roster::new(world.map().clone());
            let restart =
                Restart::propose(&halted, 1, names(survivors.clone()), names(lost), &|| true);
            let signed = world.sign_restart(restart);
            survivors.for_each(|at| world.install_restart(at, &signed));
            let hold = is_held.then(|| hold_the_change(world)).transpose()?;
            world.wait_for("the restart", |world| is_held || has_restarted(world, 1))?;
            world.run_for(wait_ms)?;
            world.end(away);
            if let Some(hold) = hold {
                world.run_for(20_000)?;
                assert!(!has_restarted(world, 1));
                world.end(hold);
            }
            assert!(!world.run_until(10_000, |world| has_restarted(world, outer))?);
            world.install_restart(outer, &signed);
            world.wait_for("the outer firm", |world| has_restarted(world, outer))
        });
    }
}

#[test]
fn a_node_takes_no_ledger_that_only_the_survivors_of_a_restart_that_it_lacks_have_decided() {
    for seed in 0..8 {
        play(
            crate::stage::overlapping(Plan {
                seed,
                ..plan_with_an_outer_firm()
            }),
            |world| {
                let (outer, survivors, lost) = (0, 1..4, 4..11);
                world.close_ledgers(2 * WINDOW + seed)?;
                world.begin(crash(lost.clone(), Aftermath::Synced));
                world.run_for(3_000)?;
                let halted = Roster::new(world.map().clone());
                // The old quorum may have committed to a value, and gone before it could accept it.
                let is_committed = |slot: &u64| {
                    let mut open = (0..4).filter_map(|at| world.replica(at)?.slot(*slot));
                    open.any(|it| it.commit_certificate().is_some())
                };
                let decided = (world.height() + 1..).take_while(is_committed).last();
                let height = decided.unwrap_or(world.height());
                let restart =
                    Restart::propose(&halted, 1, names(survivors.clone()), names(lost), &|| true);
                let signed = world.sign_restart(restart);
                survivors.for_each(|at| world.install_restart(at, &signed));
                let has_crossed =
                    world.run_until(20_000, |world| world.tip_of(outer) > Some(height))?;
                assert!(!has_crossed, "{:?} is past {height}", world.tip_of(outer));
                assert!(world.height() > height, "the survivors decided nothing");
                Ok(())
            },
        );
    }
}

/// The survivors are more firms than the margin, and their first ledgers do not carry the restart yet.
#[test]
fn an_override_from_a_later_slot_takes_no_ledger_of_a_restart_that_the_node_was_not_given() {
    let mut plan = plan(0, WINDOWS[0], &[]);
    plan.payment_gap_ms = None;
    play(plan, |world| {
        world.rest_before(world.height() + 2)?;
        // The survivors lock a value that no old quorum commits, and will close it before the restart's own ledger.
        let (machines, to) = (Vec::from_iter(0..LOST.end), Topic::CommitVotes);
        let deafness = world.begin(Fault::Deaf { machines, to });
        world.run_for(10_000)?;
        let wiped = LOST.start;
        world.begin(crash(wiped + 1..LOST.end, Aftermath::Synced));
        let away = world.begin(crash([wiped], Aftermath::Empty));
        world.run_for(1_000)?;
        world.end(deafness);
        let halted = world.height();
        super::install_proved(world, SURVIVORS);
        world.wait_for("the restart", |it| has_restarted(it, 0))?;
        world.end(away);
        world.wait_for("its start", |it| it.tip_of(wiped).is_some())?;
        world.run_for(5_000)?;
        world.override_amnesia(wiped, world.height() + 1);
        world.restart([wiped], Aftermath::Kept);
        world.run_for(30_000)?;
        assert_eq!(world.tip_of(wiped), Some(halted), "{}", world.account());
        Ok(())
    });
}

/// Two firms of four restart the network, and close a few ledgers. Both then lose power before their last seals arrive,
/// and one loses its machine. With the two that were left out, it would be a quorum that knows nothing of those ledgers.
#[test]
fn a_survivor_that_lost_its_machine_names_no_slot_of_the_first_ledgers_after_the_restart() {
    for (seed, window, ledgers) in (0..2).flat_map(|seed| {
        [(WINDOWS[0], 1), (WINDOWS[0], 3), (WINDOWS[1], 1)].map(|it| (seed, it.0, it.1))
    }) {
        let mut plan = Plan::calm(seed, Graph::flat(3, 4));
        (plan.charter.max_open_slots, plan.charter.safety_margin) = (window, 1);
        play(plan, |world| {
            let away = world.begin(crash(2..4, Aftermath::Synced));
            world.run_for(10_000)?;
            let (signed, _) = super::propose(world, 0..2);
            (0..2).for_each(|at| world.install_restart(at, &signed));
            let last = world.height() + ledgers;
            world.wait_for("the ledgers", |it| it.tip_of(1) >= Some(last))?;
            let lost = world.begin(crash([0], Aftermath::Empty));
            world.restart([1], Aftermath::Synced);
            world.remove_restarts(0);
            world.end(lost);
            world.end(away);
            let advice = |it: &World| it.status(0)?.slot.override_amnesia_from;
            let is_at_risk = |it: &World| advice(it).is_some_and(|slot| Some(slot) <= it.tip_of(1));
            assert!(
                !world.run_until(60_000, is_at_risk)?,
                "{}it names slot {:?}, whose ledger is closed",
                world.account(),
                advice(world)
            );
            // The old quorum may have committed those ledgers before it halted, and then the node gets them.
            let cannot_prove = world.status(0).unwrap().slot.cannot_prove;
            assert!(cannot_prove.is_some() || world.tip_of(0) >= Some(last));
            Ok(())
        });
    }
}
