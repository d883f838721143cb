use trellis_scp::Statement;

use crate::notation::{statement, value};

#[test]
fn what_no_honest_node_could_say_twice_is_a_contradiction() {
    for (one, other) in [
        ("NOMINATE x", "NOMINATE y"),
        ("NOMINATE xy", "NOMINATE yx"),
        ("NOMINATE xy", "NOMINATE x/x"),
        ("NOMINATE xy/x", "NOMINATE xy/y"),
        ("PREPARE 1x", "PREPARE 1y"),
        ("PREPARE 2x p=1x", "PREPARE 2y p=2y h=1"),
        ("PREPARE 1x p=1x", "PREPARE 2x"),
        ("CONFIRM 1x p=1 c=1 h=1", "CONFIRM 2y p=2 c=2 h=2"),
        ("CONFIRM 1x p=1 c=1 h=1", "EXTERNALIZE 2y h=2"),
        ("EXTERNALIZE 1x h=1", "EXTERNALIZE 1y h=1"),
        ("NOMINATE x/x + PREPARE 1x", "NOMINATE x + PREPARE 2x"),
        (
            "NOMINATE x/x + PREPARE 1x",
            "NOMINATE x + CONFIRM 1x p=1 c=1 h=1",
        ),
        (
            "NOMINATE x/x + CONFIRM 1x p=1 c=1 h=1",
            "NOMINATE x + EXTERNALIZE 1x h=1",
        ),
    ] {
        assert!(
            statement(one).contradicts(&statement(other)),
            "{one} against {other}"
        );
        assert!(
            statement(other).contradicts(&statement(one)),
            "{other} against {one}"
        );
    }
}

#[test]
fn no_two_steps_of_an_honest_history_contradict() {
    let history = [
        "NOMINATE x",
        "NOMINATE x + PREPARE 1x",
        "NOMINATE xy + PREPARE 1x",
        "NOMINATE xy/y + PREPARE 1x p=1y",
        "NOMINATE xy/y + PREPARE 1y p=1y h=1",
        "NOMINATE xy/y + PREPARE 1y p=1y c=1 h=1",
        "NOMINATE xy/y + PREPARE 1y p=2z p'=1y h=1",
        "NOMINATE xy/y + PREPARE 5y p=2z p'=1y h=1",
        "NOMINATE xy/y + CONFIRM 3x c=3 h=3",
        "NOMINATE xy/y + CONFIRM 3x c=2 h=3",
        "NOMINATE xy/y + EXTERNALIZE 2x h=2",
    ];
    let statements = || {
        history
            .map(statement)
            .into_iter()
            .chain([Statement::externalized(value('x'))])
    };
    for one in statements() {
        statements()
            .for_each(|other| assert!(!one.contradicts(&other), "{one:?} against {other:?}"));
    }
}
