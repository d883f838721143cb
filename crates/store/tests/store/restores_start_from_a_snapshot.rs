//! No peer helps in these tests, as after the loss of every folder in the network.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::channel;
use std::time::Duration;

use trellis_ledger::SecretKey;
use trellis_ledger::snapshot::Schedule;
use trellis_replica::{Storage, is_read_at_start};
use trellis_store::index::Index;
use trellis_store::{Archive, Options, Restored, restore};

use crate::archived_history_is_served::{MemoryArchive, run_to, segments};
use crate::chain::{Chain, key};
use crate::node::{Node, founded};
use crate::pruning_loses_nothing_and_never_stops::chain_with_a_change;
use crate::tape::{Crash, Tape};

fn options_of(key: &SecretKey, archive: &Arc<MemoryArchive>) -> Options {
    Options {
        archive: Some(archive.clone()),
        snapshots: Some(Schedule {
            ledgers: 20,
            outputs: u64::MAX,
            chunk_outputs: 8,
        }),
        ..Options::tiny(key)
    }
}

/// Of a node that ran to ledger 105, and stopped before it could vouch for its snapshot of ledger 100.
fn archive_of(chain: &Chain) -> Arc<MemoryArchive> {
    let archive = Arc::<MemoryArchive>::default();
    let options = options_of(&key(), &archive);
    assert!(!run_to(
        &mut Node::open_with(chain, &founded(chain), options),
        105
    ));
    let point = format!("restore-points/{}/{:012}", key().public(), 100);
    archive.objects.lock().remove(&point).unwrap();
    archive
}

fn restore_as(
    key: &SecretKey,
    chain: &Chain,
    tape: &Tape,
    archive: &Arc<MemoryArchive>,
) -> Restored {
    let (network, options) = (chain.genesis.hash(), options_of(key, archive));
    restore(archive.clone(), network, tape.disk(), options, |_| Ok(())).unwrap()
}

#[test]
fn a_restore_replays_only_from_the_snapshot_and_the_node_serves_all_history_and_goes_on() {
    let (chain, tape) = (chain_with_a_change(10, 200), Tape::default());
    let archive = archive_of(&chain);
    let restored = restore_as(&key(), &chain, &tape, &archive);
    assert_eq!((restored.replayed_from, restored.tip), (80, 105));

    archive.is_down.store(true, Ordering::Relaxed);
    let mut node = Node::open_with(&chain, &tape, options_of(&key(), &archive));
    let history = node.store.history();
    assert!((90..=105).all(|sequence| matches!(history.ledger(sequence), Ok(Some(_)))));
    assert_eq!(history.seals_at_hand(10).unwrap(), chain.step(10).seals);
    archive.is_down.store(false, Ordering::Relaxed);
    node.assert_whole();
    assert_eq!(history.seals(1).unwrap(), chain.step(1).seals);

    assert!(!run_to(&mut node, 200));
    node.assert_whole();
    let again = Tape::default();
    assert_eq!(
        restore_as(&key(), &chain, &again, &archive).replayed_from,
        200
    );
    Node::open_with(&chain, &again, options_of(&key(), &archive)).assert_whole();
}

#[test]
fn a_restore_that_a_power_cut_interrupts_at_any_write_goes_on() {
    let (chain, whole) = (chain_with_a_change(10, 105), Tape::default());
    let archive = archive_of(&chain);
    restore_as(&key(), &chain, &whole, &archive);
    for moment in 0..=whole.moment() {
        for crash in [Crash::PowerCut, Crash::Torn(moment as u64)] {
            let tape = whole.crashed(moment, crash);
            let restored = restore_as(&key(), &chain, &tape, &archive);
            assert!(restored.replayed_from >= 80 && restored.tip == 105);
            let mut node = Node::open_with(&chain, &tape, options_of(&key(), &archive));
            assert_eq!(
                node.store.history().seals_at_hand(10).unwrap(),
                chain.step(10).seals
            );
            node.assert_whole();
        }
    }
}

#[test]
fn wherever_a_restore_stops_the_node_can_start_without_the_archive() {
    let (chain, whole) = (Chain::with_pace(10, 105, 60_000), Tape::default());
    let archive = archive_of(&chain);
    restore_as(&key(), &chain, &whole, &archive);
    archive.is_down.store(true, Ordering::Relaxed);
    let mut tips = Vec::new();
    for moment in 0..=whole.moment() {
        let tape = whole.crashed(moment, Crash::PowerCut);
        if !tape.image().contains_key("genesis") {
            continue;
        }
        let node = Node::open_with(&chain, &tape, options_of(&key(), &archive));
        let history = node.store.history();
        // A start reads back until a header shows that its ledger is old enough.
        for sequence in (1..=node.tip()).rev() {
            assert!(history.header_at_hand(sequence).unwrap().is_some());
            if !is_read_at_start(&*history, sequence, node.tip()).unwrap() {
                break;
            }
            let ledger = history.ledger(sequence).unwrap();
            assert_eq!(ledger.as_ref(), Some(&chain.step(sequence).ledger));
        }
        tips.push(node.tip());
    }
    assert!(tips.contains(&80), "it stopped just after the snapshot");
}

#[test]
fn a_snapshot_with_any_object_altered_gives_way_to_the_one_before() {
    let chain = Chain::with_pace(10, 105, 60_000);
    let archive = archive_of(&chain);
    let sound = archive.objects.lock().clone();
    let is_of_it = |name: &&String| name.split('/').any(|it| it == "000000000080");
    assert!(sound.keys().filter(is_of_it).count() > 4);
    for name in sound.keys().filter(is_of_it) {
        let mut objects = sound.clone();
        *objects.get_mut(name).unwrap().last_mut().unwrap() ^= 1;
        *archive.objects.lock() = objects;
        let tape = Tape::default();
        assert_eq!(
            restore_as(&key(), &chain, &tape, &archive).replayed_from,
            60,
            "{name}"
        );
        Node::open_with(&chain, &tape, options_of(&key(), &archive)).assert_whole();
    }
}

#[test]
fn a_node_takes_no_snapshot_that_it_has_not_signed_itself() {
    let (chain, other) = (
        Chain::with_pace(10, 105, 60_000),
        SecretKey::from_seed([7; 32]),
    );
    let archive = archive_of(&chain);
    let (signer, reader) = (key().public().to_string(), other.public().to_string());
    let objects = std::mem::take(&mut *archive.objects.lock()).into_iter();
    *archive.objects.lock() = objects
        .map(|(name, bytes)| (name.replace(&signer, &reader), bytes))
        .collect();
    let restored = restore_as(&other, &chain, &Tape::default(), &archive);
    assert_eq!((restored.replayed_from, restored.tip), (0, 105));
}

/// It lists the objects of two archives. It gives those of the second once it has given the last ledgers of the first.
struct TwoFaced {
    faces: [Arc<MemoryArchive>; 2],
    has_turned: AtomicBool,
}

impl Archive for TwoFaced {
    fn put(&self, _: &str, _: Vec<u8>) -> io::Result<()> {
        unreachable!("it is only read")
    }

    fn get(&self, object: &str) -> io::Result<Option<Vec<u8>>> {
        let is_last = self.faces[0]
            .bundles()
            .last()
            .is_some_and(|it| it == object);
        let has_turned = self.has_turned.fetch_or(is_last, Ordering::Relaxed);
        self.faces[usize::from(has_turned)].get(object)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        Ok([self.faces[0].list(folder)?, self.faces[1].list(folder)?].concat())
    }
}

#[test]
fn an_archive_cannot_prove_one_chain_and_then_have_another_restored() {
    let [chain, forged] = [60_000, 61_000].map(|pace| Chain::with_pace(10, 105, pace));
    let unsealed = Arc::<MemoryArchive>::default();
    let mut forger = Node::open_with(&forged, &founded(&forged), options_of(&key(), &unsealed));
    for step in &forged.steps {
        (forger
            .store
            .append_ledger(&step.ledger, None, &step.applied, &step.state))
        .unwrap();
    }
    forger.store.sync_log().unwrap();
    while forger.archiver.as_mut().unwrap().archive_next(105).unwrap() {}

    let archive = Arc::new(TwoFaced {
        faces: [archive_of(&chain), unsealed],
        has_turned: AtomicBool::new(false),
    });
    let (network, tape) = (chain.genesis.hash(), Tape::default());
    let outcome = restore(archive, network, tape.disk(), Options::tiny(&key()), |_| {
        Ok(())
    });
    Node::open(&chain, &tape).assert_whole();
    assert!(outcome.is_err());
}

#[test]
fn a_restore_of_a_folder_that_has_lost_its_checkpoints_keeps_the_ledgers_that_the_archive_lacks() {
    let (chain, archive) = (chain_with_a_change(10, 200), Arc::default());
    let (tape, options) = (founded(&chain), || options_of(&key(), &archive));
    let mut node = Node::open_with(&chain, &tape, options());
    run_to(&mut node, 105);
    node.run_to(125).unwrap();
    let mut image = tape.image();
    image.retain(|name, _| !name.starts_with("checkpoint"));

    let tape = Tape::of(image);
    assert!(restore_as(&key(), &chain, &tape, &archive).replayed_from >= 80);
    let mut node = Node::open_with(&chain, &tape, options());
    assert_eq!(node.tip(), 125);
    node.assert_whole();
    assert!(!run_to(&mut node, 200));
    node.assert_whole();
}

#[test]
fn indexes_with_a_budget_start_from_a_snapshot_and_know_what_each_owner_holds() {
    let (chain, tape) = (Chain::with_pace(10, 110, 60_000), Tape::default());
    let archive = archive_of(&chain);
    restore_as(&key(), &chain, &tape, &archive);
    let mut node = Node::open_with(&chain, &tape, options_of(&key(), &archive));
    node.run_to(110).unwrap();
    archive.is_down.store(true, Ordering::Relaxed);

    let (folder, (report, reports)) = (tempfile::tempdir().unwrap(), channel());
    let report = move |last| _ = report.send(last);
    let index = Index::start(folder.path(), node.store.history(), Some(u64::MAX), report).unwrap();
    index.extend_to(110);
    while reports.recv_timeout(Duration::from_secs(60)).unwrap() != Some(110) {}
    for state in [chain.state(100), chain.state(110)] {
        let read = index.read(state.tip(), |reader| {
            assert_eq!(reader.forgotten(), Some(100));
            reader.holdings(&key().public(), |held| {
                BTreeMap::from_iter(held.from(0).map(|it| (it.number, it.amount)))
            })
        });
        let unspent = state.spent().unspent_in(0..state.tip().output_count);
        let expected = unspent.map(|number| (number, chain.outputs[number as usize].amount));
        assert_eq!(read.unwrap(), expected.collect());
    }
}

/// A snapshot is kept for 40 ledgers here, and has more parts than the archive takes in that time.
#[test]
fn an_archive_that_keeps_up_with_the_ledgers_gets_a_snapshot_however_slowly() {
    let (chain, archive) = (Chain::new(400), Arc::<MemoryArchive>::default());
    let mut options = options_of(&key(), &archive);
    options.snapshots.as_mut().unwrap().chunk_outputs = 1;
    let mut node = Node::open_with(&chain, &founded(&chain), options);
    for last in (5..=400).step_by(5) {
        node.run_to(last).unwrap();
        let archiver = node.archiver.as_mut().unwrap();
        while archiver.unarchived_ledgers() > 0 {
            archiver.archive_next(last).unwrap();
        }
        archiver.archive_next(last).unwrap();
    }
    assert!(!archive.list("snapshots").unwrap().is_empty());
    let points = archive.list("restore-points").unwrap();
    assert!(!points.is_empty(), "the archive has no restore point");
}

/// While the first part of a snapshot is being put, it meets another thread twice.
struct Stuck {
    archive: MemoryArchive,
    meeting: std::sync::Barrier,
    first_part: std::sync::Once,
}

impl Archive for Stuck {
    fn put(&self, object: &str, bytes: Vec<u8>) -> std::io::Result<()> {
        if object.starts_with("snapshots/") {
            (self.first_part).call_once(|| _ = [self.meeting.wait(), self.meeting.wait()]);
        }
        self.archive.put(object, bytes)
    }

    fn get(&self, object: &str) -> std::io::Result<Option<Vec<u8>>> {
        self.archive.get(object)
    }

    fn list(&self, folder: &str) -> std::io::Result<Vec<String>> {
        self.archive.list(folder)
    }
}

#[test]
fn a_snapshot_is_kept_for_the_archive_from_its_first_part_on() {
    let (chain, stuck) = (
        Chain::new(60),
        Arc::new(Stuck {
            archive: MemoryArchive::default(),
            meeting: std::sync::Barrier::new(2),
            first_part: std::sync::Once::new(),
        }),
    );
    let (tape, mut options) = (founded(&chain), options_of(&key(), &Arc::default()));
    options.archive = Some(stuck.clone());
    let mut node = Node::open_with(&chain, &tape, options);
    node.run_to(20).unwrap();
    let mut archiver = node.archiver.take().unwrap();
    let is_kept = std::thread::scope(|scope| {
        scope.spawn(|| while archiver.archive_next(20).unwrap() {});
        stuck.meeting.wait();
        node.run_to(60).unwrap();
        let is_kept = tape.image().contains_key("snapshot-00000020");
        stuck.meeting.wait();
        is_kept
    });
    assert!(is_kept);
}

#[test]
fn a_snapshot_is_kept_for_the_archive_only_while_its_copy_gains_and_the_folder_has_room() {
    let chain = Chain::new(200);
    for is_short_of_room in [false, true] {
        let (archive, tape) = (Arc::<MemoryArchive>::default(), founded(&chain));
        let mut options = options_of(&key(), &archive);
        options.snapshots.as_mut().unwrap().chunk_outputs = 1;
        let mut node = Node::open_with(&chain, &tape, options);
        let is_kept = || tape.image().contains_key("snapshot-00000020");
        for last in [20, 40, 60, 80] {
            node.run_to(last).unwrap();
            let archiver = node.archiver.as_mut().unwrap();
            while archiver.unarchived_ledgers() > 0 {
                archiver.archive_next(last).unwrap();
            }
            archiver.archive_next(last).unwrap();
        }
        assert!(is_kept(), "{:?}", tape.image().keys());
        assert_eq!(node.store.history().snapshots().len(), 2);
        if is_short_of_room {
            node.archiver.as_mut().unwrap().prune(u64::MAX).unwrap();
        } else {
            node.run_to(140).unwrap();
        }
        assert!(!is_kept());
        assert!(!run_to(&mut node, 200));
        node.assert_whole();
    }
}

/// Archives the ledgers and one part of a snapshot for every five ledgers, and calls `between` after each such round.
fn copy_slowly(node: &mut Node, last: u64, mut between: impl FnMut(&mut Node)) {
    while node.tip() < last {
        node.run_to(node.tip() + 5).unwrap();
        let archiver = node.archiver.as_mut().unwrap();
        while archiver.unarchived_ledgers() > 0 {
            _ = archiver.archive_next(u64::MAX);
        }
        _ = archiver.archive_next(u64::MAX);
        between(node);
    }
}

/// By the time that the copy ends, the snapshot's ledger has been pruned, together with the headers on both sides of it.
#[test]
fn a_snapshot_whose_copy_outlasts_its_ledger_restores_a_node() {
    let (chain, archive) = (
        Chain::with_pace(10, 300, 60_000),
        Arc::<MemoryArchive>::default(),
    );
    let (tape, mut options) = (founded(&chain), options_of(&key(), &archive));
    options.snapshots.as_mut().unwrap().chunk_outputs = 1;
    let mut node = Node::open_with(&chain, &tape, options);
    let has_point = || !archive.list("restore-points").unwrap().is_empty();
    while !has_point() {
        let last = node.tip() + 5;
        copy_slowly(&mut node, last, |node| {
            // Asking for more than it can free would make it let go of the snapshot.
            if segments(&tape) > 16 {
                node.archiver.as_mut().unwrap().prune(1).unwrap();
            }
        });
    }
    assert!(!tape.image().contains_key("ledger-index-00000001"));

    let tape = Tape::default();
    let restored = restore_as(&key(), &chain, &tape, &archive);
    assert_eq!((restored.replayed_from, restored.tip), (20, node.tip()));
    Node::open_with(&chain, &tape, options_of(&key(), &archive)).assert_whole();
}

/// After every tenth part of a snapshot, it fails one request for the node's mark.
#[derive(Default)]
struct Unsteady {
    archive: MemoryArchive,
    parts: AtomicU64,
    fails: AtomicBool,
}

impl Archive for Unsteady {
    fn put(&self, object: &str, bytes: Vec<u8>) -> io::Result<()> {
        if object.starts_with("snapshots/") && self.parts.fetch_add(1, Ordering::Relaxed) % 10 == 9
        {
            self.fails.store(true, Ordering::Relaxed);
        }
        self.archive.put(object, bytes)
    }

    fn get(&self, object: &str) -> io::Result<Option<Vec<u8>>> {
        if object.starts_with("marks/") && self.fails.swap(false, Ordering::Relaxed) {
            return Err(io::Error::other("it is busy"));
        }
        self.archive.get(object)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.archive.list(folder)
    }
}

#[test]
fn a_slow_archive_gets_a_snapshot_though_a_request_fails_now_and_then() {
    let (chain, archive) = (Chain::new(400), Arc::<Unsteady>::default());
    let mut options = options_of(&key(), &Arc::default());
    options.archive = Some(archive.clone());
    options.snapshots.as_mut().unwrap().chunk_outputs = 1;
    let mut node = Node::open_with(&chain, &founded(&chain), options);
    copy_slowly(&mut node, 400, |_| {});
    let points = archive.list("restore-points").unwrap();
    assert!(!points.is_empty(), "the archive has no restore point");
}
