//! A peer that asks for more than its rate limit allows is seen to flood, and is then hardly answered.

use trellis_ledger::Signature;
use trellis_replica::{Envelope, HistoryRequest, Message};
use trellis_scp::Value;
use trellis_sim::liars::{Lie, ask_for_everything};
use trellis_sim::{Graph, World};

use crate::stage::{Scene, never_resting, prepare, sent_by, with_liars};

const LIAR: usize = 6;

fn started() -> World {
    let mut world = World::new(with_liars(0, Graph::flat(5, 7), &[(6, Lie::BadHistory)]));
    world.close_ledgers(3).unwrap();
    world
}

/// The liar sends the first machine a thousand of these in a second.
fn flood(world: &mut World, seconds: u64, message: &Message) {
    for _ in 0..seconds * 1_000 {
        world.forge(LIAR, &[0], message.clone());
        world.run_for(1).unwrap();
    }
}

fn claim_of_the_last_slot(world: &World) -> Message {
    Message::Statement(Envelope {
        node: world.map().firms[LIAR].nodes[0].key,
        slot: u64::MAX,
        lead: 0,
        serial: 0,
        statement: prepare(1, Value([0; 32])),
        signature: Signature([0; 64]),
    })
}

fn replies_to_the_liar(world: &mut World) -> u64 {
    let readings = world.read_meter();
    let received = readings.labels.iter().zip(&readings.traffic[LIAR].labelled);
    let replies = received.filter(|(label, _)| label.starts_with("HistoryReply"));
    replies.map(|(_, count)| count).sum()
}

#[test]
fn a_peer_that_keeps_asking_for_relays_floods_though_it_claims_to_be_far_ahead() {
    let mut world = started();
    let unheard = Vec::from_iter(world.map().firms.iter().map(|firm| firm.nodes[0].key));
    let request = ask_for_everything(1, &unheard);
    world.forge(LIAR, &[0], claim_of_the_last_slot(&world));
    world.run_for(1_000).unwrap();
    assert!(world.replica(0).unwrap().flooding().is_empty());
    flood(&mut world, 2, &request);
    assert_eq!(world.replica(0).unwrap().flooding().len(), 1);
}

#[test]
fn a_peer_that_floods_gets_a_trickle_of_answers_until_it_has_stopped() {
    let mut world = started();
    let request = Message::HistoryRequest(HistoryRequest::Headers { from: u64::MAX });
    flood(&mut world, 6, &request);
    world.start_meter();
    flood(&mut world, 5, &request);
    let replies = replies_to_the_liar(&mut world);
    assert!((1..50).contains(&replies), "{replies} replies");

    world.run_for(5_000).unwrap();
    flood(&mut world, 1, &request);
    world.run_for(1_000).unwrap();
    let replies = replies_to_the_liar(&mut world);
    assert!(replies > 900, "{replies} replies");
}

/// The liar asks for everything as often as it can without being seen to flood. Its rate limit is 500 tokens a second, and 2,000 at once.
#[test]
fn a_peer_that_asks_again_and_again_for_everything_gets_no_more_than_it_pays_for() {
    let [calm, asked] = [false, true].map(|asks| {
        let plan = with_liars(0, Graph::flat(5, 7), &[(6, Lie::BadHistory)]);
        let mut world = World::new(never_resting(plan));
        world.close_ledgers(20).unwrap();
        let keys = world.map().firms.iter().map(|firm| firm.nodes[0].key);
        let unheard = Vec::from_iter(keys.cycle().take(70));
        world.start_meter();
        for _ in 0..200 {
            if asks {
                let request = ask_for_everything(world.height() - 10, &unheard);
                world.forge(LIAR, &[0], request);
            }
            world.run_for(50).unwrap();
        }
        sent_by(&world.read_meter(), 0..1)
    });
    assert!(
        (calm + 1..calm + 7_000).contains(&asked),
        "{asked} messages against {calm}"
    );
}

#[test]
fn a_peer_that_goes_on_signing_for_impossible_slots_floods_until_it_has_stopped() {
    let mut world = started();
    world.forge(LIAR, &[0], claim_of_the_last_slot(&world));
    world.run_for(1_000).unwrap();
    world.close_ledgers(3).unwrap();
    assert!(world.replica(0).unwrap().flooding().is_empty());
    for _ in 0..20 {
        world.forge(LIAR, &[0], claim_of_the_last_slot(&world));
        world.run_for(100).unwrap();
    }
    assert_eq!(world.replica(0).unwrap().flooding().len(), 1);
    world.run_for(6_000).unwrap();
    assert!(world.replica(0).unwrap().flooding().is_empty());
}
