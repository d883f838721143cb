use trellis_ledger::{Batch, Hash, Rejection};
use trellis_quorum::NodeSet;

use super::Mempool;
use super::limits::{LOST_MS, LOST_WINDOWS};
use crate::test_node::{PEERS, TestNode, WINDOW, key, secret};
use crate::{Answer, Message, TryLater};

/// A node that has taken on a payment of output 0.
struct WithPending {
    node: TestNode,
    mempool: Mempool,
    id: Hash,
}

impl WithPending {
    fn new() -> WithPending {
        let (node, mut mempool) = (TestNode::new(), Mempool::default());
        let payment = node.payment(0, "bob");
        let id = node.id(&payment);
        mempool.insert(&node.view(), id, payment);
        WithPending { node, mempool, id }
    }

    /// The batch that goes out, if any payment was queued. Every peer must get it.
    fn cut(&mut self) -> Option<Batch> {
        self.mempool
            .cut(&mut self.node.cx(), NodeSet::EMPTY)
            .unwrap();
        let sent = self.node.sent().pop()?;
        let Message::Batch(batch) = sent.message else {
            panic!("sent {:?}", sent.message);
        };
        assert_eq!(sent.to.len(), PEERS.len());
        Some(batch)
    }

    /// Returns the answers that clients get.
    fn close(&mut self, batches: Vec<Batch>) -> Vec<(Hash, Answer)> {
        let ledger = self.node.close(batches);
        let cx = &mut self.node.cx();
        let answers = self.mempool.on_ledger(cx, &ledger).unwrap().answers;
        self.mempool.give_answers(cx, answers.clone());
        answers
    }
}

#[test]
fn a_payment_holds_its_input_against_rivals_until_a_ledger_confirms_it() {
    let mut it = WithPending::new();
    let (batch, rival) = (it.cut().unwrap(), it.node.payment(0, "carol"));
    assert_eq!(it.close(Vec::new()), []);
    assert_eq!(
        it.mempool.conflict(&rival),
        Some(TryLater::InputPending { input: 0 })
    );

    let confirmed = Answer::Confirmed {
        ledger: 2,
        first_output: 4,
    };
    assert_eq!(it.close(vec![batch]), [(it.id, confirmed)]);
    assert_eq!(it.mempool.conflict(&rival), None);
    assert_eq!(
        (it.mempool.pending_bytes(), it.mempool.pool().bytes()),
        (0, 0)
    );
}

#[test]
fn a_payment_whose_input_another_lane_spent_is_rejected_at_once() {
    let mut it = WithPending::new();
    it.cut();
    let rival = it.node.payment(0, "carol");
    let batch = it.node.batch(PEERS[0], Vec::new(), &[&rival]);
    let rejected = Answer::Rejected(Rejection::SpentInput { input: 0 });
    assert_eq!(it.close(vec![batch]), [(it.id, rejected)]);
}

#[test]
fn a_payment_that_ledgers_keep_leaving_out_is_packed_again_but_not_early() {
    let mut it = WithPending::new();
    let first = it.cut().unwrap();
    it.node.wait(LOST_MS);
    for _ in 0..LOST_WINDOWS * WINDOW {
        assert!(it.cut().is_none());
        it.close(Vec::new());
    }
    let second = it.cut().expect("the payment is packed again");
    assert!(second.number() > first.number());
    let ids = second
        .payments()
        .map(|payment| payment.id(&it.node.network()));
    assert!(ids.eq([it.id]));
}

#[test]
fn nobody_can_put_a_batch_in_another_validators_lane() {
    let (mut node, mut mempool) = (TestNode::new(), Mempool::default());
    let [author, relay, ..] = PEERS;
    let genuine = node.batch(author, Vec::new(), &[&node.payment(0, "bob")]);
    let for_other_network =
        Batch::sign(&Hash::default(), &secret(author), 1, Vec::new(), Vec::new()).unwrap();
    for batch in [for_other_network, genuine.clone()] {
        mempool
            .on_batch(&mut node.cx(), &key(relay), false, batch)
            .unwrap();
    }
    assert!(mempool.pool().iter().map(Batch::hash).eq([genuine.hash()]));
}

#[test]
fn it_takes_a_blocking_set_to_convince_us_that_our_lane_is_left_out() {
    let mut it = WithPending::new();
    for peer in [PEERS[0], PEERS[0]] {
        it.mempool.on_leaving_out(&mut it.node.cx(), &key(peer));
    }
    assert!(!it.mempool.is_left_out(&it.node.view()));
    it.mempool.on_leaving_out(&mut it.node.cx(), &key(PEERS[1]));
    assert!(it.mempool.is_left_out(&it.node.view()));
}

#[test]
fn a_forgery_from_a_forwarder_is_dropped_and_what_came_with_it_is_kept() {
    let (mut node, mut mempool) = (TestNode::new(), Mempool::default());
    let genuine = PEERS.map(|author| node.batch(author, Vec::new(), &[]));
    let forged = Batch::sign(
        &Hash::default(),
        &secret(PEERS[0]),
        7,
        Vec::new(),
        Vec::new(),
    );
    let bundle = [&genuine[..], &[forged.unwrap()]].concat();
    mempool.on_forwarded(&mut node.cx(), bundle).unwrap();
    mempool.verify_forwarded(&mut node.cx()).unwrap();
    assert_eq!(mempool.pool().iter().len(), genuine.len());
    assert!(mempool.pool().iter().all(|batch| genuine.contains(batch)));
}

#[test]
fn no_author_can_have_more_copies_made_than_a_group_needs() {
    let (mut node, mut mempool) = (TestNode::new(), Mempool::default());
    let batch = node.batch(PEERS[0], Vec::new(), &[]);
    let (author, to) = (key(PEERS[0]), [u16::MAX, 1, 2, 3, 4]);
    mempool
        .on_spread(&mut node.cx(), &author, false, batch.clone(), &to)
        .unwrap();
    mempool.step_spreading(&mut node.cx()).unwrap();
    let sent = node.sent().pop().unwrap();
    assert_eq!(
        (sent.to.len(), sent.message),
        (2, Message::Forwarded(vec![batch]))
    );
}
