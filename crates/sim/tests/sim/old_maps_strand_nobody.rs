//! A node that is behind must get past every old trust map, though some of that map's validators have since become watchers.

use trellis_ledger::trust::{Change, NamedQuorumSet, Node, Role};
use trellis_quorum::NodeId;
use trellis_replica::{Envelope, Message};
use trellis_scp::{Statement, Value};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Graph, Plan, World};

use crate::stage::{Scene, apart, crash, nodes, play, with_liars};

/// Machines 0 to 3 are firms that need three of themselves. Machines 4 and 5 are a firm that follows them. Those
/// after them are a firm that needs itself whole, and both of 4 and 5.
fn plan(seed: u64, last_firm: usize) -> Plan {
    let top = NamedQuorumSet::of_firms(3, ["f0", "f1", "f2", "f3"]);
    let mut firms = vec![(1, top.clone()); 4];
    firms.extend([
        (2, top),
        (last_firm, NamedQuorumSet::of_firms(2, ["f4", "f5"])),
    ]);
    let mut plan = Plan::calm(seed, Graph::new("dependent", firms));
    (plan.charter.safety_margin, plan.charter.liveness_margin) = (0, 0);
    plan
}

/// Makes a watcher of machine 5 while the last firm is away, and restarts everyone else.
fn demote_behind_its_back(world: &mut World) -> Result<(), Broken> {
    let validator = world
        .replica(0)
        .unwrap()
        .state()
        .roster()
        .node(NodeId(5))
        .clone();
    let demotion = world.sign_edit(
        4,
        Change::PutNode(Node {
            role: Role::Watcher,
            ..validator
        }),
        60_000,
    );
    assert!(world.submit_edit(0, demotion));
    // An edit that strands a firm among those present is refused, so they go only once it is under way.
    world.close_ledgers(1)?;
    world.run_for(200)?;
    let others = world.begin(crash(5..world.machine_count(), Aftermath::Synced));
    let is_done = |world: &World| {
        world
            .replica(0)
            .unwrap()
            .state()
            .roster()
            .node(NodeId(5))
            .role
            == Role::Watcher
    };
    world.wait_for("the demotion", is_done)?;
    world.close_ledgers(8)?;
    let away = world.begin(crash(6..world.machine_count(), Aftermath::Synced));
    world.end(others);
    // It replays those ledgers, so nobody holds its seal on them.
    world.wait_for("its return", |world| {
        world.tip_of(5) == Some(world.height())
    })?;
    world.close_ledgers(2)?;
    world.end(away);
    Ok(())
}

#[test]
fn a_validator_that_became_a_watcher_still_testifies_and_seals_for_those_who_needed_it() {
    for last_firm in [1, 2] {
        play(plan(0, last_firm), |world| {
            demote_behind_its_back(world)?;
            world
                .demand_progress(nodes(0..6 + last_firm as u16))
                .map(drop)
        });
    }
}

/// Firm 7 relies on two firms that are gone. Another firm changes the map before it edits them out, and it later loses its disk.
#[test]
fn a_firms_newer_set_proves_every_map_since_it_was_stranded() {
    let firms =
        |numbers: [usize; 5]| NamedQuorumSet::of_firms(4, numbers.map(|firm| format!("f{firm}")));
    let mut sets = vec![(1, firms([0, 1, 2, 3, 4])); 7];
    sets.push((1, firms([0, 1, 2, 5, 6])));
    let plan = Plan::calm(0, Graph::new("tiers", sets));
    play(plan, |world| {
        world.begin(crash([5, 6], Aftermath::Synced));
        world.close_ledgers(10)?;
        let stranded_at = world.tip_of(7);
        for (count, firm, set) in [(1, 6, [4, 3, 2, 1, 0]), (2, 7, [0, 1, 2, 3, 4])] {
            assert_eq!(world.tip_of(7), stranded_at);
            let edit = world.sign_edit(firm, Change::Trust(firms(set)), 600_000);
            assert!(world.submit_edit(0, edit));
            world.wait_for("the edit", |world| world.map_changes().len() == count)?;
        }
        for disk in [Aftermath::Kept, Aftermath::Empty] {
            world.restart([7], disk);
            world.close_ledgers(5)?;
            world.wait_for("its vote", |world| {
                world
                    .replica(7)
                    .is_some_and(|it| it.may_vote() && it.is_serving())
            })?;
        }
        Ok(())
    });
}

#[test]
fn what_such_a_watcher_says_is_relayed() {
    for (seed, noticed) in [(0, true), (1, false)] {
        play(plan(seed, 1), |world| {
            world.begin(apart(6, [5], noticed));
            demote_behind_its_back(world)?;
            world.demand_progress(nodes(0..7)).map(drop)
        });
    }
}

/// Firm 4 needs all four of the others, so any one of them can make it accept a made-up value.
#[test]
fn a_firm_that_edits_out_a_liar_gets_past_the_value_that_the_liar_made_it_accept() {
    let firms = |need, count| NamedQuorumSet::of_firms(need, (0..count).map(|at| format!("f{at}")));
    let mut sets = vec![(1, firms(3, 4)); 4];
    sets.push((1, firms(4, 4)));
    let plan = with_liars(0, Graph::new("tiers", sets), &[(3, Lie::Meddle)]);
    play(plan, |world| {
        world.run_for(200)?;
        let (slot, made_up) = (world.height() + 2, Value([7; 32]));
        let network = world.slot_after(world.header(0)).network;
        let lie = Envelope::sign(
            &network,
            &test_key("f3-1"),
            slot,
            99,
            Statement::Accept(made_up),
        );
        world.forge(3, &[4], Message::Statement(lie));
        world.wait_for("the slot", |world| world.tip_of(4) == Some(slot - 1))?;
        world.begin(crash([3], Aftermath::Synced));
        world.close_ledgers(10)?;
        let vote = world.replica(4).unwrap().vote_in(slot).unwrap();
        assert_eq!(vote.saved.accepted(), Some(made_up));

        let edit = world.sign_edit(4, Change::Trust(firms(3, 4)), 600_000);
        assert!(world.submit_edit(0, edit));
        world.wait_for("its return", |world| world.tip_of(4) > Some(slot + 10))
    });
}

/// Its seal on the ledger that retired it may be all that its successor lacks, and it needs that ledger's body to seal it.
#[test]
fn a_retired_validator_can_fetch_its_last_ledger_from_peers_that_have_restarted() {
    let mut sets = vec![(1, NamedQuorumSet::of_firms(3, ["f0", "f1", "f2", "f3"])); 4];
    sets.push((2, sets[0].1.clone()));
    play(Plan::calm(0, Graph::new("tiers", sets)), |world| {
        let away = world.begin(crash([5], Aftermath::Synced));
        let edit = world.sign_edit(4, Change::RetireNode("f4-2".into()), 600_000);
        assert!(world.submit_edit(0, edit));
        world.wait_for("the edit", |world| !world.map_changes().is_empty())?;
        world.close_ledgers(1)?;
        world.restart(0..5, Aftermath::Synced);
        world.end(away);
        let change = world.map_changes()[0];
        world.wait_for("its last ledger", |world| world.tip_of(5) >= Some(change))
    });
}
