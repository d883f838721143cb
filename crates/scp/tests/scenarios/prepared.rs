use trellis_scp::Path;

use crate::node::{Node, network, plain, trusts};

#[test]
fn a_blocking_set_overrides_our_vote() {
    let mut node = Node::at("PREPARE 1x");
    node.hears(&[1, 2], "PREPARE 1y p=1y")
        .says("PREPARE 1x p=1y")
        .took(&[Path::PrepareAcceptedByBlockingSet]);
    Node::at("PREPARE 1y")
        .hears(&[1, 2], "PREPARE 1x p=1x")
        .says("PREPARE 1y p=1x");
}

#[test]
fn a_quorum_without_us_overrides_our_vote() {
    Node::at("PREPARE 1x")
        .hears(&[1, 2, 3, 4], "PREPARE 1y")
        .says("PREPARE 1x p=1y")
        .took(&[]);
}

#[test]
fn a_node_with_no_value_opens_a_ballot_to_report_what_it_accepts() {
    Node::new(plain())
        .hears(&[1, 2], "PREPARE 1y p=1y")
        .says("PREPARE 1y p=1y");
    Node::new(plain())
        .hears(&[1, 2], "PREPARE 3y p=2y")
        .says("PREPARE 3y p=2y");
}

#[test]
fn a_vote_for_a_higher_counter_covers_the_lower() {
    let mut node = Node::at("PREPARE 1x");
    node.hears(&[1], "PREPARE 5x")
        .hears(&[2, 3], "PREPARE 1x")
        .says("PREPARE 1x p=1x");
}

#[test]
fn a_higher_rival_once_confirmed_becomes_our_ballot() {
    let mut node = Node::at("PREPARE 2x p=2y");
    node.hears(&[1, 2, 3], "PREPARE 2y p=2y")
        .says("PREPARE 2y p=2y c=2 h=2");
}

#[test]
fn at_counter_one_even_a_higher_rival_waits_for_the_next_counter() {
    let mut node = Node::at("PREPARE 1x p=1y");
    node.hears(&[1, 2, 3], "PREPARE 1y p=1y")
        .is_quiet()
        .times_out()
        .says("PREPARE 2y p=1y h=1");
}

#[test]
fn a_lower_rival_once_confirmed_waits_for_the_next_counter() {
    let mut node = Node::at("PREPARE 1y p=1x");
    node.hears(&[1, 2, 3], "PREPARE 1x p=1x")
        .is_quiet()
        .times_out()
        .says("PREPARE 2x p=1x h=1");
}

#[test]
fn the_two_highest_values_are_kept_as_they_swap_and_move() {
    let mut node = Node::at("PREPARE 9x p=1x");
    node.hears(&[1, 2], "PREPARE 2y p=1y")
        .says("PREPARE 9x p=1y p'=1x");
    node.took(&[
        Path::CounterAboveOne,
        Path::PrepareAcceptedByBlockingSet,
        Path::PreparedPrimeSet,
    ]);
    node.hears(&[1, 2], "PREPARE 3x p=2x")
        .says("PREPARE 9x p=2x p'=1y");
    node.hears(&[1, 2], "PREPARE 4x p=4x")
        .says("PREPARE 9x p=4x p'=1y");
    node.hears(&[1, 2], "PREPARE 5x p=4x p'=3y")
        .says("PREPARE 9x p=4x p'=3y");
    node.hears(&[1, 2], "PREPARE 6x p=4x p'=3z")
        .says("PREPARE 9x p=4x p'=3z");
    node.hears(&[1, 2], "PREPARE 7y p=5y p'=4x")
        .says("PREPARE 9x p=5y p'=4x");
    node.hears(&[3, 4], "PREPARE 7z p=3z").is_quiet();
}

#[test]
fn a_higher_rival_withdraws_our_commit_vote() {
    let mut node = Node::at("PREPARE 1x p=1x c=1 h=1");
    node.hears(&[1, 2], "PREPARE 1y p=1y")
        .says("PREPARE 1x p=1y p'=1x h=1");
    node.took(&[
        Path::PrepareAcceptedByBlockingSet,
        Path::PreparedPrimeSet,
        Path::CommitVoteWithdrawn,
    ]);
}

#[test]
fn a_higher_rival_withdraws_it_also_from_second_place() {
    let mut node = Node::at("PREPARE 3x p=3x c=1 h=1");
    node.hears(&[1, 2], "PREPARE 2y p=2y")
        .says("PREPARE 3x p=3x p'=2y h=1");
}

#[test]
fn a_rival_below_what_we_confirmed_leaves_our_commit_vote() {
    let mut node = Node::at("PREPARE 2x p=2x c=2 h=2");
    node.hears(&[1, 2], "PREPARE 1y p=1y")
        .says("PREPARE 2x p=2x p'=1y c=2 h=2");
}

#[test]
fn we_do_not_vote_to_commit_what_we_accepted_as_aborted() {
    let mut node = Node::at("PREPARE 1x p=1y p'=1x");
    node.hears(&[1], "PREPARE 1y p=1y p'=1x")
        .hears(&[2, 3], "PREPARE 1x p=1x")
        .says("PREPARE 1x p=1y p'=1x h=1");
}

#[test]
fn we_do_not_vote_to_commit_below_our_ballot() {
    Node::at("PREPARE 2x p=1x")
        .hears(&[1, 2, 3], "PREPARE 1x p=1x")
        .says("PREPARE 2x p=1x h=1");
}

#[test]
fn a_commit_vote_starts_at_our_ballot_and_grows_upward() {
    let mut node = Node::at("PREPARE 1x p=1x");
    node.hears_at_once(&[1, 2, 3], "PREPARE 3x p=3x")
        .says("PREPARE 3x p=3x c=1 h=3");
    node.hears_at_once(&[1, 2, 3], "PREPARE 4x p=4x")
        .says("PREPARE 4x p=4x c=1 h=4");
}

#[test]
fn a_commit_vote_for_a_rival_starts_at_the_rival() {
    let mut node = Node::at("PREPARE 1y p=1y c=1 h=1");
    node.hears_at_once(&[1, 2, 3], "PREPARE 3x p=3x")
        .says("PREPARE 3x p=3x p'=1y c=3 h=3");
}

#[test]
fn our_slice_is_no_quorum_until_its_members_have_theirs() {
    let chain = network(vec![
        trusts(2, &[0, 1]),
        trusts(2, &[1, 2]),
        trusts(1, &[2]),
    ]);
    Node::new(chain)
        .having_said("PREPARE 1x")
        .hears(&[1, 2], "PREPARE 1x")
        .says("PREPARE 1x p=1x");
}

/// Random runs found the node dropping `h` here, which made its new statement sort before its last.
#[test]
fn confirming_a_rival_below_our_ballot_takes_nothing_back() {
    let mut node = Node::at("PREPARE 2y p=2x p'=1y h=1");
    node.hears(&[1, 2, 3], "PREPARE 2x p=2x")
        .is_quiet()
        .times_out()
        .says("PREPARE 3x p=2x p'=1y h=2");
}
