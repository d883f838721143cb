//! What an archive holds besides its ledgers.

use std::sync::Arc;

use trellis_store::{ArchiveFlaw, Options, inspect};

use crate::archived_history_is_served::{MemoryArchive, run_to};
use crate::chain::{Chain, key};
use crate::node::{Node, founded};
use crate::one_damaged_output_is_soon_mended::with_snapshots;

fn new_node<'a>(chain: &'a Chain, archive: &Arc<MemoryArchive>) -> Node<'a> {
    let options = Options {
        archive: Some(archive.clone()),
        ..with_snapshots(8)
    };
    Node::open_with(chain, &founded(chain), options)
}

#[test]
fn any_damaged_header_snapshot_or_restore_point_is_named_and_so_is_a_missing_part() {
    let (chain, archive) = (Chain::with_pace(10, 105, 60_000), Arc::default());
    run_to(&mut new_node(&chain, &archive), 105);
    assert_eq!(inspect(&*archive), Ok(None));
    let sound = archive.objects.lock().clone();
    for folder in ["headers/", "snapshots/", "restore-points/"] {
        assert!(sound.keys().any(|it| it.starts_with(folder)));
        for name in sound.keys().filter(|it| it.starts_with(folder)) {
            archive.objects.lock().get_mut(name).unwrap()[20] ^= 1;
            assert_eq!(
                inspect(&*archive),
                Ok(Some(ArchiveFlaw::Damaged(name.clone())))
            );
            *archive.objects.lock() = sound.clone();
        }
    }
    let part = sound
        .keys()
        .rfind(|it| it.starts_with("snapshots/"))
        .unwrap();
    archive.objects.lock().remove(part);
    let missing = ArchiveFlaw::Missing(part.clone(), key().public());
    assert_eq!(inspect(&*archive), Ok(Some(missing)));
}

#[test]
fn a_fork_stays_noted_until_a_node_has_gone_past_the_archives_end() {
    let (chain, archive) = (Chain::new(31), Arc::default());
    let mut node = new_node(&chain, &archive);
    run_to(&mut node, 30);
    for _ in ["as it stops", "at a refused start"] {
        node.archiver.as_mut().unwrap().note_fork(25).unwrap();
    }
    let mut node = new_node(&chain, &archive);
    for (tip, flaw) in [(20, Some(ArchiveFlaw::OpenFork(25))), (31, None)] {
        node.run_to(tip).unwrap();
        node.archiver.as_mut().unwrap().compare_chains().unwrap();
        assert_eq!(inspect(&*archive), Ok(flaw));
    }
}

#[test]
fn a_copy_of_the_genesis_that_was_interrupted_writes_no_chunk_again() {
    let (chain, archive) = (Chain::new(1), Arc::<MemoryArchive>::default());
    let [first, second] = [(); 2].map(|()| {
        let mut node = new_node(&chain, &archive);
        node.archiver.as_mut().unwrap().archive_next(0).unwrap();
        // A second write would put another buffer in its place.
        archive.objects.lock()["genesis-outputs/00000000"].as_ptr()
    });
    assert_eq!(first, second);
}
