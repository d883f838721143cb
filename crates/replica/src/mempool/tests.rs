use std::collections::BTreeSet;

use trellis_ledger::{Amendment, Batch, Hash, JunkRules, PublicKey, Rejection, Signature};

use super::Mempool;
use super::Origin::{Backlog, Client, OtherFirm, Watcher};
use super::limits::{LOST_MS, LOST_WINDOWS, PACING_BURST_MS};
use crate::common::progress::Pace;
use crate::context::Share;
use crate::test_node::{ALL_FIVE, ME, PEERS, TestNode, WINDOW, key, network_file};
use crate::wire::message::short_hash;
use crate::{Answer, Effect, TryLater};

pub(super) const PACE: Pace = Pace {
    links_full_ms: None,
    round_trip_ms: 800,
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
        WithPending::at(TestNode::new())
    }

    fn at(node: TestNode) -> WithPending {
        let mut mempool = Mempool::default();
        let payment = node.payment(0, "bob");
        let id = node.id(&payment);
        mempool.take_on(&node.view(), node.checked(&payment), payment, Client);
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
    assert_eq!(it.mempool.pending.bytes(), 0);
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
    it.mempool.take_on(
        &it.node.view(),
        it.node.checked(&copy),
        ours.unwrap(),
        Client,
    );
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

#[test]
fn a_payment_that_was_lost_is_packed_again_before_newer_ones_that_queued_meanwhile() {
    let mut it = WithPending::new();
    it.cut().unwrap();
    it.node.wait(LOST_MS);
    let newer = it.node.payment(1, "carol");
    let newer_id = it.node.id(&newer);
    it.mempool
        .take_on(&it.node.view(), it.node.checked(&newer), newer, Client);
    for _ in 0..LOST_WINDOWS * WINDOW {
        it.close(Vec::new());
    }
    let (batch, network) = (it.cut().unwrap(), it.node.network());
    let ids = Vec::from_iter(batch.payments().map(|payment| payment.id(&network)));
    assert_eq!(ids, [it.id, newer_id]);
}

#[test]
fn a_payment_goes_to_every_other_packer_before_it_returns_to_one_that_lost_it() {
    let (mut it, mut packers) = (WithPending::without_lane(), Vec::new());
    while packers.len() < PEERS.len() {
        it.node.wait(30);
        it.close(Vec::new());
        it.mempool.hand_off(&mut it.node.cx(), false);
        packers.extend(it.node.sent().into_iter().flat_map(|sent| sent.to));
    }
    assert_eq!(BTreeSet::from_iter(packers), PEERS.map(key).into());
}

#[test]
fn another_firm_cannot_use_up_our_allowance_of_new_outputs() {
    let (mut node, mempool) = (TestNode::new(), Mempool::default());
    let rules = JunkRules {
        growth_per_s: 1,
        growth_burst: 255,
        min_amounts: Vec::new(),
    };
    node.amend(Amendment::SetJunkRules(rules));
    let mut taken = 0;
    for input in 0..3 {
        let handoff = vec![node.split(input, 100)];
        for (_, payment) in mempool.check_handoff(&mut node.cx(), &key(PEERS[0]), handoff) {
            node.close(vec![node.batch(ME, Vec::new(), &[&payment])]);
            taken += 1;
        }
    }
    let (ours, state) = (node.split(3, 100), node.view().state);
    assert_eq!(state.check_growth(&key(ME), ours.view(), 0), Ok(()));
    assert_eq!(taken, 1);
}

#[test]
fn another_firm_cannot_fill_our_lane_with_payments_that_are_wide_and_cheap_to_check() {
    let (mut node, mempool, mut bytes) = (TestNode::new(), Mempool::default(), 0);
    let wide = node.split(0, 100);
    for _ in 0..100 {
        let taken = mempool.check_handoff(&mut node.cx(), &key(PEERS[0]), vec![wide.clone(); 20]);
        bytes += taken.len() * wide.bytes().len();
    }
    assert!((1 << 18..1 << 20).contains(&bytes), "{bytes}");
}

/// There are five validators, and it can hand as much to each.
#[test]
fn another_firm_cannot_store_more_through_everyones_lanes_than_through_its_own() {
    let (mut node, mempool) = (with_the_least_ceiling(), Mempool::default());
    let wide = node.split(0, 100);
    let mut second = || {
        node.wait(1_000);
        let taken = mempool.check_handoff(&mut node.cx(), &key(PEERS[0]), vec![wide.clone(); 60]);
        taken.len() * wide.bytes().len()
    };
    (0..3_600).for_each(|_| _ = second());
    let per_second = (0..200).map(|_| second()).sum::<usize>() / 200;
    assert!((200_000..215_000).contains(&per_second), "{per_second}");
}

#[test]
fn nor_can_it_use_up_the_share_that_our_own_clients_need() {
    let (mut node, mempool) = (with_the_least_ceiling(), Mempool::default());
    let wide = node.split(0, 100);
    for _ in 0..100 {
        let cx = &mut node.cx();
        let taken = mempool.check_handoff(cx, &key(PEERS[0]), vec![wide.clone(); 10]);
        cx.charge_disk(Share::Lanes, &key(ME), taken.len() * wide.bytes().len());
    }
    let cx = node.cx();
    let room = cx.disk_shares().own_room(&cx);
    assert!((450_000..550_000).contains(&room), "{room}");
}

fn with_the_least_ceiling() -> TestNode {
    let mut file = network_file(1, ALL_FIVE, ALL_FIVE);
    file.charter.max_firm_bytes = 1 << 20;
    TestNode::of(&file)
}

#[test]
fn a_lane_waits_instead_of_sending_what_its_peers_would_drop() {
    let mut it = WithPending::new();
    let ceiling = it.node.view().charter().max_firm_bytes as usize;
    it.node.cx().charge_disk(Share::Lanes, &key(ME), ceiling);
    assert!(it.cut().is_none());
    it.node.wait(60);
    assert!(it.cut().is_some());
}

impl WithPending {
    fn without_lane() -> WithPending {
        WithPending::at(TestNode::watcher())
    }

    /// Hands off what is queued, and then lets one slot pass. Returns who was sent the payment meanwhile.
    fn packers_in_one_slot(&mut self) -> Vec<PublicKey> {
        self.mempool.hand_off(&mut self.node.cx(), false);
        self.node.wait(PACE.interval_ms);
        let ledger = self.node.close(Vec::new());
        (self.mempool.on_ledger(&mut self.node.cx(), &ledger, PACE)).unwrap();
        let sent = self.node.sent().into_iter();
        sent.flat_map(|sent| sent.to).collect()
    }
}

#[test]
fn a_handoff_is_repeated_twice_before_it_goes_elsewhere() {
    let mut it = WithPending::without_lane();
    let slots = 0..2_000 / PACE.interval_ms;
    let packers = Vec::from_iter(slots.flat_map(|_| it.packers_in_one_slot()));
    assert_eq!(packers[..3], [packers[0]; 3]);
    assert_ne!(packers[3], packers[0]);
}

#[test]
fn a_lane_that_was_late_spreads_its_window_over_time() {
    let mut it = WithPending::new();
    it.close(Vec::new());
    for input in 1..4 {
        let payment = it.node.payment(input, "bob");
        (it.mempool).take_on(&it.node.view(), it.node.checked(&payment), payment, Client);
    }
    it.node.wait(3_000);
    it.close(Vec::new());
    assert_eq!(it.cut().unwrap().payment_count(), 1);
    assert!(it.cut().is_none());
    it.node.wait(PACING_BURST_MS);
    assert!(it.cut().is_some());
}

/// Whether a lane has room for more once `voters` of its four peers have acknowledged a batch that fills its window, and that no
/// ledger takes.
fn has_room_after_the_word_of(voters: usize) -> bool {
    let mut it = WithPending::new();
    let wide = it.node.split(1, 100);
    (it.mempool).take_on(&it.node.view(), it.node.checked(&wide), wide, Client);
    let have = [short_hash(&it.cut().unwrap().hash())];
    it.close(Vec::new());
    let payment = it.node.payment(2, "bob");
    (it.mempool).take_on(&it.node.view(), it.node.checked(&payment), payment, Client);
    it.node.wait(2_000);
    for peer in &PEERS[..voters] {
        it.mempool.on_have(&mut it.node.cx(), &key(peer), &have);
    }
    it.cut().is_some()
}

#[test]
fn a_batch_leaves_the_window_once_a_quorum_holds_it_and_no_sooner() {
    assert_eq!(
        [0, 1, 4].map(has_room_after_the_word_of),
        [false, false, true]
    );
}

/// A wide new payment is under way, and a retry of output 2 has come after it.
fn with_a_retry() -> (WithPending, Batch) {
    let mut it = WithPending::new();
    let (wide, retry) = (it.node.split(1, 200), it.node.payment(2, "bob"));
    (it.mempool).take_on(&it.node.view(), it.node.checked(&wide), wide, Client);
    (it.mempool).take_on(&it.node.view(), it.node.checked(&retry), retry, Backlog);
    it.mempool.step_backlog(&it.node.view());
    let batch = it.cut().unwrap();
    assert_eq!(batch.payment_count(), 2);
    (it, batch)
}

#[test]
fn a_retry_waits_for_the_room_that_confirmed_payments_make() {
    let (mut it, batch) = with_a_retry();
    it.close(vec![batch]);
    it.mempool.step_backlog(&it.node.view());
    assert_eq!(it.cut().unwrap().payment_count(), 1);
}

#[test]
fn a_retry_leaves_the_backlog_long_before_it_expires() {
    let (mut it, _) = with_a_retry();
    let (view, retry) = (it.node.view(), it.node.payment(2, "bob"));
    let life_ms = retry.view().expiry_ms() - view.chain.clock().now_ms(view.now);
    it.node.wait(life_ms / 2);
    let newer = it.node.payment(3, "bob");
    (it.mempool).take_on(&it.node.view(), it.node.checked(&newer), newer, Client);
    it.mempool.step_backlog(&it.node.view());
    assert_eq!(it.cut().unwrap().payment_count(), 2);
}

#[test]
fn another_firms_handoffs_keep_no_place_in_a_swamped_lane_that_our_clients_lose() {
    let goes_to_the_backlog = |origin| {
        let mut it = WithPending::new();
        it.close(Vec::new());
        it.mempool.window.fit_to_machine(16, false, 1);
        let wide = Vec::from_iter((1..40).map(|input| it.node.split(input, 200)));
        for payment in &wide {
            (it.mempool).take_on(
                &it.node.view(),
                it.node.checked(payment),
                payment.clone(),
                origin,
            );
        }
        it.node.wait(3_000);
        it.mempool.last_new_ms = it.node.view().now.steady_ms;
        it.mempool.step_overload(&it.node.view());
        it.mempool.pending.backlog_bytes() > wide[0].bytes().len() as u64
    };
    assert_eq!(
        [Client, OtherFirm, Watcher].map(goes_to_the_backlog),
        [true, true, false]
    );
}
