use trellis_ledger::{Batch, Hash, Rejection, Signature};

use super::Mempool;
use super::limits::{LOST_MS, LOST_WINDOWS};
use crate::progress::Pace;
use crate::test_node::{PEERS, TestNode, WINDOW, key};
use crate::{Answer, Effect, TryLater};

const PACE: Pace = Pace {
    latency_ms: 400,
    interval_ms: 100,
};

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

    /// The batch that goes out, if any payment was queued.
    fn cut(&mut self) -> Option<Batch> {
        Some(self.mempool.cut(&mut self.node.cx()).pop()?.batch)
    }

    /// Returns the answers that clients get.
    fn close(&mut self, batches: Vec<Batch>) -> Vec<(Hash, Answer)> {
        let ledger = self.node.close(batches);
        self.mempool
            .on_ledger(&mut self.node.cx(), &ledger, PACE)
            .unwrap();
        let answers = self.node.effects().into_iter().flat_map(|it| match it {
            Effect::Answers(answers) => answers,
            _ => Vec::new(),
        });
        answers.collect()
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
    assert_eq!(it.mempool.pending_bytes(), 0);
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
fn a_payment_is_confirmed_by_a_copy_with_another_signature() {
    let mut it = WithPending::new();
    let copy = it.node.payment(0, "bob");
    let ours = copy.with_signature(&key("alice"), Signature([1; 64]));
    it.mempool = Mempool::default();
    it.mempool.insert(&it.node.view(), it.id, ours.unwrap());
    let batch = it.node.batch(PEERS[0], Vec::new(), &[&copy]);
    let confirmed = Answer::Confirmed {
        ledger: 1,
        first_output: 4,
    };
    assert_eq!(it.close(vec![batch]), [(it.id, confirmed)]);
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
