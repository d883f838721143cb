//! A file that is deleted while it is open takes writes and syncs as before, and is gone when the node stops.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use trellis_replica::{JournalEntry, Storage};
use trellis_store::{Disk, Folder, Options, Store, write_genesis};

use crate::chain::{Chain, key};
use crate::node::{Node, founded};
use crate::tape::{Crash, Tape};

/// All of a chain fits into one segment of the log.
fn options(vote_mark: Arc<dyn Disk>) -> Options {
    Options {
        log_segment_bytes: 1 << 20,
        vote_mark: Some(vote_mark),
        ..Options::tiny(&key())
    }
}

fn running_on<'a>(chain: &'a Chain, tape: &Tape) -> Node<'a> {
    let mut node = Node::open_with(chain, tape, options(tape.disk()));
    node.run_to(10).unwrap();
    node
}

fn open_in<'a>(chain: &'a Chain, path: &Path) -> Node<'a> {
    let disk = Arc::new(Folder::new(path).unwrap());
    Node::open_on(chain, disk.clone(), options(disk))
}

fn running_in<'a>(chain: &'a Chain, path: &Path) -> Node<'a> {
    let disk = Arc::new(Folder::new(path).unwrap());
    write_genesis(disk.clone(), &chain.genesis, &chain.first_outputs).unwrap();
    Store::init(disk, key().public()).unwrap();
    let mut node = open_in(chain, path);
    node.run_to(10).unwrap();
    node
}

fn delete(tape: &Tape, stem: &str) {
    let names = Vec::from_iter(tape.image().into_keys().filter(|it| it.starts_with(stem)));
    assert!(!names.is_empty(), "there is no {stem}");
    names.iter().for_each(|it| tape.disk().remove(it).unwrap());
    tape.disk().sync_names().unwrap();
}

#[test]
fn a_ledger_that_is_closed_after_its_segment_was_deleted_outlasts_a_power_cut() {
    let chain = Chain::new(12);
    let tape = founded(&chain);
    let mut node = running_on(&chain, &tape);
    node.prepare().unwrap();
    delete(&tape, "log");
    node.close().unwrap();
    let cut = tape.crashed(tape.moment(), Crash::PowerCut);
    let mut again = Node::open_with(&chain, &cut, options(cut.disk()));
    assert_eq!(again.tip(), 11);
    again.assert_whole();
    node.assert_whole();
}

#[test]
fn a_vote_after_the_journal_or_its_mark_was_deleted_is_remembered() {
    let chain = Chain::new(12);
    for stem in ["votes-00000000", "votes-00000001", "votes-mark", "votes"] {
        let tape = founded(&chain);
        let mut node = running_on(&chain, &tape);
        delete(&tape, stem);
        (node.store.write_journal(&[JournalEntry::Fence(7)])).unwrap();
        let cut = tape.crashed(tape.moment(), Crash::PowerCut);
        let again = Node::open_with(&chain, &cut, options(cut.disk()));
        let found = again.recovered.journal.map(|it| (it.amnesia, it.fence));
        assert_eq!(found, Some((false, 7)), "without {stem}");
    }
}

/// They are not put back, since they can be made again.
#[test]
fn no_ledger_is_lost_with_the_open_files_that_follow_from_the_log() {
    let chain = Chain::new(40);
    for stem in ["outputs", "ledger-index", "seal-index", "checkpoint"] {
        let tape = founded(&chain);
        let mut node = running_on(&chain, &tape);
        delete(&tape, stem);
        node.run_to(chain.tip()).unwrap();
        let cut = tape.crashed(tape.moment(), Crash::PowerCut);
        for mut node in [node, Node::open_with(&chain, &cut, options(cut.disk()))] {
            assert_eq!(node.tip(), chain.tip(), "without {stem}");
            (1..=chain.tip()).for_each(|it| drop(node.store.history().ledger(it)));
            node.finish_maintenance();
            node.assert_whole();
        }
    }
}

#[test]
fn older_copies_that_take_the_place_of_open_files_cost_nothing() {
    let (chain, folder) = (Chain::new(12), tempfile::tempdir().unwrap());
    let mut node = running_in(&chain, folder.path());
    for name in [
        "log-00000001",
        "votes-00000000",
        "votes-00000001",
        "votes-mark",
    ] {
        let [file, copy] = [name, "copy"].map(|it| folder.path().join(it));
        fs::copy(&file, &copy).unwrap();
        fs::rename(&copy, &file).unwrap();
    }
    node.run_to(chain.tip()).unwrap();
    (node.store.write_journal(&[JournalEntry::Fence(7)])).unwrap();
    drop(node);
    let mut again = open_in(&chain, folder.path());
    assert_eq!(again.tip(), chain.tip());
    again.assert_whole();
    let found = again.recovered.journal.map(|it| (it.amnesia, it.fence));
    assert_eq!(found, Some((false, 7)));
}

#[test]
fn nothing_counts_as_synced_once_the_whole_folder_is_gone() {
    let (chain, folder) = (Chain::new(12), tempfile::tempdir().unwrap());
    let mut node = running_in(&chain, folder.path());
    fs::remove_dir_all(folder.path()).unwrap();
    assert!(node.prepare().is_err());
    assert!((node.store.write_journal(&[JournalEntry::Fence(7)])).is_err());
}
