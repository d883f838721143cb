//! Leaders list a firm's newest batches before the voters have acknowledged them. That must save the wait for that word, and a
//! firm that abuses it must soon lose it, and cost no honest leader its turns.

use std::collections::BTreeSet;

use trellis_ledger::Batch;
use trellis_replica::Message;
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Broken, Fault, Graph, Load, Plan, World};

use crate::stage::{
    Scene, TWO_SEEDS, WINDOW, far_apart, never_resting, play, proposal_in, with_liars,
};

const FIRMS: usize = 7;
const LIAR: usize = 0;
const SLOTS: u64 = 300;

fn plan(seed: u64, one_way_ms: u64) -> Plan {
    let liars = [(LIAR as u16, Lie::BadHistory)];
    let mut plan = far_apart(with_liars(seed, Graph::flat(5, FIRMS), &liars));
    plan.graph.one_way_ms = vec![vec![one_way_ms; FIRMS]; FIRMS];
    (plan.ledgers, plan.payment_gap_ms, plan.large_files) = (6_000, Some(100), true);
    never_resting(plan)
}

/// Of the honest nodes' clients, since the meter was started.
fn sorted_waits_ms(world: &mut World) -> Vec<u64> {
    let waits = world.read_meter().waits_ms.into_iter();
    let mut waits_ms = Vec::from_iter(waits.filter(|it| it.0 != LIAR).map(|it| it.1));
    waits_ms.sort_unstable();
    waits_ms
}

/// One to the leader, four in the slot, and on average half an interval. An acknowledgement would be one more.
#[test]
fn the_median_payment_takes_under_six_and_a_half_message_delays() {
    play(plan(0, 100), |world| {
        world.close_ledgers(4 * WINDOW)?;
        world.start_meter();
        world.close_ledgers(SLOTS)?;
        let waits_ms = sorted_waits_ms(world);
        let median_ms = waits_ms[waits_ms.len() / 2];
        assert!(median_ms < 650, "the median was {median_ms} ms");
        Ok(())
    });
}

/// One firm sends about twice the base share in each slot.
#[test]
fn so_does_that_of_a_firm_whose_steady_flow_is_large() {
    const RATE: u64 = 5_000;
    let mut plan = plan(0, 200);
    (plan.payment_gap_ms, plan.spare_outputs) = (None, 12 * RATE as usize);
    play(plan, |world| {
        let mut load = Load::new(1, RATE, (0..FIRMS).map(|it| u64::from(it == 1)));
        world.close_ledgers(4 * WINDOW)?;
        load.run(world, 7_000)?;
        load.take_outcome();
        load.run(world, 4_000)?;
        let mut waits_ms = Vec::from_iter(load.take_outcome().waits_ms.iter().map(|it| it.1));
        waits_ms.sort_unstable();
        let median_ms = waits_ms[waits_ms.len() / 2];
        assert!(median_ms < 1_300, "the median was {median_ms} ms");
        Ok(())
    });
}

/// The liar has been punctual. Now it casts no vote, and gives each coming leader a payment that only so many `others` get.
/// Returns how many proposals list such a batch.
fn betray(world: &mut World, others: usize) -> Result<usize, Broken> {
    let (network, key) = (world.slot_after(world.header(0)).network, test_key("f0-1"));
    let (mut secret, mut spoiled, mut served) = (Vec::new(), BTreeSet::new(), 0);
    let last = world.height() + SLOTS;
    world.begin(Fault::Pause(LIAR));
    world.overhear();
    while world.height() < last {
        let has_begun = |slot: &u64| world.replica(1).unwrap().has_begun(*slot);
        let slot = 1 + (world.height() + 1..).find(|it| !has_begun(it)).unwrap();
        if let Some(leader) = world
            .leader_of(slot, 1)
            .filter(|it| *it != LIAR && slot > served)
        {
            served = slot;
            let number = world.header(0).close_time_ms + world.now_ms();
            let payment = world.sound_payment().bytes().to_vec();
            let batch = Batch::sign(&network, &key, number, Vec::new(), payment).unwrap();
            let holders = (0..=others).map(|it| 1 + (leader - 1 + it) % (FIRMS - 1));
            secret.push(batch.hash());
            world.forge(LIAR, &Vec::from_iter(holders), Message::Batch(batch));
        }
        world.run_for(10)?;
        let proposals = Vec::from_iter(world.overhear().iter().filter_map(proposal_in));
        let listing = (proposals.iter()).filter(|it| secret.iter().any(|hash| it.lists(hash)));
        spoiled.extend(listing.map(|it| it.value.sequence));
    }
    Ok(spoiled.len())
}

#[test]
fn a_firm_that_keeps_early_batches_from_voters_slows_few_slots_and_frames_nobody() {
    for (seed, one_way_ms) in TWO_SEEDS.into_iter().zip([50, 150]) {
        for others in 0..3 {
            play(plan(seed, one_way_ms), |world| {
                world.close_ledgers(10 * WINDOW)?;
                world.start_meter();
                let spoiled = betray(world, others)?;
                let longest_ms = sorted_waits_ms(world).pop().unwrap();
                // Each leader tries again after 16 ledgers, and after 64 more.
                assert!((1..=3 * FIRMS).contains(&spoiled), "{spoiled} slots");
                assert!(longest_ms < 3_000, "a payment took {longest_ms} ms");
                let by = |at| world.status(at).unwrap().passed_over;
                let mut framed = BTreeSet::from_iter((1..FIRMS).flat_map(by));
                framed.retain(|(name, _)| name != "f0-1");
                assert!(framed.is_empty(), "the honest {framed:?} are passed over");
                Ok(())
            });
        }
    }
}
