//! A peer ends the link over a reply that is too long, and every other node would send it the same one.

use trellis_ledger::{Ledger, encode};

use super::TestNode;
use crate::HistoryRequest;
use crate::jobs::serving_history::serve;

#[test]
fn the_results_of_ledgers_count_toward_the_length_of_a_reply() {
    let mut node = TestNode::new();
    for _ in 0..60 {
        let mut ledger = Ledger::clone(&node.close(Vec::new()));
        ledger.results.applied = vec![0; 1 << 20];
        node.store.replace_ledger(ledger);
    }
    for request in [
        HistoryRequest::Ledgers { from: 1, count: 60 },
        HistoryRequest::EarlierLedgers { first: 1, last: 60 },
    ] {
        let mebibytes = encode(&serve(&node.store, request).unwrap()).len() >> 20;
        assert!((1..=7).contains(&mebibytes), "{mebibytes} MiB");
    }
}
