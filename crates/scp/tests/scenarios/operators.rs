use std::collections::BTreeSet;

use trellis_scp::{Path, Paths, Phase};

use crate::node::{Node, led, plain};

fn waiting_for(node: &mut Node) -> Vec<u16> {
    node.is_quiet()
        .slot
        .waiting_for()
        .iter()
        .map(|node| node.0)
        .collect()
}

#[test]
fn a_stalled_node_names_those_who_have_not_come_as_far() {
    let steps = [
        "NOMINATE y",
        "NOMINATE yx",
        "NOMINATE yx/x",
        "PREPARE 1x",
        "PREPARE 1x p=1x",
        "PREPARE 1x p=1x c=1 h=1",
        "CONFIRM 1x p=1 c=1 h=1",
    ];
    for pair in steps.windows(2) {
        let mut node = Node::at(&pair[1].replace("yx", "x"));
        assert_eq!(
            waiting_for(node.hears(&[1], pair[0]).hears(&[2], pair[1])),
            [1, 3, 4],
            "{}",
            pair[1]
        );
    }
    assert_eq!(waiting_for(&mut Node::new(plain())), [1, 2, 3, 4]);
    assert_eq!(waiting_for(&mut Node::at("EXTERNALIZE 1x h=1")), []);
}

/// Peers cannot follow its ballot until a quorum has requested the round, so they are not to blame for that.
#[test]
fn a_leader_whose_round_lacks_a_quorum_names_only_those_who_have_not_requested_it() {
    let mut node = Node::new(led(4))
        .having_said("PREPARE 2x + ROUND 2")
        .led_by(&[4, 0, 1]);
    assert_eq!(waiting_for(node.hears(&[1, 2], "ROUND 2")), [3, 4]);
    assert_eq!(waiting_for(node.hears(&[3], "ROUND 2")), [1, 2, 3, 4]);
}

#[test]
fn phases_have_names() {
    let names = [
        Phase::Nominate,
        Phase::Prepare,
        Phase::Confirm,
        Phase::Externalize,
    ]
    .map(|phase| phase.to_string());
    assert_eq!(names, ["nominate", "prepare", "confirm", "externalize"]);
}

#[test]
fn each_path_has_its_own_name_and_place() {
    assert_eq!(
        Path::ALL
            .iter()
            .map(|path| path.name())
            .collect::<BTreeSet<_>>()
            .len(),
        Path::ALL.len()
    );
    for path in Path::ALL {
        let mut paths = Paths::default();
        paths.insert(path);
        assert_eq!((paths | paths).iter().collect::<Vec<_>>(), [path]);
    }
}
