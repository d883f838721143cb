use trellis_scp::Path;

use crate::node::{Node, network, plain, trusts};

#[test]
fn we_follow_a_blocking_set_only_as_far_as_it_blocks() {
    let mut node = Node::at("PREPARE 1x");
    node.hears(&[1], "PREPARE 900y")
        .hears(&[2], "PREPARE 4z")
        .says("PREPARE 4x");
    node.took(&[Path::CounterAboveOne, Path::CounterCaughtUp]);
    node.hears_at_once(&[2], "PREPARE 5z")
        .hears_at_once(&[3], "PREPARE 7z")
        .says("PREPARE 7x");
}

#[test]
fn peers_on_our_own_counter_are_nothing_to_catch_up_with() {
    Node::at("PREPARE 1x")
        .hears(&[1, 2], "PREPARE 1y")
        .is_quiet()
        .took(&[]);
}

#[test]
fn without_a_value_there_is_no_ballot_to_move() {
    Node::new(plain())
        .hears(&[1, 2, 3], "PREPARE 2y")
        .hears(&[4], "PREPARE 2z")
        .is_quiet()
        .has_deadline(None);
}

#[test]
fn the_timer_waits_for_a_quorum_at_our_counter() {
    let mut node = Node::at("PREPARE 2x");
    node.hears(&[1, 2], "PREPARE 2y")
        .hears(&[3], "PREPARE 1y")
        .at_time(50_000)
        .is_quiet()
        .has_deadline(None);
    node.hears(&[4], "PREPARE 3z")
        .is_quiet()
        .has_deadline(Some(51_500));
}

#[test]
fn a_confirm_at_a_lower_counter_does_not_start_the_timer() {
    let mut node = Node::at("PREPARE 2x");
    node.hears(&[1, 2], "PREPARE 2y")
        .hears(&[3], "CONFIRM 1z p=1 c=1 h=1")
        .is_quiet()
        .has_deadline(None);
}

#[test]
fn the_timer_is_set_once_for_each_counter() {
    let mut node = Node::at("PREPARE 1x");
    node.hears(&[1, 2, 3], "PREPARE 1y")
        .is_quiet()
        .has_deadline(Some(1000));
    node.at_time(700)
        .hears(&[4], "PREPARE 1y")
        .says("PREPARE 1x p=1y")
        .has_deadline(Some(1000));
    node.times_out()
        .says("PREPARE 2x p=1y")
        .has_deadline(None)
        .took(&[Path::CounterAboveOne, Path::BallotTimedOut]);
}

#[test]
fn timeouts_stop_growing_at_the_limit() {
    Node::at("PREPARE 50x")
        .hears(&[1, 2, 3], "PREPARE 50y")
        .is_quiet()
        .has_deadline(Some(4000));
}

#[test]
fn catching_up_cancels_the_timer() {
    let mut node = Node::at("PREPARE 1x");
    node.hears(&[1, 2, 3], "PREPARE 1y")
        .hears(&[1, 2], "PREPARE 2y")
        .says("PREPARE 2x")
        .has_deadline(None);
}

#[test]
fn a_timeout_keeps_the_commit_vote() {
    let mut node = Node::at("PREPARE 1x p=1x c=1 h=1");
    node.hears(&[1, 2, 3], "PREPARE 1x")
        .is_quiet()
        .times_out()
        .says("PREPARE 2x p=1x c=1 h=1");
}

#[test]
fn a_timeout_after_accepting_commit_moves_only_the_counter() {
    let mut node = Node::at("CONFIRM 1x p=1 c=1 h=1");
    node.hears(&[1, 2, 3], "PREPARE 1x")
        .is_quiet()
        .times_out()
        .says("CONFIRM 2x p=1 c=1 h=1");
}

#[test]
fn old_statements_still_complete_a_prepare_after_a_timeout() {
    let mut node = Node::at("PREPARE 1x");
    node.hears(&[1, 2], "PREPARE 1x")
        .hears(&[3], "PREPARE 1y")
        .is_quiet()
        .times_out()
        .says("PREPARE 2x");
    node.hears(&[4], "PREPARE 1x").says("PREPARE 2x p=1x");
}

#[test]
fn what_arrived_in_time_is_counted_before_the_timer() {
    let mut node = Node::at("CONFIRM 1x p=1 c=1 h=1");
    node.hears(&[1, 2, 3], "PREPARE 1x")
        .is_quiet()
        .at_time(5000);
    node.hears_at_once(&[1, 2, 3], "CONFIRM 1x p=1 c=1 h=1")
        .says("EXTERNALIZE 1x h=1")
        .took(&[]);
}

#[test]
fn one_statement_can_both_block_and_complete_a_quorum() {
    let mut node = Node::new(crate::node::mesh(2, 3)).having_said("PREPARE 1y");
    node.hears(&[1], "PREPARE 1x p=1x")
        .hears(&[2], "PREPARE 1x p=1x")
        .says("PREPARE 1y p=1x");
    node.hears(&[1], "PREPARE 2x p=2x")
        .hears(&[2], "PREPARE 2x p=1x")
        .says("PREPARE 2x p=2x c=2 h=2");
}

#[test]
fn a_node_outside_its_own_quorum_set_does_not_count_itself() {
    let mut node = Node::new(network(vec![trusts(2, &[1, 2, 3]); 4])).having_said("PREPARE 1x");
    node.hears(&[1], "PREPARE 1x")
        .is_quiet()
        .has_deadline(None)
        .hears(&[2], "PREPARE 1x")
        .says("PREPARE 1x p=1x");
}

#[test]
fn counters_rise_above_a_thousand_only_by_one_a_second() {
    let mut node = Node::at("PREPARE 1x");
    node.at_time(2999)
        .hears(&[1, 2], "PREPARE ∞y")
        .says("PREPARE 1002x");
    node.hears(&[3], "PREPARE ∞z")
        .is_quiet()
        .times_out()
        .says("PREPARE 1006x");
}

#[test]
fn a_timeout_at_the_ceiling_tries_again_later() {
    let mut config = plain();
    config.timing.max_ms = 600;
    let mut node = Node::new(config).having_said("PREPARE 2000x");
    node.hears(&[1, 2, 3], "PREPARE 2000y")
        .is_quiet()
        .times_out()
        .is_quiet()
        .has_deadline(Some(1200));
    node.times_out().says("PREPARE 2001x");
}
