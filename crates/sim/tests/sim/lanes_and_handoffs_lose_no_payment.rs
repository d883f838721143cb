//! A lane whose author has lied, and a watcher whose packers fail, must still serve their clients.
//!
//! Each of six firms needs five, so any two block. The first has three validators and a watcher.

use trellis_ledger::trust::NamedQuorumSet;
use trellis_ledger::{Batch, Payment};
use trellis_replica::{Answer, Message, TryLater};
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Fault, Graph, Plan, World};

use crate::stage::{Scene, WINDOW, apart, crash, crawling, far_apart, never_resting, play};

/// The validator that the watcher hands its first payments to.
const MENDED: usize = 0;
const WATCHER: usize = 3;
const ANOTHER_FIRM: usize = 4;

fn plan() -> Plan {
    let trusts = NamedQuorumSet::of_firms(5, (0..6).map(|firm| format!("f{firm}")));
    let graph = Graph::new(
        "firms",
        [3, 1, 1, 1, 1, 3].map(|validators| (validators, trusts.clone())),
    );
    never_resting(Plan {
        payment_gap_ms: None,
        ..Plan::calm(0, graph.with_watcher(0))
    })
}

/// Two lies. From then on the lane's author is as honest as any.
fn spoil_lane(world: &mut World) -> Result<(), Broken> {
    send_bad_signature(world, 1);
    world.close_ledgers(6 * WINDOW)?;
    send_bad_signature(world, 2);
    world.close_ledgers(1)
}

fn send_bad_signature(world: &mut World, number: u64) {
    let mut bytes = world.sound_payment().bytes().to_vec();
    *bytes.iter_mut().nth_back(20).unwrap() ^= 1;
    let network = world.replica(MENDED).unwrap().state().network();
    let batch = Batch::sign(&network, &test_key("f0-1"), number, Vec::new(), bytes).unwrap();
    world.forge(
        MENDED,
        &Vec::from_iter(1..world.machine_count()),
        Message::Batch(batch),
    );
}

/// Submits a fresh payment, and gives the node time for one turn and no ledger.
fn pay(world: &mut World, machine: usize) -> Result<Payment, Broken> {
    let payment = world.sound_payment();
    submit(world, machine, payment)
}

fn submit(world: &mut World, machine: usize, payment: Payment) -> Result<Payment, Broken> {
    world.submit(machine, payment.clone());
    world.run_for(10)?;
    // Now and then the turn before it has so many files to sync that it is still going on.
    let is_answered = |world: &World| world.last_answer(machine, &payment).is_some();
    assert!(world.run_until(10, is_answered)?, "no answer came at once");
    Ok(payment)
}

fn batches_cut(world: &World) -> u64 {
    world.replica(MENDED).unwrap().counters().batches_cut
}

/// Returns whether a payment, which must be confirmed promptly, went through the mended node's own lane.
#[track_caller]
fn uses_its_lane(world: &mut World) -> Result<bool, Broken> {
    let before = batches_cut(world);
    assert_confirms_promptly(world, MENDED)?;
    Ok(batches_cut(world) > before)
}

#[track_caller]
fn assert_confirms_promptly(world: &mut World, machine: usize) -> Result<(), Broken> {
    let (payment, height) = (pay(world, machine)?, world.height());
    assert_confirmed_soon_after(world, machine, &payment, height)
}

#[track_caller]
fn assert_confirmed_soon_after(
    world: &mut World,
    machine: usize,
    payment: &Payment,
    height: u64,
) -> Result<(), Broken> {
    world.wait_for("an answer", |world| {
        world.last_answer(machine, payment) != Some(Answer::Pending)
    })?;
    let answer = world.last_answer(machine, payment);
    assert!(
        matches!(answer, Some(Answer::Confirmed { ledger, .. }) if ledger <= height + WINDOW + 1),
        "{answer:?} at {height}"
    );
    Ok(())
}

#[test]
fn a_lane_that_has_carried_bad_signatures_serves_its_clients_once_its_author_is_mended() {
    play(plan(), |world| {
        spoil_lane(world)?;
        let spoiled_at = world.height();
        while world.height() < spoiled_at + 20 * WINDOW {
            assert!(uses_its_lane(world)?);
        }
        Ok(())
    });
}

#[test]
fn a_watcher_loses_no_time_to_a_lane_that_has_carried_bad_signatures() {
    play(plan(), |world| {
        spoil_lane(world)?;
        (0..5).try_for_each(|_| assert_confirms_promptly(world, WATCHER))?;
        Ok(())
    });
}

#[test]
fn a_watcher_whose_firm_has_no_validator_left_hands_its_payments_to_another_firm() {
    play(plan(), |world| {
        world.close_ledgers(WINDOW)?;
        world.begin(crash(0..WATCHER, Aftermath::Synced));
        world.close_ledgers(WINDOW)?;
        assert_confirms_promptly(world, WATCHER)
    });
}

#[test]
fn another_firms_handoffs_are_held_to_its_rate_limit() {
    let plan = Plan {
        spare_outputs: 10_000,
        ..plan()
    };
    play(plan, |world| {
        world.close_ledgers(WINDOW)?;
        for _ in 0..20 {
            let payments = Vec::from_iter((0..300).map(|_| world.sound_payment()));
            world.forge(ANOTHER_FIRM, &[MENDED], Message::Handoff(payments));
        }
        world.close_ledgers(3 * WINDOW)?;
        let taken = world.replica(MENDED).unwrap().counters().payments_confirmed;
        assert!((300..=3_300).contains(&taken), "{taken} of 6,000");
        Ok(())
    });
}

#[test]
fn a_handoff_that_is_lost_costs_about_one_slots_time() {
    play(far_apart(plan()), |world| {
        world.close_ledgers(2 * WINDOW)?;
        let loss = world.begin(apart(WATCHER, 0..WATCHER, false));
        let payment = pay(world, WATCHER)?;
        world.run_for(60)?;
        world.end(loss);
        world.run_for(900)?;
        let answer = world.last_answer(WATCHER, &payment);
        assert!(
            matches!(answer, Some(Answer::Confirmed { .. })),
            "{answer:?}"
        );
        Ok(())
    });
}

/// To the watcher, packers that never get its handoffs are the same as ones that drop them.
#[test]
fn a_nearby_firm_that_drops_handoffs_gets_one_try_however_many_validators_it_has() {
    let trusts = NamedQuorumSet::of_firms(5, (0..7).map(|firm| format!("f{firm}")));
    let firms = [1, 8, 1, 1, 1, 1, 1].map(|validators| (validators, trusts.clone()));
    let mut graph = Graph::new("firms", firms).with_watcher(0);
    (graph.one_way_ms[0][1], graph.one_way_ms[1][0]) = (1, 1);
    let (watcher, droppers) = (1, 2..10);
    play(Plan { graph, ..plan() }, |world| {
        world.close_ledgers(WINDOW)?;
        world.begin(crash([0], Aftermath::Synced));
        world.close_ledgers(3 * WINDOW)?;
        world.begin(Fault::Cut {
            pairs: Vec::from_iter(droppers.map(|it| (watcher, it))),
            noticed: false,
        });
        let payment = pay(world, watcher)?;
        world.run_for(3_000)?;
        let answer = world.last_answer(watcher, &payment);
        assert!(
            matches!(answer, Some(Answer::Confirmed { .. })),
            "{answer:?}"
        );
        Ok(())
    });
}

/// Slots crawl, as on starved machines, so two windows of them take longer than a payment may live.
#[test]
fn a_watcher_that_was_cut_off_hands_its_payments_on_as_soon_as_it_is_back() {
    play(crawling(plan()), |world| {
        let others = (0..world.machine_count()).filter(|it| *it != WATCHER);
        let cut = world.begin(apart(WATCHER, others, false));
        let payment = world.sound_payment();
        world.submit(WATCHER, payment.clone());
        let stalled = Some(Answer::TryLater(TryLater::Stalled));
        world.wait_for("the stall", |it| {
            it.last_answer(WATCHER, &payment) == stalled
        })?;
        world.end(cut);
        world.close_ledgers(WINDOW / 2)?;
        let answer = world.last_answer(WATCHER, &payment);
        assert!(
            matches!(answer, Some(Answer::Confirmed { .. })),
            "{answer:?}"
        );
        Ok(())
    });
}
