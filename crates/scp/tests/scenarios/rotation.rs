//! Rounds take 600, 800, 1,000 ms and so on without a ballot, and 1,000, 1,500, 2,000 ms from a vote.

use trellis_scp::{Config, Path};

use crate::node::{Node, led, mesh, network, trusts};
use crate::notation::{statement, value};

fn follower(said: &str) -> Node {
    Node::new(led(4)).having_said(said).led_by(&[4, 1, 2, 3, 0])
}

fn leader_of(round: usize, said: &str) -> Node {
    let mut leaders = vec![4, 1, 2, 3];
    leaders.insert(round - 1, 0);
    Node::new(led(4)).having_said(said).led_by(&leaders)
}

/// A follower that said `ballot`, and has just entered `round`.
fn follower_in(round: u32, ballot: &str) -> Node {
    let mut node = follower(&format!("{ballot} + ROUND {round}"));
    node.hears_at_once(&[1, 2, 3], &format!("ROUND {round}"));
    node
}

#[test]
fn after_a_silent_leader_the_next_is_followed_once_a_quorum_has_given_up() {
    let mut node = Node::new(led(4)).led_by(&[4, 1, 2]);
    node.hears(&[1], "NOMINATE y + PREPARE 2y + ROUND 2")
        .times_out()
        .says("NOMINATE y + ROUND 2")
        .has_deadline(None);
    node.hears(&[2, 3], "ROUND 2")
        .says("NOMINATE y + PREPARE 2y + ROUND 2")
        .took(&[
            Path::RoundAboveOne,
            Path::CounterAboveOne,
            Path::LeaderFollowed,
        ]);
}

#[test]
fn a_node_that_gave_up_alone_still_takes_part_in_the_round() {
    let mut node = Node::new(led(4)).led_by(&[4, 1, 2]);
    node.times_out().says("ROUND 2");
    node.hears(&[4], "PREPARE 1x").says("PREPARE 1x + ROUND 2");
    node.hears_at_once(&[1, 2, 3], "PREPARE 1x p=1x")
        .says("PREPARE 1x p=1x c=1 h=1 + ROUND 2");
}

#[test]
fn a_first_ballot_that_came_late_is_kept_until_it_is_lost_or_times_out() {
    let kept = || {
        let mut node = Node::new(led(4)).led_by(&[4, 1, 2]);
        node.times_out().says("ROUND 2");
        node.hears(&[4], "PREPARE 1x").says("PREPARE 1x + ROUND 2");
        node.hears(&[1], "PREPARE 2y + ROUND 2")
            .hears(&[2, 3], "ROUND 2")
            .is_quiet();
        node
    };
    kept()
        .hears(&[2], "PREPARE 2y")
        .says("PREPARE 2y + ROUND 2");
    kept().times_out().says("PREPARE 2y + ROUND 2");
}

#[test]
fn no_single_node_moves_our_round_or_our_counter() {
    for lie in ["ROUND 9", "PREPARE 2x + ROUND 2", "PREPARE 1x p=4x"] {
        let mut node = follower("PREPARE 1x p=1x c=1 h=1");
        node.hears(&[1], lie).is_quiet();
        node.times_out().says("PREPARE 1x p=1x c=1 h=1 + ROUND 2");
        node.at_time(60_000).is_quiet();
    }
}

#[test]
fn we_join_a_blocking_set_only_as_far_as_it_blocks() {
    follower("PREPARE 1x")
        .hears(&[1], "ROUND 900")
        .hears(&[2], "ROUND 4")
        .says("PREPARE 1x + ROUND 4");
}

#[test]
fn others_can_raise_our_round_above_a_thousand_only_by_one_a_second() {
    follower("PREPARE 1x + ROUND 2")
        .at_time(2_999)
        .hears(&[1, 2], "ROUND ∞")
        .says("PREPARE 1x + ROUND 1002");
}

#[test]
fn a_node_that_has_externalized_is_not_waited_for() {
    follower("PREPARE 1x + ROUND 2")
        .hears(&[1, 2], "PREPARE 2y + ROUND 2")
        .hears(&[3], "EXTERNALIZE 1z h=1")
        .says("PREPARE 2y + ROUND 2");
}

#[test]
fn the_next_leaders_body_is_fetched_ahead_and_awaited() {
    let mut node = follower("PREPARE 1x + ROUND 2");
    node.hears(&[1], "PREPARE 2m + ROUND 2")
        .is_quiet()
        .wants("m");
    node.hears(&[2, 3], "ROUND 2").is_quiet().wants("m");
    node.gets_body('m').says("PREPARE 2m + ROUND 2");
}

#[test]
fn no_leaders_body_is_fetched_once_we_have_accepted_commit() {
    follower("CONFIRM 1x p=1 c=1 h=1")
        .hears(&[1], "PREPARE 2m")
        .is_quiet()
        .wants("");
}

#[test]
fn a_lost_ballot_is_given_up_at_once() {
    assert!(Node::new(led(4)).slot.needs_a_leader());
    let mut node = follower("PREPARE 1x");
    assert!(!node.hears(&[2], "PREPARE 1y").slot.needs_a_leader());
    node.hears(&[3], "PREPARE 1y")
        .says("PREPARE 1x + ROUND 2")
        .took(&[Path::RoundAboveOne, Path::RoundCutShort]);
    assert!(node.slot.needs_a_leader());
}

#[test]
fn a_ballot_has_its_whole_timeout_from_our_vote() {
    let mut node = Node::new(led(4)).led_by(&[4, 1, 2]);
    node.is_quiet().has_deadline(Some(600));
    node.at_time(599)
        .hears_at_once(&[4], "PREPARE 1x")
        .says("PREPARE 1x")
        .has_deadline(Some(1_599));
}

#[test]
fn a_later_leader_that_dawdles_shortens_its_own_ballot() {
    for (named_ms, deadline_ms) in [(1_000, 3_000), (1_900, 3_000)] {
        follower_in(3, "PREPARE 1x p=1x")
            .is_quiet()
            .at_time(named_ms)
            .hears_at_once(&[2], "PREPARE 3y")
            .says("PREPARE 3y p=1x + ROUND 3")
            .has_deadline(Some(deadline_ms));
    }
}

#[test]
fn a_leader_gets_half_a_round_at_least_however_long_ago_we_requested_it() {
    for (entered_ms, deadline_ms) in [(100, 800), (5_000, 5_400)] {
        follower("ROUND 2")
            .at_time(entered_ms)
            .hears_at_once(&[1, 2, 3], "ROUND 2")
            .is_quiet()
            .has_deadline(Some(deadline_ms));
    }
}

#[test]
fn only_a_rounds_own_leader_names_its_ballot_and_only_once() {
    let mut node = follower_in(2, "PREPARE 1x");
    node.hears(&[4], "PREPARE 2z")
        .hears(&[1], "PREPARE 2m")
        .hears(&[1], "PREPARE 2y")
        .is_quiet();
}

#[test]
fn leaders_take_turns_for_as_long_as_the_slot_is_open() {
    follower_in(52, "PREPARE 1x")
        .hears(&[1], "PREPARE 52y")
        .says("PREPARE 52y + ROUND 52");
}

#[test]
fn a_blocking_set_is_followed_whoever_leads_it() {
    follower_in(2, "PREPARE 1x")
        .hears(&[3, 4], "PREPARE 2y")
        .says("PREPARE 2y + ROUND 2");
    follower_in(2, "PREPARE 1x")
        .hears(&[3, 4], "PREPARE 2m")
        .is_quiet()
        .wants("m")
        .gets_body('m')
        .says("PREPARE 2m + ROUND 2");
}

#[test]
fn blockers_that_disagree_leave_the_choice_to_the_leader() {
    follower_in(3, "PREPARE 1x")
        .hears(&[3], "PREPARE 3x")
        .hears(&[4], "PREPARE 3z")
        .is_quiet()
        .hears(&[2], "PREPARE 3y")
        // With two nodes on other values, that ballot is lost from the start.
        .says("PREPARE 3y + ROUND 4");
}

#[test]
fn a_leader_that_has_named_its_ballot_wants_no_other_value() {
    let mut node = leader_of(2, "NOMINATE x + PREPARE 2x + ROUND 2");
    node.hears_at_once(&[1, 2, 3], "ROUND 2").is_quiet();
    assert!(!node.slot.wants_proposal());
}

#[test]
fn without_its_leader_a_round_tries_the_candidate() {
    let mut node = follower_in(2, "NOMINATE y/y + PREPARE 1x");
    node.hears_at_once(&[1, 2, 3], "NOMINATE y/y")
        .is_quiet()
        .times_out()
        .says("NOMINATE y/y + PREPARE 2y + ROUND 2");
}

#[test]
fn no_commit_vote_is_cast_for_a_round_that_we_have_left() {
    follower("PREPARE 1x p=1x")
        .hears_at_once(&[1, 2, 3], "ROUND 2")
        .says("PREPARE 1x p=1x + ROUND 2")
        .hears(&[1, 2, 3], "PREPARE 1x p=1x")
        .says("PREPARE 1x p=1x h=1 + ROUND 2");
}

#[test]
fn a_lock_does_not_rise_to_a_round_that_we_have_left() {
    follower_in(4, "PREPARE 3x p=3x c=1 h=1")
        .is_quiet()
        .hears(&[1, 2, 3], "PREPARE 3x p=3x")
        .is_quiet();
}

#[test]
fn a_value_that_was_only_confirmed_as_prepared_gives_way_to_the_leaders() {
    let mut node = follower_in(2, "PREPARE 1x p=1x h=1");
    node.hears(&[1], "PREPARE 2y")
        .says("PREPARE 2y p=1x + ROUND 2");
    assert!(node.slot.paths().contains(Path::PreparedValueLeft));
}

#[test]
fn a_locked_node_follows_to_another_value_only_once_its_lock_is_aborted() {
    let mut node = follower_in(3, "PREPARE 1x p=1x c=1 h=1");
    node.hears(&[2], "PREPARE 3y p=2y h=2")
        .hears(&[1], "PREPARE 2y p=2y")
        .says("PREPARE 3y p=2y p'=1x + ROUND 3");
}

#[test]
fn a_lock_in_the_round_before_needs_no_leader() {
    follower_in(2, "PREPARE 1x p=1x c=1 h=1").says("PREPARE 2x p=1x c=1 h=1 + ROUND 2");
    let mut node = follower("PREPARE 1y p=1x + ROUND 2");
    node.hears_at_once(&[1], "PREPARE 2z p=1x + ROUND 2")
        .hears_at_once(&[2, 3], "PREPARE 1x p=1x c=1 h=1 + ROUND 2")
        .says("PREPARE 2x p=1x h=1 + ROUND 2");
}

#[test]
fn a_leader_takes_over_a_lost_ballot_with_a_fresh_value() {
    let mut node = leader_of(2, "NOMINATE x + PREPARE 1x");
    node.hears(&[1], "PREPARE 1y").is_quiet();
    assert!(!node.slot.wants_proposal());
    node.hears(&[2], "PREPARE 1y")
        .says("NOMINATE x + PREPARE 1x + ROUND 2");
    assert!(node.slot.wants_proposal());
    node.proposes('z').says("NOMINATE x + PREPARE 2z + ROUND 2");
}

#[test]
fn a_leader_carries_on_what_it_has_accepted_as_prepared() {
    leader_of(2, "NOMINATE y + PREPARE 1y p=1x")
        .hears(&[1, 2], "PREPARE 1x")
        .says("NOMINATE y + PREPARE 2x p=1x + ROUND 2");
}

#[test]
fn a_leader_that_has_a_candidate_names_it_and_no_fresh_value() {
    leader_of(2, "NOMINATE y/x + PREPARE 1y")
        .hears(&[1, 2, 3], "NOMINATE x/x")
        .hears(&[1, 2], "PREPARE 1z")
        .says("NOMINATE y/x + PREPARE 2x + ROUND 2");
}

#[test]
fn a_leader_that_may_be_unaware_of_a_lock_waits_and_names_the_highest() {
    let mut node = leader_of(3, "NOMINATE x + PREPARE 1x p=1x h=1 + ROUND 3");
    node.hears(&[1, 2, 3], "ROUND 3")
        .is_quiet()
        .has_deadline(Some(1_000));
    node.at_time(999)
        .hears_at_once(&[1, 2, 3], "PREPARE 2y p=2y")
        .says("NOMINATE x + PREPARE 3y p=2y p'=1x h=2 + ROUND 3");
}

#[test]
fn a_leader_that_hears_of_no_higher_lock_names_its_own_after_the_wait() {
    leader_of(3, "NOMINATE x + PREPARE 1x p=1x h=1 + ROUND 3")
        .hears(&[1, 2, 3], "ROUND 3")
        .is_quiet()
        .times_out()
        .says("NOMINATE x + PREPARE 3x p=1x h=1 + ROUND 3");
}

#[test]
fn followers_wait_for_a_leader_that_may_be_waiting() {
    follower_in(3, "PREPARE 1x p=1x")
        .is_quiet()
        .has_deadline(Some(2_000))
        .at_time(300)
        .hears(&[2], "PREPARE 3m")
        .is_quiet()
        .has_deadline(Some(1_300));
}

/// A liar has had each of nodes 1 and 2 accept two higher ballots, and so drop the lock's from its statement.
#[test]
fn a_lock_is_confirmed_though_later_ballots_crowd_it_out_of_statements() {
    let mut node = follower("PREPARE 1m p=1m + ROUND 9");
    node.hears_at_once(&[1], "PREPARE 5y p=3y p'=2z")
        .hears_at_once(&[2], "PREPARE 5x p=5x p'=4n")
        .hears_at_once(&[3], "PREPARE 1m p=1m c=1 h=1");
    node.gets_body('m').slot.advance(0);
    let saved = node.slot.take_statement().unwrap();
    assert_eq!(
        saved.confirmed_prepared,
        Some(crate::notation::ballot("1m"))
    );
}

#[test]
fn a_value_that_nobody_holds_is_never_confirmed_by_implication() {
    let mut node = follower("PREPARE 5y p=3y p'=2z + ROUND 9");
    node.hears(&[1], "PREPARE 5x p=5x p'=4n")
        .hears(&[2], "PREPARE 5z p=5z p'=4y")
        .hears_at_once(&[3], "PREPARE 1m p=1m c=1 h=1")
        // Joining this round makes it save a statement, with what it has confirmed.
        .hears_at_once(&[1, 2], "ROUND 10")
        .slot
        .advance(0);
    let saved = node.slot.take_statement().unwrap();
    assert_eq!(saved.confirmed_prepared, None);
    assert!(node.slot.wanted().contains(&crate::notation::value('m')));
}

/// Node 1 is honest, and node 2 names a value that has no body. Together they would block us.
#[test]
fn a_value_that_nobody_holds_is_never_accepted_by_implication() {
    let mut node = follower("PREPARE 5y + ROUND 9");
    node.hears(&[1], "PREPARE 5x p=5x p'=4n")
        .hears(&[2], "PREPARE 1m p=1m")
        .is_quiet();
    node.gets_body('m').says("PREPARE 5y p=1m + ROUND 9");
}

/// We need node 1 or node 2. So nodes 1 and 3 are a quorum of ours, but do not block us. Between them they have
/// accepted that our lock is aborted, though only node 1 names the ballot that aborts it.
#[test]
fn a_lock_is_released_and_never_carried_over_to_a_value_confirmed_by_implication() {
    let core = trusts(2, &[1, 3]);
    let config = Config {
        timing: led(4).timing,
        ..network(vec![trusts(1, &[1, 2]), core.clone(), core.clone(), core])
    };
    for lock in ["c=1", "c=1 h=1"] {
        let mut node = Node::new(config.clone())
            .having_said(&format!("PREPARE 1x p=3x {lock} + ROUND 9"))
            .led_by(&[2]);
        node.hears_at_once(&[1], "PREPARE 3x p=2y p'=2m")
            .hears_at_once(&[3], "PREPARE 3x p=3x p'=2z")
            .says("PREPARE 2y p=3x p'=2y h=2 + ROUND 9");
    }
}

/// The leader's lock rests on nodes that died unheard, so we have accepted nothing. It still waits before it speaks.
#[test]
fn after_the_first_leaders_one_that_waits_is_followed_though_we_know_of_no_lock() {
    let mut node = follower_in(6, "PREPARE 5y");
    node.is_quiet().at_time(1_700).is_quiet();
    node.hears_at_once(&[4], "PREPARE 6x p=2x c=2 h=2 + ROUND 6")
        .says("PREPARE 6x + ROUND 6");
}

/// Node 1 is locked on a later ballot than ours, which it prepared with nodes that died unheard.
#[test]
fn a_lone_survivors_later_lock_releases_ours_only_where_it_could_fork_the_network_anyway() {
    let keeps_its_lock = |config: Config, others: &[u16]| {
        let timing = led(4).timing;
        let mut node =
            Node::new(Config { timing, ..config }).having_said("PREPARE 5x p=2x c=2 h=2 + ROUND 5");
        node.hears_at_once(&[1], "PREPARE 5y p=3y p'=2x c=3 h=3 + ROUND 5");
        node.hears_at_once(others, "PREPARE 5x + ROUND 5");
        node.slot.advance(0);
        let said = node.slot.take_statement();
        said.is_none_or(|it| it.statement.ballot == statement("PREPARE 5x p=2x c=2 h=2").ballot)
    };
    assert!(!keeps_its_lock(mesh(2, 3), &[]));
    assert!(keeps_its_lock(mesh(3, 4), &[2]));
}

/// Nodes 1 and 2 need only each other. We need any two of 0, 1 and 3, so they neither block us nor satisfy us. If our
/// clock finds their value too early, only this lets us vote for it.
#[test]
fn a_value_is_backed_by_a_quorum_that_is_not_ours() {
    let (ours, theirs) = (trusts(2, &[0, 1, 3]), trusts(2, &[1, 2]));
    let mut node = Node::new(network(vec![ours.clone(), theirs.clone(), theirs, ours]));
    node.hears(&[1], "EXTERNALIZE 1m h=1").is_quiet();
    assert!(!node.slot.is_backed_by_quorum(value('m')));
    node.hears(&[2], "EXTERNALIZE 1m h=1").is_quiet();
    assert!(node.slot.is_backed_by_quorum(value('m')));
}

fn two_of_three(said: &str) -> Node {
    let timing = led(4).timing;
    Node::new(Config {
        timing,
        ..mesh(2, 3)
    })
    .having_said(said)
}

#[test]
fn a_lone_survivor_that_has_externalized_releases_our_lock_too() {
    let mut node = two_of_three("PREPARE 5x p=1x c=1 + ROUND 5");
    node.hears_at_once(&[1], "EXTERNALIZE ∞y h=∞")
        .slot
        .advance(0);
    assert_eq!(node.slot.externalized(), Some(value('y')));
}

/// We lack a valid body for `m`, as our clock finds it too early. The other node that nominated it has died unheard.
#[test]
fn a_lone_survivors_nomination_vouches_for_the_value_of_its_early_vote() {
    let mut node = two_of_three("PREPARE 5x + ROUND 5");
    node.hears_at_once(&[1], "NOMINATE m + PREPARE 5m p=1m c=1 + ROUND 5")
        .slot
        .advance(0);
    assert!(node.slot.is_stuck_on(value('m')));
}

/// Node 1 completes our quorum, has asked for every round there is, and stands against a ballot that it raised us to.
#[test]
fn a_liar_that_spoils_every_round_at_once_cannot_keep_the_rules_running() {
    let timing = led(4).timing;
    let mut node = Node::new(Config {
        timing,
        ..mesh(2, 2)
    })
    .having_said("PREPARE 1000000y");
    node.hears_at_once(&[1], "PREPARE 1000000x + ROUND ∞")
        .slot
        .advance(0);
    assert!(node.slot.round() < 1_010, "{}", node.slot.round());
}
