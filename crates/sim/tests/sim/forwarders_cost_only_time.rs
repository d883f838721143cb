//! Six firms of three, in which every batch is spread and every proposal is an outline. Machines 0 to 2 are the first firm.

use trellis_ledger::Batch;
use trellis_ledger::trust::NamedQuorumSet;
use trellis_replica::Message;
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Broken, Fault, Graph, Plan, Topic, World};

use crate::stage::{Scene, far_apart, play, with_liars};

fn spreading(liars: &[(u16, Lie)]) -> Plan {
    let trusts = NamedQuorumSet::of_firms(5, (0..6).map(|firm| format!("f{firm}")));
    let mut plan = with_liars(0, Graph::new("firms", vec![(3, trusts); 6]), liars);
    (plan.tuning.spread_from_nodes, plan.payment_gap_ms) = (0, Some(20));
    plan
}

fn fetched_by(world: &World, machines: std::ops::Range<usize>) -> u64 {
    machines
        .map(|machine| world.status(machine).unwrap().counters.batches_fetched)
        .sum()
}

/// Every lane that an honest node passes over during the next `ledgers`.
fn passed_over(
    world: &mut World,
    ledgers: u64,
) -> Result<std::collections::BTreeSet<String>, Broken> {
    let mut lanes = std::collections::BTreeSet::new();
    for _ in 0..ledgers {
        world.close_ledgers(1)?;
        let all = (1..world.machine_count())
            .flat_map(|machine| world.status(machine).unwrap().passed_over);
        lanes.extend(
            all.filter(|(_, why)| why.contains("lane"))
                .map(|(name, _)| name),
        );
    }
    Ok(lanes)
}

#[test]
fn honest_forwarders_leave_nothing_to_fetch() {
    play(spreading(&[]), |world| {
        world.overhear();
        world.close_ledgers(10)?;
        assert!(
            world
                .overhear()
                .iter()
                .any(|message| matches!(message, Message::Forwarded(_)))
        );
        assert_eq!(fetched_by(world, 0..18), 0);
        Ok(())
    });
}

#[test]
fn a_forwarder_that_passes_nothing_on_gets_no_honest_lane_passed_over() {
    play(spreading(&[(0, Lie::Withhold)]), |world| {
        // The duty goes round by the clock, so it may take a while to come to the liar.
        let mut lanes = passed_over(world, 40)?;
        while fetched_by(world, 1..3) == 0 {
            assert!(world.height() < 1_000, "the liar never forwarded");
            lanes.extend(passed_over(world, 40)?);
        }
        // Blame comes some ledgers after the deed.
        lanes.extend(passed_over(world, 40)?);
        assert!(lanes.iter().all(|lane| lane == "f0-1"), "{lanes:?}");
        world.heal()
    });
}

#[test]
fn only_an_author_can_have_a_batch_passed_on_and_only_once() {
    play(spreading(&[(0, Lie::Withhold)]), |world| {
        let network = world.replica(0).unwrap().state().network();
        let batch = Batch::sign(
            &network,
            &test_key("f0-1"),
            u64::MAX,
            Vec::new(),
            Vec::new(),
        )
        .unwrap();
        let passed_on = Message::Forwarded(vec![batch.clone()]);
        let to = vec![7, 8];
        let spread = Message::Spread { to, batch };
        let mut passings_on = |from: usize, times: usize| {
            (0..times).for_each(|_| world.forge(from, &[6], spread.clone()));
            world.overhear();
            world.run_for(100).map(|()| {
                world
                    .overhear()
                    .iter()
                    .filter(|message| **message == passed_on)
                    .count()
            })
        };
        assert_eq!(
            (passings_on(3, 1)?, passings_on(7, 1)?, passings_on(0, 5)?),
            (0, 0, 1)
        );
        Ok(())
    });
}

/// The first three firms are 80 ms from the others, and slots overlap.
fn in_two_regions(liars: &[(u16, Lie)]) -> Plan {
    let mut plan = far_apart(spreading(liars));
    for (from, row) in plan.graph.one_way_ms.iter_mut().enumerate() {
        for (to, ms) in row.iter_mut().enumerate() {
            *ms = if from / 3 == to / 3 { 10 } else { 80 };
        }
    }
    plan
}

#[test]
fn a_forwarder_serves_only_its_own_region_and_saves_the_author_half_of_its_copies() {
    play(in_two_regions(&[]), |world| {
        world.run_for(5_000)?;
        world.overhear();
        world.close_ledgers(12)?;
        let mut copies = std::collections::BTreeMap::new();
        for message in world.overhear() {
            if let Message::Spread { to, batch } = message {
                assert!(to.iter().all(|node| node / 9 == to[0] / 9), "{to:?}");
                *copies.entry(batch.hash()).or_insert(0) += to.len();
            }
        }
        assert!(copies.len() > 12);
        assert!(copies.values().all(|saved| *saved >= 9), "{copies:?}");
        Ok(())
    });
}

/// Of the next six seconds: the 99th percentile of all waits, and the longest of those not at machine 4.
fn slow_waits_ms(world: &mut World) -> Result<[u64; 2], Broken> {
    world.start_meter();
    world.run_for(6_000)?;
    let mut waits_ms = world.read_meter().waits_ms;
    waits_ms.sort_by_key(|(_, ms)| *ms);
    let p99_ms = waits_ms[waits_ms.len() * 99 / 100].1;
    waits_ms.retain(|(machine, _)| *machine != 4);
    assert!(waits_ms.len() > 60, "{}", waits_ms.len());
    Ok([p99_ms, waits_ms[waits_ms.len() - 1].1])
}

#[test]
fn a_forwarder_that_gets_nothing_through_costs_less_than_a_round() {
    play(in_two_regions(&[]), |world| {
        world.run_for(5_000)?;
        let calm_ms = slow_waits_ms(world)?;
        let machines = vec![4];
        world.begin(Fault::Deaf {
            machines,
            to: Topic::Batches,
        });
        let faulty_ms = slow_waits_ms(world)?;
        assert!(fetched_by(world, 0..9) > 0);
        for (calm_ms, faulty_ms) in calm_ms.into_iter().zip(faulty_ms) {
            assert!(faulty_ms < calm_ms + 400, "{calm_ms} ms, then {faulty_ms}");
        }
        Ok(())
    });
}

#[test]
fn a_node_that_lacks_a_batch_of_an_outline_gets_that_batch_and_not_the_whole_proposal() {
    play(in_two_regions(&[]), |world| {
        world.run_for(5_000)?;
        world.overhear();
        // Otherwise a neighbour would supply the batch before any outline lists it.
        world.begin(Fault::Deaf {
            machines: vec![4],
            to: Topic::Acknowledgements,
        });
        // Not every moment of deafness costs it a batch.
        for _ in 0..5 {
            let deaf = world.begin(Fault::Deaf {
                machines: vec![4],
                to: Topic::Batches,
            });
            world.run_for(60)?;
            world.end(deaf);
            world.close_ledgers(8)?;
        }
        let said = world.overhear();
        assert!(said.iter().any(|it| matches!(it, Message::WantOutlined(_))));
        assert!(!said.iter().any(|it| matches!(it, Message::Proposal(_))));
        assert!(fetched_by(world, 4..5) > 0);
        Ok(())
    });
}
