//! A node that gives up a chain starts again from an empty folder, and with the archive that it had.

use std::sync::Arc;

use trellis_replica::History;
use trellis_store::{ArchivedHistory, Options};

use crate::archived_history_is_served::MemoryArchive;
use crate::chain::{Chain, key};
use crate::node::{Node, founded};

/// All of these have the same first eight ledgers.
fn branch(ledger_ms: u64) -> Chain {
    let mut chain = Chain::new(8);
    chain.ledger_ms = ledger_ms;
    (8..40).for_each(|_| chain.extend());
    chain
}

/// A new node runs to ledger `last`, and archives after every `round` ledgers.
fn archive_anew(archive: &Arc<MemoryArchive>, chain: &Chain, round: u64, last: u64) {
    let options = Options {
        archive: Some(archive.clone()),
        ..Options::tiny(&key())
    };
    let mut node = Node::open_with(chain, &founded(chain), options);
    while node.tip() < last {
        node.run_to(last.min(node.tip() + round)).unwrap();
        let archiver = node.archiver.as_mut().unwrap();
        while archiver.archive_next(u64::MAX).unwrap() {}
    }
}

fn assert_serves(archive: &Arc<MemoryArchive>, chain: &Chain, last: u64) {
    let history = ArchivedHistory::open(archive.clone()).unwrap();
    assert_eq!(history.tip(), last);
    for sequence in 1..=last {
        let is_ours = history.ledger(sequence) == Ok(Some(chain.step(sequence).ledger.clone()));
        assert!(is_ours, "ledger {sequence} is of another chain");
    }
}

#[test]
fn readers_get_only_the_kept_chain_however_far_the_other_went() {
    let (given_up, kept) = (branch(2), branch(3));
    for (round, last) in [(2, 9), (3, 12), (7, 25), (40, 40)] {
        let archive = Arc::default();
        archive_anew(&archive, &given_up, 5, 30);
        archive_anew(&archive, &kept, round, last);
        assert_serves(&archive, &kept, last);
    }
}

#[test]
fn a_chain_that_was_set_aside_is_served_again_if_its_node_comes_back_to_it() {
    let (first, second, archive) = (branch(2), branch(3), Arc::default());
    for chain in [&first, &second, &first] {
        archive_anew(&archive, chain, 5, 30);
        assert_serves(&archive, chain, 30);
    }
}
