//! A folder that is short of room drops the spent outputs of the genesis, and no output is lost by that.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use trellis_ledger::snapshot::Schedule;
use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, OUTPUT_BYTES};
use trellis_replica::{History, Missing, Storage};
use trellis_store::{Archive, ArchivedHistory, Options};

use crate::archived_history_is_served::{MemoryArchive, run_to};
use crate::chain::{Chain, key};
use crate::node::{Node, founded};
use crate::tape::{Crash, Tape};

const WHOLE: &str = "genesis-outputs-00000000";
const PACKED: &str = "packed-genesis-outputs-00000000";
/// No payment spends it.
const SAVED: u64 = 23;

/// Each ledger spends six of its 600 first outputs.
fn chain(ledgers: u64) -> Chain {
    Chain::with_pace(600, ledgers, 60_000)
}

fn open<'a>(chain: &'a Chain, tape: &Tape, archive: &Arc<MemoryArchive>) -> Node<'a> {
    let options = Options {
        archive: Some(archive.clone()),
        snapshots: Some(Schedule {
            ledgers: 20,
            ..Schedule::default()
        }),
        ..Options::tiny(&key())
    };
    Node::open_with(chain, tape, options)
}

fn packed(chain: &Chain, last: u64, archive: &Arc<MemoryArchive>) -> Tape {
    let tape = founded(chain);
    run_to(&mut open(chain, &tape, archive), last);
    assert!(!tape.image().contains_key(WHOLE));
    tape
}

fn lose_first_chunk(archive: &MemoryArchive) {
    let name = archive.list("genesis-outputs").unwrap().remove(0);
    archive.objects.lock().remove(&name);
}

fn assert_has_genesis(history: &dyn History, chain: &Chain) {
    let chunks = (chain.first_outputs).chunks(GENESIS_CHUNK_OUTPUTS as usize * OUTPUT_BYTES);
    for (index, chunk) in (0..).zip(chunks) {
        assert!(history.genesis_chunk(index).unwrap().as_deref() == Some(chunk));
    }
}

#[test]
fn the_first_outputs_shrink_to_what_is_unspent_and_the_genesis_is_still_served() {
    let (chain, archive) = (chain(150), Arc::default());
    let tape = founded(&chain);
    let mut node = open(&chain, &tape, &archive);
    for last in (10..=150).step_by(10) {
        run_to(&mut node, last);
        node.assert_whole();
        let history = node.store.history();
        assert_has_genesis(&*history, &chain);
        let saved = Some(chain.outputs[SAVED as usize]);
        assert_eq!(history.outputs_at_hand(&[SAVED]), Ok(vec![saved]));
    }
    let image = tape.image();
    assert!(!image.contains_key(WHOLE) && image[PACKED].len() < chain.first_outputs.len() / 10);
}

#[test]
fn no_crash_loses_a_first_output_and_no_start_needs_the_archive() {
    let (chain, archive) = (chain(60), Arc::<MemoryArchive>::default());
    let tape = founded(&chain);
    let mut node = open(&chain, &tape, &archive);
    run_to(&mut node, 55);
    node.run_to(60).unwrap();
    let start = tape.moment();
    assert!(tape.image().contains_key(WHOLE));
    node.archiver.as_mut().unwrap().prune(u64::MAX).unwrap();
    assert!(!tape.image().contains_key(WHOLE));
    for moment in start..=tape.moment() {
        for crash in [Crash::PowerCut, Crash::Torn(moment as u64)] {
            archive.is_down.store(true, Ordering::Relaxed);
            let mut node = open(&chain, &tape.crashed(moment, crash), &archive);
            assert_eq!(node.store.output(SAVED), Ok(chain.outputs[SAVED as usize]));
            archive.is_down.store(false, Ordering::Relaxed);
            node.assert_whole();
        }
    }
}

#[test]
fn a_chunk_that_the_archive_has_lost_is_copied_again_before_it_goes() {
    let (chain, archive) = (chain(60), Arc::<MemoryArchive>::default());
    let tape = founded(&chain);
    let mut node = open(&chain, &tape, &archive);
    run_to(&mut node, 10);
    lose_first_chunk(&archive);
    run_to(&mut node, 60);
    assert!(!tape.image().contains_key(WHOLE));
    assert_has_genesis(&ArchivedHistory::open(archive).unwrap(), &chain);
}

#[test]
fn a_chunk_that_the_archive_loses_later_comes_from_peers_with_its_whole_file_and_is_archived() {
    let chain = Chain::with_pace(GENESIS_CHUNK_OUTPUTS + 1, 740, 60_000);
    let archive = Arc::default();
    let tape = packed(&chain, 730, &archive);
    let mut node = open(&chain, &tape, &archive);
    lose_first_chunk(&archive);
    assert_eq!(node.store.history().genesis_chunk(0), Ok(None));
    assert_eq!(node.mend(), [Missing::Chunk(0), Missing::Chunk(1)]);
    run_to(&mut node, 740);
    assert!(!tape.image().contains_key(WHOLE));
    assert_has_genesis(&ArchivedHistory::open(archive).unwrap(), &chain);
}

#[test]
fn damage_to_the_packed_file_gives_no_wrong_output_and_is_mended_by_peers() {
    let (chain, archive) = (chain(60), Arc::default());
    let mut image = packed(&chain, 60, &archive).image();
    // The second entry, which is that of `SAVED`.
    image.get_mut(PACKED).unwrap()[60] ^= 1;
    let mut node = open(&chain, &Tape::of(image), &archive);
    assert!(node.store.output(SAVED).is_err() && !node.store.has_all_outputs());
    assert_eq!(node.mend(), [Missing::Chunk(0)]);
    node.assert_whole();
}

#[test]
fn a_node_does_not_go_on_until_the_whole_of_a_damaged_packed_file_is_back() {
    let chain = Chain::with_pace(GENESIS_CHUNK_OUTPUTS + 1, 740, 60_000);
    let archive = Arc::default();
    let mut image = packed(&chain, 730, &archive).image();
    image.get_mut(PACKED).unwrap()[60] ^= 1;
    let mut node = open(&chain, &Tape::of(image), &archive);
    assert!(node.store.output(SAVED).is_err());
    let chunks = (chain.first_outputs).chunks(GENESIS_CHUNK_OUTPUTS as usize * OUTPUT_BYTES);
    for (index, chunk) in (0..).zip(chunks) {
        assert!(!node.store.has_all_outputs());
        node.store.mend_chunk(index, chunk).unwrap();
    }
    assert!(node.store.has_all_outputs());
    node.assert_whole();
}
