//! The first forms of scenarios that were loosened or deleted. Each has its first bound, and the shipped settings.

use trellis_ledger::trust::NamedQuorumSet;
use trellis_ledger::{Batch, Output, PaymentBuilder, PublicKey};
use trellis_replica::Message;
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Fault, Graph, Plan, Topic, World};

use crate::stage::{Scene, WINDOW, name_of, nodes, play, side_by_side, with_liars};

const FIRMS: usize = 7;

/// Seven firms that each need five, with enough payments to keep every slot busy.
fn busy(seed: u64, one_way_ms: u64, liars: &[(u16, Lie)]) -> Plan {
    let graph = Graph {
        one_way_ms: vec![vec![one_way_ms; FIRMS]; FIRMS],
        ..Graph::flat(5, FIRMS)
    };
    let mut plan = with_liars(seed, graph, liars);
    plan.charter.max_lifetime_ms = 150_000 + seed;
    (plan.payment_gap_ms, plan.ledgers, plan.large_files) = (Some(20), 6_000, true);
    plan
}

/// The form before `07a9f2b1`. The batch is kept from the leader, and from the lying firm's other validators.
#[test]
fn a_lane_that_only_honest_followers_get_has_no_honest_leader_passed_over() {
    // It shows for about one seed in twenty.
    (0..300).for_each(no_honest_leader_is_passed_over_with);
}

fn no_honest_leader_is_passed_over_with(seed: u64) {
    let trusts = NamedQuorumSet::of_firms(5, (0..6).map(|firm| format!("f{firm}")));
    let graph = Graph::new("flat", [1, 1, 1, 1, 1, 3].map(|it| (it, trusts.clone())));
    let mut plan = with_liars(seed, graph, &[5, 6, 7].map(|liar| (liar, Lie::BadHistory)));
    (plan.charter.max_firm_bytes, plan.charter.max_ledger_bytes) = (1 << 20, 4 << 20);
    let (owner, asset, amount) = (PublicKey::default(), 0, 1);
    let output = Output {
        owner,
        asset,
        amount,
    };
    let junk = PaymentBuilder {
        outputs: vec![output; 255],
        ..PaymentBuilder::default()
    };
    let junk = junk.with_signatures(&[]).unwrap();
    play(plan, |world| {
        for number in 0..8 {
            world.close_ledgers(1)?;
            world.run_for(100)?;
            let leader = world.status(0).unwrap().slot.leader;
            let others = Vec::from_iter((0..5).filter(|at| Some(name_of(world, *at)) != leader));
            let (liar, network) = (5 + number % 3, world.replica(0).unwrap().state().network());
            let batch = Batch::sign(
                &network,
                &test_key(&name_of(world, liar)),
                (1 << 60) + number as u64,
                Vec::new(),
                junk.bytes().repeat(2 << (number % 3)),
            );
            world.forge(liar, &others, Message::Batch(batch.unwrap()));
            let mut framed = world.status(0).unwrap().passed_over;
            framed.retain(|(name, _)| !name.starts_with("f5-"));
            assert!(framed.is_empty(), "the honest {framed:?} are passed over");
        }
        Ok(())
    });
}

/// Deleted in `de4462a8`. Each node gets a batch of its own from the first firm, which no other can fetch.
#[test]
fn a_batch_for_each_leader_alone_leaves_overlapping_slots_within_two_seconds() {
    side_by_side(0..100, |seed| {
        play(busy(seed, 100, &[]), |world| {
            world.close_ledgers(2 * WINDOW)?;
            let (machines, to) = ((0..FIRMS).collect(), Topic::Fetches);
            world.begin(Fault::Deaf { machines, to });
            let state = world.replica(1).unwrap().state();
            let (network, number) = (state.network(), state.tip().close_time_ms + 60_000);
            for victim in 1..FIRMS {
                let (key, bytes) = (test_key("f0-1"), world.sound_payment().bytes().to_vec());
                let batch = Batch::sign(&network, &key, number + victim as u64, Vec::new(), bytes);
                world.forge(0, &[victim], Message::Batch(batch.unwrap()));
            }
            let slots = world.height() + 1..world.height() + 1 + 2 * WINDOW;
            let times_ms = world.time_slots_at(nodes(0..FIRMS as u16), slots)?;
            assert!(
                times_ms.iter().all(|ms| *ms < 2_000),
                "the slots of seed {seed} took {times_ms:?} ms"
            );
            Ok(())
        });
    });
}

/// The bound that holds where ledgers are spaced. `two_lying_leaders_leave_overlapping_slots_…` allows three seconds.
#[test]
fn two_lying_leaders_leave_overlapping_slots_within_two_seconds() {
    side_by_side(0..100, |seed| {
        for lie in [
            Lie::Equivocate,
            Lie::Withhold,
            Lie::BadProposal,
            Lie::Straddle,
        ] {
            let mut world = World::new(busy(seed, 100, &[(0, lie), (1, lie)]));
            world.close_ledgers(1).unwrap();
            let slots = world.height() + 1..world.height() + 1 + 2 * WINDOW;
            let times_ms = world.time_slots_at(nodes(2..FIRMS as u16), slots).unwrap();
            let slowest_ms = times_ms.into_iter().max().filter(|ms| *ms >= 2_000);
            assert_eq!(slowest_ms, None, "too slow: {lie:?} with seed {seed}");
        }
    });
}

/// `a_leader_that_lists_only_its_own_lane_costs_little_…` has links of 100 ms alone.
#[test]
fn a_leader_that_lists_only_its_own_lane_costs_little_on_short_links_too() {
    // Each seed takes seconds.
    std::thread::scope(|scope| {
        for seed in 0..30 {
            scope.spawn(move || a_censor_costs_little_on_short_links_with(seed));
        }
    });
}

fn a_censor_costs_little_on_short_links_with(seed: u64) {
    let [calm_ms, censored_ms] = [Lie::BadHistory, Lie::Censor].map(|lie| {
        let mut world = World::new(busy(seed, 2, &[(0, lie)]));
        world.run_for(10_000).unwrap();
        world.start_meter();
        world.run_for(30_000).unwrap();
        let waits = world.read_meter().waits_ms.into_iter();
        let mut waits_ms = Vec::from_iter(waits.filter(|it| it.0 != 0).map(|it| it.1));
        waits_ms.sort_unstable();
        waits_ms[waits_ms.len() * 99 / 100]
    });
    assert!(
        censored_ms <= calm_ms * 3 / 2,
        "the p99 went from {calm_ms} to {censored_ms} ms"
    );
}
