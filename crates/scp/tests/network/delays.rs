//! How long a slot takes when every message takes the same time.

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use trellis_quorum::NodeId;
use trellis_scp::{Ballot, BallotStatement, Nomination, Saved, Statement};

use crate::graphs::mesh;
use crate::network::{DELAY_MS, Event, Network, TIMING, value};

const LED: u32 = TIMING.led_rounds;
const PLAIN: u32 = 0;

/// Ten nodes that each need seven, led in the order of their numbers. The first `liars` do nothing of themselves.
fn network(led_rounds: u32, liars: u16) -> Network {
    Network::new(
        &mesh(7, 10, liars),
        led_rounds,
        (0..10).map(NodeId).collect(),
        0,
    )
}

fn finish(network: &mut Network) -> u64 {
    network.run_until(60_000);
    network.finished_ms().unwrap()
}

/// The first leader shows each node the value that `shown` picks for it, and then falls silent.
fn equivocate(led_rounds: u32, shown: impl Fn(u16) -> u8) -> u64 {
    let mut network = network(led_rounds, 1);
    for victim in network.ids() {
        let value = value(shown(victim.0));
        let ballot = Ballot { counter: 1, value };
        let statement = Statement {
            nomination: Some(Nomination {
                voted: vec![value],
                accepted: vec![],
            }),
            ballot: Some(BallotStatement::Prepare {
                ballot,
                prepared: None,
                prepared_prime: None,
                commit_counter: 0,
                high_counter: 0,
            }),
            round: 0,
        };
        network.send(victim, Event::Body(value));
        network.send(victim, Event::Statement(NodeId(0), statement));
    }
    finish(&mut network)
}

#[test]
fn a_good_slot_takes_one_statement_for_each_message_delay() {
    for (led_rounds, delays) in [(LED, 4), (PLAIN, 7)] {
        let mut network = network(led_rounds, 0);
        assert_eq!(finish(&mut network), delays * DELAY_MS);
        assert!(
            network
                .nodes
                .values()
                .all(|node| node.history.len() as u64 == delays)
        );
        assert_eq!(network.paths.iter().count(), 0);
    }
}

#[test]
fn a_dead_leader_costs_one_round() {
    assert_eq!(
        finish(&mut network(LED, 1)),
        TIMING.first_round_ms + 5 * DELAY_MS
    );
    assert_eq!(
        finish(&mut network(PLAIN, 1)),
        TIMING.first_round_ms + 7 * DELAY_MS
    );
}

#[test]
fn an_even_split_costs_two_delays_and_no_timeout() {
    assert_eq!(equivocate(LED, |node| 1 + node as u8 % 2), 7 * DELAY_MS);
    assert_eq!(equivocate(LED, |node| 2 - node as u8 % 2), 7 * DELAY_MS);
    assert_eq!(equivocate(LED, |node| node as u8), 7 * DELAY_MS);
}

/// At worst the liar completes a quorum that prepares the early ballot, and then withholds the vote that would commit it.
#[test]
fn no_split_in_two_costs_more_than_one_timeout() {
    let splits = (0..1024)
        .step_by(2)
        .map(|mask| equivocate(LED, |node| 1 + (mask >> node) as u8 % 2));
    assert_eq!(splits.max(), Some(TIMING.first_ballot_ms + 6 * DELAY_MS));
}

#[test]
fn each_dead_leader_in_a_row_costs_its_round_and_no_more() {
    assert_eq!(
        finish(&mut network(LED, 3)),
        600 + 800 + 1000 + 5 * DELAY_MS
    );
}

/// The slowest of many slots in which every second node has passed over the first leader, so that each round has two.
fn slowest_with_two_schedules(dead: u16) -> u64 {
    let took_ms = |seed| {
        let mut leaders: Vec<_> = (0..10).map(NodeId).collect();
        leaders.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        let mut network = Network::new(&mesh(7, 10, dead), 6, leaders.clone(), seed);
        network.jitter_ms = 20;
        leaders.rotate_left(1);
        for (_, node) in network.nodes.iter_mut().filter(|(id, _)| id.0 % 2 == 0) {
            node.set_leaders(leaders.clone());
        }
        finish(&mut network)
    };
    (0..1000).map(took_ms).max().unwrap()
}

#[test]
fn two_schedules_cost_one_timeout_and_a_few_when_no_node_can_be_spared() {
    assert!(slowest_with_two_schedules(0) < TIMING.first_ballot_ms + 7 * DELAY_MS);
    assert!(slowest_with_two_schedules(3) < 8_000);
}

/// Three liars lead round 1 and show `shown` to four nodes, of which they let node 6 alone see a quorum. Node 6 casts an
/// early commit vote and every quorum needs it. The liars tell the others that they hold `claimed`, and fall silent.
fn strand_one_early_voter(shown: u8, claimed: Option<u8>, next_leaders: [u16; 2]) -> Network {
    let leaders = [0].into_iter().chain(next_leaders).map(NodeId).collect();
    let mut network = Network::new(&mesh(7, 10, 3), LED, leaders, 0);
    let prepare = |number, is_early_vote: bool| {
        let ballot = Ballot {
            counter: 1,
            value: value(number),
        };
        Statement {
            ballot: Some(BallotStatement::Prepare {
                ballot,
                prepared: is_early_vote.then_some(ballot),
                prepared_prime: None,
                commit_counter: is_early_vote.into(),
                high_counter: 0,
            }),
            ..Statement::default()
        }
    };
    for victim in network.ids() {
        let proposal = value(if victim.0 <= 6 { shown } else { 50 });
        let word = Statement {
            nomination: Some(Nomination {
                voted: vec![proposal],
                accepted: vec![],
            }),
            ..Statement::default()
        };
        network.send(victim, Event::Body(proposal));
        network.send(victim, Event::Statement(NodeId(0), word));
        let lie = match victim {
            NodeId(6) => Some(prepare(shown, false)),
            _ => claimed.map(|claimed| prepare(claimed, true)),
        };
        for (liar, lie) in (0..3).zip(lie.iter().cycle()) {
            network.send(victim, Event::Statement(NodeId(liar), lie.clone()));
        }
    }
    network
}

#[test]
fn a_lone_early_voter_costs_one_round_whatever_the_liars_claim() {
    for (shown, claimed) in [1, 99]
        .into_iter()
        .flat_map(|shown| [None, Some(0), Some(50), Some(255)].map(|claimed| (shown, claimed)))
    {
        // Neither leader was shown the early voter's value.
        let mut network = strand_one_early_voter(shown, claimed, [7, 8]);
        let took_ms = finish(&mut network);
        let said = |saved: &Saved| saved.statement.ballot;
        let is_early_vote = |said| {
            matches!(
                said,
                BallotStatement::Prepare {
                    commit_counter: 1,
                    high_counter: 0,
                    ..
                }
            )
        };
        let early_voters = network
            .nodes
            .iter()
            .filter(|(_, node)| node.history.iter().filter_map(said).any(is_early_vote));
        assert_eq!(Vec::from_iter(early_voters.map(|(id, _)| id.0)), [6]);
        let last_round = network.nodes.values().map(|node| node.slot.round()).max();
        assert!(last_round <= Some(3), "{shown}, {claimed:?}: {took_ms} ms");
    }
}
