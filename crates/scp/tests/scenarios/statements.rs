use trellis_quorum::NodeId;
use trellis_scp::{Insane, MAX_NOMINATED, Nomination, Statement, Value};

use crate::node::{Node, plain};
use crate::notation::{ballot, statement, value, values};

#[test]
fn an_insane_statement_is_refused_whole_and_with_its_reason() {
    for (text, reason) in [
        ("NOMINATE /", Insane::Empty),
        ("NOMINATE xyx", Insane::RepeatedValue),
        ("NOMINATE x/yy", Insane::RepeatedValue),
        ("NOMINATE x + PREPARE 0x", Insane::ZeroCounter),
        ("PREPARE 1x p=0x", Insane::ZeroCounter),
        ("PREPARE 1x p'=1x", Insane::PreparedPrime),
        ("PREPARE 2x p=2x p'=1x", Insane::PreparedPrime),
        ("PREPARE 2x p=1x p'=1y", Insane::PreparedPrime),
        ("PREPARE 1x h=1", Insane::CounterOrder),
        ("PREPARE 1x c=1", Insane::CounterOrder),
        ("PREPARE 1x p=1y c=1", Insane::CounterOrder),
        ("PREPARE 2x p=2x c=2", Insane::CounterOrder),
        ("PREPARE 2x p=1x h=2", Insane::CounterOrder),
        ("PREPARE 1x p=2x h=2", Insane::CounterOrder),
        ("PREPARE 2x p=2x c=2 h=1", Insane::CounterOrder),
        ("CONFIRM 1x p=1 h=1", Insane::CounterOrder),
        ("CONFIRM 2x p=2 c=2 h=1", Insane::CounterOrder),
        ("CONFIRM 1x p=2 c=1 h=2", Insane::CounterOrder),
        ("EXTERNALIZE 0x h=1", Insane::ZeroCounter),
        ("EXTERNALIZE 2x h=1", Insane::CounterOrder),
    ] {
        let mut node = Node::new(plain()).led_by(&[1]);
        assert_eq!(
            node.slot.receive(NodeId(1), &statement(text)),
            Err(reason),
            "{text}"
        );
        node.is_quiet();
    }
    assert_eq!(Statement::default().check(), Err(Insane::Empty));
}

#[test]
fn a_sender_outside_the_trust_map_is_refused() {
    for sender in [5, u16::MAX] {
        assert_eq!(
            Node::new(plain())
                .slot
                .receive(NodeId(sender), &statement("NOMINATE x")),
            Err(Insane::UnknownSender)
        );
    }
}

#[test]
fn an_overlong_nomination_is_neither_sane_nor_decoded() {
    for (length, allowed) in [(MAX_NOMINATED, true), (MAX_NOMINATED + 1, false)] {
        let long: Vec<Value> = (0..length)
            .map(|n| Value(std::array::from_fn(|i| (n >> (i % 2 * 8)) as u8)))
            .collect();
        for (voted, accepted) in [(long.clone(), vec![]), (vec![], long)] {
            let statement = Statement {
                nomination: Some(Nomination { voted, accepted }),
                ..Statement::default()
            };
            assert_eq!(statement.check().is_ok(), allowed);
            let decoded = borsh::from_slice::<Statement>(&borsh::to_vec(&statement).unwrap());
            assert_eq!(decoded.ok(), allowed.then_some(statement));
        }
    }
}

#[test]
fn the_encoding_is_pinned() {
    let (x, y) = ([b'x'; 32], [b'y'; 32]);
    let [one, two, three] = [1, 2, 3].map(u32::to_le_bytes);
    let expected: [(&str, &[&[u8]]); 4] = [
        ("NOMINATE yx/x", &[&[1], &two, &y, &x, &one, &x, &[0]]),
        (
            "PREPARE 3x p=2y c=1 h=2",
            &[&[0, 1, 0], &three, &x, &[1], &two, &y, &[0], &one, &two],
        ),
        (
            "CONFIRM 3x p=3 c=1 h=2",
            &[&[0, 1, 1], &three, &x, &three, &one, &two],
        ),
        ("EXTERNALIZE 1x h=2", &[&[0, 1, 2], &one, &x, &two]),
    ];
    for (text, parts) in expected {
        assert_eq!(
            borsh::to_vec(&statement(&format!("{text} + ROUND 3"))).unwrap(),
            [&parts.concat(), &three[..]].concat(),
            "{text}"
        );
    }
}

#[test]
fn a_statement_tells_every_value_it_names_and_what_it_is_bound_to() {
    let open = statement("NOMINATE m/n + PREPARE 1x p=2z p'=1y");
    assert_eq!(
        (open.values().collect::<Vec<_>>(), open.accepted_commit()),
        (values("mnxzy"), None)
    );
    for bound in [
        statement("CONFIRM 1x p=1 c=1 h=1"),
        Statement::externalized(value('x')),
    ] {
        assert_eq!(
            (bound.values().collect::<Vec<_>>(), bound.accepted_commit()),
            (values("x"), Some(value('x')))
        );
    }
}

#[test]
fn ballots_are_ordered_by_counter_and_then_by_value() {
    assert!(["1x", "1y", "2x", "∞m"].map(ballot).is_sorted());
    assert_eq!(
        format!("{:?}", ballot("2x")),
        "Ballot { counter: 2, value: 78787878 }"
    );
}

#[test]
fn an_overtaken_statement_does_not_displace_a_later_one() {
    for stale in [
        "PREPARE 9y p=9y",
        "CONFIRM 1x p=1 c=1 h=1",
        "CONFIRM 2x p=2 c=2 h=2",
    ] {
        let mut node = Node::new(plain());
        node.hears(&[1], "CONFIRM 2x p=2 c=1 h=2")
            .hears(&[1], stale)
            .hears(&[2], "CONFIRM 2x p=2 c=1 h=2");
        node.says("CONFIRM 2x p=2 c=1 h=2");
    }
}

#[test]
fn each_stream_is_taken_on_its_own() {
    let mut node = Node::new(plain());
    node.hears(&[1], "NOMINATE y/y + PREPARE 1x")
        .hears(&[1], "NOMINATE y + PREPARE 1x p=1x");
    node.hears(&[2], "NOMINATE y/y + PREPARE 1x p=1x")
        .says("NOMINATE /y + PREPARE 1x p=1x");
}
