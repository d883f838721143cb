use super::ClockMonitor;
use super::limits::REPORT_LIFETIME_MS;
use crate::test_node::{ME, PEERS, TestNode, key};

/// A monitor that has heard from each peer in turn that its clock is this far ahead of ours.
fn having_heard(node: &TestNode, ahead_ms: [u64; 4]) -> ClockMonitor {
    let (mut monitor, view) = (ClockMonitor::default(), &node.view());
    for (peer, ahead_ms) in PEERS.into_iter().zip(ahead_ms) {
        monitor.on_report(view, key(peer), view.now.wall_ms + ahead_ms);
    }
    monitor
}

fn named(monitor: &ClockMonitor, node: &TestNode) -> Vec<(String, i64)> {
    let wrong = monitor.wrong_clocks(&node.view());
    wrong.into_iter().map(|it| (it.node, it.ahead_ms)).collect()
}

#[test]
fn the_clock_that_differs_from_most_is_named_even_if_it_is_ours() {
    let node = TestNode::new();
    let one_peer = having_heard(&node, [9_000, 0, 0, 500]);
    assert_eq!(named(&one_peer, &node), [(PEERS[0].into(), 9_000)]);
    let all_peers = having_heard(&node, [9_000; 4]);
    assert_eq!(named(&all_peers, &node), [(ME.into(), -9_000)]);
}

#[test]
fn a_report_ages_with_our_clock_and_is_then_forgotten() {
    let mut node = TestNode::new();
    let monitor = having_heard(&node, [9_000, 0, 0, 0]);
    node.wait(REPORT_LIFETIME_MS);
    assert_eq!(named(&monitor, &node), [(PEERS[0].into(), 9_000)]);
    node.wait(1);
    assert_eq!(named(&monitor, &node), []);
}
