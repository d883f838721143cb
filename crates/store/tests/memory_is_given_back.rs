//! The live heap of a store with indexes, an archive and a budget, as a watcher has them. This is a program of its own,
//! since it counts every allocation.

#[allow(dead_code)]
#[path = "store/chain.rs"]
mod chain;

use std::alloc::System;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use parking_lot::Mutex;
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use trellis_ledger::Header;
use trellis_replica::Storage;
use trellis_store::index::{Index, Reader};
use trellis_store::{Archive, Folder, Opened, Options, Store, write_genesis};

use crate::chain::{Chain, key};

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// The tests share the count, so they take turns.
static TURN: Mutex<()> = Mutex::new(());

const VOLUME: u64 = 128;

fn live_bytes() -> isize {
    let stats = HEAP.stats();
    stats.bytes_allocated as isize - stats.bytes_deallocated as isize
}

/// It is on the disk, so that it takes no heap.
struct FolderArchive(PathBuf);

impl Archive for FolderArchive {
    fn put(&self, object: &str, bytes: Vec<u8>) -> io::Result<()> {
        fs::write(self.0.join(object.replace('/', "+")), bytes)
    }

    fn get(&self, object: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(fs::read(self.0.join(object.replace('/', "+"))).ok())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(&self.0)?.flatten();
        let names = entries.map(|it| it.file_name().to_string_lossy().replace('+', "/"));
        Ok(names.filter(|it| it.starts_with(folder)).collect())
    }
}

fn open(chain: &Chain, store: &Path, archive: &Path) -> Opened {
    let disk = Arc::new(Folder::new(store).unwrap());
    write_genesis(disk.clone(), &chain.genesis, &chain.first_outputs).unwrap();
    Store::init(disk.clone(), key().public()).unwrap();
    let options = Options {
        archive: Some(Arc::new(FolderArchive(archive.into()))),
        log_segment_bytes: 64 << 10,
        checkpoint_ledgers: 16,
        segment_outputs: 1_024,
        volume_ledgers: VOLUME,
        ..Options::tiny(&key())
    };
    Store::open(disk, options).unwrap()
}

/// Appends this many volumes of ledgers, and archives and prunes all that it can after each.
fn go_on(opened: &mut Opened, chain: &Chain, volumes: u64) {
    let Opened {
        store,
        maintenance,
        archiver,
        ..
    } = opened;
    let tip = store.history().tip();
    for sequence in tip + 1..=tip + volumes * VOLUME {
        let step = chain.step(sequence);
        (store.append_ledger(&step.ledger, None, &step.applied, &step.state)).unwrap();
        if sequence % 16 == 0 {
            store.sync_log().unwrap();
            while maintenance.run_one() {}
        }
        if let Some(archiver) = archiver.as_mut().filter(|_| sequence % VOLUME == 0) {
            while archiver.archive_next(sequence - 1).unwrap() {}
            archiver.prune(u64::MAX).unwrap();
        }
    }
}

/// Indexes fall behind while they are folded. If the log is pruned meanwhile, they read those ledgers from the archive.
#[test]
fn what_indexes_that_were_behind_read_from_the_archive_does_not_stay_in_memory() {
    let _turn = TURN.lock();
    let chain = Chain::with_pace(10, 12 * VOLUME, 60_000);
    let [store, archive, indexes] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let opened = &mut open(&chain, store.path(), archive.path());
    go_on(opened, &chain, 6);
    let before = live_bytes();

    let (history, (report, reports)) = (opened.store.history(), channel());
    let tip = history.tip();
    let index = Index::start(indexes.path(), history, None, move |it| _ = report.send(it));
    index.as_ref().unwrap().extend_to(tip);
    assert!(reports.iter().any(|it| it == Some(tip)));
    drop(index);
    let taken = live_bytes() - before;
    assert!(taken > 500_000, "reading took only {taken} bytes");

    go_on(opened, &chain, 6);
    let kept = live_bytes() - before;
    println!("reading took {taken} bytes, and {kept} were kept");
    assert!(kept < taken / 10, "it keeps {kept} of {taken} bytes");
}

/// The heap is counted while no thread of the indexes runs, since their merges and folds take memory at times of their own.
#[test]
fn a_watchers_heap_stays_level_while_its_indexes_fold_and_its_log_is_pruned() {
    const ROUNDS: u64 = 5;
    let _turn = TURN.lock();
    let chain = Chain::with_pace(10, ROUNDS * 7 * VOLUME, 60_000);
    let [store, archive, indexes] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let opened = &mut open(&chain, store.path(), archive.path());
    let round = |_| {
        let (history, (report, reports)) = (opened.store.history(), channel());
        let report = move |it| _ = report.send(it);
        let index = Index::start(indexes.path(), history.clone(), Some(32 << 10), report).unwrap();
        for _ in 0..2 {
            go_on(opened, &chain, 2);
            index.extend_to(history.tip());
            assert!(reports.iter().any(|it| it == Some(history.tip())));
        }
        let first = index.read(&chain.step(1).ledger.header, |_| Ok(()));
        assert!(first.is_err(), "the indexes have not been folded");
        drop((index, reports));
        go_on(opened, &chain, 3);
        live_bytes()
    };
    let live = Vec::from_iter((0..ROUNDS).map(round));
    let grown = live[live.len() - 1] - live[0];
    println!("the heap was {live:?}");
    assert!(grown < 100_000, "the heap grew by {grown} bytes: {live:?}");
}

/// The least that the heap takes while the tables are open and an owner's holdings are cached, over some time in which no
/// ledger comes. A merge or a fold takes more for a moment, so this goes on for up to a minute while it is above `bound`.
fn heap_with_running_indexes(index: &Index, tip: &Header, bound: isize) -> isize {
    let (mut least, mut counts, began) = (isize::MAX, 0, Instant::now());
    while counts < 20 || least > bound && began.elapsed() < Duration::from_secs(60) {
        let count = |reader: &Reader| reader.holdings(&key().public(), |_| live_bytes());
        if let Ok(bytes) = index.read(tip, count) {
            (least, counts) = (least.min(bytes), counts + 1);
        }
        thread::sleep(Duration::from_millis(5));
    }
    least
}

#[test]
fn it_stays_level_while_they_run_and_answer_too() {
    const ROUNDS: u64 = 6;
    const SLACK: isize = 1 << 20;
    let _turn = TURN.lock();
    let chain = Chain::with_pace(10, ROUNDS * 4 * VOLUME, 60_000);
    let [store, archive, indexes] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let opened = &mut open(&chain, store.path(), archive.path());
    let (history, (report, reports)) = (opened.store.history(), channel());
    let report = move |it| _ = report.send(it);
    let index = Index::start(indexes.path(), history.clone(), Some(32 << 10), report).unwrap();
    let mut live = Vec::<isize>::new();
    for _ in 0..ROUNDS {
        go_on(opened, &chain, 4);
        let tip = &chain.step(history.tip()).ledger.header;
        index.extend_to(tip.sequence);
        assert!(reports.iter().any(|it| it == Some(tip.sequence)));
        let bound = live.first().map_or(isize::MAX, |first| first + SLACK);
        live.push(heap_with_running_indexes(&index, tip, bound));
        assert!(live.last() <= Some(&bound), "the heap grew: {live:?}");
    }
    println!("the heap was {live:?}");
    let first = index.read(&chain.step(1).ledger.header, |_| Ok(()));
    assert!(first.is_err(), "the indexes have not been folded");
}
