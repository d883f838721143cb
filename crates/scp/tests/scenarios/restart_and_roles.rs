use trellis_scp::Config;

use crate::node::{Node, early, led, mesh, network, plain, trusts};
use crate::notation::{statement, value};

#[test]
fn a_restart_after_any_statement_carries_on_from_it() {
    let steps = [
        "NOMINATE x",
        "NOMINATE x/x",
        "NOMINATE x/x + PREPARE 1x",
        "NOMINATE x/x + PREPARE 1x p=1x",
        "NOMINATE x/x + PREPARE 1x p=1x c=1 h=1",
        "NOMINATE x/x + CONFIRM 1x p=1 c=1 h=1",
        "NOMINATE x/x + EXTERNALIZE 1x h=1",
    ];
    let mut node = Node::at(steps[0]);
    for pair in steps.windows(2) {
        node.hears_at_once(&[1, 2], pair[0])
            .hears(&[3], pair[0])
            .says(pair[1]);
        node = node.restarted();
    }
    assert_eq!(node.is_quiet().slot.externalized(), Some(value('x')));
}

#[test]
fn a_restart_remembers_a_confirmed_ballot_that_the_statement_does_not_show() {
    let mut node = Node::at("PREPARE 1y");
    node.hears_at_once(&[1, 2, 3], "PREPARE 1x p=1x")
        .says("PREPARE 1y p=1x");
    node.restarted()
        .hears(&[1, 2], "PREPARE 2z")
        .says("PREPARE 2x p=1x h=1");
}

#[test]
fn a_restart_remembers_that_ballot_one_failed() {
    let mut node = Node::at("PREPARE 1x");
    node.hears(&[1, 2], "PREPARE 2y").says("PREPARE 2x");
    node.hears_at_once(&[1, 2, 3], "EXTERNALIZE 1y h=1")
        .says("EXTERNALIZE 1y h=∞");
    assert!(!node.restarted().slot.decided_on_first_ballot());
}

#[test]
fn a_restart_does_not_take_a_body_on_trust() {
    Node::at("NOMINATE m + PREPARE 1m p=1m h=1")
        .is_quiet()
        .wants("m");
}

#[test]
fn a_node_that_does_not_vote_follows_in_silence_and_does_not_count_itself() {
    let mut node = Node::new(Config {
        voting: false,
        ..early()
    })
    .led_by(&[0]);
    assert!(!node.slot.wants_proposal());
    assert_eq!(
        node.hears(&[1, 2, 3], "NOMINATE x/x + CONFIRM 1x p=1 c=1 h=1")
            .is_quiet()
            .slot
            .externalized(),
        None
    );
    assert_eq!(
        node.hears(&[4], "CONFIRM 1x p=1 c=1 h=1")
            .is_quiet()
            .slot
            .externalized(),
        Some(value('x'))
    );
}

#[test]
fn a_watcher_needs_a_whole_quorum() {
    let mut node = Node::new(Config {
        voting: false,
        ..network(vec![trusts(3, &[1, 2, 3, 4]); 5])
    });
    assert_eq!(
        node.hears(&[1, 2], "EXTERNALIZE 1x h=1")
            .is_quiet()
            .slot
            .externalized(),
        None
    );
    assert_eq!(
        node.hears(&[3], "EXTERNALIZE 1x h=1")
            .is_quiet()
            .slot
            .externalized(),
        Some(value('x'))
    );
}

#[test]
fn statements_under_our_own_id_are_ignored() {
    Node::new(plain())
        .led_by(&[0])
        .hears(&[0, 1], "NOMINATE x/x + EXTERNALIZE 1x h=1")
        .is_quiet();
}

#[test]
fn a_leader_that_we_do_not_trust_is_echoed_but_not_counted() {
    let mut node = Node::new(network(vec![trusts(2, &[0, 1]); 3])).led_by(&[2]);
    node.hears(&[2], "NOMINATE x/x + EXTERNALIZE 1x h=1")
        .says("NOMINATE x");
}

/// After a restart, a node may not vote until a quorum has answered it. The rest of that quorum may be gone for good.
#[test]
fn a_node_that_may_not_vote_counts_the_commit_that_it_signed_but_none_that_it_accepts_since() {
    for (signed, decided) in [
        ("CONFIRM 1x p=1 c=1 h=1", Some(value('x'))),
        ("CONFIRM 1y p=1 c=1 h=1", None),
        ("PREPARE 1x p=1x c=1 h=1", None),
    ] {
        let mut node = Node::new(Config {
            voting: false,
            ..plain()
        });
        node.slot.recall_accepted_commit(&statement(signed));
        node.hears(&[1, 2, 3], "EXTERNALIZE 1x h=1").is_quiet();
        assert_eq!(node.slot.externalized(), decided);
    }
}

#[test]
fn only_a_node_that_may_have_forgotten_votes_takes_one_peers_word_for_a_lock() {
    let lock = "PREPARE 5x p=3x c=3 h=3";
    let forgetful = |said| {
        let mut node = Node::at(said);
        node.slot.allow_for_forgotten_votes();
        node
    };
    Node::at("PREPARE 5y").hears(&[1], lock).is_quiet();
    forgetful("PREPARE 5y")
        .hears(&[1], lock)
        .says("PREPARE 5y p=3x");
    for said in ["PREPARE 2y", "PREPARE 5y p=2y c=2 h=2"] {
        forgetful(said).hears(&[1], lock).is_quiet();
    }
    forgetful("PREPARE 5y")
        .hears(&[1], "PREPARE 5m p=3m c=3 h=3")
        .is_quiet()
        .wants("m");
}

/// Node 0 of three that all need each other, as the survivors of a halted network do.
fn survivor(said: &str) -> Node {
    let config = Config {
        timing: led(1).timing,
        ..mesh(3, 3)
    };
    let mut node = Node::new(config).having_said(said).led_by(&[1, 2]);
    node.slot.doubt_blocking_sets();
    node
}

#[test]
fn a_doubted_word_counts_for_nothing_without_the_body() {
    for claim in ["EXTERNALIZE 1m h=1", "PREPARE 1m p=1m"] {
        survivor("PREPARE 1x")
            .hears(&[2], claim)
            .says("PREPARE 1x + ROUND 2")
            .wants("m");
    }
}

#[test]
fn a_doubted_word_releases_a_lock_but_binds_nobody_and_aborts_no_later_round() {
    let mut node = survivor("PREPARE 1x p=1x c=1");
    node.hears(&[2], "EXTERNALIZE 7y h=7")
        .says("PREPARE 1x p=1y p'=1x + ROUND 2");
    node.hears(&[1], "ROUND 2")
        .says("PREPARE 2y p=2y p'=1x + ROUND 2");
}
