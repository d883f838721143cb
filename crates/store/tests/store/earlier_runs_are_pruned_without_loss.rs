//! Pruning on the checkpoints of an earlier run frees what can go, and nothing that the archive lacks.

use std::sync::Arc;

use trellis_ledger::encode;
use trellis_replica::Storage;
use trellis_store::Options;

use crate::archived_history_is_served::{MemoryArchive, segments};
use crate::chain::Chain;
use crate::node::{Node, founded};
use crate::one_damaged_output_is_soon_mended::with_snapshots;
use crate::snapshots_replace_a_replay::fetch;
use crate::tape::Tape;

const OLDEST: &str = "log-00000001";

fn archiving(archive: &Arc<MemoryArchive>) -> Options {
    Options {
        archive: Some(archive.clone()),
        ..with_snapshots(1_000)
    }
}

fn archive_up_to(node: &mut Node, last: u64) {
    while node.archiver.as_mut().unwrap().archive_next(last).unwrap() {}
}

fn prune(node: &mut Node) {
    node.archiver.as_mut().unwrap().prune(u64::MAX).unwrap();
}

fn lost_ledgers(node: &Node) -> Vec<u64> {
    let history = node.store.history();
    Vec::from_iter((1..=node.tip()).filter(|it| history.ledger(*it).unwrap().is_none()))
}

/// The disk of a node that has no checkpoint, and 20 ledgers beyond one whose record is damaged. Those before are archived.
fn stranded_beyond(chain: &Chain, damaged: u64, archive: &Arc<MemoryArchive>) -> Tape {
    let options = Options {
        checkpoint_bytes: 128 << 20,
        checkpoint_ledgers: 256,
        snapshots: None,
        ..archiving(archive)
    };
    let tape = founded(chain);
    let mut node = Node::open_with(chain, &tape, options);
    node.run_to(damaged + 20).unwrap();
    archive_up_to(&mut node, damaged - 1);
    let (mut image, header) = (tape.image(), encode(&chain.step(damaged).ledger.header));
    for (_, log) in image.iter_mut().filter(|it| it.0.starts_with("log")) {
        if let Some(at) = log.windows(header.len()).position(|it| it == header) {
            log[at] ^= 1;
        }
    }
    Tape::of(image)
}

#[test]
fn a_ledger_that_was_closed_again_keeps_the_old_segment_of_its_batches_until_it_is_archived() {
    let chain = Chain::with_pace(10, 100, 60_000);
    for damaged in 10..20 {
        let archive = Arc::default();
        let tape = stranded_beyond(&chain, damaged, &archive);
        let mut node = Node::open_with(&chain, &tape, archiving(&archive));
        assert_eq!(node.tip(), damaged - 1);
        // The archive is away meanwhile. When it is back, the node prunes before it copies anything.
        node.run_to(100).unwrap();
        prune(&mut node);
        assert_eq!(
            lost_ledgers(&node),
            [0; 0],
            "neither here nor in the archive"
        );
    }
}

#[test]
fn a_segment_that_cannot_be_read_for_a_while_is_not_taken_for_an_empty_one() {
    let (chain, archive) = (Chain::with_pace(10, 100, 60_000), Arc::default());
    let tape = founded(&chain);
    let mut node = Node::open_with(&chain, &tape, archiving(&archive));
    node.run_to(100).unwrap();
    archive_up_to(&mut node, 0);
    tape.make_unreadable(Some(OLDEST));
    prune(&mut node);
    tape.make_unreadable(None);
    assert_eq!(
        lost_ledgers(&node),
        [0; 0],
        "neither here nor in the archive"
    );

    archive_up_to(&mut node, 100);
    prune(&mut node);
    assert!(!tape.image().contains_key(OLDEST));
}

#[test]
fn stranded_ledgers_that_a_snapshot_has_overtaken_do_not_end_pruning() {
    let (chain, archive) = (Chain::with_pace(10, 200, 60_000), Arc::default());
    let options = || Options {
        fetch_history_from: 101,
        ..archiving(&archive)
    };
    let mut source = Node::open_with(&chain, &founded(&chain), with_snapshots(1_000));
    source.run_to(100).unwrap();
    let tape = stranded_beyond(&chain, 10, &archive);
    let mut node = Node::open_with(&chain, &tape, options());
    fetch(&mut node, &*source.store.history(), 100, usize::MAX);
    drop(node);
    let mut node = Node::open_with(&chain, &tape, options());
    node.run_to(200).unwrap();
    archive_up_to(&mut node, 200);

    let (restarted, before) = (Tape::of(tape.image()), segments(&tape));
    prune(&mut node);
    prune(&mut Node::open_with(&chain, &restarted, options()));
    for left in [&tape, &restarted].map(segments) {
        assert!(left < before / 2, "{left} of {before} segments are left");
    }
}

#[test]
fn a_full_disk_is_freed_though_it_has_no_room_to_pack_the_first_outputs() {
    let (chain, archive) = (Chain::with_pace(600, 60, 60_000), Arc::default());
    let tape = founded(&chain);
    let mut node = Node::open_with(&chain, &tape, archiving(&archive));
    archive_up_to(&mut node, 0);
    node.run_to(60).unwrap();
    drop(node);

    let node = Node::open_with(&chain, &tape, archiving(&archive));
    tape.leave_room(4 << 10);
    assert_eq!(node.archiver.unwrap().make_room(32 << 10), Ok(()));
    assert!(!tape.image().contains_key(OLDEST));
}

/// Archives all, and then the archive loses those up to `last` that were not archived before.
fn archive_and_lose_up_to(node: &mut Node, archive: &MemoryArchive, last: u64) {
    let before = archive.bundles();
    archive_up_to(node, last);
    let mut lost = archive.bundles();
    lost.retain(|name| !before.contains(name));
    assert!(!lost.is_empty());
    archive_up_to(node, u64::MAX);
    (archive.objects.lock()).retain(|name, _| !lost.contains(name));
}

#[test]
fn a_ledger_that_was_closed_again_keeps_its_batches_if_the_archive_has_lost_it() {
    let chain = Chain::with_pace(10, 100, 60_000);
    for damaged in 10..20 {
        let archive = Arc::default();
        let tape = stranded_beyond(&chain, damaged, &archive);
        let mut node = Node::open_with(&chain, &tape, archiving(&archive));
        node.run_to(100).unwrap();
        archive_and_lose_up_to(&mut node, &archive, damaged);
        prune(&mut node);
        assert_eq!(lost_ledgers(&node), [0; 0], "ledger {damaged} was damaged");

        let before = segments(&tape);
        archive_up_to(&mut node, 100);
        prune(&mut node);
        assert!(segments(&tape) < before, "pruning has ended");
    }
}

#[test]
fn a_segment_that_cannot_be_read_for_a_while_stays_if_the_archive_has_lost_its_ledgers() {
    let (chain, archive) = (Chain::with_pace(10, 100, 60_000), Arc::default());
    let tape = founded(&chain);
    let mut node = Node::open_with(&chain, &tape, archiving(&archive));
    node.run_to(100).unwrap();
    archive_and_lose_up_to(&mut node, &archive, 1);
    tape.make_unreadable(Some(OLDEST));
    prune(&mut node);
    tape.make_unreadable(None);
    assert_eq!(lost_ledgers(&node), [0; 0]);

    // One that is never read again must not end pruning.
    archive_up_to(&mut node, 100);
    tape.make_unreadable(Some(OLDEST));
    prune(&mut node);
    assert!(!tape.image().contains_key(OLDEST));
}

#[test]
fn a_pruned_ledger_that_peers_gave_back_stays_while_its_segment_cannot_be_read() {
    let (chain, archive) = (Chain::with_pace(10, 200, 60_000), Arc::default());
    let tape = founded(&chain);
    let mut node = Node::open_with(&chain, &tape, archiving(&archive));
    node.run_to(100).unwrap();
    archive_up_to(&mut node, 100);
    prune(&mut node);
    // Checkpoints then say that its volume is pruned.
    node.run_to(120).unwrap();
    let first_bundle = archive.bundles().remove(0);
    archive.objects.lock().remove(&first_bundle);
    drop(node);
    let mut node = Node::open_with(&chain, &tape, archiving(&archive));
    assert_eq!(lost_ledgers(&node).first(), Some(&1));
    node.mend();
    node.run_to(200).unwrap();
    archive_up_to(&mut node, 200);

    let header = encode(&chain.step(1).ledger.header);
    let has_it = |log: &[u8]| log.windows(header.len()).any(|it| it == header);
    let mut logs = tape
        .image()
        .into_iter()
        .filter(|it| it.0.starts_with("log"));
    let (name, _) = logs.find(|(_, log)| has_it(log)).unwrap();
    tape.make_unreadable(Some(&name));
    prune(&mut node);
    tape.make_unreadable(None);
    assert_eq!(lost_ledgers(&node), [0; 0]);
    node.mend();
    prune(&mut node);
    assert!(!tape.image().contains_key(&name), "pruning has ended");
}
