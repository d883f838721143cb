//! The commit vote that is cast at counter 1 before the ballot is confirmed as prepared.

use trellis_scp::Path;

use crate::node::{Node, early, led};
use crate::notation::value;

fn at(text: &str) -> Node {
    Node::new(early()).having_said(text)
}

#[test]
fn it_needs_a_quorum_that_stands_on_the_ballot() {
    at("PREPARE 1x")
        .hears(&[1, 2], "PREPARE 1x")
        .hears(&[3], "PREPARE 2x")
        .says("PREPARE 1x p=1x")
        .hears(&[4], "PREPARE 1x")
        .says("PREPARE 1x p=1x c=1");
}

#[test]
fn a_blocking_set_that_has_cast_it_does_as_well() {
    at("PREPARE 1x")
        .hears(&[1, 2], "PREPARE 1x p=1x c=1")
        .says("PREPARE 1x p=1x c=1");
}

#[test]
fn it_waits_for_the_body() {
    at("PREPARE 1m")
        .hears(&[1, 2, 3], "PREPARE 1m")
        .says("PREPARE 1m p=1m")
        .gets_body('m')
        .says("PREPARE 1m p=1m c=1");
}

#[test]
fn it_is_cast_at_no_later_counter_and_in_no_later_round() {
    at("PREPARE 2x")
        .hears(&[1, 2, 3], "PREPARE 2x")
        .says("PREPARE 2x p=2x");
    at("PREPARE 1x + ROUND 2")
        .hears(&[1, 2, 3], "PREPARE 1x")
        .says("PREPARE 1x p=1x + ROUND 2");
}

#[test]
fn it_counts_for_counter_one_alone() {
    at("PREPARE 2x p=2x c=2 h=2")
        .hears(&[1, 2, 3], "PREPARE 2x p=2x c=1")
        .is_quiet();
}

#[test]
fn it_binds_its_voter_across_a_restart_whatever_the_leader_names() {
    let mut node = at("PREPARE 1x p=1x c=1 + ROUND 2").led_by(&[4, 1]);
    node.hears(&[1, 2, 3], "PREPARE 2y + ROUND 2")
        .is_quiet()
        .times_out()
        .says("PREPARE 2x p=1x c=1 + ROUND 3");
}

// The rest hold with leaders or without. Without them, no round ends early in the middle of a test.

#[test]
fn any_other_value_accepted_as_prepared_releases_it_for_good() {
    for (rival, released) in [
        ("PREPARE 1x p=1x", "PREPARE 1y p=1y p'=1x"),
        ("PREPARE 1z p=1z", "PREPARE 1y p=1z p'=1y"),
    ] {
        Node::at("PREPARE 1y p=1y c=1")
            .hears(&[1, 2], rival)
            .says(released);
    }
    Node::at("PREPARE 1y p=1y p'=1x")
        .hears(&[1, 2, 3], "PREPARE 1y p=1y")
        .says("PREPARE 1y p=1y p'=1x h=1");
}

#[test]
fn nodes_that_left_counter_one_without_a_commit_vote_prepare_its_ballot() {
    Node::at("PREPARE 2y")
        .hears(&[1], "PREPARE 1x p=1x c=1")
        .hears(&[2, 3], "PREPARE 2z")
        .says("PREPARE 2y p=1x")
        .took(&[Path::CounterAboveOne, Path::EarlyVotePrepared]);
}

#[test]
fn a_node_that_is_still_at_counter_one_or_holds_a_vote_does_not() {
    for other in ["PREPARE 1z", "PREPARE 2z p=1z c=1"] {
        Node::at("PREPARE 2y")
            .hears(&[1], "PREPARE 1x p=1x c=1")
            .hears(&[2], "PREPARE 2z")
            .hears(&[3], other)
            .is_quiet();
    }
}

#[test]
fn a_claim_for_a_value_that_nobody_can_supply_prepares_nothing() {
    Node::at("PREPARE 2y")
        .hears(&[1], "PREPARE 1m p=1m c=1")
        .hears(&[2, 3], "PREPARE 2z")
        .is_quiet()
        .wants("m");
}

#[test]
fn a_claim_is_taken_for_the_cause_of_a_stall_only_late_and_if_a_blocking_set_nominated_its_value() {
    for (round, second_nominee, is_stuck) in [(5, 'm', true), (4, 'm', false), (5, 'z', false)] {
        let mut node = Node::new(led(4)).having_said(&format!("PREPARE 2y + ROUND {round}"));
        node.hears(&[1], "NOMINATE m + PREPARE 1m p=1m c=1")
            .hears(&[2], &format!("NOMINATE {second_nominee} + PREPARE 2z"))
            .hears(&[3], "PREPARE 2z")
            .is_quiet();
        assert_eq!(node.slot.is_stuck_on(value('m')), is_stuck);
    }
}
