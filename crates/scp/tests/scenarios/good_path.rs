use trellis_scp::Phase;

use crate::node::{Node, early, mesh, plain};
use crate::notation::value;

#[test]
fn a_plain_slot_takes_seven_statements() {
    let mut node = Node::new(plain()).led_by(&[1, 2]);
    node.hears(&[1], "NOMINATE x").says("NOMINATE x");
    node.hears(&[2, 3], "NOMINATE x").says("NOMINATE x/x");
    assert_eq!(
        (node.slot.phase(), node.slot.counter()),
        (Phase::Nominate, 0)
    );
    node.hears(&[1, 2, 3], "NOMINATE x/x")
        .says("NOMINATE x/x + PREPARE 1x");
    assert_eq!(
        (node.slot.phase(), node.slot.counter()),
        (Phase::Prepare, 1)
    );
    node.hears(&[1, 2, 3], "PREPARE 1x")
        .says("NOMINATE x/x + PREPARE 1x p=1x");
    node.hears(&[1, 2, 3], "PREPARE 1x p=1x")
        .says("NOMINATE x/x + PREPARE 1x p=1x c=1 h=1");
    assert_eq!(node.slot.accepted_commit(), None);
    node.hears(&[1, 2, 3], "PREPARE 1x p=1x c=1 h=1")
        .says("NOMINATE x/x + CONFIRM 1x p=1 c=1 h=1");
    assert_eq!(
        (node.slot.phase(), node.slot.accepted_commit()),
        (Phase::Confirm, Some(value('x')))
    );
    assert_eq!(
        (
            node.slot.externalized(),
            node.slot.decided_on_first_ballot()
        ),
        (None, false)
    );
    node.hears(&[1, 2, 3], "CONFIRM 1x p=1 c=1 h=1")
        .says("NOMINATE x/x + EXTERNALIZE 1x h=1");
    assert_eq!(
        (node.slot.phase(), node.slot.externalized()),
        (Phase::Externalize, Some(value('x')))
    );
    assert_eq!(
        (
            node.slot.round(),
            node.slot.counter(),
            node.slot.decided_on_first_ballot()
        ),
        (1, 1, true)
    );
    node.took(&[]).has_deadline(None).wants("");
}

#[test]
fn an_early_ballot_takes_four() {
    let steps = [
        "NOMINATE x + PREPARE 1x",
        "NOMINATE x/x + PREPARE 1x p=1x c=1",
        "NOMINATE x/x + CONFIRM 1x p=1 c=1 h=1",
        "NOMINATE x/x + EXTERNALIZE 1x h=1",
    ];
    let mut node = Node::new(early()).led_by(&[0, 1]);
    node.proposes('x').says(steps[0]);
    for pair in steps.windows(2) {
        node.hears(&[1, 2, 3], pair[0]).says(pair[1]);
    }
    assert!(node.took(&[]).slot.decided_on_first_ballot());
}

#[test]
fn two_of_three_need_one_peer_for_each_step() {
    let mut node = Node::new(mesh(2, 3)).having_said("PREPARE 1x");
    node.hears(&[1], "PREPARE 1x").says("PREPARE 1x p=1x");
    node.hears(&[1], "PREPARE 1x p=1x")
        .says("PREPARE 1x p=1x c=1 h=1");
    node.hears(&[2], "PREPARE 1x p=1x c=1 h=1")
        .says("CONFIRM 1x p=1 c=1 h=1");
    node.hears(&[2], "CONFIRM 1x p=1 c=1 h=1")
        .says("EXTERNALIZE 1x h=1");
}

#[test]
fn a_node_that_trusts_only_itself_decides_at_once() {
    Node::new(mesh(1, 1))
        .led_by(&[0])
        .proposes('x')
        .says("NOMINATE x/x + EXTERNALIZE 1x h=1");
}

#[test]
fn nothing_changes_after_externalizing() {
    for later in [
        "PREPARE 9y p=9y c=9 h=9",
        "CONFIRM 9x p=9 c=1 h=9",
        "EXTERNALIZE 2y h=2",
        "NOMINATE m/m",
    ] {
        let mut node = Node::at("EXTERNALIZE 1x h=1").led_by(&[0, 1]);
        node.hears(&[1, 2, 3, 4], later)
            .proposes('z')
            .at_time(99_000)
            .is_quiet()
            .has_deadline(None)
            .wants("");
        assert_eq!(node.slot.externalized(), Some(value('x')));
        assert!(!node.slot.wants_proposal());
    }
}
