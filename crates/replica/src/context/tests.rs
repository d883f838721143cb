use trellis_ledger::PublicKey;

use super::{Class, Cost, Relayed};
use crate::Message;
use crate::test_node::{PEERS, TestNode, key};

const NEWS: Relayed = Relayed::News(Class::Votes);

/// How many signatures `peer` can have checked before its votes must wait.
fn spend(node: &mut TestNode, peer: &PublicKey) -> usize {
    let cx = &mut node.cx();
    let mut check =
        || cx.has_credit(peer, Class::Votes) && cx.charge(peer, Cost::SIGNATURE, Class::Votes);
    (0..).take_while(|_| check()).count()
}

#[test]
fn neither_the_end_of_a_link_nor_a_new_one_lifts_a_debt() {
    let (mut node, peer) = (TestNode::new(), key(PEERS[0]));
    spend(&mut node, &peer);
    node.link_down(PEERS[0]);
    assert_eq!(spend(&mut node, &peer), 0);
    node.link_up(PEERS[0]);
    assert_eq!(spend(&mut node, &peer), 0);
}

/// What the first of so many firms that flood gets in a second.
fn checks_a_second(firms: usize, is_busy: bool) -> usize {
    let mut node = TestNode::new();
    node.set_busy(is_busy);
    node.wait(10);
    PEERS[..firms]
        .iter()
        .for_each(|it| _ = spend(&mut node, &key(it)));
    let round = |_| {
        PEERS.iter().for_each(|it| node.hear(it));
        node.wait(10);
        Vec::from_iter(PEERS[..firms].iter().map(|it| spend(&mut node, &key(it))))[0]
    };
    (0..100).map(round).sum()
}

#[test]
fn a_flood_gets_a_tenth_of_the_time_and_less_on_a_busy_node_unless_no_quorum_can_do_without_it() {
    assert_eq!(checks_a_second(1, false) / 10, 222);
    assert_eq!(checks_a_second(1, true) / 10, 13);
    assert_eq!(checks_a_second(PEERS.len(), true) / 10, 222);
}

#[test]
fn forgeries_cost_their_sender_and_neither_the_supposed_signer_nor_the_senders_batches() {
    let (mut node, [liar, honest, relay]) = (TestNode::new(), [0, 1, 2].map(|it| key(PEERS[it])));
    let cx = &mut node.cx();
    (0..10_000).for_each(|_| assert!(!cx.check_relayed(&liar, &honest, NEWS, |_| false)));
    assert!(!cx.check_relayed(&liar, &honest, NEWS, |_| unreachable!()));
    assert!(cx.has_credit(&liar, Class::Lanes));
    assert!(cx.check_relayed(&relay, &honest, NEWS, |_| true));
}

#[test]
fn a_flood_that_is_well_signed_costs_its_signer_and_not_the_relay() {
    let (mut node, [liar, honest, relay]) = (TestNode::new(), [0, 1, 2].map(|it| key(PEERS[it])));
    let cx = &mut node.cx();
    let passed = (0..10_000).filter(|_| cx.check_relayed(&relay, &liar, NEWS, |_| true));
    assert!(passed.count() < 5_000);
    assert!(cx.check_relayed(&relay, &liar, Relayed::Proof, |_| true));
    assert!(cx.has_credit(&relay, Class::Votes));
    assert!(cx.check_relayed(&relay, &honest, NEWS, |_| true));
}

#[test]
fn nothing_live_is_relayed_to_an_asker_that_has_declined_it() {
    let (mut node, [asker, author]) = (TestNode::new(), [0, 1].map(|it| key(PEERS[it])));
    let batch = node.batch(PEERS[1], Vec::new(), &[]);
    node.cx()
        .carry(asker, [author].into(), &crate::Summary::bare(1));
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
