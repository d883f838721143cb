use trellis_quorum::NodeId;
use trellis_scp::{MAX_NOMINATED, Nomination, Path, Statement, Value};

use crate::node::{Node, mesh, plain};

#[test]
fn only_a_leader_is_asked_to_propose_and_only_once() {
    assert!(!Node::new(plain()).led_by(&[1, 0]).slot.wants_proposal());
    let mut node = Node::new(plain()).led_by(&[0, 1]);
    assert!(node.is_quiet().slot.wants_proposal());
    assert!(!node.proposes('m').says("NOMINATE m").slot.wants_proposal());
    node.proposes('n').is_quiet();
}

#[test]
fn we_echo_the_leader_and_nobody_else() {
    Node::new(plain())
        .led_by(&[1, 2])
        .hears(&[2], "NOMINATE y")
        .hears(&[1], "NOMINATE x")
        .says("NOMINATE x");
}

#[test]
fn a_dead_leader_is_replaced_by_us() {
    let mut node = Node::new(plain()).led_by(&[1, 0]);
    assert!(
        node.has_deadline(Some(600))
            .times_out()
            .is_quiet()
            .slot
            .wants_proposal()
    );
    assert_eq!(node.took(&[Path::RoundAboveOne]).slot.round(), 2);
}

#[test]
fn a_dead_leader_is_replaced_by_a_peer_heard_before_or_after() {
    Node::new(plain())
        .led_by(&[1, 2])
        .hears(&[2], "NOMINATE y")
        .is_quiet()
        .times_out()
        .says("NOMINATE y");
    Node::new(plain())
        .led_by(&[1, 2])
        .times_out()
        .hears(&[2], "NOMINATE y")
        .says("NOMINATE y");
}

#[test]
fn a_later_leader_that_has_echoed_a_value_proposes_no_other() {
    let mut node = Node::new(plain()).led_by(&[1, 0]);
    assert!(
        !node
            .hears(&[1], "NOMINATE x")
            .says("NOMINATE x")
            .times_out()
            .is_quiet()
            .slot
            .wants_proposal()
    );
}

#[test]
fn an_earlier_leader_is_still_followed() {
    let mut node = Node::new(plain()).led_by(&[1, 2]);
    node.times_out()
        .hears(&[2], "NOMINATE y")
        .says("NOMINATE y")
        .hears(&[1], "NOMINATE x")
        .says("NOMINATE yx");
}

#[test]
fn rounds_end_at_fixed_times_however_late_we_look() {
    let mut node = Node::new(plain()).led_by(&[1, 2, 3, 4, 0]);
    assert_eq!(
        node.at_time(1500)
            .is_quiet()
            .has_deadline(Some(600 + 800 + 1000))
            .slot
            .round(),
        3
    );
    assert_eq!(
        node.at_time(u64::MAX)
            .is_quiet()
            .has_deadline(None)
            .slot
            .round(),
        5
    );
}

#[test]
fn a_new_schedule_adds_leaders_and_removes_none() {
    let mut node = Node::new(plain()).led_by(&[1, 2]);
    node.times_out().hears(&[4], "NOMINATE y").is_quiet();
    node.slot.set_leaders([3, 4, 0].map(NodeId).to_vec(), 100);
    node.says("NOMINATE y")
        .has_deadline(Some(100 + 600 + 800))
        .hears(&[1], "NOMINATE x")
        .says("NOMINATE yx");
}

#[test]
fn a_quorum_of_others_makes_us_accept_their_value() {
    Node::at("NOMINATE x")
        .hears(&[1, 2, 3, 4], "NOMINATE y")
        .says("NOMINATE x/y")
        .took(&[]);
}

#[test]
fn a_blocking_set_makes_us_accept_its_value() {
    let mut node = Node::at("NOMINATE x");
    node.hears(&[1, 2], "NOMINATE /y")
        .says("NOMINATE x/y")
        .took(&[Path::NominationAcceptedByBlockingSet]);
    node.hears(&[3], "NOMINATE y/y")
        .says("NOMINATE x/y + PREPARE 1y");
}

#[test]
fn a_leaders_accepted_value_is_preferred() {
    Node::new(plain())
        .led_by(&[1])
        .hears(&[1], "NOMINATE xy/y")
        .says("NOMINATE y");
    Node::new(plain())
        .led_by(&[2, 1])
        .hears(&[1], "NOMINATE xy/y")
        .is_quiet()
        .times_out()
        .says("NOMINATE y");
}

#[test]
fn a_lying_leader_gets_two_votes_at_most() {
    let mut node = Node::new(plain()).led_by(&[1]);
    node.hears(&[1], "NOMINATE x")
        .says("NOMINATE x")
        .hears(&[1], "NOMINATE xyz")
        .is_quiet();
    node.hears(&[1], "NOMINATE xyz/y").says("NOMINATE xy");
    node.hears(&[1], "NOMINATE xyz/yz")
        .hears(&[1], "NOMINATE xyz/zyx")
        .hears(&[1], "NOMINATE zyxm")
        .is_quiet();
}

#[test]
fn we_cast_no_vote_for_what_we_have_accepted() {
    Node::at("NOMINATE /x")
        .led_by(&[1])
        .hears(&[1], "NOMINATE x")
        .is_quiet();
}

#[test]
fn a_candidate_ends_the_rounds_and_the_echoing() {
    let mut node = Node::at("NOMINATE x/x").led_by(&[4, 3]);
    node.hears(&[1, 2, 3], "NOMINATE x/x")
        .says("NOMINATE x/x + PREPARE 1x")
        .has_deadline(None);
    node.hears(&[4], "NOMINATE y")
        .hears(&[4], "NOMINATE y/m")
        .is_quiet()
        .wants("");
}

#[test]
fn a_greater_candidate_changes_only_the_next_ballot() {
    let mut node = Node::at("NOMINATE x/x");
    node.hears(&[1, 2, 3], "NOMINATE x/x + PREPARE 1z")
        .says("NOMINATE x/x + PREPARE 1x");
    node.hears(&[1, 2], "NOMINATE x/xy")
        .says("NOMINATE x/xy + PREPARE 1x");
    node.hears(&[3], "NOMINATE x/xy")
        .is_quiet()
        .times_out()
        .says("NOMINATE x/xy + PREPARE 2y");
    assert!(node.slot.paths().contains(Path::SeveralCandidates));
}

#[test]
fn a_ballot_confirmed_as_prepared_outranks_the_candidates() {
    let mut node = Node::at("NOMINATE y/y + PREPARE 1x p=1x c=1 h=1");
    node.hears(&[1, 2, 3], "NOMINATE y/y + PREPARE 1x")
        .is_quiet()
        .times_out();
    node.says("NOMINATE y/y + PREPARE 2x p=1x c=1 h=1");
}

#[test]
fn a_candidate_leaves_alone_a_ballot_that_peers_made_us_open() {
    let mut node = Node::at("NOMINATE x/x");
    node.hears(&[1, 2], "PREPARE 1y p=1y")
        .says("NOMINATE x/x + PREPARE 1y p=1y");
    node.hears(&[1, 2, 3], "NOMINATE x/x").is_quiet();
}

fn numbered(range: std::ops::Range<usize>) -> Vec<Value> {
    range
        .map(|number| {
            Value(std::array::from_fn(
                |index| if index == 0 { number >> 8 } else { number } as u8,
            ))
        })
        .collect()
}

fn nominate(node: &mut Node, sender: usize, voted: Vec<Value>, accepted: Vec<Value>) {
    let statement = Statement {
        nomination: Some(Nomination { voted, accepted }),
        ..Statement::default()
    };
    node.slot
        .receive(NodeId(sender as u16), &statement)
        .unwrap();
}

#[test]
fn our_votes_stay_within_the_bound_however_many_lead() {
    let mut node = Node::new(mesh(300, 300)).led_by(&Vec::from_iter(1..300));
    for (leader, value) in (1..300).zip(numbered(0..299)) {
        nominate(&mut node, leader, vec![value], vec![]);
        node.slot.validated(value);
    }
    node.slot.advance(u64::MAX);
    assert_eq!(
        node.slot
            .take_statement()
            .unwrap()
            .statement
            .nomination
            .unwrap()
            .voted,
        numbered(0..MAX_NOMINATED)
    );
}

#[test]
fn what_we_want_and_accept_stays_within_the_bound_even_if_blocked_by_liars() {
    let mut node = Node::new(plain());
    for sender in 1..=4 {
        let first = sender % 2 * MAX_NOMINATED;
        nominate(
            &mut node,
            sender,
            vec![],
            numbered(first..first + MAX_NOMINATED),
        );
    }
    assert_eq!(node.is_quiet().slot.wanted().len(), MAX_NOMINATED);
    numbered(0..2 * MAX_NOMINATED)
        .into_iter()
        .for_each(|value| node.slot.validated(value));
    node.slot.advance(0);
    assert_eq!(
        node.slot
            .take_statement()
            .unwrap()
            .statement
            .nomination
            .unwrap()
            .accepted
            .len(),
        MAX_NOMINATED
    );
}
