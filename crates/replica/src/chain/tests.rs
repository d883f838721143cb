//! The chain gives a final answer only when it is certain.

use trellis_ledger::{Payment, Rejection};

use super::limits::{REMEMBERED_MS, REMEMBERED_WINDOWS};
use crate::test_node::{LIFETIME_MS, PEERS, TestNode, WINDOW};
use crate::{Answer, TryLater};

fn judge(node: &mut TestNode, payment: &Payment) -> Option<Answer> {
    let id = node.id(payment);
    let cx = &mut node.cx();
    let (chain, now) = (cx.chain, cx.now);
    chain.judge(&mut cx.disk, now, payment, &id).unwrap()
}

fn having_confirmed_a_payment() -> (TestNode, Payment) {
    let mut node = TestNode::new();
    let payment = node.payment(0, "bob");
    assert_eq!(judge(&mut node, &payment), None);
    node.close(vec![node.batch(PEERS[0], Vec::new(), &[&payment])]);
    (node, payment)
}

#[test]
fn a_copy_of_a_confirmed_payment_is_told_from_a_double_spend_even_after_a_restart() {
    let (node, payment) = having_confirmed_a_payment();
    let mut node = node.restarted();
    let confirmed = Answer::Confirmed {
        ledger: 1,
        first_output: 4,
    };
    assert_eq!(judge(&mut node, &payment), Some(confirmed));

    let rival = node.payment(0, "carol");
    let rejected = Answer::Rejected(Rejection::SpentInput { input: 0 });
    assert_eq!(judge(&mut node, &rival), Some(rejected));
}

#[test]
fn a_confirmed_payment_that_has_been_forgotten_is_unknown_and_not_refused() {
    let (mut node, payment) = having_confirmed_a_payment();
    node.wait(node.view().charter().max_lifetime_ms + REMEMBERED_MS + 1_000);
    for _ in 0..=REMEMBERED_WINDOWS * WINDOW {
        node.close(Vec::new());
    }
    assert_eq!(judge(&mut node, &payment), Some(Answer::Unknown));
}

#[test]
fn a_payment_expires_by_close_times_and_not_by_our_clock() {
    let mut node = TestNode::new();
    let payment = node.payment(0, "bob");
    node.wait(2 * LIFETIME_MS);
    assert_eq!(judge(&mut node, &payment), None);
    node.close(Vec::new());
    assert_eq!(judge(&mut node, &payment), Some(Answer::Expired));
}

#[test]
fn an_input_that_we_have_yet_to_see_is_no_rejection() {
    let mut node = TestNode::new();
    let payment = node.payment(4, "bob");
    let answer = judge(&mut node, &payment);
    assert!(
        matches!(answer, Some(Answer::TryLater(TryLater::NotYet(_)))),
        "{answer:?}"
    );
}
