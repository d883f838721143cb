//! No peer helps in these tests, so a ledger that is in neither the folder nor the archive is lost.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use trellis_replica::{History, LOOSE_BATCH_WINDOWS, Storage};
use trellis_store::{ArchivedHistory, Options, Unfinished};

use crate::archived_history_is_served::{MemoryArchive, run_to, segments};
use crate::chain::{Chain, key};
use crate::node::{Node, founded};
use crate::tape::{Crash, Tape};

fn chain(ledgers: u64) -> Chain {
    Chain::with_pace(10, ledgers, 60_000)
}

fn options(archive: &Arc<MemoryArchive>) -> Options {
    Options {
        archive: Some(archive.clone()),
        ..Options::tiny(&key())
    }
}

fn archive_up_to(node: &mut Node, last: u64) {
    while node.archiver.as_mut().unwrap().archive_next(last).unwrap() {}
}

fn prune(node: &mut Node, bytes: u64) -> u64 {
    node.archiver.as_mut().unwrap().prune(bytes).unwrap()
}

fn unarchived(node: &Node) -> u64 {
    node.archiver.as_ref().unwrap().unarchived_ledgers()
}

#[test]
fn a_ledger_that_is_not_archived_yet_stays_however_far_the_archive_lags() {
    let chain = chain(70);
    // One of the larger segments holds ledgers from both before a checkpoint and well after it.
    for log_segment_bytes in [8 << 10, 48 << 10] {
        let tape = founded(&chain);
        let options = Options {
            log_segment_bytes,
            ..options(&Arc::default())
        };
        let mut node = Node::open_with(&chain, &tape, options);
        node.run_to(70).unwrap();
        let before = segments(&tape);
        for last in 1..=70 {
            archive_up_to(&mut node, last);
            assert_eq!(unarchived(&node), 70 - last);
            prune(&mut node, u64::MAX);
            node.assert_whole();
        }
        assert!(segments(&tape) <= before / 2);
    }
}

#[test]
fn a_bundle_that_the_archive_has_lost_since_is_copied_again_before_its_ledgers_go() {
    let chain = chain(70);
    // With the smaller segments, a ledger's batches are several segments before its record.
    for (log_segment_bytes, is_removed) in [(8 << 10, true), (300, false)] {
        let (tape, archive) = (founded(&chain), Arc::<MemoryArchive>::default());
        let options = Options {
            log_segment_bytes,
            ..options(&archive)
        };
        let mut node = Node::open_with(&chain, &tape, options);
        // One batch arrives as long before its ledger as any can.
        node.run_to(19 - LOOSE_BATCH_WINDOWS).unwrap();
        let early = &chain.step(20).ledger.batches[1];
        node.store.keep_batch(early).unwrap();
        node.run_to(70).unwrap();
        (1..=70).for_each(|last| archive_up_to(&mut node, last));
        for name in archive.bundles() {
            let mut objects = archive.objects.lock();
            objects.get_mut(&name).unwrap()[500] ^= 1;
            objects.retain(|held, _| !(is_removed && *held == name));
        }
        let before = segments(&tape);
        // Each round prunes a segment, or finds a bundle lost.
        for _ in 0..before + 70 {
            prune(&mut node, 1);
            archive_up_to(&mut node, 70);
        }
        node.assert_whole();
        assert!(segments(&tape) < before / 2);
    }
}

#[test]
fn nothing_is_written_or_pruned_while_the_archive_is_away() {
    let (chain, archive) = (chain(90), Arc::<MemoryArchive>::default());
    let tape = founded(&chain);
    let mut node = Node::open_with(&chain, &tape, options(&archive));
    node.run_to(50).unwrap();
    archive_up_to(&mut node, 40);
    let (moved, before) = (
        std::mem::take(&mut *archive.objects.lock()),
        segments(&tape),
    );
    let archiver = node.archiver.as_mut().unwrap();
    assert!(archiver.archive_next(50).is_err() && archiver.prune(u64::MAX).is_err());
    assert!(archiver.finish(&Unfinished::default()).is_err());
    assert!(archive.objects.lock().is_empty() && segments(&tape) == before);

    *archive.objects.lock() = moved;
    assert!(!run_to(&mut node, 90) && segments(&tape) < before);
    node.assert_whole();
}

#[test]
fn an_archive_that_takes_the_place_of_another_gets_all_history() {
    let (chain, old, new) = (chain(30), Arc::default(), Arc::default());
    let mut tape = founded(&chain);
    for archive in [&old, &new] {
        let mut image = tape.image();
        image.remove("archive-identity");
        tape = Tape::of(image);
        let mut node = Node::open_with(&chain, &tape, options(archive));
        node.run_to(30).unwrap();
        archive_up_to(&mut node, 0);
        let after_a_power_cut = tape.crashed(tape.moment(), Crash::PowerCut);
        let restarted = Node::open_with(&chain, &after_a_power_cut, options(archive));
        assert_eq!(unarchived(&restarted), 30);
        (node.archiver.unwrap().finish(&Unfinished::default())).unwrap();
        let alone = ArchivedHistory::open(archive.clone()).unwrap();
        assert!((1..=30).all(|sequence| alone.ledger(sequence).unwrap().is_some()));
    }
    let objects = new.objects.lock().clone();
    archive_up_to(&mut Node::open_with(&chain, &tape, options(&new)), 30);
    assert!(
        *new.objects.lock() == objects,
        "a start changed the archive"
    );
}

#[test]
fn a_node_that_has_pruned_takes_another_archive_only_at_its_operators_word() {
    let (chain, old, new) = (chain(90), Arc::default(), Arc::<MemoryArchive>::default());
    let tape = founded(&chain);
    run_to(&mut Node::open_with(&chain, &tape, options(&old)), 50);
    // Another node's mark is no better than none.
    let mut another = Node::open_with(&chain, &founded(&chain), options(&new));
    run_to(&mut another, 1);
    let objects = new.objects.lock().clone();
    let mut node = Node::open_with(&chain, &tape, options(&new));
    let refusal = node.archiver.as_mut().unwrap().archive_next(50);
    let refusal = refusal.unwrap_err().to_string();
    assert!(refusal.contains("remove the file archive-identity") && *new.objects.lock() == objects);

    let mut image = tape.image();
    image.remove("archive-identity");
    let mut node = Node::open_with(&chain, &Tape::of(image), options(&new));
    assert!(!run_to(&mut node, 55));
    node.finish_maintenance();
    assert!(!node.mend().is_empty(), "peers give what was pruned");
    assert!(!run_to(&mut node, 90));
    let alone = ArchivedHistory::open(new).unwrap();
    assert!((1..=90).all(|sequence| alone.ledger(sequence).unwrap().is_some()));
}

#[test]
fn the_ledgers_that_a_start_reads_stay_in_the_folder() {
    let (chain, archive) = (
        Chain::with_pace(10, 90, 5_000),
        Arc::<MemoryArchive>::default(),
    );
    let tape = founded(&chain);
    let mut node = Node::open_with(&chain, &tape, options(&archive));
    run_to(&mut node, 90);
    archive.is_down.store(true, Ordering::Relaxed);
    let history = node.store.history();
    let unexpired = chain.genesis.charter.max_lifetime_ms / 5_000;
    assert!((90 - unexpired..=90).all(|sequence| matches!(history.ledger(sequence), Ok(Some(_)))));
    assert!(history.ledger(1).is_err(), "nothing was pruned");
}

#[test]
fn a_start_that_falls_back_on_the_older_checkpoint_needs_no_archive() {
    let (chain, archive) = (chain(160), Arc::<MemoryArchive>::default());
    let options = Options {
        checkpoint_ledgers: 50,
        checkpoint_bytes: u32::MAX.into(),
        ..options(&archive)
    };
    let tape = founded(&chain);
    let mut node = Node::open_with(&chain, &tape, options.clone());
    for last in (100..=160).step_by(5) {
        run_to(&mut node, last);
        let mut image = tape.image();
        let newest = image.keys().rfind(|name| name.starts_with("checkpoint"));
        image.remove(&newest.unwrap().clone());
        assert!(!image.contains_key("log-00000001"));
        archive.is_down.store(true, Ordering::Relaxed);
        let started = Node::open_with(&chain, &Tape::of(image), options.clone());
        assert_eq!(started.tip(), last);
        archive.is_down.store(false, Ordering::Relaxed);
    }
}

/// A node that has pruned, and whose file `archive-identity` has then been changed by `spoil`, must refuse an empty
/// location and go on with its own archive.
fn assert_keeps_to_its_archive(spoil: impl Fn(&Chain, Tape, &Arc<MemoryArchive>) -> Tape) {
    let (chain, own, empty) = (chain(90), Arc::default(), Arc::<MemoryArchive>::default());
    let tape = founded(&chain);
    run_to(&mut Node::open_with(&chain, &tape, options(&own)), 50);
    let tape = spoil(&chain, tape, &own);
    let mut node = Node::open_with(&chain, &tape, options(&empty));
    assert!(node.archiver.as_mut().unwrap().archive_next(50).is_err());
    assert!(empty.objects.lock().is_empty());
    drop(node);
    let mut node = Node::open_with(&chain, &tape, options(&own));
    assert!(!run_to(&mut node, 90));
    node.assert_whole();
}

#[test]
fn a_flipped_bit_is_not_the_operators_word() {
    assert_keeps_to_its_archive(|_, tape, _| {
        let mut image = tape.image();
        image.get_mut("archive-identity").unwrap()[10] ^= 1;
        Tape::of(image)
    });
}

#[test]
fn a_node_that_has_marked_its_archive_anew_still_knows_that_it_has_pruned() {
    assert_keeps_to_its_archive(|chain, tape, own| {
        let mut image = tape.image();
        image.remove("archive-identity");
        let tape = Tape::of(image);
        archive_up_to(&mut Node::open_with(chain, &tape, options(own)), 50);
        tape
    });
}

#[test]
fn an_empty_mount_point_never_becomes_the_archive_of_a_node_that_has_not_pruned() {
    let (chain, archive) = (chain(90), Arc::<MemoryArchive>::default());
    let tape = founded(&chain);
    let mut node = Node::open_with(&chain, &tape, options(&archive));
    node.run_to(50).unwrap();
    archive_up_to(&mut node, 40);
    drop(node);
    let mounted = std::mem::take(&mut *archive.objects.lock());
    let mut node = Node::open_with(&chain, &tape, options(&archive));
    assert!(node.archiver.as_mut().unwrap().archive_next(50).is_err());
    assert!(archive.objects.lock().is_empty());
    *archive.objects.lock() = mounted;
    assert!(!run_to(&mut node, 90));
    node.assert_whole();
}

#[test]
fn an_earlier_copy_of_the_archive_is_noticed_and_gets_all_that_it_lacks() {
    let chain = chain(120);
    for is_restarted in [true, false] {
        let (tape, archive) = (founded(&chain), Arc::<MemoryArchive>::default());
        let mut node = Node::open_with(&chain, &tape, options(&archive));
        node.archiver.as_mut().unwrap().take_stock().unwrap();
        run_to(&mut node, 20);
        let copy = archive.objects.lock().clone();
        run_to(&mut node, 90);
        *archive.objects.lock() = copy;
        if is_restarted {
            drop(node);
            node = Node::open_with(&chain, &tape, options(&archive));
        } else {
            run_to(&mut node, 91);
        }
        let loss = node.archiver.as_mut().unwrap().take_stock().unwrap_err();
        assert!(loss.to_string().contains("earlier copy"), "{loss}");
        for last in 92..=120 {
            assert!(!run_to(&mut node, last));
            node.finish_maintenance();
            node.mend();
        }
        let alone = ArchivedHistory::open(archive).unwrap();
        let lacking = (1..=120).filter(|it| alone.ledger(*it).unwrap().is_none());
        assert_eq!(Vec::from_iter(lacking), [0; 0]);
    }
}
