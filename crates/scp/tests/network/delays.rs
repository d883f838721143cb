//! How long a slot takes when every message takes the same time.

use trellis_quorum::NodeId;
use trellis_scp::{Ballot, BallotStatement, Nomination, Statement};

use crate::graphs::mesh;
use crate::network::{DELAY_MS, Event, Network, TIMING, value};

/// Ten nodes that each need seven, led in the order of their numbers. The first `liars` do nothing of themselves.
fn network(early_ballot: bool, liars: u16) -> Network {
    Network::new(&mesh(7, 10, liars), early_ballot, (0..10).map(NodeId).collect(), 0)
}

fn finish(network: &mut Network) -> u64 {
    network.run_until(60_000);
    network.finished_ms().unwrap()
}

/// The first leader shows each node the value that `shown` picks for it, and then falls silent.
fn equivocate(early_ballot: bool, shown: impl Fn(u16) -> u8) -> u64 {
    let mut network = network(early_ballot, 1);
    for victim in network.ids() {
        let value = value(shown(victim.0));
        let ballot = Ballot { counter: 1, value };
        let statement = Statement {
            nomination: Some(Nomination { voted: vec![value], accepted: vec![] }),
            ballot: Some(BallotStatement::Prepare {
                ballot,
                prepared: None,
                prepared_prime: None,
                commit_counter: 0,
                high_counter: 0,
            }),
        };
        network.send(victim, Event::Body(value));
        network.send(victim, Event::Statement(NodeId(0), statement));
    }
    finish(&mut network)
}

#[test]
fn a_good_slot_takes_one_statement_for_each_message_delay() {
    for (early_ballot, delays) in [(true, 5), (false, 7)] {
        let mut network = network(early_ballot, 0);
        assert_eq!(finish(&mut network), delays * DELAY_MS);
        assert!(network.nodes.values().all(|node| node.history.len() as u64 == delays));
        assert_eq!(network.paths.iter().count(), 0);
    }
}

#[test]
fn a_dead_leader_costs_one_round() {
    assert_eq!(finish(&mut network(true, 1)), TIMING.first_round_ms + 5 * DELAY_MS);
    assert_eq!(finish(&mut network(false, 1)), TIMING.first_round_ms + 7 * DELAY_MS);
}

#[test]
fn an_even_split_costs_no_timeout() {
    for early_ballot in [true, false] {
        assert_eq!(equivocate(early_ballot, |node| 1 + node as u8 % 2), 10 * DELAY_MS);
        assert_eq!(equivocate(early_ballot, |node| 2 - node as u8 % 2), 10 * DELAY_MS);
        assert_eq!(equivocate(early_ballot, |node| node as u8), 10 * DELAY_MS);
    }
}

/// At worst the liar completes a quorum that prepares the early ballot, and then withholds the vote that would commit it.
#[test]
fn no_split_in_two_costs_more_than_one_timeout() {
    for (early_ballot, worst_ms) in [(true, TIMING.first_ballot_ms + 6 * DELAY_MS), (false, 10 * DELAY_MS)] {
        let splits = (0..1024).step_by(2).map(|mask| equivocate(early_ballot, |node| 1 + (mask >> node) as u8 % 2));
        assert_eq!(splits.max(), Some(worst_ms));
    }
}
