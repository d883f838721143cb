use trellis_scp::Path;

use crate::node::{Node, early, plain};

#[test]
fn the_first_vote_waits_for_the_body() {
    let mut node = Node::new(early()).led_by(&[1]);
    node.hears(&[1], "NOMINATE m + PREPARE 1m")
        .is_quiet()
        .wants("m");
    node.gets_body('m')
        .says("NOMINATE m + PREPARE 1m")
        .wants("");
}

#[test]
fn accepting_a_nomination_waits_for_the_body() {
    let mut node = Node::new(plain());
    node.hears(&[1], "NOMINATE mn/mn").is_quiet().wants("");
    node.hears(&[2, 3, 4], "NOMINATE m/m").is_quiet().wants("m");
    node.gets_body('m')
        .says("NOMINATE /m + PREPARE 1m")
        .wants("");
}

#[test]
fn the_next_leaders_value_is_fetched_ahead_but_no_later_ones() {
    let mut node = Node::new(plain()).led_by(&[1, 2, 3]);
    node.hears(&[3], "NOMINATE n")
        .hears(&[2], "NOMINATE mn")
        .hears(&[1], "NOMINATE m")
        .is_quiet()
        .wants("m");
    node.times_out().is_quiet().wants("mn");
}

#[test]
fn a_leader_that_withholds_its_body_does_not_stop_us_proposing() {
    let mut node = Node::new(plain()).led_by(&[1, 0]);
    assert!(
        node.hears(&[1], "NOMINATE m")
            .is_quiet()
            .times_out()
            .is_quiet()
            .slot
            .wants_proposal()
    );
}

#[test]
fn the_commit_vote_is_held_and_then_released() {
    let mut node = Node::new(plain());
    node.hears(&[1, 2], "PREPARE 1m p=1m")
        .says("PREPARE 1m p=1m")
        .wants("m");
    node.hears(&[3], "PREPARE 1m p=1m")
        .says("PREPARE 1m p=1m h=1");
    node.took(&[
        Path::PrepareAcceptedByBlockingSet,
        Path::CommitVoteAwaitedBody,
    ]);
    node.gets_body('m').says("PREPARE 1m p=1m c=1 h=1");
}

#[test]
fn a_peers_late_commit_vote_is_news() {
    let mut node = Node::at("PREPARE 1x p=1x c=1 h=1");
    node.hears(&[1, 2, 3], "PREPARE 1x p=1x h=1")
        .hears(&[1, 2, 3], "PREPARE 1x p=1x c=1 h=1");
    node.says("CONFIRM 1x p=1 c=1 h=1");
}

#[test]
fn the_value_of_our_next_ballot_is_wanted_until_another_is_committed() {
    let mut node = Node::at("PREPARE 1x p=1m");
    node.hears(&[1, 2, 3], "PREPARE 1m p=1m")
        .is_quiet()
        .wants("m");
    node.hears(&[1, 2], "CONFIRM 2y p=2 c=2 h=2")
        .says("CONFIRM 2y p=2 c=2 h=2")
        .wants("");
}

#[test]
fn a_decision_is_followed_without_the_body() {
    let mut node = Node::new(plain()).led_by(&[4]);
    node.hears(&[4], "NOMINATE n")
        .hears_at_once(&[1, 2, 3], "CONFIRM 1m p=1 c=1 h=1");
    node.says("EXTERNALIZE 1m h=1")
        .wants("m")
        .gets_body('m')
        .gets_body('n')
        .is_quiet()
        .wants("");
}
