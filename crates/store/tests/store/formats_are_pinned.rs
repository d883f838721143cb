//! If this fails, folders written before can no longer be read: raise the store's format version, and pin anew.

use crate::chain::Chain;
use crate::node::finished;

#[test]
fn every_kind_of_file_has_the_bytes_that_it_always_had() {
    assert_pinned(2, include_str!("pinned_files.txt"));
}

#[test]
fn so_has_the_file_of_several_segments_that_version_3_brought_in() {
    assert_pinned(3, include_str!("pinned_files_3.txt"));
}

fn assert_pinned(protocol: u16, pinned: &str) {
    let image = finished(&Chain::with_protocol(10, 14, 1, protocol)).image();
    let found: String = image
        .iter()
        .map(|(name, bytes)| {
            format!(
                "{name} {} {}\n",
                bytes.len(),
                trellis_ledger::Genesis::chunk_hash(bytes)
            )
        })
        .collect();
    assert_eq!(found, pinned, "the files are now:\n{found}");
}
