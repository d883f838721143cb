//! Crashes, lost disks and changes of the map, at each place in a window of open slots.

use std::collections::BTreeMap;

use trellis_ledger::trust::{Change, Node, Role};
use trellis_ledger::{Amendment, Charter};
use trellis_replica::Stage;
use trellis_scp::Value;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Fault, FaultId, Graph, Plan, Topic, World};

use crate::consortium::{Edit, play_among_with};
use crate::stage::{
    Scene, WINDOW, crash, never_resting, offer, overlapping, play, prepare, whisper,
};

fn flat(seed: u64, need: usize, count: usize) -> Plan {
    overlapping(Plan::calm(seed, Graph::flat(need, count)))
}

fn deafen(world: &mut World, machines: impl IntoIterator<Item = usize>, to: Topic) -> FaultId {
    let machines = machines.into_iter().collect();
    world.begin(Fault::Deaf { machines, to })
}

/// A slot that is not open anywhere yet.
fn coming_slot(world: &World) -> u64 {
    world.height() + WINDOW + 1
}

fn accepted(world: &World, machine: usize, slot: u64) -> Option<Value> {
    let vote = world.replica(machine)?.vote_in(slot)?;
    vote.saved.accepted()
}

pub fn has_voted(world: &World, machine: usize, slot: u64) -> bool {
    world
        .replica(machine)
        .is_some_and(|replica| replica.vote_in(slot).is_some())
}

/// Has `machine` vote in a slot that the congestion window still holds back, as a lying first leader can at any time.
fn lure(world: &mut World, machine: usize, slot: u64) -> Result<(), Broken> {
    let leader = world.leader_of(slot, 1).unwrap();
    let value = offer(world, leader, &[machine], slot, 1);
    whisper(world, leader, &[machine], slot, prepare(1, value));
    world.wait_for("its vote", |world| has_voted(world, machine, slot))
}

fn advice(world: &World, machine: usize) -> Option<u64> {
    world.status(machine)?.slot.override_amnesia_from
}

/// The ledgers in between bring a checkpoint, from which a start must still find the later slots' bodies.
#[test]
fn slots_decided_ahead_of_their_turn_outlast_a_power_cut_everywhere() {
    for gone in 0..4 {
        play(flat(gone as u64, 3, 4), |world| {
            let first = coming_slot(world);
            let (second, last) = (first + WINDOW - 3, first + WINDOW - 1);
            let [holds_first, holds_second] =
                [first, second].map(|slot| deafen(world, 0..4, Topic::Slot(slot)));
            world.wait_for("the last slot's decision", |world| {
                (0..4).all(|machine| accepted(world, machine, last).is_some())
            })?;
            assert_eq!(world.height(), first - 1);
            let decided = accepted(world, 0, last).unwrap();
            world.end(holds_first);
            world.wait_for("the ledgers in between", |world| {
                (0..4).all(|machine| world.tip_of(machine) == Some(second - 1))
            })?;
            world.run_for(500)?;

            world.restart(0..4, Aftermath::Torn);
            world.begin(crash([gone], Aftermath::Synced));
            world.end(holds_second);
            world.close_ledgers(2 * WINDOW)?;
            assert_eq!(world.header(last).value.0, decided.0);
            Ok(())
        });
    }
}

#[test]
fn power_lost_everywhere_at_each_write_of_a_window() {
    for writes in 0..40 {
        play(flat(writes, 3, 4), |world| {
            world.close_ledgers(WINDOW)?;
            world.begin(Fault::Crash {
                machines: (0..4).collect(),
                fuse: Some(writes),
                disk: Aftermath::Torn,
            });
            world.wait_for("a crash", |world| {
                (0..4).any(|machine| world.replica(machine).is_none())
            })?;
            world.restart(0..4, Aftermath::Torn);
            world.heal()
        });
    }
}

/// Nobody hears a statement in any open slot. So the quorum's height is a whole window short of the last forgotten vote,
/// no peer can show that vote, and only the fence keeps the node silent.
#[test]
fn a_node_that_lost_its_disk_is_silent_at_each_place_in_the_window() {
    for offset in 0..WINDOW {
        play(flat(offset, 3, 4), |world| {
            let first = coming_slot(world);
            let slot = first + offset;
            let mut stalls = Vec::from_iter(
                (first..first + WINDOW).map(|it| deafen(world, 0..4, Topic::Slot(it))),
            );
            let last = first + WINDOW - 1;
            world.wait_for("the stall", |world| {
                (0..4).all(|machine| world.tip_of(machine) == Some(first - 1))
            })?;
            let leads = |at, slot| world.leader_of(slot, 1) == Some(at);
            let node = (0..4).find(|at| !leads(*at, slot) && !leads(*at, last));
            let node = node.unwrap();
            world.run_for(3_000)?;
            // It alone hears the nominations in these two.
            for it in [slot, last] {
                world.end(stalls[(it - first) as usize]);
                let others = (0..4).filter(|at| *at != node);
                stalls[(it - first) as usize] = deafen(world, others, Topic::Slot(it));
                lure(world, node, it)?;
            }

            world.restart([node], Aftermath::Empty);
            let said = world.statements_of(node);
            world.wait_for("the fence", |world| {
                world.status(node).is_some_and(|status| status.fence > 0)
            })?;
            stalls[..offset as usize]
                .iter()
                .for_each(|fault| world.end(*fault));
            world.wait_for("the slots before", |world| {
                world.tip_of(node) == Some(slot - 1)
            })?;
            world.run_for(3_000)?;
            assert_eq!(world.statements_of(node), said, "at offset {offset}");
            world.heal()
        });
    }
}

#[test]
fn every_node_in_turn_loses_its_disk_under_way() {
    play(flat(0, 3, 4), |world| {
        for machine in 0..4 {
            world.restart([machine], Aftermath::Empty);
            world.wait_for("its vote", |world| world.is_at(machine, Stage::Voting))?;
            world.close_ledgers(machine as u64)?;
        }
        world.heal()
    });
}

/// The others accepted a window of commits, but never heard that the node with the rotten log had.
#[test]
fn a_node_that_lost_a_window_of_ledgers_still_helps_its_peers_to_close_them() {
    let mut staged = 0;
    for seed in 0..6 {
        play(flat(seed, 4, 5), |world| {
            world.begin(crash([4], Aftermath::Synced));
            world.close_ledgers(2 * WINDOW + seed)?;
            let stalls = [Topic::AcceptedCommits, Topic::Seals].map(|to| deafen(world, 1..4, to));
            world.wait_for("its window of ledgers", |world| {
                world.tip_of(0) == world.tip_of(1).map(|tip| tip + WINDOW)
            })?;
            world.run_for(3_000)?;
            let last = world.tip_of(1).unwrap() + 2 * WINDOW;
            if (1..4).any(|at| world.leader_of(last, 1) == Some(at)) {
                lure(world, 0, last)?;
                staged += 1;
            }
            let outage = world.begin(crash(0..4, Aftermath::Synced));
            world.rot_log(0, 2_000);
            stalls.into_iter().for_each(|fault| world.end(fault));
            world.end(outage);
            world.close_ledgers(2 * WINDOW)
        });
    }
    assert!(staged >= 2, "it voted two windows on in {staged} runs");
}

/// Peers ignore a statement that is behind one that they hold, in whichever slot.
#[test]
fn an_override_goes_on_from_the_forgotten_vote_in_every_open_slot() {
    let steps = [
        Topic::PrepareVotes,
        Topic::CommitVotes,
        Topic::AcceptedCommits,
    ];
    for (seed, step) in (0..).zip(steps) {
        play(flat(seed, 3, 4), |world| {
            world.begin(crash([3], Aftermath::Kept));
            world.close_ledgers(2 * WINDOW)?;
            let stall = deafen(world, 0..3, step);
            world.run_for(5_000)?;
            world.restart([0], Aftermath::Empty);
            world.end(stall);
            world.wait_for("the advice", |world| advice(world, 0).is_some())?;
            world.override_amnesia(0, advice(world, 0).unwrap());
            world.restart([0], Aftermath::Kept);
            world.close_ledgers(3 * WINDOW)?;
            assert_eq!(world.replica(1).unwrap().evidence().count(), 0);
            Ok(())
        });
    }
}

/// Nodes 0 to 2 close a slot with node 3, and then lose their disks. Node 4 never heard of that slot, though it accepted
/// commits before and after it. Those four are a quorum, and could decide it anew.
#[test]
fn no_override_is_advised_that_could_replace_a_ledger_in_the_middle_of_the_window() {
    play(flat(0, 4, 5), |world| {
        let first = coming_slot(world);
        let missed = first + 2;
        deafen(world, [4], Topic::Slot(missed));
        let stall = deafen(world, [0, 1, 2, 4], Topic::Decision(first));
        world.wait_for("node 3's ledgers", |world| {
            world.tip_of(3) > Some(missed) && accepted(world, 4, missed + 1).is_some()
        })?;
        assert!(accepted(world, 4, first).is_some() && accepted(world, 4, missed).is_none());
        let outage = world.begin(crash(0..5, Aftermath::Synced));
        world.restart(0..3, Aftermath::Empty);
        world.end(stall);
        world.end(outage);
        let is_advised =
            |world: &World| (0..3).any(|machine| advice(world, machine) == Some(first));
        assert!(!world.run_until(60_000, is_advised)?);
        assert!(world.tip_of(0) == Some(first - 1) && !world.is_at(0, Stage::Voting));
        Ok(())
    });
}

/// Holds up the slot at `offset` in the window that ends with a change of the map. Returns the ledger of the change.
fn stall_before_change(world: &mut World, offset: u64) -> Result<(u64, FaultId), Broken> {
    let changes_at = |world: &World| {
        let mut replicas = (0..world.machine_count()).filter_map(|machine| world.replica(machine));
        replicas.find_map(|replica| replica.state().governance().changes_at())
    };
    // Ledgers close in bursts, so the slots are let through one by one until the change is known.
    let everyone = 0..world.machine_count();
    let hold =
        |world: &mut World, slot| (slot, deafen(world, everyone.clone(), Topic::Decision(slot)));
    let first = world.height() + 1;
    let mut held: BTreeMap<_, _> = (first..first + 2 * WINDOW)
        .map(|slot| hold(world, slot))
        .collect();
    while changes_at(world).is_none() {
        let (slot, fault) = held.pop_first().unwrap();
        assert!(slot < first + 20 * WINDOW, "the edit is never endorsed");
        world.end(fault);
        held.extend([hold(world, slot + 2 * WINDOW)]);
        world.wait_for("the next ledger", |world| world.height() >= slot)?;
    }
    let change = changes_at(world).unwrap();
    let stall = held.remove(&(change - offset)).unwrap();
    held.into_values().for_each(|fault| world.end(fault));
    world.run_for(4_000)?;
    assert_eq!(world.height(), change - offset - 1);
    // The slot of the change itself opens only once it is the first.
    let last = change - u64::from(offset > 0);
    assert!(has_voted(world, 0, last));
    assert!(
        !everyone
            .into_iter()
            .any(|machine| (last + 1..=change + 1).any(|slot| has_voted(world, machine, slot)))
    );
    Ok((change, stall))
}

#[test]
fn the_map_changes_whatever_befalls_each_slot_of_the_window_before() {
    let blows = [crash(0..7, Aftermath::Torn), crash([2], Aftermath::Empty)];
    for (offset, blow) in
        (0..WINDOW - 1).flat_map(|offset| blows.clone().map(|blow| (offset, blow)))
    {
        let plan = |graph| overlapping(Plan::calm(offset, graph));
        play_among_with(plan, (4, 5), &[1], |it| {
            let changes = it.propose(if offset % 2 == 0 {
                Edit::Rotate(1)
            } else {
                Edit::Expel(5)
            });
            let (change, stall) = stall_before_change(it.world, offset)?;
            let outage = it.world.begin(blow);
            it.world.end(stall);
            it.world.end(outage);
            assert_eq!(it.settle(changes)?, change);
            Ok(())
        });
    }
}

/// The slot of an amendment is open when an edit of the map comes. Every validator has its turn there, and then the edit lapses.
#[test]
fn an_edit_that_comes_and_goes_while_a_slot_is_open_halts_nothing() {
    for seed in 0..4 {
        let plan = never_resting(Plan::calm(seed, Graph::flat(3, 4)));
        let charter = Charter {
            max_firm_bytes: plan.charter.max_firm_bytes - 1,
            ..plan.charter.clone()
        };
        play(plan, |world| {
            let governance = |it: &World| it.replica(0).unwrap().state().governance().clone();
            let amendment = Change::Amend(Amendment::SetCharter(charter));
            let amendment = world.sign_edit(0, amendment, 600_000);
            assert!(world.submit_edit(0, amendment));
            world.wait_for("endorsements", |it| governance(it).changes_at().is_some())?;
            let last = governance(world).changes_at().unwrap();
            let stall = deafen(world, 0..4, Topic::Slot(last - 1));
            let key = test_key("f3-unrun");
            let node = Node::new("f3", "f3-unrun", Role::Watcher, "simulated:1", &key);
            let edit = world.sign_edit(3, Change::PutNode(node), 5_000);
            assert!(world.submit_edit(3, edit));
            world.run_for(120_000)?;
            assert_eq!(world.height(), last - 2);
            assert_eq!(governance(world).pending().len(), 2);
            world.end(stall);
            world.close_ledgers(WINDOW)
        });
    }
}
