//! A peer that asks for more than its firm's share is answered no faster than that, and hardly at all once its queue overflows.

use trellis_ledger::PublicKey;
use trellis_replica::{HistoryRequest, Message, Summary};
use trellis_sim::liars::{Lie, ask_for_everything};
use trellis_sim::{Graph, World};

use crate::stage::{Scene, never_resting, sent_by, with_liars};

const LIAR: usize = 6;

fn started() -> World {
    let mut world = World::new(with_liars(0, Graph::flat(5, 7), &[(6, Lie::BadHistory)]));
    world.close_ledgers(3).unwrap();
    world
}

/// The liar asks the first machine for headers.
fn flood(world: &mut World, seconds: u64, per_second: u64) {
    let request = Message::HistoryRequest(HistoryRequest::Headers { from: u64::MAX });
    for _ in 0..seconds * 1_000 {
        (0..per_second / 1_000).for_each(|_| world.forge(LIAR, &[0], request.clone()));
        world.run_for(1).unwrap();
    }
}

fn replies_to(machine: usize, world: &mut World) -> u64 {
    let readings = world.read_meter();
    let received = readings
        .labels
        .iter()
        .zip(&readings.traffic[machine].labelled);
    let replies = received.filter(|(label, _)| label.starts_with("HistoryReply"));
    replies.map(|(_, count)| count).sum()
}

#[test]
fn a_peer_that_floods_gets_next_to_no_answers_until_it_has_stopped() {
    let mut world = started();
    flood(&mut world, 2, 5_000);
    world.start_meter();
    flood(&mut world, 5, 5_000);
    let replies = replies_to(LIAR, &mut world);
    assert!(replies < 50, "{replies} replies");
    assert!(world.held_back_by(0).is_empty(), "its votes waited");

    world.run_for(5_000).unwrap();
    world.read_meter();
    flood(&mut world, 1, 1_000);
    world.run_for(1_000).unwrap();
    assert_eq!(replies_to(LIAR, &mut world), 1_000);
}

#[test]
fn a_peer_that_asks_a_thousand_times_a_second_gets_at_most_a_trickle_of_answers() {
    let mut world = started();
    flood(&mut world, 6, 1_000);
    world.start_meter();
    flood(&mut world, 5, 1_000);
    let replies = replies_to(LIAR, &mut world);
    assert!(replies < 50, "{replies} replies");
}

/// The liar sends a `request` for ten seconds, one in each `gap_ms`. Returns how many more messages node 0 then sends.
fn answers_to(gap_ms: u64, request: impl Fn(u64, &[PublicKey]) -> Message) -> u64 {
    let [calm, asked] = [false, true].map(|asks| {
        let plan = with_liars(0, Graph::flat(5, 7), &[(6, Lie::BadHistory)]);
        let mut world = World::new(never_resting(plan));
        world.close_ledgers(20).unwrap();
        let keys = world.map().firms.iter().map(|firm| firm.nodes[0].key);
        let unheard = Vec::from_iter(keys.cycle().take(70));
        world.start_meter();
        for _ in 0..10_000 / gap_ms {
            if asks {
                world.forge(LIAR, &[0], request(world.height() - 10, &unheard));
            }
            world.run_for(gap_ms).unwrap();
        }
        sent_by(&world.read_meter(), 0..1)
    });
    asked.saturating_sub(calm)
}

/// It asks for 800,000 copies.
#[test]
fn a_peer_that_asks_again_and_again_for_everything_gets_no_more_than_it_pays_for() {
    let answers = answers_to(1, ask_for_everything);
    assert!((1..7_000).contains(&answers), "{answers} answers");
}

/// It can pay for 1,000 copies a second, and 4,000 at once.
#[test]
fn nor_does_one_that_asks_too_slowly_to_be_fined() {
    for gap_ms in [5, 15, 50] {
        let bare = answers_to(gap_ms, |slot, _| Summary::bare(slot).into());
        for answers in [bare, answers_to(gap_ms, ask_for_everything)] {
            assert!((1..14_000).contains(&answers), "{answers} answers");
        }
    }
}

/// The control for that oracle.
#[test]
#[should_panic(expected = "whose firm is within its share")]
fn the_oracle_of_fair_service_fires_if_a_flood_is_called_modest() {
    let mut world = started();
    world.demand_fair_service(&[0, LIAR]);
    flood(&mut world, 2, 5_000);
}

#[test]
fn a_node_that_floods_costs_its_colleague_no_answers() {
    const COLLEAGUE: usize = 7;
    let trusts =
        trellis_ledger::trust::NamedQuorumSet::of_firms(5, (0..7).map(|firm| format!("f{firm}")));
    let graph = Graph::new("flat", [1, 1, 1, 1, 1, 1, 2].map(|it| (it, trusts.clone())));
    let mut world = World::new(with_liars(0, graph, &[(6, Lie::BadHistory)]));
    world.close_ledgers(3).unwrap();
    flood(&mut world, 2, 5_000);
    world.start_meter();
    for _ in 0..5 {
        let request = Message::HistoryRequest(HistoryRequest::Headers { from: u64::MAX });
        world.forge(COLLEAGUE, &[0], request);
        flood(&mut world, 1, 5_000);
    }
    assert_eq!(replies_to(COLLEAGUE, &mut world), 5);
}
