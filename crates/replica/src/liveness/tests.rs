use trellis_quorum::NodeSet;

use super::limits::PING_INTERVAL_MS;
use super::{Liveness, Reach, Signs, Stall};
use crate::test_node::{PEERS, TestNode, key};
use crate::{Listened, Message};

/// A node whose clients are waiting.
struct Detector {
    node: TestNode,
    liveness: Liveness,
    turn_ms: u64,
    /// When the open slot was due. With `None`, none is ever late.
    due_ms: Option<u64>,
    relayed: NodeSet,
    /// How many messages of each peer a turn reads, whether or not that peer hears us.
    votes_a_turn: usize,
}

impl Detector {
    fn new() -> Detector {
        Detector {
            node: TestNode::new(),
            liveness: Liveness::default(),
            turn_ms: 10,
            due_ms: None,
            relayed: NodeSet::EMPTY,
            votes_a_turn: 0,
        }
    }

    /// Runs for `ms`, with only `answering` peers answering pings. Returns how often it found a stall.
    fn run(&mut self, ms: u64, answering: &[&str]) -> usize {
        let mut events = Vec::new();
        for _ in 0..ms / self.turn_ms {
            for peer in PEERS {
                (0..self.votes_a_turn).for_each(|_| self.node.hear(peer));
            }
            let signs = Signs {
                has_clients: true,
                due_ms: self.due_ms.unwrap_or(self.node.view().now.steady_ms),
                interval_ms: 130,
                heard_through_relays: self.relayed,
                relayed_both_ways: NodeSet::EMPTY,
            };
            events.extend(self.liveness.step(&mut self.node.cx(), signs));
            let sent_ms = self.node.view().now.steady_ms;
            self.node.wait(self.turn_ms);
            let read_ms = self.node.view().now.steady_ms;
            (self.liveness).on_listened(Listened { sent_ms, read_ms }, sent_ms + PING_INTERVAL_MS);
            for ping in self.node.sent() {
                assert!(matches!(ping.message, Message::Ping(_)));
                for peer in answering.iter().filter(|it| ping.to.contains(&key(it))) {
                    self.liveness.on_pong(self.node.view().now, &key(peer));
                }
            }
        }
        events.iter().filter(|it| **it == Stall::Found).count()
    }
}

#[test]
fn a_partition_is_found_within_three_seconds_and_ends_when_peers_answer() {
    let mut detector = Detector::new();
    assert_eq!(detector.run(5_000, &PEERS), 0);
    assert_eq!(detector.run(3_000, &[]), 1);
    assert!(detector.liveness.is_stalled());
    detector.run(3_000, &PEERS);
    assert!(!detector.liveness.is_stalled());
}

#[test]
fn peers_that_keep_their_links_and_answer_nothing_are_named() {
    let mut detector = Detector::new();
    let silent = |detector: &Detector| detector.liveness.silent(&detector.node.view()).len();
    detector.run(8_000, &PEERS[..2]);
    assert_eq!(silent(&detector), PEERS.len() - 2);
    detector.run(1_000, &PEERS);
    assert_eq!(silent(&detector), 0);
}

#[test]
fn an_even_split_is_found_within_three_seconds() {
    let mut detector = Detector::new();
    assert_eq!(detector.run(5_000, &PEERS), 0);
    assert_eq!(detector.run(3_000, &PEERS[..2]), 1);
}

#[test]
fn clients_are_not_sent_away_while_a_slice_answers() {
    assert_eq!(Detector::new().run(20_000, &PEERS[..3]), 0);
}

#[test]
fn a_node_whose_every_turn_is_late_finds_a_cut_and_nothing_else() {
    let mut detector = Detector::new();
    detector.turn_ms = 600;
    assert_eq!(detector.run(20_000, &PEERS), 0);
    assert_eq!(detector.run(4_800, &[]), 1);
}

#[test]
fn a_node_whose_every_turn_is_late_finds_a_cut_within_three_seconds_too() {
    let mut detector = Detector::new();
    detector.turn_ms = 1_000;
    assert_eq!(detector.run(20_000, &PEERS), 0);
    assert_eq!(detector.run(3_000, &[]), 1, "the cut was not found");
}

/// The cut may have come just after the turn before, so the last turn that counts is one gap short of three seconds.
#[test]
fn so_it_does_whatever_the_gap_up_to_a_second_and_in_an_even_split_too() {
    for turn_ms in (310..=1_000).step_by(10) {
        for answering in [&[], &PEERS[..2]] {
            let mut detector = Detector::new();
            detector.turn_ms = turn_ms;
            assert_eq!(detector.run(20_000, &PEERS), 0);
            assert_eq!(detector.run(3_000, answering), 1, "at {turn_ms} ms");
            detector.run(3_000, &PEERS);
            assert!(!detector.liveness.is_stalled());
        }
    }
}

#[test]
#[should_panic(expected = "the split was not found")] // Expected to fail: bug 83.
fn an_even_split_is_found_within_three_seconds_with_turns_over_a_second_apart() {
    let mut detector = Detector::new();
    detector.turn_ms = 1_200;
    detector.run(20_000, &PEERS);
    let found = detector.run(3_000, &PEERS[..2]);
    assert_eq!(found, 1, "the split was not found");
}

#[test]
#[should_panic(expected = "the cut was not found")] // Expected to fail: bug 83.
fn a_cut_is_found_within_three_seconds_with_turns_over_one_and_a_half_apart() {
    let mut detector = Detector::new();
    detector.turn_ms = 1_600;
    detector.run(20_000, &PEERS);
    assert_eq!(detector.run(3_000, &[]), 1, "the cut was not found");
}

#[test]
#[should_panic(expected = "the cut was not found")] // Expected to fail: bug 83.
fn a_cut_is_found_within_three_seconds_though_the_late_turns_begin_with_it() {
    let mut detector = Detector::new();
    detector.run(5_000, &PEERS);
    detector.turn_ms = 1_000;
    assert_eq!(detector.run(3_000, &[]), 1, "the cut was not found");
}

/// The peers are stopped with it, so they answer only after the last pause.
#[test]
fn a_whole_machine_that_pauses_again_at_once_sends_no_client_away() {
    for pauses_ms in [&[500, 1_100][..], &[500, 1_700], &[3_000, 3_000]] {
        let mut detector = Detector::new();
        for _ in 0..3 {
            let mut found = detector.run(500, &PEERS);
            for pause_ms in pauses_ms {
                detector.turn_ms = *pause_ms;
                found += detector.run(*pause_ms, &[]);
            }
            detector.turn_ms = 10;
            found += detector.run(20, &[]) + detector.run(1_000, &PEERS);
            assert_eq!(found, 0, "after pauses of {pauses_ms:?} ms");
        }
    }
}

/// Its answers may be among the messages that it has yet to read.
#[test]
fn a_late_node_that_cannot_get_through_its_sockets_does_not_count_the_gaps() {
    let mut detector = Detector::new();
    detector.turn_ms = 1_000;
    detector.run(20_000, &PEERS);
    for _ in 0..3 {
        for peer in PEERS {
            (0..128).for_each(|_| detector.node.hear(peer));
        }
        assert_eq!(detector.run(1_000, &[]), 0);
    }
}

/// The votes of those who cannot hear it keep coming, more in each turn than it can read.
#[test]
#[should_panic(expected = "the cut was not found")] // Expected to fail: bug 83.
fn a_late_node_that_nobody_hears_finds_that_within_three_seconds_though_votes_fill_its_sockets() {
    let mut detector = Detector::new();
    (detector.turn_ms, detector.votes_a_turn) = (1_000, 128);
    assert_eq!(detector.run(20_000, &PEERS), 0);
    assert_eq!(detector.run(3_000, &[]), 1, "the cut was not found");
}

/// The control: with fewer, it knows that it has read all that came.
#[test]
fn it_does_so_while_it_can_read_all_their_votes() {
    let mut detector = Detector::new();
    (detector.turn_ms, detector.votes_a_turn) = (1_000, 100);
    assert_eq!(detector.run(20_000, &PEERS), 0);
    assert_eq!(detector.run(3_000, &[]), 1);
}

/// The answers are in its sockets, but its first turn comes before they are read.
#[test]
fn a_node_that_was_frozen_does_not_blame_its_peers() {
    for lost_ms in (0..=200).step_by(10) {
        let mut detector = Detector::new();
        detector.run(5_000, &PEERS);
        assert_eq!(detector.run(lost_ms, &[]), 0);
        detector.node.wait(10_000);
        assert_eq!(detector.run(20, &[]) + detector.run(5_000, &PEERS), 0);
    }
}

#[test]
fn peers_that_answer_but_close_no_ledger_stall_us_until_one_closes() {
    let mut detector = Detector::new();
    detector.due_ms = Some(detector.node.view().now.steady_ms);
    assert_eq!(detector.run(5_900, &PEERS), 0);
    assert_eq!(detector.run(1_500, &PEERS), 1);
    let ledger = detector.node.close(Vec::new());
    detector.liveness.on_ledger(&detector.node.view(), &ledger);
    detector.run(30, &PEERS);
    assert!(!detector.liveness.is_stalled());
}

/// When a cut ends, a ledger may take our batch before any pong comes, as if relays carried us. The late pongs then
/// make the network look slow, and lengthen the poll that they answer.
#[test]
fn a_cut_that_follows_an_answered_poll_is_found_within_three_seconds() {
    for first_cut_ms in (2_000..3_000).step_by(100) {
        let mut detector = Detector::new();
        detector.run(5_000, &PEERS);
        assert_eq!(detector.run(first_cut_ms, &[]), 1);
        detector.liveness.reach = Reach::Relayed;
        detector.run(300, &PEERS);
        assert_eq!(detector.run(3_000, &[]), 1, "after {first_cut_ms} ms");
    }
}

/// Those who are cut off with us pass on what they had heard before, and that can close a slot that was open.
#[test]
fn old_news_through_a_relay_does_not_end_a_cut() {
    let mut detector = Detector::new();
    detector.run(5_000, &PEERS);
    assert_eq!(detector.run(3_000, &[]), 1);
    detector.relayed = detector.node.view().membership.trusted();
    let ledger = detector.node.close(Vec::new());
    detector.liveness.on_ledger(&detector.node.view(), &ledger);
    detector.run(1_000, &[]);
    assert!(detector.liveness.is_stalled());
}

/// Round trips have lately taken 800 ms, and a poll has begun that only two peers answer.
fn in_a_half_answered_poll_on_slow_links() -> Detector {
    let mut detector = Detector::new();
    detector.run(5_000, &PEERS);
    for peer in PEERS {
        detector.node.measure_round_trip(peer, 800);
    }
    while (detector.liveness.poll.as_ref()).is_none_or(|poll| poll.answered.len() < 2) {
        assert_eq!(detector.run(10, &PEERS[..2]), 0);
    }
    detector
}

#[test]
fn a_cut_that_comes_during_a_half_answered_poll_is_found_within_three_seconds() {
    assert_eq!(in_a_half_answered_poll_on_slow_links().run(3_000, &[]), 1);
}

#[test]
fn an_even_split_is_found_within_three_seconds_on_slow_links_too() {
    let found = in_a_half_answered_poll_on_slow_links().run(3_000, &PEERS[..2]);
    assert_eq!(found, 1, "the split was not found");
}
