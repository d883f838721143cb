use std::sync::Arc;

use trellis_ledger::Batch;
use trellis_store::{Disk, Folder, Options};

use crate::archived_history_is_served::MemoryArchive;
use crate::chain::{Chain, key};
use crate::node::{Node, finished, founded};
use crate::tape::Image;

fn bytes_of(image: &Image, stems: &[&str]) -> usize {
    image
        .iter()
        .filter(|(name, _)| stems.iter().any(|stem| name.starts_with(stem)))
        .map(|(_, bytes)| bytes.len())
        .sum()
}

#[test]
fn spent_outputs_give_their_room_back() {
    let chain = Chain::new(300);
    let (tape, state) = (finished(&chain), chain.state(chain.tip()));
    let unspent = state.spent().count_unspent(0..state.tip().output_count) as usize;
    assert_eq!(
        unspent,
        state
            .spent()
            .unspent_in(0..state.tip().output_count)
            .count()
    );
    assert!(unspent < chain.outputs.len() / 5);
    assert!(bytes_of(&tape.image(), &["outputs", "packed"]) < 2 * 46 * unspent);
    assert_eq!(
        tape.image()
            .keys()
            .filter(|name| name.starts_with("checkpoint"))
            .count(),
        2
    );
    Node::open(&chain, &tape).assert_whole();
}

#[test]
fn each_payment_is_written_once() {
    let chain = Chain::new(10);
    let image = finished(&chain).image();
    let log: Vec<u8> = image
        .into_iter()
        .filter(|(name, _)| name.starts_with("log"))
        .flat_map(|file| file.1)
        .collect();
    for payment in chain
        .steps
        .iter()
        .flat_map(|step| &step.ledger.batches)
        .flat_map(Batch::payments)
    {
        assert_eq!(
            log.windows(payment.bytes().len())
                .filter(|window| *window == payment.bytes())
                .count(),
            1
        );
    }
}

#[test]
fn files_of_outputs_are_as_few_as_the_unspent_outputs_need() {
    let chain = Chain::new(300);
    let (tape, state) = (finished(&chain), chain.state(chain.tip()));
    let image = tape.image();
    let packed = image.keys().filter(|name| name.starts_with("packed"));
    let segments = state.tip().output_count as usize / 16;
    assert!(packed.count() < segments / 4, "{:?}", image.keys());
}

/// By the end, the ledgers have spent a third of the outputs in the first segment.
#[test]
fn a_folder_that_is_short_of_room_packs_its_outputs_sooner_and_into_the_room_that_it_says_it_needs()
{
    let chain = Chain::with_first_outputs(300, 68);
    let [roomy, short] = [0, u64::MAX].map(|wanted_bytes| {
        let options = Options {
            archive: Some(Arc::new(MemoryArchive::default())),
            segment_outputs: 300,
            checkpoint_ledgers: 1,
            ..Options::tiny(&key())
        };
        let tape = founded(&chain);
        let mut node = Node::open_with(&chain, &tape, options);
        for sequence in 1..=chain.tip() {
            node.archiver.as_mut().unwrap().prune(wanted_bytes).unwrap();
            node.run_to(sequence).unwrap();
        }
        node.assert_whole();
        let taken = bytes_of(
            &tape.image(),
            &["checkpoint", "genesis-outputs", "outputs", "packed"],
        );
        (taken as u64, node.archiver.unwrap().needed_bytes().unwrap())
    });
    assert!(
        short.0 < roomy.0 && short.0 <= short.1,
        "{short:?} and {roomy:?}"
    );
}

#[test]
fn erasing_a_file_leaves_it_whole_in_a_folder_that_shares_it() {
    let root = tempfile::tempdir().unwrap();
    let (folder, bytes) = (Folder::new(root.path()).unwrap(), vec![7; 3 << 20]);
    folder.create("ours").unwrap().write_at(0, &bytes).unwrap();
    std::fs::hard_link(root.path().join("ours"), root.path().join("theirs")).unwrap();
    folder.erase("ours").unwrap();
    assert!(std::fs::read(root.path().join("theirs")).unwrap() == bytes);
    (0..2).for_each(|_| folder.erase("theirs").unwrap());
    assert!(folder.list().unwrap().is_empty());
}
