use trellis_quorum::NodeId;
use trellis_scp::{Path, Statement};

use crate::node::{Node, mesh, network, plain, trusts};
use crate::notation::value;

/// Our own value below the winner `y`, equal to it, above it, and none at all.
fn bystanders() -> [Node; 4] {
    [
        Node::at("PREPARE 1x"),
        Node::at("PREPARE 1y"),
        Node::at("PREPARE 1z"),
        Node::new(plain()),
    ]
}

fn hears_seals<'a>(node: &'a mut Node, senders: &[u16]) -> &'a mut Node {
    senders.iter().for_each(|sender| {
        node.slot
            .receive(NodeId(*sender), &Statement::externalized(value('y')))
            .unwrap()
    });
    node
}

#[test]
fn a_blocking_set_that_accepts_commit_takes_us_along() {
    for mut node in bystanders() {
        node.hears(&[1, 2], "CONFIRM 3y p=3 c=2 h=3")
            .says("CONFIRM 3y p=3 c=2 h=3");
        assert!(
            node.slot
                .paths()
                .contains(Path::CommitAcceptedByBlockingSet)
        );
        node.hears(&[3], "CONFIRM 3y p=3 c=2 h=3")
            .says("EXTERNALIZE 2y h=3");
        assert!(!node.slot.decided_on_first_ballot());
    }
}

#[test]
fn a_blocking_set_that_externalized_is_not_enough_to_externalize() {
    for mut node in bystanders() {
        node.hears(&[1, 2], "EXTERNALIZE 1y h=1")
            .says("CONFIRM ∞y p=∞ c=1 h=∞")
            .has_deadline(None);
        node.hears(&[3], "EXTERNALIZE 1y h=1")
            .says("EXTERNALIZE 1y h=∞");
        assert!(node.slot.decided_on_first_ballot());
    }
}

#[test]
fn seals_alone_finish_a_slot() {
    for mut node in bystanders() {
        hears_seals(&mut node, &[1, 2, 3]).slot.advance(0);
        assert_eq!(node.slot.externalized(), Some(value('y')));
        assert!(node.slot.decided_on_first_ballot());
    }
}

#[test]
fn seals_and_an_old_confirm_finish_a_slot() {
    for mut node in bystanders() {
        hears_seals(&mut node, &[1, 2]).says("CONFIRM ∞y p=∞ c=∞ h=∞");
        node.hears(&[3], "CONFIRM 1y p=1 c=1 h=1")
            .says("EXTERNALIZE 1y h=1");
    }
}

#[test]
fn a_seal_counts_with_commit_votes_at_any_counter() {
    let mut node = Node::at("PREPARE 2y p=2y c=2 h=2");
    hears_seals(&mut node, &[1])
        .hears(&[2, 3], "PREPARE 2y p=2y c=2 h=2")
        .says("CONFIRM 2y p=2 c=2 h=2");
}

#[test]
fn a_real_externalize_replaces_a_seal_but_never_the_reverse() {
    let mut node = Node::at("PREPARE 1z");
    hears_seals(&mut node, &[1]).hears(&[1], "EXTERNALIZE 2y h=3");
    hears_seals(&mut node, &[1, 2, 3]).says("EXTERNALIZE 2y h=∞");
}

#[test]
fn an_externalize_is_never_taken_back() {
    for later in [
        "EXTERNALIZE 1x h=1",
        "EXTERNALIZE 1y h=1",
        "CONFIRM 9x p=9 c=9 h=9",
        "PREPARE 9x",
    ] {
        let mut node = Node::at("PREPARE 1z");
        node.hears(&[1], "EXTERNALIZE 2y h=2").hears(&[1], later);
        hears_seals(&mut node, &[2, 3])
            .hears_at_once(&[2], "EXTERNALIZE 1x h=1")
            .says("EXTERNALIZE 2y h=∞");
    }
}

#[test]
fn a_node_that_externalized_needs_no_slice_of_its_own() {
    let chain = network(vec![
        trusts(2, &[0, 1]),
        trusts(2, &[1, 2]),
        trusts(1, &[2]),
    ]);
    let mut node = Node::new(chain).having_said("CONFIRM 1x p=1 c=1 h=1");
    node.hears(&[1], "CONFIRM 1x p=1 c=1 h=1")
        .hears(&[1], "EXTERNALIZE 1x h=1")
        .says("EXTERNALIZE 1x h=∞");
}

#[test]
fn we_accept_the_overlap_of_the_ranges_voted() {
    let mut node = Node::at("PREPARE 5x p=5x c=1 h=5");
    node.hears(&[1], "PREPARE 5x p=5x c=2 h=5")
        .hears(&[2], "PREPARE 5x p=5x c=1 h=4");
    node.hears(&[3], "PREPARE 5x p=5x c=1 h=5")
        .says("CONFIRM 5x p=5 c=2 h=4");
}

#[test]
fn ranges_that_do_not_overlap_accept_nothing() {
    let mut node = Node::at("PREPARE 2x p=2x c=2 h=2");
    node.hears(&[1, 2], "PREPARE 2x p=2x c=2 h=2")
        .hears(&[3], "PREPARE 2x p=1x c=1 h=1")
        .is_quiet();
    node.hears(&[4], "PREPARE 2x p=2x h=2").is_quiet();
}

#[test]
fn commit_votes_for_another_value_do_not_count() {
    let mut node = Node::at("PREPARE 1x p=1x c=1 h=1");
    node.hears(&[1, 2], "PREPARE 1x p=1x c=1 h=1")
        .hears(&[3], "CONFIRM 1y p=1 c=1 h=1")
        .is_quiet();
}

#[test]
fn an_accepted_range_grows_overlaps_and_jumps() {
    let mut node = Node::at("CONFIRM 2x p=2 c=2 h=2");
    node.hears(&[1, 2], "CONFIRM 3x p=3 c=2 h=3")
        .says("CONFIRM 3x p=3 c=2 h=3");
    node.hears(&[1, 2], "CONFIRM 4x p=4 c=3 h=4")
        .says("CONFIRM 4x p=4 c=3 h=4");
    node.hears(&[1, 2], "CONFIRM 8x p=8 c=7 h=8")
        .says("CONFIRM 8x p=8 c=7 h=8");
    node.hears(&[1, 2], "CONFIRM 8x p=8 c=5 h=8")
        .says("CONFIRM 8x p=8 c=5 h=8");
}

#[test]
fn accepting_commit_for_another_value_may_lower_our_ballot() {
    let mut node = Node::at("PREPARE 5y p=4y p'=2x");
    node.hears(&[1, 2], "CONFIRM 2x p=2 c=2 h=2")
        .says("CONFIRM 2x p=2 c=2 h=2");
}

#[test]
fn what_we_prepared_for_another_value_is_not_reported_as_prepared_for_this() {
    Node::at("PREPARE 5y p=4y p'=3z")
        .hears(&[1, 2], "CONFIRM 2x c=2 h=2")
        .says("CONFIRM 2x c=2 h=2");
}

#[test]
fn after_accepting_commit_we_still_accept_its_value_as_prepared() {
    let mut node = Node::at("CONFIRM 3x p=1 c=1 h=1");
    node.hears(&[1, 2], "PREPARE 2x p=2x")
        .says("CONFIRM 3x p=2 c=1 h=1");
    node.hears(&[1, 2], "PREPARE 3y p=3y").is_quiet();
}

#[test]
fn after_accepting_commit_no_one_can_change_our_value() {
    let mut node = Node::at("CONFIRM 1x p=1 c=1 h=1");
    node.hears(&[1, 2, 3, 4], "CONFIRM 1y p=1 c=1 h=1")
        .is_quiet();
    node.hears(&[1, 2], "EXTERNALIZE 1y h=1")
        .says("CONFIRM 1000x p=1 c=1 h=1");
    node.hears(&[3, 4], "EXTERNALIZE 1y h=1").is_quiet();
    assert_eq!(
        (node.slot.accepted_commit(), node.slot.externalized()),
        (Some(value('x')), None)
    );
}

/// Liars can lift one honest node's range to infinity and then fall silent. If it then voted for no lower counter, the
/// nodes still preparing could never find a quorum for theirs.
#[test]
fn a_peer_whose_range_was_lifted_out_of_reach_still_helps_us_to_commit() {
    let mut node = Node::new(mesh(5, 7)).having_said("PREPARE 1x p=1x c=1 h=1");
    node.hears(&[1], "CONFIRM ∞x p=∞ c=∞ h=∞")
        .hears(&[2, 3, 4], "PREPARE 1x p=1x c=1 h=1");
    node.says("CONFIRM 1x p=1 c=1 h=1");
}

#[test]
fn a_quorum_whose_accepted_ranges_are_apart_meets_at_the_highest() {
    let mut node = Node::at("CONFIRM 3x p=3 c=1 h=1");
    node.hears(&[1], "CONFIRM 3x p=3 c=2 h=2")
        .hears(&[2], "CONFIRM 3x p=3 c=3 h=3");
    node.hears(&[3], "CONFIRM 3x p=3 c=1 h=1")
        .says("CONFIRM 3x p=∞ c=1 h=3");
}
