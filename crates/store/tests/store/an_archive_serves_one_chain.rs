//! A node that gives up a chain starts again from an empty folder, and with the archive that it had.

use std::sync::Arc;

use trellis_replica::{History, Missing, Storage};
use trellis_store::{ArchivedHistory, Options};

use crate::archived_history_is_served::MemoryArchive;
use crate::chain::{Chain, key};
use crate::node::{Node, founded};
use crate::one_damaged_output_is_soon_mended::with_snapshots;
use crate::snapshots_replace_a_replay::fetch;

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

/// Archiving comes in rounds, and begins with all the ledgers that the chains share. The node may die before that is done.
#[test]
fn readers_lose_the_other_chain_as_soon_as_the_node_holds_a_ledger_that_differs() {
    let (given_up, kept) = (branch(2), branch(3));
    for tips in [&[9][..], &[4, 8, 9], &[7, 22], &[30], &[40]] {
        let archive = Arc::<MemoryArchive>::default();
        archive_anew(&archive, &given_up, 5, 30);
        let options = Options {
            archive: Some(archive.clone()),
            ..Options::tiny(&key())
        };
        let mut node = Node::open_with(&kept, &founded(&kept), options);
        for &tip in tips {
            node.run_to(tip).unwrap();
            node.archiver.as_mut().unwrap().compare_chains().unwrap();
            match tip {
                ..=8 => assert_serves(&archive, &given_up, 30),
                _ => assert_serves(&archive, &kept, 5),
            }
        }
        while node
            .archiver
            .as_mut()
            .unwrap()
            .archive_next(u64::MAX)
            .unwrap()
        {}
        assert_serves(&archive, &kept, node.tip());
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

#[test]
fn what_both_chains_share_is_still_served_if_the_new_node_leaves_it_to_the_archive() {
    let (given_up, kept) = (branch(2), branch(3));
    let mut source = Node::open_with(&kept, &founded(&kept), with_snapshots(1_000));
    source.run_to(20).unwrap();
    // Ledgers 1 to 15 are in one bundle. The new node joins by a snapshot, and fetches back to ledger 5.
    for fetched_at_once in [1, 3, 16] {
        let archive = Arc::<MemoryArchive>::default();
        archive_anew(&archive, &given_up, 30, 30);
        let options = Options {
            archive: Some(archive.clone()),
            ..with_snapshots(1_000)
        };
        let tape = founded(&kept);
        let mut node = Node::open_with(&kept, &tape, options.clone());
        fetch(&mut node, &*source.store.history(), 20, usize::MAX);
        drop(node);
        let mut node = Node::open_with(&kept, &tape, options);
        while let [
            Missing::Gap {
                last: last @ 5.., ..
            },
        ] = node.store.missing(1).unwrap()[..]
        {
            let sequences = (5..=last).rev().take(fetched_at_once);
            let ledgers = Vec::from_iter(sequences.map(|it| kept.step(it).ledger.clone()));
            node.store.fill_gap(&ledgers).unwrap();
            let archiver = node.archiver.as_mut().unwrap();
            while archiver.archive_next(u64::MAX).unwrap() {}
        }
        assert_serves(&archive, &kept, 20);
    }
}

#[test]
fn a_node_that_would_leave_the_split_to_the_archive_fetches_back_to_it_and_no_further() {
    let (mut given_up, mut kept) = (Chain::new(8), Chain::new(8));
    (given_up.ledger_ms, kept.ledger_ms) = (60_002, 60_003);
    for _ in 8..60 {
        given_up.extend();
        kept.extend();
    }
    let mut source = Node::open_with(&kept, &founded(&kept), with_snapshots(1_000));
    source.run_to(40).unwrap();
    // The other chain ends just before the node's first ledger, or has it at the start or in the middle of a bundle.
    for (other_tip, first) in [(19, 20), (30, 11), (30, 16), (30, 23), (50, 23)] {
        let archive = Arc::<MemoryArchive>::default();
        archive_anew(&archive, &given_up, 5, other_tip);
        let options = Options {
            archive: Some(archive.clone()),
            fetch_history_from: first,
            ..with_snapshots(1_000)
        };
        let tape = founded(&kept);
        let mut node = Node::open_with(&kept, &tape, options.clone());
        fetch(&mut node, &*source.store.history(), 40, usize::MAX);
        drop(node);
        let mut node = Node::open_with(&kept, &tape, options);
        while !node.mend().is_empty() {
            let archiver = node.archiver.as_mut().unwrap();
            while archiver.archive_next(u64::MAX).unwrap() {}
        }
        assert_serves(&archive, &kept, 40);
        assert_eq!(node.store.history().gaps(), [1..=5]);
    }
}
