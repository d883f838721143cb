//! Six firms of three, in which every batch is spread. Machines 0 to 2 are the first firm.

use trellis_ledger::Batch;
use trellis_ledger::trust::NamedQuorumSet;
use trellis_replica::Message;
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Broken, Graph, Plan, World};

use crate::stage::{Scene, play, with_liars};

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
fn honest_go_betweens_leave_nothing_to_fetch() {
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
fn a_go_between_that_passes_nothing_on_gets_no_honest_lane_passed_over() {
    play(spreading(&[(0, Lie::Withhold)]), |world| {
        let lanes = passed_over(world, 40)?;
        assert!(fetched_by(world, 1..3) > 0);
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
