//! After a change of the members or their keys, no firm waits for good for a node that cannot answer.

use std::sync::Arc;

use trellis_ledger::snapshot::Schedule;
use trellis_ledger::trust::{Change, NamedQuorumSet, Node, Role, Roster};
use trellis_replica::Stage;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Graph, HUNG_MS, Plan, World};

use crate::stage::{Scene, WINDOW, crash, play, slow_disks};

const SNAPSHOTS: Schedule = Schedule {
    ledgers: 10,
    outputs: u64::MAX,
    chunk_outputs: 50,
};
const PARTNER: usize = 4;
const EDGE: usize = 5;

fn core(need: u32) -> NamedQuorumSet {
    NamedQuorumSet::of_firms(need, (0..5).map(|firm| format!("f{firm}")))
}

/// Five firms need four of themselves, and a sixth needs all five.
fn with_an_edge() -> Plan {
    let sets = [4, 4, 4, 4, 4, 5].map(|need| (1, core(need)));
    Plan::calm(0, Graph::new("edge", sets))
}

fn enact(world: &mut World, firm: usize, change: Change) -> Result<(), Broken> {
    let (count, edit) = (
        world.map_changes().len(),
        world.sign_edit(firm, change, 600_000),
    );
    assert!(world.submit_edit(0, edit));
    world.wait_for("the edit", |it| it.map_changes().len() > count)?;
    world.run_for(1_000)
}

fn start_from_a_snapshot(world: &mut World, machine: usize) -> Result<(), Broken> {
    let (before, away) = (
        world.snapshots_fetched(machine),
        world.begin(crash([machine], Aftermath::Empty)),
    );
    world.end(away);
    world.wait_for("its vote after a snapshot", |it| {
        it.snapshots_fetched(machine) > before && it.is_at(machine, Stage::Voting)
    })
}

fn await_level(world: &mut World, machine: usize) -> Result<(), Broken> {
    let goal = Some(world.height());
    world.wait_for("the stalled firm's return", |it| it.tip_of(machine) >= goal)
}

/// The expulsion alone could be the work of a lying quorum, against which the firm has chosen that partner.
#[test]
fn a_stalled_firm_goes_on_without_an_expelled_partner_once_its_own_admin_agrees() {
    play(with_an_edge(), |world| {
        world.begin(crash([PARTNER], Aftermath::Synced));
        world.close_ledgers(2 * WINDOW)?;
        let stalled_at = world.tip_of(EDGE);
        enact(world, 0, Change::Expel(vec!["f4".into()]))?;
        world.run_for(20_000)?;
        assert_eq!(world.tip_of(EDGE), stalled_at);
        let (firm, trusts) = (EDGE - 1, world.map().firms[EDGE - 1].trusts.clone());
        let edit = world.sign_edit(firm, Change::Trust(trusts), 600_000);
        assert!(world.submit_edit(0, edit));
        await_level(world, EDGE)
    });
}

/// The partner has two validators, and retires the one that has died. Its later edit pushes that one out of the ledger's state.
#[test]
fn a_stalled_firm_learns_of_a_change_of_keys_from_peers_that_skipped_it() {
    for leaves_history_out in [false, true] {
        let mut sets = vec![(1, core(4)); 4];
        sets.extend([(2, core(4)), (1, core(5))]);
        let mut plan = Plan::calm(0, Graph::new("edge", sets));
        (plan.snapshots, plan.charter.max_lifetime_ms) = (Some(SNAPSHOTS), 5_000);
        let (dead, edge) = (5, 6);
        play(plan, |world| {
            world.begin(crash([dead], Aftermath::Synced));
            let away = world.begin(crash([edge], Aftermath::Synced));
            enact(world, PARTNER, Change::RetireNode("f4-2".into()))?;
            if !leaves_history_out {
                enact(
                    world,
                    PARTNER,
                    Change::RotateAdmin(test_key("f4 again").public()),
                )?;
            }
            world.run_for(40_000)?;
            for peer in 0..dead {
                if leaves_history_out {
                    world.leave_out_history(peer, world.height());
                }
                start_from_a_snapshot(world, peer)?;
                world.run_for(5_000)?;
            }
            let deaf = trellis_sim::Fault::Deaf {
                machines: vec![edge],
                to: trellis_sim::Topic::SnapshotParts,
            };
            world.begin(deaf);
            world.end(away);
            await_level(world, edge)
        });
    }
}

#[test]
fn an_edit_does_not_count_on_a_validator_whose_disk_hangs() {
    for hung_ms in [2_000, 10_000, 45_000] {
        let mut plan = Plan::calm(0, Graph::flat(4, 5));
        plan.payment_gap_ms = None;
        play(plan, |world| {
            let hung = world.begin(slow_disks([4], HUNG_MS, 1_000));
            world.run_for(hung_ms)?;
            let edit = world.sign_edit(0, Change::Trust(core(5)), 600_000);
            assert!(world.submit_edit(0, edit));
            world.run_for(60_000)?;
            assert!(world.map_changes().is_empty(), "after {hung_ms} ms");
            world.end(hung);
            world.wait_for("the edit", |it| !it.map_changes().is_empty())
        });
    }
}

/// Two of five firms move to new keys, on machines that fetch no old history.
#[test]
fn new_validators_seal_the_ledgers_that_they_left_out() {
    let mut plan = Plan::calm(0, Graph::flat(4, 5));
    plan.newcomers = vec![plan.graph.add_spare(3), plan.graph.add_spare(4)];
    (plan.snapshots, plan.charter.max_lifetime_ms) = (
        Some(Schedule {
            ledgers: 200,
            ..SNAPSHOTS
        }),
        5_000,
    );
    (plan.payment_gap_ms, plan.tuning.rest_ms, plan.large_files) = (None, 50, true);
    plan.ledgers = 6_000;
    let spares = plan.newcomers.clone();
    play(plan, |world| {
        let moves = [(3, 4), (4, 6)].map(|(firm, machine)| {
            (
                firm,
                machine,
                world.begin(crash([machine], Aftermath::Empty)),
            )
        });
        // More than two replies have headers for.
        (0..5).try_for_each(|_| world.close_ledgers(1_000))?;
        for ((firm, machine, off), spare) in moves.into_iter().zip(&spares) {
            let (name, key) = (format!("f{firm}"), test_key(spare));
            enact(
                world,
                firm,
                Change::PutNode(Node::new(
                    &name,
                    &format!("{name}-1"),
                    Role::Validator,
                    "moved:1",
                    &key,
                )),
            )?;
            world.close_ledgers(300)?;
            world.leave_out_history(machine, world.height());
            world.end(off);
            world.wait_for("its vote", |it| it.is_at(machine, Stage::Voting))?;
        }
        world.run_for(5_000)?;
        let roster = Arc::new(Roster::new(world.map().clone()));
        for ledger in [2, 1_500] {
            assert!(
                [4, 6]
                    .iter()
                    .all(|it| world.header_at(*it, ledger).is_none())
            );
            for _ in 0..10 {
                world.want_seals_under(0, ledger, roster.clone());
                world.run_for(500)?;
            }
            assert!(
                world.can_prove_under(0, ledger, &roster),
                "too few seals on {ledger}"
            );
        }
        Ok(())
    });
}
