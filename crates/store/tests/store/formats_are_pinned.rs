//! If one of these fails, folders or archives that were written before may no longer be readable. See `docs/formats.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_ledger::Genesis;
use trellis_ledger::snapshot::Schedule;
use trellis_store::Options;

use crate::archived_history_is_served::{MemoryArchive, run_to};
use crate::chain::{Chain, key};
use crate::node::{Node, finished, founded};
use crate::pruning_loses_nothing_and_never_stops::chain_with_a_change;

fn assert_pinned(files: BTreeMap<String, Vec<u8>>, pins: &str) {
    let line = |(name, bytes): (String, Vec<u8>)| {
        format!("{name} {} {}\n", bytes.len(), Genesis::chunk_hash(&bytes))
    };
    let found = String::from_iter(files.into_iter().map(line));
    let path = format!("{}/tests/store/{pins}", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("WRITE_VECTORS").is_some() {
        std::fs::write(&path, &found).unwrap();
    }
    let pinned = std::fs::read_to_string(path).unwrap();
    assert_eq!(found, pinned, "the files are now:\n{found}");
}

#[test]
fn a_folder_has_the_bytes_that_it_always_had() {
    let image = finished(&Chain::with_first_outputs(10, 14)).image();
    assert_pinned(image, "pinned_files.txt");
}

#[test]
fn snapshots_an_archive_and_a_pruned_folder_have_the_bytes_that_they_always_had() {
    let (chain, archive) = (
        chain_with_a_change(10, 105),
        Arc::<MemoryArchive>::default(),
    );
    let options = Options {
        archive: Some(archive.clone()),
        snapshots: Some(Schedule {
            ledgers: 20,
            outputs: u64::MAX,
            chunk_outputs: 8,
        }),
        ..Options::tiny(&key())
    };
    let tape = founded(&chain);
    assert!(!run_to(&mut Node::open_with(&chain, &tape, options), 105));
    let mut files = tape.image();
    files.extend(archive.objects.lock().clone());
    // The mark by which a store knows its archive is random, and the README is for people.
    files.remove("README.txt");
    files.retain(|name, _| name != "archive-identity" && !name.starts_with("marks/"));
    assert_pinned(files, "pinned_archive.txt");
}
