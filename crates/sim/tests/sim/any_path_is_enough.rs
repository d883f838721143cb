//! A slot closes in bounded time if an honest quorum is connected by any path, and looking for paths costs a sound network nothing.

use trellis_ledger::trust::{Member, NamedQuorumSet};
use trellis_quorum::{NodeId, NodeSet};
use trellis_replica::Message;
use trellis_sim::liars::Lie;
use trellis_sim::network::Network;
use trellis_sim::{Aftermath, Fault, Graph, Load, Plan, SeededRng, Topic, World};

use crate::stage::{
    Scene, WINDOW, crash, far_apart, never_resting, nodes, only_links, play, side_by_side,
    slow_disks, with_liars,
};

fn small() -> Graph {
    let network = Network::parse(include_str!("../../../../networks/small.toml")).unwrap();
    Graph::of_network(&network).unwrap()
}

/// Takes up to `most` drawn nodes down, of those that the rest can do without. Returns the rest.
fn leave_a_quorum(world: &mut World, seed: u64, most: usize) -> NodeSet {
    let fbas = world.replica(0).unwrap().state().roster().fbas().clone();
    let all = NodeSet::from_iter((0..world.machine_count() as u16).map(NodeId));
    let mut up = all;
    for node in SeededRng::new(seed).some_of(all.iter(), most) {
        let rest = up.without(node);
        if !rest.is_empty() && rest.iter().all(|it| fbas.satisfies(it, &rest)) {
            up = rest;
        }
    }
    world.begin(crash(
        (all - up).iter().map(NodeId::index),
        Aftermath::Synced,
    ));
    up
}

fn slots_close_over_drawn_paths(graph: Graph) {
    for seed in 0..12 {
        play(
            never_resting(Plan {
                payment_gap_ms: Some(1_000),
                ..Plan::calm(seed, graph.clone())
            }),
            |world| {
                world.run_for(3_000)?;
                let up = leave_a_quorum(world, seed, [0, 2, 100][seed as usize % 3]);
                let hops = world.leave_only_paths(up);
                world.demand_slots_in_time(up, hops, 20_000)?;
                world.demand_progress(up).map(drop)
            },
        );
    }
}

#[test]
fn slots_close_in_time_over_drawn_paths_among_seven_regions() {
    slots_close_over_drawn_paths(small());
}

#[test]
fn slots_close_in_time_over_drawn_paths_where_every_node_is_needed() {
    slots_close_over_drawn_paths(far_apart(Plan::calm(0, Graph::flat(6, 6))).graph);
}

/// The fault begins after 10 s, and lasts for 30.
fn under_load(seed: u64, graph: Graph, faults: Vec<Fault>) -> (World, Load) {
    let mut plan = Plan::calm(seed, graph);
    (plan.payment_gap_ms, plan.spare_outputs) = (None, 1_500);
    let (mut world, mut load) = (World::new(plan), Load::new(seed, 20, [1; 5]));
    load.run(&mut world, 10_000).unwrap();
    load.take_outcome();
    faults.into_iter().for_each(|it| _ = world.begin(it));
    load.run(&mut world, 30_000).unwrap();
    (world, load)
}

#[test]
fn no_summary_is_sent_while_nothing_is_lost_however_slow_the_disks() {
    for (seed, sync_ms) in [(0, 1), (1, 100), (2, 200)] {
        let machines = 0..small().node_count();
        let slow = slow_disks(machines.clone(), sync_ms, 1_000);
        let (mut world, mut load) = under_load(seed, small(), vec![slow]);
        let sent = |world: &World| -> u64 {
            let counters = machines
                .clone()
                .map(|at| world.status(at).unwrap().counters);
            counters.map(|it| it.summaries_sent).sum()
        };
        let before = sent(&world);
        load.run(&mut world, 30_000).unwrap();
        assert_eq!(sent(&world), before, "at {sync_ms} ms a sync");
    }
}

fn assert_prompt_while_three_needed_firms_lose_packets(percent: u64) {
    for seed in 0..10 {
        let mut graph = Graph::flat(5, 7);
        graph.one_way_ms = small().one_way_ms;
        let machines = vec![0, 1, 2];
        let faults = vec![
            crash([5, 6], Aftermath::Kept),
            Fault::LosePackets { machines, percent },
        ];
        let (world, mut load) = under_load(seed, graph, faults);
        let ended = load.take_outcome().waits_ms.into_iter().map(|it| it.1);
        let waiting = load.waiting_since_ms().map(|ms| world.now_ms() - ms);
        let longest_ms = ended.chain(waiting).max().unwrap();
        assert!(
            longest_ms <= 5_000,
            "with the seed {seed}, a payment waited {longest_ms} ms"
        );
    }
}

#[test]
fn payments_take_under_five_seconds_though_three_needed_firms_lose_one_packet_in_twenty() {
    assert_prompt_while_three_needed_firms_lose_packets(5);
}

#[test]
#[should_panic(expected = "a payment waited")] // Expected to fail: bug 148.
fn payments_take_under_five_seconds_though_three_needed_firms_lose_two_packets_in_five() {
    assert_prompt_while_three_needed_firms_lose_packets(40);
}

/// Each of these notices sets off an exchange that asks only for the words of the validator that is down.
#[test]
fn a_liar_that_keeps_offering_to_carry_does_not_put_off_the_repair_of_a_slot() {
    let plan = never_resting(with_liars(0, Graph::flat(4, 5), &[(3, Lie::BadHistory)]));
    play(plan, |world| {
        world.begin(crash([4], Aftermath::Synced));
        let (to, is_late) = (world.map().firms[4].nodes[0].key, true);
        let offer_for = |world: &mut World, tenths: u64| {
            (0..tenths).try_for_each(|_| {
                world.forge(3, &[0], Message::Carrying { to, is_late });
                world.run_for(100)
            })
        };
        let slot = world.height() + 2 * WINDOW;
        let deafness = world.begin(Fault::Deaf {
            machines: vec![0],
            to: Topic::Slot(slot),
        });
        offer_for(world, 100)?;
        assert!(world.height() < slot);
        world.end(deafness);
        offer_for(world, 50)?;
        assert!(world.tip_of(0) >= Some(slot), "{}", world.account());
        Ok(())
    });
}

/// All the nodes are needed, and stand in a line. The one at its end restarts.
fn assert_serves_at_the_end_of_a_line(nodes: usize) {
    play(Plan::calm(0, Graph::flat(nodes as _, nodes)), |world| {
        let pairs = (0..nodes).flat_map(|a| (0..nodes).map(move |b| (a, b)));
        let pairs = pairs.filter(|(a, b)| a.abs_diff(*b) > 1).collect();
        world.begin(Fault::Cut {
            pairs,
            noticed: true,
        });
        world.restart([0], Aftermath::Synced);
        let serves = |world: &World| world.replica(0).is_some_and(|it| it.is_serving());
        assert!(world.run_until(30_000, serves)?, "it does not serve");
        Ok(())
    });
}

#[test]
fn a_node_starts_though_one_that_it_needs_is_two_links_away() {
    assert_serves_at_the_end_of_a_line(3);
}

#[test]
fn a_node_starts_though_one_that_it_needs_is_three_links_away() {
    assert_serves_at_the_end_of_a_line(4);
}

#[test]
fn nodes_start_over_drawn_paths_where_every_node_is_needed() {
    side_by_side(0..24, |seed| {
        play(Plan::calm(seed, Graph::flat(7, 7)), |world| {
            world.leave_only_paths(nodes(0..7));
            world.restart(0..[1, 7][seed as usize % 2], Aftermath::Synced);
            let serves = |world: &World, at| world.replica(at).is_some_and(|it| it.is_serving());
            world.wait_for("their start", |it| (0..7).all(|at| serves(it, at)))
        });
    });
}

/// The node at the end of the line misses the close of a ledger, and its neighbours never got the seals that it needs.
#[test]
fn a_needed_laggard_gets_seals_from_four_links_away() {
    for seed in 0..4 {
        play(
            never_resting(Plan::calm(seed, Graph::flat(5, 5))),
            |world| {
                let slot = world.height() + 2 * WINDOW;
                let deaf = [(vec![0], Topic::Decision(slot)), (vec![1, 2], Topic::Seals)];
                let deaf = deaf.map(|(machines, to)| world.begin(Fault::Deaf { machines, to }));
                world.wait_for("the ledger", |it| it.height() >= slot)?;
                world.run_for(1_000)?;
                world.restart(1..5, Aftermath::Synced);
                world.run_for(10_000)?;
                world.begin(only_links(world, &[(1, &[0, 2]), (3, &[2, 4])]));
                world.run_for(1_000)?;
                deaf.into_iter().for_each(|it| world.end(it));
                world.wait_for("its next ledgers", |it| it.tip_of(0) > Some(slot + WINDOW))
            },
        );
    }
}

/// Validators 4 and 6 need each other, and fall behind together. Then only neighbours in the `line` hear each other.
fn assert_laggards_catch_up_along(line: [usize; 5]) {
    let top = NamedQuorumSet::of_firms(3, (0..4).map(|firm| format!("f{firm}")));
    let members = vec![Member::Firm("f4".into()), Member::Group(top.clone())];
    let mut firms = vec![(1, top); 4];
    firms.push((3, NamedQuorumSet { need: 2, members }));
    play(
        never_resting(Plan::calm(0, Graph::new("self-needing", firms))),
        |world| {
            let cut = |is_cut: &dyn Fn(usize, usize) -> bool| {
                let pairs = (0..7).flat_map(|a| (0..7).map(move |b| (a, b)));
                let pairs = pairs.filter(|&(a, b)| a != b && is_cut(a, b)).collect();
                Fault::Cut {
                    pairs,
                    noticed: false,
                }
            };
            world.begin(crash([2, 5], Aftermath::Synced));
            let apart = world.begin(cut(&|a, b| a.max(b) >= 4));
            world.run_for(4_000)?;
            world.end(apart);
            world.begin(cut(&|a, b| {
                !line.windows(2).any(|it| it == [a, b] || it == [b, a])
            }));
            let goal = Some(world.height());
            assert!(
                world.run_until(120_000, |it| it.tip_of(4) >= goal)?,
                "they stay behind"
            );
            Ok(())
        },
    );
}

#[test]
fn laggards_that_need_each_other_catch_up_if_they_are_linked() {
    assert_laggards_catch_up_along([6, 4, 3, 0, 1]);
}

#[test]
fn laggards_that_need_each_other_catch_up_though_four_links_apart() {
    assert_laggards_catch_up_along([4, 3, 0, 1, 6]);
}

/// Machines 8 and 10 need each other, and 1 and 3 are watchers.
#[test]
#[should_panic(expected = "they stay behind")] // Expected to fail: bug 199.
fn laggards_that_need_each_other_catch_up_through_two_watchers_in_a_row() {
    let line = [8, 1, 3, 0, 2, 6, 10];
    let top = NamedQuorumSet::of_firms(3, (0..4).map(|firm| format!("f{firm}")));
    let members = vec![Member::Firm("f4".into()), Member::Group(top.clone())];
    let mut firms = vec![(1, top); 4];
    firms.push((3, NamedQuorumSet { need: 2, members }));
    let graph = (0..4).fold(Graph::new("self-needing", firms), Graph::with_watcher);
    play(never_resting(Plan::calm(0, graph)), |world| {
        let cut = |is_cut: &dyn Fn(usize, usize) -> bool| {
            let pairs = (0..11).flat_map(|a| (0..11).map(move |b| (a, b)));
            let pairs = pairs.filter(|&(a, b)| a != b && is_cut(a, b)).collect();
            Fault::Cut {
                pairs,
                noticed: false,
            }
        };
        world.begin(crash(
            (0..11).filter(|it| !line.contains(it)),
            Aftermath::Synced,
        ));
        let apart = world.begin(cut(&|a, b| a.max(b) >= 8));
        world.run_for(4_000)?;
        world.end(apart);
        world.begin(cut(&|a, b| {
            !line.windows(2).any(|it| it == [a, b] || it == [b, a])
        }));
        let goal = Some(world.height());
        assert!(
            world.run_until(120_000, |it| it.tip_of(8) >= goal)?,
            "they stay behind"
        );
        Ok(())
    });
}

/// All are needed. Node 0 hears the hub, but reaches it only through node 1.
#[test]
fn a_node_behind_relays_takes_payments_though_every_slot_is_overdue() {
    let mut plan = crate::stage::spaced(Plan::calm(0, Graph::flat(5, 5)), 3_000);
    (plan.graph.one_way_ms.iter_mut()).for_each(|from| from.fill(300));
    play(plan, |world| {
        let Fault::Cut { mut pairs, noticed } = only_links(world, &[(4, &[1, 2, 3]), (0, &[1])])
        else {
            unreachable!("it is a cut");
        };
        pairs.retain(|it| *it != (4, 0));
        world.begin(Fault::Cut { pairs, noticed });
        world.run_for(30_000)?;
        world.demand_progress(nodes(0..5)).map(drop)
    });
}
