//! The chain gives a final answer only when it is certain.

use trellis_ledger::{
    Confirmation, Domain, Header, MAX_BATCH_BYTES, OUTPUT_BYTES, Payment, Rejection,
};

use super::confirmations::RecentConfirmations;
use super::limits::{IDS_PER_INDEX, LAST_BYTES, REMEMBERED_MS, REMEMBERED_WINDOWS};
use crate::test_node::{LIFETIME_MS, PEERS, TestNode, WINDOW};
use crate::{Answer, TryLater};

fn judge(node: &mut TestNode, payment: &Payment) -> Option<Answer> {
    let mut checked = node.checked(payment);
    let cx = &mut node.cx();
    let (chain, now) = (cx.chain, cx.now);
    chain
        .judge(&mut cx.disk, now, payment, &mut checked)
        .unwrap()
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

#[test]
fn ids_are_found_wherever_ledgers_and_indexes_begin_and_are_forgotten_with_their_ledger() {
    let node = TestNode::new();
    let view = node.view();
    let id = |number: u64| Domain::new("test").hash_of(&number);
    let salt = id(u64::MAX);
    let mut recent = RecentConfirmations::load(view.chain.history(), view.state, salt).unwrap();
    let per_ledger = IDS_PER_INDEX as u64 * 2 / 3;
    let push = |recent: &mut RecentConfirmations, sequence, close_time_ms, count| {
        let header = Header {
            sequence,
            close_time_ms,
            ..view.state.tip().clone()
        };
        let numbers = sequence * per_ledger..sequence * per_ledger + count;
        let confirmations = numbers.map(|first_output| Confirmation {
            id: id(first_output),
            first_output,
        });
        recent.push(&header, confirmations.collect(), view.charter());
    };
    let late_ms = view.charter().max_lifetime_ms + REMEMBERED_MS + 10;
    for (sequence, close_time_ms) in [(1, 1), (2, late_ms), (3, late_ms), (4, late_ms)] {
        push(&mut recent, sequence, close_time_ms, per_ledger);
    }
    let confirmed = |first_output| Answer::Confirmed {
        ledger: first_output / per_ledger,
        first_output,
    };
    for number in (0..6 * per_ledger).step_by(97) {
        let ledger = number / per_ledger;
        assert_eq!(
            recent.look_up(&id(number)),
            (1..=4).contains(&ledger).then(|| confirmed(number))
        );
        assert_eq!(
            recent.confirmed_after(&id(number), 3),
            (ledger == 4).then(|| confirmed(number))
        );
    }

    for sequence in 5..=5 + REMEMBERED_WINDOWS * WINDOW {
        push(&mut recent, sequence, late_ms, 0);
    }
    for number in (0..6 * per_ledger).step_by(97) {
        let is_kept = (2..=4).contains(&(number / per_ledger));
        assert_eq!(
            recent.look_up(&id(number)),
            is_kept.then(|| confirmed(number))
        );
    }
}

#[test]
fn an_id_that_differs_from_a_confirmed_one_in_a_bit_or_two_is_not_taken_for_it() {
    let (mut node, payment) = having_confirmed_a_payment();
    let id = node.id(&payment);
    let chain = node.cx().chain;
    assert!(chain.look_up(&id).is_some());
    for bits in (0..256).flat_map(|first| (first..256).map(move |second| [first, second])) {
        let mut other = id;
        for bit in std::collections::BTreeSet::from(bits) {
            other.0[bit / 8] ^= 1 << (bit % 8);
        }
        assert_eq!(chain.look_up(&other), None, "bits {bits:?}");
    }
}

#[test]
fn large_ledgers_leave_memory_sooner_than_small_ones() {
    let mut node = TestNode::new();
    // Its counts announce 255 outputs and nothing else, so it is large and has no signature to check.
    let mut bytes = vec![0; 14 + 255 * OUTPUT_BYTES];
    (bytes[0], bytes[2]) = (1, 255);
    let wide = Payment::parse(bytes).unwrap();
    let payments = vec![&wide; MAX_BATCH_BYTES / wide.bytes().len()];
    let batch = node.batch(PEERS[0], Vec::new(), &payments);
    let kept = |node: &TestNode| node.view().chain.last_ledgers().count();

    (0..3).for_each(|_| drop(node.close(Vec::new())));
    assert_eq!(kept(&node), 3);
    node.close(vec![batch.clone(); LAST_BYTES / batch.size() + 1]);
    assert_eq!(kept(&node), 1);
}
