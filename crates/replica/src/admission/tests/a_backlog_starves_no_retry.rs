use std::collections::BTreeMap;

use crate::OverloadReport;
use crate::admission::limits::{JUST_STARTED_MS, MAX_SEVERE_MS, MIN_RATE, SAMPLE_MS, TARGET_MS};
use crate::admission::{Admission, Health, Submitter, Try};
use crate::common::progress::Pace;
use crate::test_node::{PEERS, TestNode, key};

const PAYMENT_BYTES: u64 = 256;
/// What the backlog's quota starts from, in bytes a second.
const LEAST: u64 = MIN_RATE / 5;
const RETRY: Submitter = Submitter::Client(Try::Again);
const NEW: Submitter = Submitter::Client(Try::First);
const FIT: Health = Health {
    is_serving: true,
    is_stalled: false,
    lacks_packer: false,
    pending_bytes: 0,
    most_pending: None,
};

struct Door {
    node: TestNode,
    admission: Admission,
    /// How far our clock is ahead of the one that closes ledgers.
    ahead_ms: i64,
    /// The bytes a second that the first peer's firm has checked, with a queue that stands.
    flood: u64,
}

impl Door {
    fn after_a_stall() -> Door {
        let mut node = TestNode::new();
        node.close(Vec::new());
        let admission = Admission::new(&node.view());
        let mut door = Door {
            node,
            admission,
            ahead_ms: 0,
            flood: 0,
        };
        door.node.wait(20_000);
        door.sample();
        door
    }

    fn sample(&mut self) {
        let checked = BTreeMap::from([(key(PEERS[0]), self.flood * SAMPLE_MS / 1_000)]);
        let unchecked = self.flood * TARGET_MS / 1_000;
        let pace = Pace {
            round_trip_ms: 0,
            latency_ms: SAMPLE_MS,
            interval_ms: SAMPLE_MS,
        };
        (self.admission).sample(&mut self.node.cx(), checked, unchecked, pace);
    }

    /// Ledgers close all the while.
    fn pass(&mut self, ms: u64) {
        for _ in 0..ms / SAMPLE_MS {
            self.node.wait(SAMPLE_MS);
            self.node.move_clock(-self.ahead_ms);
            self.node.close(Vec::new());
            self.node.move_clock(self.ahead_ms);
            self.sample();
        }
    }

    /// Our own checks keep up, but all peers report that they can take only this share of what is being served. Retries
    /// keep coming, and the bytes that are taken of them in the last sample are returned.
    fn pass_in_overload(&mut self, ms: u64, percent: u64) -> u64 {
        let capacity = MIN_RATE * percent / 100;
        (0..ms / SAMPLE_MS).fold(0, |_, _| {
            for peer in PEERS {
                (self.admission).on_report(
                    &self.node.view(),
                    key(peer),
                    OverloadReport { capacity },
                );
            }
            self.pass(SAMPLE_MS);
            self.offer(RETRY, LEAST)
        })
    }

    /// Returns how many of these bytes were taken on.
    fn offer(&mut self, submitter: Submitter, bytes: u64) -> u64 {
        let taken = (0..bytes / PAYMENT_BYTES).filter(|_| {
            let refusal = self.admission.refusal(&self.node.view(), &FIT, submitter);
            self.admission.record(submitter, PAYMENT_BYTES, refusal);
            refusal.is_none()
        });
        taken.count() as u64 * PAYMENT_BYTES
    }

    /// How much of a steady stream of retries is taken on in the last of these seconds.
    fn retry_for(&mut self, seconds: u64, per_second: u64) -> u64 {
        let mut second = || {
            let sample = |_| {
                self.pass(SAMPLE_MS);
                self.offer(RETRY, per_second * SAMPLE_MS / 1_000)
            };
            (0..1_000 / SAMPLE_MS).map(sample).sum()
        };
        (0..seconds).fold(0, |_, _| second())
    }
}

/// A gateway sends all that is overdue once a second, and the SDK pauses for up to two.
#[test]
fn the_quota_doubles_each_second_also_for_a_client_that_retries_in_bursts() {
    for pause_ms in [SAMPLE_MS, 1_000, 2_000] {
        let mut door = Door::after_a_stall();
        let (mut left, mut waited_ms) = (100 * LEAST / PAYMENT_BYTES * PAYMENT_BYTES, 0);
        while left > 0 {
            door.pass(pause_ms);
            waited_ms += pause_ms;
            left -= door.offer(RETRY, left);
        }
        assert!(waited_ms <= 10_000, "{waited_ms} ms, {pause_ms} ms apart");
    }
}

#[test]
fn a_clock_that_is_ahead_does_not_pass_for_a_stall() {
    let mut door = Door::after_a_stall();
    door.ahead_ms = 60_000;
    door.node.move_clock(door.ahead_ms);
    for peer in PEERS {
        door.node.measure_clock(peer, 60_000);
    }
    door.pass(20_000);
    assert_eq!(door.offer(RETRY, 1 << 20), 1 << 20);
}

#[test]
fn one_peers_clock_hides_no_stall() {
    let mut door = Door::after_a_stall();
    door.pass(20_000);
    door.node.measure_clock(PEERS[0], 60_000);
    door.node.wait(20_000);
    door.sample();
    assert!(door.offer(RETRY, 1 << 20) <= LEAST);
}

#[test]
fn a_firm_that_floods_after_a_stall_cannot_keep_the_others_retries_from_their_share() {
    let mut door = Door::after_a_stall();
    door.flood = 8 << 20;
    let taken = door.retry_for(15, 10 * LEAST);
    assert!(taken >= 9 * LEAST, "{taken}");
}

/// They have been taken on already, and their clients would never hear of our refusal.
#[test]
fn payments_that_another_firm_hands_us_are_no_backlog() {
    let mut door = Door::after_a_stall();
    door.pass(SAMPLE_MS);
    assert_eq!(door.offer(Submitter::OtherFirm, 1 << 20), 1 << 20);
}

#[test]
fn new_payments_keep_to_their_firms_share_only_in_an_overload_that_the_backlog_cannot_explain() {
    let (mut door, many) = (Door::after_a_stall(), 4 * MIN_RATE);
    door.pass_in_overload(1_000, 90);
    assert_eq!(door.offer(NEW, many), many);
    // What went past the quota is not owed.
    door.pass_in_overload(SAMPLE_MS, 90);
    door.pass_in_overload(1_000, 50);
    assert!((1..MIN_RATE).contains(&door.offer(NEW, many)));
    door.pass_in_overload(1_000, 90);
    assert_eq!(door.offer(NEW, many), many);

    door.pass_in_overload(MAX_SEVERE_MS, 50);
    door.pass_in_overload(1_000, 90);
    assert!(door.offer(NEW, many) < MIN_RATE);
}

#[test]
fn an_overload_elsewhere_shrinks_the_backlogs_quota_but_not_for_long() {
    let mut door = Door::after_a_stall();
    let taken = door.pass_in_overload(6_000, 70);
    assert!(taken < LEAST / 10, "{taken}");
    door.pass_in_overload(10_000, 70);
    assert!(door.admission.backlog.is_none());
}

/// Any other stall may be one of thin links, where the window is needed most.
#[test]
fn our_own_clients_widen_the_lane_only_just_after_a_start_in_a_long_stall() {
    let is_untried = |door: &Door| door.admission.is_untried(&door.node.view(), NEW);
    let mut door = Door::after_a_stall();
    assert!(!is_untried(&door));
    door.admission = Admission::new(&door.node.view());
    assert!(!is_untried(&door));
    door.sample();
    assert!(is_untried(&door));
    door.retry_for(JUST_STARTED_MS / 1_000, LEAST);
    assert!(!is_untried(&door));
}
