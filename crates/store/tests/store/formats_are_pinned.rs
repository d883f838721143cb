//! If this fails, folders written before can no longer be read: raise the store's format version, and pin anew.

use crate::chain::Chain;
use crate::node::finished;

#[test]
fn every_kind_of_file_has_the_bytes_that_it_always_had() {
    let image = finished(&Chain::new(14)).image();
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
    assert_eq!(
        found,
        include_str!("pinned_files.txt"),
        "the files are now:\n{found}"
    );
}
