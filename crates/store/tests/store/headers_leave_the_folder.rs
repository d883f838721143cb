//! Nothing in a folder grows with each ledger, and what has left it is still served, checked, and mended.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use trellis_ledger::encode;
use trellis_replica::{History, Missing, Storage};
use trellis_store::{Archive, ArchivedHistory, Options, read_history};

use crate::archived_history_is_served::{MemoryArchive, run_to};
use crate::chain::{Chain, key};
use crate::node::{Node, founded};
use crate::tape::{Crash, Tape};

/// It has the ledgers from 16 to 31.
const SECOND_VOLUME: &str = "ledger-index-00000001";

fn chain(ledgers: u64) -> Chain {
    Chain::with_pace(10, ledgers, 60_000)
}

fn options(archive: &Arc<MemoryArchive>) -> Options {
    Options {
        archive: Some(archive.clone()),
        ..Options::tiny(&key())
    }
}

/// A node that has just been started at ledger 100, long after it pruned its first volumes.
fn pruned<'a>(chain: &'a Chain, archive: &Arc<MemoryArchive>) -> (Tape, Node<'a>) {
    let tape = founded(chain);
    run_to(&mut Node::open_with(chain, &tape, options(archive)), 100);
    assert!(!tape.image().contains_key(SECOND_VOLUME));
    let node = Node::open_with(chain, &tape, options(archive));
    (tape, node)
}

/// The name of the object in `folder` that has ledger 20, or its header.
fn object_with_ledger_20(archive: &MemoryArchive, folder: &str) -> String {
    let has_it = |name: &&String| {
        let mut bounds = name
            .rsplit('/')
            .next()
            .unwrap()
            .split('-')
            .map(|it| it.parse::<u64>().unwrap());
        name.starts_with(folder) && (bounds.next().unwrap()..=bounds.next().unwrap()).contains(&20)
    };
    archive.objects.lock().keys().find(has_it).unwrap().clone()
}

fn tend(node: &mut Node) {
    node.archiver.as_mut().unwrap().tend_headers().unwrap();
}

fn assert_archive_is_whole(chain: &Chain, archive: &Arc<MemoryArchive>) {
    let alone = ArchivedHistory::open(archive.clone()).unwrap();
    assert!((1..=chain.tip()).all(|sequence| alone.ledger(sequence).unwrap().is_some()));
}

#[test]
fn the_files_for_each_ledger_stay_level_and_every_header_is_still_served() {
    let (chain, archive) = (chain(400), Arc::default());
    let (tape, mut node) = pruned(&chain, &archive);
    for last in (110..=400).step_by(10) {
        run_to(&mut node, last);
        let mut image = tape.image();
        image.retain(|name, _| name.contains("-index") || name.contains("catalog"));
        assert!(image.len() <= 3 * 4, "{:?}", image.keys());
    }
    node.assert_whole();
    let stopped = read_history(tape.disk(), options(&archive)).unwrap();
    for history in [node.store.history(), stopped] {
        for step in &chain.steps {
            let sequence = step.ledger.header.sequence;
            assert_eq!(
                history.header(sequence),
                Ok(Some(step.ledger.header.clone()))
            );
            assert_eq!(history.seals(sequence).unwrap(), step.seals);
        }
    }
}

#[test]
fn no_crash_loses_a_header_and_no_start_needs_the_archive_even_from_the_older_checkpoint() {
    let (chain, archive) = (chain(70), Arc::<MemoryArchive>::default());
    let tape = founded(&chain);
    let mut node = Node::open_with(&chain, &tape, options(&archive));
    run_to(&mut node, 25);
    let start = tape.moment();
    run_to(&mut node, 65);
    assert!(!tape.image().contains_key(SECOND_VOLUME));
    for moment in start..=tape.moment() {
        let mut image = tape.crashed(moment, Crash::PowerCut).image();
        let newest = image
            .keys()
            .rfind(|name| name.starts_with("checkpoint") && !name.ends_with("draft"));
        image.remove(&newest.unwrap().clone());
        for crashed in [
            tape.crashed(moment, Crash::Torn(moment as u64)),
            Tape::of(image),
        ] {
            archive.is_down.store(true, Ordering::Relaxed);
            let mut node = Node::open_with(&chain, &crashed, options(&archive));
            archive.is_down.store(false, Ordering::Relaxed);
            node.assert_whole();
        }
    }
}

#[test]
fn the_replica_never_waits_for_a_header_and_finds_it_when_it_asks_again() {
    let (chain, archive) = (chain(100), Arc::<MemoryArchive>::default());
    let (_, mut node) = pruned(&chain, &archive);
    let history = node.store.history();
    archive.is_down.store(true, Ordering::Relaxed);
    assert_eq!(history.header_at_hand(20), Ok(None));
    assert_eq!(node.store.missing(1), Ok(vec![]));
    archive.is_down.store(false, Ordering::Relaxed);
    tend(&mut node);
    archive.is_down.store(true, Ordering::Relaxed);
    assert_eq!(
        history.header_at_hand(20),
        Ok(Some(chain.step(20).ledger.header.clone()))
    );
}

#[test]
fn headers_that_the_archive_has_altered_are_never_served_and_are_made_again_from_its_ledgers() {
    let (chain, archive) = (chain(100), Arc::<MemoryArchive>::default());
    let (_, mut node) = pruned(&chain, &archive);
    let mut headers = Vec::from_iter((16..32).map(|it| chain.step(it).ledger.header.clone()));
    headers[4].close_time_ms += 1;
    let name = object_with_ledger_20(&archive, "headers");
    let sound = archive
        .objects
        .lock()
        .insert(name.clone(), encode(&(1u8, headers)));
    assert_eq!(node.store.history().header(20), Ok(None));
    tend(&mut node);
    assert_eq!(archive.objects.lock().get(&name), sound.as_ref());
    node.assert_whole();
}

#[test]
fn headers_stay_in_the_folder_unless_the_archive_has_just_given_them_back() {
    let (chain, archive) = (chain(101), Arc::<MemoryArchive>::default());
    let tape = founded(&chain);
    let mut node = Node::open_with(&chain, &tape, options(&archive));
    for last in 1..=100 {
        (archive.objects.lock()).retain(|name, _| !name.starts_with("headers"));
        run_to(&mut node, last);
    }
    assert!(tape.image().contains_key("ledger-index-00000000"));
    run_to(&mut node, 101);
    assert!(!tape.image().contains_key("ledger-index-00000000"));
    node.assert_whole();
}

#[test]
fn a_ledger_of_a_pruned_volume_that_rots_is_fetched_from_peers_and_archived_before_it_goes_again() {
    let (chain, archive) = (chain(200), Arc::<MemoryArchive>::default());
    let (tape, mut node) = pruned(&chain, &archive);
    let name = object_with_ledger_20(&archive, "ledgers");
    archive.objects.lock().remove(&name);
    assert_eq!(node.store.history().ledger(20), Ok(None));
    node.finish_maintenance();
    assert_eq!(node.mend().len(), 5);
    let tape = tape.crashed(tape.moment(), Crash::PowerCut);
    let mut node = Node::open_with(&chain, &tape, options(&archive));
    run_to(&mut node, 200);
    assert!(!tape.image().contains_key(SECOND_VOLUME));
    node.assert_whole();
    assert_archive_is_whole(&chain, &archive);
}

#[test]
fn a_ledger_that_was_fetched_again_is_archived_before_it_goes_even_if_its_volume_is_now_a_gap() {
    let (chain, archive) = (chain(200), Arc::<MemoryArchive>::default());
    let (tape, mut node) = pruned(&chain, &archive);
    let name = object_with_ledger_20(&archive, "ledgers");
    archive.objects.lock().remove(&name);
    assert_eq!(node.store.history().ledger(20), Ok(None));
    node.finish_maintenance();
    node.mend();

    // The archive loses the volume's headers and its last ledger, and this time no peer helps.
    let is_lost = |name: &str| name.contains("000000000031");
    archive.objects.lock().retain(|name, _| !is_lost(name));
    let mut node = Node::open_with(&chain, &tape, options(&archive));
    tend(&mut node);
    assert_eq!(node.store.history().gaps(), [16..=31]);
    let segments = Vec::from_iter(tape.image().into_keys().filter(|it| it.starts_with("log")));
    run_to(&mut node, 200);
    assert!(segments.iter().all(|it| !tape.image().contains_key(it)));
    let alone = ArchivedHistory::open(archive).unwrap();
    assert!(alone.ledger(20).unwrap().as_ref() == Some(&chain.step(20).ledger));
}

#[test]
fn a_new_archive_gets_the_pruned_volumes_from_peers_at_the_operators_word() {
    let (chain, old, new) = (chain(200), Arc::default(), Arc::<MemoryArchive>::default());
    let (tape, _) = pruned(&chain, &old);
    let mut node = Node::open_with(&chain, &tape, options(&new));
    assert!(node.archiver.as_mut().unwrap().tend_headers().is_err());
    assert_eq!(node.store.history().gaps(), []);

    let mut image = tape.image();
    image.remove("archive-identity");
    let tape = Tape::of(image);
    let mut node = Node::open_with(&chain, &tape, options(&new));
    tend(&mut node);
    run_to(&mut node, 105);
    node.finish_maintenance();
    assert!(
        node.mend()
            .iter()
            .any(|it| matches!(it, Missing::Gap { first: 1, .. }))
    );
    run_to(&mut node, 200);
    assert!(!tape.image().contains_key(SECOND_VOLUME));
    node.assert_whole();
    assert_archive_is_whole(&chain, &new);
}

#[test]
fn a_new_archive_also_gets_the_ledgers_of_a_pruned_volume_whose_files_have_yet_to_go() {
    let (chain, old) = (chain(200), Arc::<MemoryArchive>::default());
    let tape = founded(&chain);
    let mut node = Node::open_with(&chain, &tape, options(&old));
    while old.list("headers").unwrap().is_empty() {
        let next = node.tip() + 1;
        run_to(&mut node, next);
    }
    // The folder is within its budget from now on, so nothing more is removed.
    node.run_to(node.tip() + 20).unwrap();
    let mut image = tape.image();
    assert!(image.contains_key("ledger-index-00000000"));

    image.remove("archive-identity");
    let (tape, new) = (Tape::of(image), Arc::default());
    let mut node = Node::open_with(&chain, &tape, options(&new));
    tend(&mut node);
    // It gets the later ledgers, and a restart makes it forget whatever other damage it has noted.
    for sequence in 16..=node.tip() {
        node.store
            .mend_ledger(&chain.step(sequence).ledger)
            .unwrap();
    }
    drop(node);
    let mut node = Node::open_with(&chain, &tape, options(&new));
    for last in (100..=200).step_by(10) {
        tend(&mut node);
        node.mend();
        run_to(&mut node, last);
    }
    assert_archive_is_whole(&chain, &new);
}

#[test]
fn no_start_needs_the_archive_after_it_has_lost_a_volume_whose_files_have_yet_to_go() {
    let (chain, archive) = (chain(100), Arc::<MemoryArchive>::default());
    let tape = founded(&chain);
    let mut node = Node::open_with(&chain, &tape, options(&archive));
    while archive.list("headers").unwrap().is_empty() {
        let next = node.tip() + 1;
        run_to(&mut node, next);
    }
    let lost = [&archive.list("headers").unwrap()[0], &archive.bundles()[0]].map(String::clone);
    (archive.objects.lock()).retain(|name, _| !lost.contains(name));
    tend(&mut node);
    assert_eq!(node.store.history().gaps(), [1..=15]);
    node.run_to(node.tip() + 20).unwrap();

    archive.is_down.store(true, Ordering::Relaxed);
    let crashed = tape.crashed(tape.moment(), Crash::PowerCut);
    let mut node = Node::open_with(&chain, &crashed, options(&archive));
    archive.is_down.store(false, Ordering::Relaxed);
    node.mend();
    node.assert_whole();
}

#[test]
fn a_damaged_output_is_made_again_from_a_pruned_volume() {
    let (chain, archive) = (chain(100), Arc::default());
    let mut image = pruned(&chain, &archive).0.image();
    image.retain(|name, _| !name.starts_with("packed"));
    Node::open_with(&chain, &Tape::of(image), options(&archive)).assert_whole();
}

/// Bug 114. The node refuses the archive, so the volume is neither mended there nor made a gap.
#[test]
fn headers_that_rot_in_a_pruned_volume_are_mended_though_the_archive_is_lost() {
    let (chain, old) = (chain(200), Arc::<MemoryArchive>::default());
    let tape = founded(&chain);
    let mut node = Node::open_with(&chain, &tape, options(&old));
    while old.list("headers").unwrap().is_empty() {
        let next = node.tip() + 1;
        run_to(&mut node, next);
    }
    for is_back_in_the_log in [false, true] {
        for sequence in (1..=15).filter(|_| is_back_in_the_log) {
            let ledger = &chain.step(sequence).ledger;
            node.store.mend_ledger(ledger).unwrap();
        }
        node.run_to(node.tip() + 20).unwrap();
        // One alone, a run, and a run that ends the volume. A reader asks only for the first of each.
        for rotten in [5..=5, 5..=7, 13..=15] {
            let mut image = tape.image();
            let index = image.get_mut("ledger-index-00000000").unwrap();
            for sequence in rotten.clone() {
                let parent = chain.step(sequence).ledger.header.parent.0;
                let at = index.windows(parent.len()).position(|it| it == parent);
                index[at.unwrap()] ^= 1;
            }
            let wanted = &chain.step(*rotten.start()).ledger;
            for asks_for_the_header in [false, true] {
                let tape = Tape::of(image.clone());
                let mut node = Node::open_with(&chain, &tape, options(&Arc::default()));
                assert!(node.archiver.as_mut().unwrap().tend_headers().is_err());
                let (history, sequence) = (node.store.history(), wanted.header.sequence);
                match asks_for_the_header {
                    true => assert_eq!(history.header(sequence), Ok(None)),
                    false => assert_eq!(history.ledger(sequence), Ok(None)),
                }
                node.finish_maintenance();
                let fetched = node.mend();
                assert!(
                    history.ledger(sequence).unwrap().as_ref() == Some(wanted),
                    "ledger {sequence} is still not served"
                );
                assert_eq!(fetched.is_empty(), is_back_in_the_log);
            }
        }
    }
}
