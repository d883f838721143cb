//! A step is 100 ms here, and a round may outlast its steps by a second. Node 1 leads the first round.

use trellis_quorum::{NodeId, NodeSet};

use crate::bench::{Bench, X, Y, commit, prepare, request};

fn bench(down: &[u16]) -> Bench {
    let mut node = Bench::new();
    (node.timing.overtime_ms, node.timing.leader_overtime_ms) = (1_000, 1_000);
    node.timing.down = down.iter().copied().map(NodeId).collect();
    node
}

#[test]
fn a_node_that_has_voted_waits_for_a_slow_quorum_in_both_phases() {
    let mut node = bench(&[]);
    assert_eq!(node.hear(&[1], prepare(1, X)), [prepare(1, X)]);
    assert_eq!(node.wait_for(500), []);
    assert_eq!(node.hear(&[2], prepare(1, X)), [commit(1, X)]);
    assert_eq!(node.wait_for(699), []);
    assert_eq!(node.wait_for(1), [request(2, 1)]);
}

#[test]
fn it_waits_no_longer_once_a_quorum_has_voted_or_left() {
    let mut node = bench(&[]);
    node.hear(&[1], prepare(1, X));
    assert_eq!(node.wait_for(500), []);
    assert_eq!(node.hear(&[2], request(2, 0)), [request(2, 0)]);
}

#[test]
fn a_silent_leader_gets_longer_only_if_there_is_no_quorum_without_it() {
    assert_eq!(bench(&[]).wait_for(100), [request(2, 0)]);
    let mut node = bench(&[3]);
    assert_eq!(node.wait_for(1_099), []);
    assert_eq!(node.wait_for(1), [request(2, 0)]);
}

#[test]
fn a_leader_that_is_needed_is_not_skipped_for_an_earlier_failure() {
    let mut node = bench(&[3]);
    node.timing.absent = NodeSet::EMPTY.with(NodeId(1));
    assert_eq!(node.advance(), []);
    node.timing.down = NodeSet::EMPTY;
    assert_eq!(node.advance(), [request(2, 0)]);
}

#[test]
fn a_round_whose_leader_has_split_the_votes_ends_after_one_step() {
    let mut node = bench(&[]);
    node.hear(&[1], prepare(1, X));
    assert_eq!(node.hear(&[2, 3], prepare(1, Y)), []);
    assert_eq!(node.wait_for(100), [request(2, 0)]);
}
