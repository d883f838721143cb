//! A watcher has no vote, and nobody relies on it. So whatever it hands to its firm's validators, they close the same ledgers
//! as everybody else.
//!
//! Seven firms each need five, with margins of one. The last has three validators, machines 6 to 8, and a watcher, machine 9.

use std::ops::Range;

use trellis_ledger::trust::NamedQuorumSet;
use trellis_ledger::{Output, Payment, PaymentBuilder};
use trellis_replica::{Answer, Message};
use trellis_sim::network::test_key;
use trellis_sim::{Graph, Plan, World};

const VALIDATORS: Range<usize> = 6..9;
const WATCHER: usize = 9;
const STRANGER: usize = 0;
const LONG_MS: u64 = 60_000;

fn started() -> World {
    let trusts = NamedQuorumSet::of_firms(5, (0..7).map(|firm| format!("f{firm}")));
    let firms = [1, 1, 1, 1, 1, 1, 3].map(|validators| (validators, trusts.clone()));
    let mut plan = Plan::calm(1, Graph::new("flat", firms).with_watcher(6));
    (plan.charter.safety_margin, plan.charter.liveness_margin) = (1, 1);
    (plan.payment_gap_ms, plan.spare_outputs) = (None, 1);
    let mut world = World::new(plan);
    assert!(world.run_until(LONG_MS, |it| it.height() >= 3).unwrap());
    world.run_for(1_000).unwrap();
    world
}

/// The thief alone signs it, and owns nothing. It takes somebody else's output, and pays the thief 1,024 times as much.
fn theft(world: &mut World, input: u64, early_ms: u64) -> Payment {
    let (thief, latest_ms) = (test_key("thief"), world.sound_payment().view().expiry_ms());
    let draft = PaymentBuilder {
        expiry_ms: latest_ms + early_ms,
        inputs: vec![input],
        outputs: vec![Output {
            owner: thief.public(),
            asset: 0,
            amount: 1 << 50,
        }],
        ..Default::default()
    };
    let network = world.replica(0).unwrap().state().network();
    let theft = draft.sign(&network, &[&thief]).unwrap();
    // The oracle of answers knows only payments that some client has sent. That node turns it away.
    world.submit(STRANGER, theft.clone());
    theft
}

/// Hands over ten thefts of different outputs. Each is too early by a few more milliseconds than the one before.
fn hand_over_thefts(world: &mut World, from: usize, to: &[usize], step_ms: u64) -> Vec<Payment> {
    let thefts = Vec::from_iter((0..10).map(|input| theft(world, input, input * step_ms)));
    world.forge(from, to, Message::Handoff(thefts.clone()));
    thefts
}

fn all_agree(mut world: World) {
    if let Err(broken) = world.run_for(10_000).and_then(|()| world.heal()) {
        panic!("{}{broken}", world.account());
    }
}

#[test]
fn a_theft_that_a_watcher_hands_over_a_moment_too_early_is_applied_nowhere() {
    let mut world = started();
    hand_over_thefts(&mut world, WATCHER, &[VALIDATORS.start], 5);
    all_agree(world);
}

/// The input is the next output to be made, and a customer's payment that makes it is on its way.
#[test]
fn a_theft_that_a_watcher_hands_over_before_its_input_exists_is_applied_nowhere() {
    let mut world = started();
    let state = world.replica(0).unwrap().state();
    let (network, next_output) = (state.network(), state.tip().output_count);
    let expiry_ms = world.sound_payment().view().expiry_ms();
    let paid = trellis_sim::spend_spare_output(&network, 0, expiry_ms);
    world.submit(VALIDATORS.start, paid);
    world.run_for(20).unwrap();
    let stolen = Message::Handoff(vec![theft(&mut world, next_output, 0)]);
    world.forge(WATCHER, &[VALIDATORS.start], stolen);
    all_agree(world);
}

/// The oracles are off, so that the run goes on to its end.
#[test]
fn one_message_of_a_watcher_stops_none_of_its_firms_validators() {
    let mut world = started();
    world.waive_promises();
    hand_over_thefts(&mut world, WATCHER, &Vec::from_iter(VALIDATORS), 5);
    let outcome = world.run_for(20_000);
    let made = |at| world.replica(at).map(|it| it.state().tip().output_count);
    assert_eq!(
        Vec::from_iter(VALIDATORS.map(made)),
        [made(STRANGER); 3],
        "{}{outcome:?}",
        world.account()
    );
}

/// The thief also asks the validator, as any client may. The oracles are off here too.
#[test]
fn no_validator_calls_a_theft_confirmed() {
    let mut world = started();
    world.waive_promises();
    world.take_answers();
    for theft in hand_over_thefts(&mut world, WATCHER, &[VALIDATORS.start], 5) {
        world.run_for(2).unwrap();
        world.submit(VALIDATORS.start, theft);
    }
    world.run_for(5_000).unwrap();
    let mut answers = Vec::from_iter(world.take_answers().into_iter().map(|(_, _, it)| it));
    answers.retain(|answer| matches!(answer, Answer::Confirmed { .. }));
    assert_eq!(answers, []);
}

#[test]
fn control_the_same_thefts_do_no_harm_if_they_are_not_early() {
    let mut world = started();
    hand_over_thefts(&mut world, WATCHER, &[VALIDATORS.start], 0);
    all_agree(world);
}

#[test]
fn control_the_same_thefts_do_no_harm_if_another_firms_node_hands_them_over() {
    let mut world = started();
    hand_over_thefts(&mut world, STRANGER, &[VALIDATORS.start], 5);
    all_agree(world);
}
