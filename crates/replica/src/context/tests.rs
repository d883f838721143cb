use super::limits::{FORGER_MS, MAX_FORGERIES};
use super::{Cause, Cost, Relayed};
use crate::Message;
use crate::test_node::{ME, PEERS, TestNode, key};

#[test]
fn neither_the_end_of_a_link_nor_a_new_one_lifts_a_rate_limit() {
    let (mut node, peer) = (TestNode::new(), key(PEERS[0]));
    let charge = |node: &mut TestNode| node.cx().charge(&peer, Cost::SIGNATURE, Cause::Sender);
    while charge(&mut node) {}
    node.link_down(PEERS[0]);
    assert!(!charge(&mut node));
    node.link_up(PEERS[0]);
    assert!(!charge(&mut node));
    node.wait(1);
    node.link_down(PEERS[0]);
    node.link_up(PEERS[0]);
    assert!(node.view().peers.is_flooding(node.view().now, &peer));
}

#[test]
fn relayed_forgeries_cost_a_few_checks_and_nothing_else_that_their_relay_passes_on() {
    let (mut node, [relay, liar, honest]) = (TestNode::new(), [0, 1, 2].map(|it| key(PEERS[it])));
    for _ in 0..MAX_FORGERIES {
        assert!(
            !node
                .cx()
                .check_relayed(&relay, &liar, Relayed::Statement, |_| false)
        );
    }
    for _ in 0..10_000 {
        assert!(
            !node
                .cx()
                .check_relayed(&relay, &liar, Relayed::Statement, |_| unreachable!())
        );
    }
    assert!(
        node.cx()
            .check_relayed(&relay, &honest, Relayed::Statement, |_| true)
    );
    assert!(
        node.cx()
            .check_relayed(&honest, &liar, Relayed::Statement, |_| true)
    );
    node.wait(FORGER_MS);
    assert!(
        node.cx()
            .check_relayed(&relay, &liar, Relayed::Statement, |_| true)
    );
}

#[test]
fn the_handoffs_of_our_own_firm_have_a_limit_too() {
    let (mut node, ours) = (TestNode::new(), key(ME));
    let thousands = |node: &mut TestNode| {
        let mut charge = || node.cx().charge_handoff(&ours, Cost::of_checking(1_000));
        (0..1_000).take_while(|_| charge()).count()
    };
    thousands(&mut node);
    node.wait(1_000);
    assert_eq!(thousands(&mut node), 16);
}

#[test]
fn a_busy_node_checks_of_one_signer_what_the_pace_explains_and_forgeries_use_up_none_of_that() {
    let (mut node, [relay, liar, honest]) = (TestNode::new(), [0, 1, 2].map(|it| key(PEERS[it])));
    node.set_busy(Some(250));
    let passed = |node: &mut TestNode, from, signer, relayed, is_good| {
        let mut check = || node.cx().check_relayed(from, signer, relayed, |_| is_good);
        (0..200).filter(|_| check()).count()
    };
    passed(&mut node, &relay, &liar, Relayed::Statement, true);
    node.wait(1_000);
    assert_eq!(
        passed(&mut node, &relay, &liar, Relayed::Statement, true),
        20
    );
    assert_eq!(passed(&mut node, &relay, &liar, Relayed::Proof, true), 200);

    passed(&mut node, &liar, &honest, Relayed::Statement, false);
    assert_eq!(passed(&mut node, &relay, &honest, Relayed::Batch, true), 60);
    assert_eq!(
        passed(&mut node, &relay, &honest, Relayed::Statement, true),
        20
    );

    node.set_busy(None);
    assert_eq!(
        passed(&mut node, &relay, &liar, Relayed::Statement, true),
        200
    );
}

#[test]
fn nothing_live_is_relayed_to_an_asker_that_has_declined_it() {
    let (mut node, [asker, author]) = (TestNode::new(), [0, 1].map(|it| key(PEERS[it])));
    let batch = node.batch(PEERS[1], Vec::new(), &[]);
    node.cx().carry(asker, [author].into(), true);
    node.sent();
    let copies = |node: &mut TestNode| {
        (node.cx()).pass_on(&author, &author, 1, || Message::Batch(batch.clone()));
        node.sent().len()
    };
    assert_eq!(copies(&mut node), 1);
    node.declines(PEERS[0], 2_000);
    assert_eq!(copies(&mut node), 0);
    node.wait(2_000);
    assert_eq!(copies(&mut node), 1);
}
