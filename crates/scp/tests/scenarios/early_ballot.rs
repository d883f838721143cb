use crate::node::{Node, early};

#[test]
fn the_first_vote_opens_the_ballot_and_later_votes_leave_it() {
    let mut node = Node::new(early()).led_by(&[1, 2]);
    node.hears(&[1], "NOMINATE x")
        .says("NOMINATE x + PREPARE 1x");
    node.hears(&[2], "NOMINATE y")
        .is_quiet()
        .times_out()
        .says("NOMINATE xy + PREPARE 1x + ROUND 2");
}

#[test]
fn without_its_leader_the_first_ballot_opens_on_a_candidate() {
    Node::new(early())
        .led_by(&[4])
        .hears_at_once(&[1, 2, 3], "NOMINATE x/x")
        .says("NOMINATE /x")
        .times_out()
        .says("NOMINATE /x + PREPARE 1x");
}

#[test]
fn a_late_candidate_does_not_disturb_a_node_that_accepted_commit() {
    let mut node = Node::new(early()).having_said("NOMINATE x/x + CONFIRM 1x p=1 c=1 h=1");
    node.hears(&[1, 2, 3], "NOMINATE x/x").is_quiet();
}

#[test]
fn nomination_rides_along_while_ballot_one_is_winning() {
    for (ballot, timed_out) in [
        ("PREPARE 1x p=1x c=1 h=1", "PREPARE 2x p=1x c=1 h=1"),
        ("CONFIRM 1x p=1 c=1 h=1", "CONFIRM 2x p=1 c=1 h=1"),
    ] {
        let mut node = Node::new(early()).having_said(ballot).led_by(&[0]);
        assert!(
            !node
                .hears(&[1, 2, 3], "PREPARE 1x")
                .is_quiet()
                .slot
                .wants_proposal()
        );
        node.hears(&[1, 2], "NOMINATE /y")
            .is_quiet()
            .times_out()
            .says(&format!("NOMINATE /y + {timed_out} + ROUND 2"));
    }
}

#[test]
fn nomination_is_never_held_back_unless_a_timer_will_release_it() {
    let mut node = Node::new(early()).having_said("PREPARE 1x p=1x c=1 h=1 + ROUND 2");
    node.hears(&[1, 2], "NOMINATE /y")
        .has_deadline(None)
        .says("NOMINATE /y + PREPARE 1x p=1x c=1 h=1 + ROUND 2");
}

#[test]
fn nomination_is_not_held_back_after_ballot_one() {
    let mut node = Node::new(early()).having_said("PREPARE 2x p=2x c=2 h=2");
    node.hears(&[1, 2, 3], "PREPARE 2x")
        .hears(&[1, 2], "NOMINATE /y")
        .says("NOMINATE /y + PREPARE 2x p=2x c=2 h=2");
}
