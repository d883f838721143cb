//! After a blackout, the nodes that a quorum needs catch up from intact peers, whatever became of their own disks.

use trellis_ledger::trust::NamedQuorumSet;
use trellis_sim::{Aftermath, Broken, Fault, Graph, Plan, Topic, World};

use crate::stage::{Scene, crash, play, play_at_both_paces, spaced};

const SEEDS: std::ops::Range<u64> = 0..6;

/// Five firms that each need four, with this many validators each.
fn five_firms(seed: u64, validators: [usize; 5]) -> Plan {
    let set = NamedQuorumSet::of_firms(4, (0..5).map(|firm| format!("f{firm}")));
    let graph = Graph::new("flat", validators.map(|count| (count, set.clone())));
    let mut plan = Plan::calm(seed, graph);
    plan.charter.safety_margin = 1;

    plan
}

/// Stops every node at a moment that the seed picks, and starts them again once `meanwhile` is done.
fn blackout(
    world: &mut World,
    seed: u64,
    meanwhile: impl FnOnce(&mut World),
) -> Result<(), Broken> {
    world.close_ledgers(30)?;
    world.run_for(17 * seed)?;
    let outage = world.begin(crash(0..world.machine_count(), Aftermath::Synced));
    meanwhile(world);
    world.end(outage);
    Ok(())
}

fn advice(world: &World, machine: usize) -> Option<u64> {
    world.status(machine)?.slot.override_amnesia_from
}

/// Does what the operators of `wiped` are told to do: gives each node the slot that it names, and restarts it.
fn override_as_advised(world: &mut World, wiped: std::ops::Range<usize>) -> Result<(), Broken> {
    world.wait_for("the advice", |world| {
        wiped
            .clone()
            .all(|machine| advice(world, machine).is_some())
    })?;
    for machine in wiped.clone() {
        world.override_amnesia(machine, advice(world, machine).unwrap());
    }
    world.restart(wiped, Aftermath::Kept);
    Ok(())
}

#[test]
fn needed_nodes_with_rotten_logs_catch_up_while_a_firm_stays_down() {
    for (seed, rotten) in SEEDS.flat_map(|seed| [(seed, 0..1), (seed, 0..2)]) {
        play_at_both_paces(five_firms(seed, [1; 5]), |world| {
            world.begin(crash([4], Aftermath::Synced));
            blackout(world, seed, |world| {
                rotten
                    .clone()
                    .for_each(|machine| world.rot_log(machine, 20))
            })?;
            world.close_ledgers(5)
        });
    }
}

/// The others accepted the commit, but never heard that the node with the rotten log had. It has voted in the next slot since.
#[test]
fn a_node_that_lost_the_newest_ledger_still_helps_its_peers_to_close_it() {
    play(five_firms(0, [1; 5]), |world| {
        world.begin(crash([4], Aftermath::Synced));
        world.close_ledgers(5)?;
        let deafness = [Topic::AcceptedCommits, Topic::Seals].map(|to| {
            world.begin(Fault::Deaf {
                machines: vec![1, 2, 3],
                to,
            })
        });
        world.wait_for("its vote in a later slot", |world| {
            let slot = world.replica(0).unwrap().last_vote().unwrap().slot;
            slot > world.tip_of(1).unwrap() + 1
        })?;
        let outage = world.begin(crash(0..4, Aftermath::Synced));
        world.rot_log(0, 2_000);
        deafness.into_iter().for_each(|fault| world.end(fault));
        world.end(outage);
        world.close_ledgers(5)
    });
}

#[test]
fn wiped_firms_name_the_slot_to_override_and_the_network_goes_on_with_it() {
    let cases = [([1; 5], 0..2), ([3, 2, 1, 1, 1], 0..5)];
    for (seed, (validators, wiped)) in SEEDS.flat_map(|seed| cases.clone().map(|case| (seed, case)))
    {
        play_at_both_paces(five_firms(seed, validators), |world| {
            blackout(world, seed, |world| {
                world.restart(wiped.clone(), Aftermath::Empty)
            })?;
            // A node that votes despite amnesia may contradict itself.
            world.waive_promises();
            let height = world.height();
            override_as_advised(world, wiped.clone())?;
            all_serve_beyond(world, height + 5)
        });
    }
}

#[test]
fn the_slot_after_the_intact_nodes_last_ledger_is_a_good_override_too() {
    for seed in SEEDS {
        play_at_both_paces(five_firms(seed, [3, 2, 1, 1, 1]), |world| {
            blackout(world, seed, |world| world.restart(0..5, Aftermath::Empty))?;
            world.waive_promises();
            world.run_for(5_000)?;
            let height = (5..8)
                .filter_map(|machine| world.tip_of(machine))
                .min()
                .unwrap();
            (0..5).for_each(|machine| world.override_amnesia(machine, height + 1));
            world.restart(0..5, Aftermath::Kept);
            all_serve_beyond(world, height + 5)
        });
    }
}

/// A whole quorum has lost its disks, so it could decide the newest ledger anew without the one node that still has it.
#[test]
fn no_override_is_advised_that_could_replace_a_confirmed_ledger() {
    for (seed, unsealed) in SEEDS.flat_map(|seed| [(seed, 3), (seed, 1)]) {
        let plan = five_firms(seed, [1; 5]);
        // Slots that overlap close together, so several may lack their seals.
        let plan = if unsealed == 1 {
            spaced(plan, 500)
        } else {
            plan
        };
        play(plan, |world| {
            blackout(world, seed, |world| world.restart(0..4, Aftermath::Empty))?;
            world.run_for(30_000)?;
            let kept = world.tip_of(4).unwrap();
            let provable = (0..=kept).rfind(|it| world.seals_at(4, *it) >= 4).unwrap();
            assert!(
                provable + unsealed >= kept,
                "{provable} of {kept} have seals"
            );
            for machine in 0..4 {
                assert!(world.tip_of(machine).unwrap() >= provable);
                assert!(advice(world, machine).is_none_or(|slot| slot > kept));
            }
            Ok(())
        });
    }
}

/// Whichever slots the wiped nodes name are given to them. The newest ledgers have no seals, and node 3 falls behind just
/// before the blackout, so that node 4 can be alone in remembering them.
#[test]
fn following_the_advice_never_replaces_a_confirmed_ledger() {
    let overrides = std::cell::Cell::new(0);
    for (seed, wiped) in (8..16).flat_map(|seed| [(seed, 0..3), (seed, 0..4)]) {
        play_at_both_paces(five_firms(seed, [1; 5]), |world| {
            world.close_ledgers(15)?;
            let seals = world.begin(Fault::Deaf {
                machines: (0..5).collect(),
                to: Topic::Seals,
            });
            world.close_ledgers(1 + seed % 2)?;
            let behind = world.begin(match seed / 2 % 2 {
                0 => Fault::Deaf {
                    machines: vec![3],
                    to: Topic::AcceptedCommits,
                },
                _ => Fault::partition(&[3], 5, false),
            });
            world.run_for(50 + 100 * (seed / 4))?;
            let outage = world.begin(crash(0..5, Aftermath::Synced));
            world.restart(wiped.clone(), Aftermath::Empty);
            [seals, behind, outage]
                .into_iter()
                .for_each(|fault| world.end(fault));
            let confirmed = world.header(world.height()).clone();
            world.waive_promises();
            for _ in 0..2 {
                world.run_for(20_000)?;
                for machine in wiped.clone() {
                    if let Some(slot) = advice(world, machine) {
                        world.override_amnesia(machine, slot);
                        overrides.set(overrides.get() + 1);
                        world.restart([machine], Aftermath::Kept);
                    }
                }
            }
            world.run_for(5_000)?;
            assert!(
                (0..5).all(|machine| world.replica(machine).is_some()),
                "{}seed {seed}: a node has met another chain",
                world.account()
            );
            for header in (0..5).filter_map(|machine| world.header_at(machine, confirmed.sequence))
            {
                assert_eq!(header, confirmed, "seed {seed}");
            }
            Ok(())
        });
    }
    assert!(overrides.get() > 0, "no advice was ever given");
}

#[test]
fn no_override_is_advised_to_a_node_that_the_network_can_do_without() {
    play(five_firms(0, [1; 5]), |world| {
        world.restart([0], Aftermath::Empty);
        assert!(!world.run_until(30_000, |world| advice(world, 0).is_some())?);
        Ok(())
    });
}

fn all_serve_beyond(world: &mut World, sequence: u64) -> Result<(), Broken> {
    world.wait_for("every node to serve new ledgers", |world| {
        (0..world.machine_count()).all(|machine| {
            let status = world.status(machine);
            status.is_some_and(|status| status.serving && status.tip.sequence > sequence)
        })
    })
}

/// Nodes 0 and 1 closed a ledger with node 2, and node 1 is gone. No quorum answers node 2 after its restart, so it may
/// not vote. Their seals and the commit in its own journal still make the quorum that it would have seen.
#[test]
fn a_restarted_node_closes_a_ledger_on_its_peers_seals_and_its_own_journal() {
    play(Plan::calm(0, Graph::flat(3, 4)), |world| {
        world.begin(crash([3], Aftermath::Synced));
        world.close_ledgers(2)?;
        let slot = world.height() + 2;
        let deaf = world.begin(Fault::Deaf {
            machines: vec![2],
            to: Topic::Decision(slot),
        });
        world.wait_for("the ledger", |world| world.height() >= slot)?;
        world.run_for(500)?;
        assert_eq!(world.tip_of(2), Some(slot - 1));
        world.begin(crash([1], Aftermath::Synced));
        world.restart([2], Aftermath::Synced);
        world.end(deaf);
        world.wait_for("its ledger", |world| world.tip_of(2) >= Some(slot))
    });
}

/// Node 0 never got node 2's seals, so nothing proves its headers to node 2. It is still the only peer that answers.
#[test]
fn a_peer_whose_headers_cannot_be_proved_is_still_asked_for_the_genesis() {
    for seed in SEEDS {
        play(
            Plan::calm(seed, Graph::flat(2, 2).with_watcher(0).with_watcher(1)),
            |world| {
                world.begin(Fault::Deaf {
                    machines: vec![0],
                    to: Topic::Seals,
                });
                world.close_ledgers(5)?;
                let (watchers, wiped) = ([1, 3], 2);
                for watcher in watchers {
                    world.begin(Fault::Cut {
                        pairs: vec![(watcher, wiped)],
                        noticed: false,
                    });
                }
                world.restart([wiped], Aftermath::Empty);
                world.wait_for("the advice", |world| advice(world, wiped).is_some())
            },
        );
    }
}

/// Its first override ends its amnesia, but no quorum answers it, so it still cannot vote its way to the newest ledger.
#[test]
fn a_later_slot_can_be_given_to_a_node_whose_first_override_was_too_early() {
    for seed in SEEDS {
        play(five_firms(seed, [1; 5]), |world| {
            world.begin(Fault::Deaf {
                machines: (0..5).collect(),
                to: Topic::Seals,
            });
            world.close_ledgers(5)?;
            world.begin(crash([2, 3], Aftermath::Synced));
            let outage = world.begin(crash([0, 1, 4], Aftermath::Synced));
            world.restart([4], Aftermath::Empty);
            world.end(outage);
            world.run_for(30_000)?;
            let (stuck, kept) = (
                world.tip_of(4).unwrap(),
                world.tip_of(0).min(world.tip_of(1)).unwrap(),
            );
            assert!(stuck < kept);
            for slot in [stuck + 1, kept + 1] {
                world.override_amnesia(4, slot);
                world.restart([4], Aftermath::Kept);
                world.run_for(5_000)?;
            }
            world.wait_for("the ledgers", |world| world.tip_of(4) >= Some(kept))
        });
    }
}

/// Node 4 alone holds the newest ledgers, and no seal on them but its own. The operators do only what their nodes say.
#[test]
fn wiped_firms_name_an_override_that_takes_them_past_the_ledgers_that_one_firm_holds() {
    for seed in SEEDS {
        play(spaced(five_firms(seed, [1; 5]), 500), |world| {
            world.close_ledgers(5)?;
            let (machines, to) = (vec![4], Topic::Seals);
            let deafness = world.begin(Fault::Deaf { machines, to });
            let kept = world.height() + 3;
            world.wait_for("the ledgers", |it| it.tip_of(4) >= Some(kept))?;
            let outage = world.begin(crash(0..5, Aftermath::Synced));
            world.restart(0..4, Aftermath::Empty);
            world.end(deafness);
            world.end(outage);
            let confirmed = world.header(kept).clone();
            world.waive_promises();
            override_as_advised(world, 0..4)?;
            all_serve_beyond(world, kept + 5)?;
            assert!((0..5).all(|at| world.header_at(at, kept) == Some(confirmed.clone())));
            Ok(())
        });
    }
}
