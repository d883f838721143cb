use trellis_quorum::NodeId;
use trellis_scp::Path;

use crate::node::{Node, led};

fn follower(said: &str) -> Node {
    Node::new(led(4)).having_said(said).led_by(&[4, 1, 2, 3, 0])
}

fn second_leader(said: &str) -> Node {
    Node::new(led(4)).having_said(said).led_by(&[4, 0, 1, 2, 3])
}

#[test]
fn after_a_silent_leader_the_next_is_followed_but_not_before_its_round() {
    let mut node = Node::new(led(4)).led_by(&[4, 1, 2]);
    node.hears(&[1], "NOMINATE y + PREPARE 2y")
        .times_out()
        .says("NOMINATE y + PREPARE 2y");
    node.took(&[
        Path::RoundAboveOne,
        Path::CounterAboveOne,
        Path::LeaderFollowed,
    ]);
}

#[test]
fn the_next_leaders_body_is_fetched_ahead_and_awaited() {
    let mut node = Node::new(led(4)).led_by(&[4, 1, 2]);
    node.hears(&[1], "PREPARE 2m")
        .is_quiet()
        .wants("m")
        .times_out()
        .is_quiet()
        .wants("m");
    node.gets_body('m').says("PREPARE 2m");
}

#[test]
fn a_lost_ballot_calls_the_next_leader_at_once() {
    let mut node = follower("PREPARE 1x");
    node.hears(&[2], "PREPARE 1y")
        .hears(&[1], "PREPARE 2z")
        .says("PREPARE 2z");
    node.took(&[
        Path::RoundAboveOne,
        Path::RoundCutShort,
        Path::CounterAboveOne,
        Path::LeaderFollowed,
    ]);
}

#[test]
fn a_ballot_that_is_not_lost_is_kept_for_one_more_round() {
    let mut node = follower("PREPARE 1x");
    node.hears(&[1], "PREPARE 2z")
        .times_out()
        .is_quiet()
        .has_deadline(Some(600 + 800))
        .times_out()
        .says("PREPARE 2z");
}

#[test]
fn no_leader_takes_us_off_a_prepared_ballot_that_can_still_win() {
    let mut node = follower("PREPARE 1y p=1y");
    node.hears(&[1], "PREPARE 2z")
        .hears(&[2], "PREPARE 1x")
        .at_time(1500)
        .is_quiet();
}

#[test]
fn a_value_confirmed_as_prepared_outranks_the_leaders() {
    let mut node = follower("PREPARE 1x p=1x c=1 h=1");
    node.hears(&[2], "PREPARE 1y")
        .hears(&[1], "PREPARE 2z")
        .says("PREPARE 2x p=1x c=1 h=1");
}

#[test]
fn only_a_rounds_own_leader_names_its_ballot_and_only_once() {
    let mut node = Node::new(led(4)).led_by(&[4, 1, 2]);
    node.hears(&[4], "PREPARE 2z")
        .hears(&[1], "PREPARE 2m")
        .times_out()
        .is_quiet();
    node.hears(&[1], "PREPARE 2y").is_quiet();
}

#[test]
fn a_leader_takes_over_a_lost_ballot_with_a_fresh_value() {
    let mut node = second_leader("NOMINATE x + PREPARE 1x");
    assert!(
        !node
            .hears(&[1], "PREPARE 1y")
            .is_quiet()
            .slot
            .wants_proposal()
    );
    assert!(
        node.hears(&[2], "PREPARE 1y")
            .is_quiet()
            .slot
            .wants_proposal()
    );
    node.proposes('z').says("NOMINATE x + PREPARE 2z");
    node.took(&[
        Path::RoundAboveOne,
        Path::RoundCutShort,
        Path::CounterAboveOne,
        Path::BallotLed,
    ]);
}

#[test]
fn a_leader_carries_on_what_it_has_accepted_as_prepared() {
    let mut node = second_leader("NOMINATE y + PREPARE 1y p=1x");
    assert!(
        !node
            .hears(&[1, 2], "PREPARE 1x")
            .says("NOMINATE y + PREPARE 2x p=1x")
            .slot
            .wants_proposal()
    );
}

#[test]
fn a_blocking_set_is_followed_whoever_leads_it() {
    follower("PREPARE 1x")
        .hears(&[3, 4], "PREPARE 3y")
        .says("PREPARE 3y");
    follower("PREPARE 1x")
        .hears(&[3, 4], "PREPARE 3m")
        .is_quiet()
        .wants("m")
        .gets_body('m')
        .says("PREPARE 3m");
}

#[test]
fn blockers_that_disagree_bring_us_to_a_led_ballot_only_with_its_leaders_value() {
    let mut node = follower("PREPARE 1x");
    node.hears(&[3], "PREPARE 3m")
        .hears(&[4], "PREPARE 3n")
        .hears(&[2], "PREPARE 3y")
        .says("PREPARE 3y");
}

#[test]
fn without_a_leaders_word_the_timer_still_moves_us_on() {
    let mut node = follower("PREPARE 1x");
    node.hears(&[3], "PREPARE 4m")
        .hears(&[4], "PREPARE 4n")
        .hears(&[1], "PREPARE 1x")
        .is_quiet();
    node.at_time(1000).says("PREPARE 2x");
}

#[test]
fn after_the_led_rounds_leaders_name_no_ballots() {
    let mut node = Node::new(led(2))
        .having_said("PREPARE 2x")
        .led_by(&[4, 1, 2, 3]);
    node.hears(&[2], "PREPARE 3y").at_time(5_000).is_quiet();
    node.hears(&[3], "PREPARE 3z").says("PREPARE 3x");
}

#[test]
fn after_a_split_rounds_still_end_at_fixed_times_whenever_it_was_seen_and_under_a_new_schedule() {
    for seen_ms in [0, 300, 599] {
        let mut node = follower("PREPARE 1x");
        node.at_time(seen_ms)
            .hears(&[2, 4], "PREPARE 1y")
            .is_quiet()
            .has_deadline(Some(300 + 800));
        node.slot
            .set_leaders([4, 1, 3, 2].map(NodeId).to_vec(), 100);
        node.has_deadline(Some(100 + 300 + 800))
            .times_out()
            .is_quiet();
        assert_eq!(
            node.has_deadline(Some(100 + 300 + 800 + 1000)).slot.round(),
            3
        );
    }
}

#[test]
fn a_candidate_stops_the_rounds_only_while_the_ballot_is_on_its_way() {
    follower("NOMINATE x/x + PREPARE 1x")
        .hears(&[1, 2, 3], "NOMINATE x/x")
        .is_quiet()
        .has_deadline(Some(600));
    follower("NOMINATE x/x + PREPARE 1x p=1x")
        .hears(&[1, 2, 3], "NOMINATE x/x")
        .is_quiet()
        .has_deadline(None);
}

#[test]
fn a_ballot_lost_to_a_prepared_value_is_left_for_that_value_without_a_leader() {
    let mut node = follower("PREPARE 2y p=1x");
    node.hears(&[1, 2, 3], "PREPARE 1x p=1x c=1 h=1")
        .says("PREPARE 3x p=1x h=1");
    assert!(node.slot.paths().contains(Path::ReturnedToPrepared));
}

#[test]
fn one_timeout_is_enough_to_join_the_few_who_were_led_ahead() {
    for (ahead, next) in [
        ("PREPARE 4x", "4x"),
        ("PREPARE 4y", "2x"),
        ("PREPARE 5x", "2x"),
    ] {
        let mut node = follower("PREPARE 1x p=1x c=1 h=1");
        node.hears(&[1, 2], "PREPARE 1x")
            .hears(&[4], ahead)
            .is_quiet();
        node.at_time(1000)
            .says(&format!("PREPARE {next} p=1x c=1 h=1"));
    }
}

#[test]
fn a_leader_that_has_a_candidate_names_it_and_no_fresh_value() {
    let mut node = second_leader("NOMINATE y/x + PREPARE 1y");
    node.hears(&[1, 2, 3], "NOMINATE x/x")
        .hears(&[1, 2], "PREPARE 1z")
        .says("NOMINATE y/x + PREPARE 2x");
}

#[test]
fn one_timeout_is_enough_to_join_those_who_were_led_ahead_with_our_candidate() {
    let mut node = follower("NOMINATE x/x + PREPARE 1x");
    node.hears(&[1, 2, 3], "NOMINATE x/x")
        .hears(&[1, 2], "PREPARE 1y")
        .hears(&[4], "PREPARE 4x")
        .is_quiet();
    node.at_time(1000).says("NOMINATE x/x + PREPARE 4x");
}

#[test]
fn a_node_with_no_choice_of_value_catches_up_at_once() {
    let mut node = follower("PREPARE 1x p=1x c=1 h=1");
    node.hears(&[2], "PREPARE 4m")
        .hears(&[4], "PREPARE 4n")
        .says("PREPARE 4x p=1x c=1 h=1");
}

#[test]
fn where_no_later_leader_names_a_ballot_the_first_opens_on_our_vote() {
    for (led_rounds, now_ms) in [(4, 0), (1, 600)] {
        let mut node = Node::new(led(led_rounds)).led_by(&[4, 1, 2]);
        node.at_time(now_ms)
            .is_quiet()
            .hears_at_once(&[4], "NOMINATE y")
            .hears_at_once(&[2, 3], "PREPARE 1x p=1x");
        node.says("NOMINATE y + PREPARE 1y p=1x");
    }
}

#[test]
fn with_a_candidate_the_last_led_round_is_the_last() {
    let mut node = Node::new(led(2))
        .having_said("NOMINATE x/x + PREPARE 1x")
        .led_by(&[4, 1, 2, 3]);
    node.hears(&[1, 2, 3], "NOMINATE x/x")
        .times_out()
        .is_quiet()
        .has_deadline(None);
}

#[test]
fn a_leader_is_needed_before_the_first_ballot_and_once_it_is_lost() {
    assert!(Node::new(led(4)).slot.needs_a_leader());
    let mut node = follower("PREPARE 1x");
    assert!(
        !node
            .hears(&[2], "PREPARE 1y")
            .is_quiet()
            .slot
            .needs_a_leader()
    );
    assert!(
        node.hears(&[3], "PREPARE 1y")
            .is_quiet()
            .slot
            .needs_a_leader()
    );
}

#[test]
fn no_leaders_body_is_fetched_once_our_value_is_fixed() {
    for said in ["PREPARE 1x p=1x c=1 h=1", "CONFIRM 1x p=1 c=1 h=1"] {
        follower(said)
            .hears(&[1], "PREPARE 2m")
            .is_quiet()
            .wants("");
    }
}

#[test]
fn blockers_beside_us_do_not_keep_us_from_the_next_leader() {
    follower("PREPARE 2x")
        .hears(&[3, 4], "PREPARE 2y")
        .hears(&[2], "PREPARE 3z")
        .says("PREPARE 3z");
}

#[test]
fn a_leader_that_has_reached_its_counter_already_proposes_nothing() {
    let mut node = Node::new(led(2))
        .having_said("NOMINATE x + PREPARE 2x")
        .led_by(&[4, 0, 1]);
    node.hears(&[1, 2], "PREPARE 2y").is_quiet();
    assert_eq!((node.slot.round(), node.slot.wants_proposal()), (2, false));
}
