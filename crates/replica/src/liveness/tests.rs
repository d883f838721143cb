use super::{Liveness, Partition};
use crate::Message;
use crate::test_node::{PEERS, TestNode, key};

const TURN_MS: u64 = 10;

/// A node whose clients are waiting.
struct Detector {
    node: TestNode,
    liveness: Liveness,
    is_overloaded: bool,
}

impl Detector {
    fn new() -> Detector {
        Detector {
            node: TestNode::new(),
            liveness: Liveness::default(),
            is_overloaded: false,
        }
    }

    /// Runs for `ms`, with only `answering` peers answering pings. Returns how often it found a partition.
    fn run(&mut self, ms: u64, answering: &[&str]) -> usize {
        let mut events = Vec::new();
        for _ in 0..ms / TURN_MS {
            let cx = &mut self.node.cx();
            events.extend(self.liveness.conclude_poll(cx, self.is_overloaded, None));
            self.liveness.probe(cx, true);
            self.node.wait(TURN_MS);
            for ping in self.node.sent() {
                assert!(matches!(ping.message, Message::Ping(_)));
                for peer in answering.iter().filter(|it| ping.to.contains(&key(it))) {
                    self.liveness.on_pong(self.node.view().now, &key(peer));
                }
            }
        }
        events.iter().filter(|it| **it == Partition::Found).count()
    }
}

#[test]
fn a_partition_is_found_within_three_seconds_and_ends_when_peers_answer() {
    let mut detector = Detector::new();
    assert_eq!(detector.run(5_000, &PEERS), 0);
    assert_eq!(detector.run(3_000, &[]), 1);
    assert!(detector.liveness.is_partitioned());
    detector.run(3_000, &PEERS);
    assert!(!detector.liveness.is_partitioned());
}

/// These two block us, but they block every other node too, so a client would gain nothing by leaving.
#[test]
fn clients_are_not_sent_away_while_half_of_our_peers_answer() {
    assert_eq!(Detector::new().run(20_000, &PEERS[..2]), 0);
}

#[test]
fn silence_in_an_overload_is_no_partition() {
    let mut detector = Detector::new();
    detector.is_overloaded = true;
    assert_eq!(detector.run(20_000, &[]), 0);
}
