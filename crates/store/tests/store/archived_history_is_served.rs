use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use trellis_replica::{Storage, StorageError};
use trellis_store::{Archive, Archiving, Options};

use crate::chain::{Chain, key};
use crate::node::{Node, founded};
use crate::tape::{Crash, Tape};

#[derive(Default)]
struct Shelf {
    objects: Mutex<BTreeMap<String, Vec<u8>>>,
    garbles: AtomicBool,
}

impl Archive for Shelf {
    fn put(&self, object: &str, mut bytes: Vec<u8>) -> io::Result<()> {
        bytes[0] ^= u8::from(self.garbles.load(Ordering::Relaxed));
        self.objects.lock().insert(object.into(), bytes);
        Ok(())
    }

    fn read(&self, object: &str, offset: u64, length: usize) -> io::Result<Option<Vec<u8>>> {
        Ok(self
            .objects
            .lock()
            .get(object)
            .map(|bytes| bytes[offset as usize..][..length].to_vec()))
    }
}

fn open<'a>(chain: &'a Chain, tape: &Tape, shelf: &Arc<Shelf>) -> Node<'a> {
    let archiving = Some(Archiving {
        archive: shelf.clone(),
        keep_bytes: 10_000,
    });
    Node::open_with(
        chain,
        tape,
        Options {
            archiving,
            ..Options::tiny(&key())
        },
    )
}

fn count(tape: &Tape, stem: &str) -> usize {
    tape.image()
        .keys()
        .filter(|name| name.starts_with(stem))
        .count()
}

#[test]
fn old_segments_leave_the_folder_and_no_crash_loses_one() {
    let (chain, shelf) = (Chain::new(40), Arc::default());
    let tape = founded(&chain);
    let start = tape.moment();
    open(&chain, &tape, &shelf).run_to(chain.tip()).unwrap();
    assert!(count(&tape, "log") <= 6 && count(&tape, "archived") >= 6);
    for moment in start..=tape.moment() {
        open(
            &chain,
            &tape.crashed(moment, Crash::Torn(moment as u64)),
            &shelf,
        )
        .assert_whole();
    }
}

#[test]
fn a_segment_stays_until_the_archive_gives_it_back() {
    let (chain, shelf) = (
        Chain::new(40),
        Arc::new(Shelf {
            garbles: true.into(),
            ..Shelf::default()
        }),
    );
    let tape = founded(&chain);
    open(&chain, &tape, &shelf).run_to(chain.tip()).unwrap();
    assert!(!shelf.objects.lock().is_empty() && count(&tape, "archived") == 0);
    Node::open(&chain, &tape).assert_whole();
}

#[test]
fn a_node_runs_without_its_archive_and_says_what_it_lacks() {
    let (chain, shelf) = (Chain::new(50), Arc::default());
    let tape = founded(&chain);
    open(&chain, &tape, &shelf).run_to(40).unwrap();
    let mut node = Node::open(&chain, &tape);
    node.run_to(chain.tip()).unwrap();
    assert!(matches!(
        node.store.history().ledger(1),
        Err(StorageError::Unreachable(_))
    ));
    assert_eq!(node.store.history().seals_at_hand(1), Ok(vec![]));
}

#[test]
fn a_segment_with_a_bad_sector_stays_and_its_ledger_is_repaired() {
    let (chain, shelf) = (Chain::new(40), Arc::default());
    let tape = founded(&chain);
    Node::open(&chain, &tape).run_to(20).unwrap();
    tape.spoil_sector("log-00000001", 100);
    let mut node = open(&chain, &tape, &shelf);
    node.run_to(chain.tip()).unwrap();
    assert_eq!(node.store.history().ledger(1), Ok(None));
    assert_eq!(node.mend().len(), 1);
    node.assert_whole();
}
