//! If this fails, folders written before can no longer be read: raise the store's format version, and pin anew
//! with `WRITE_VECTORS=1`.

use crate::chain::Chain;
use crate::node::finished;

#[test]
fn every_kind_of_file_has_the_bytes_that_it_always_had() {
    let image = finished(&Chain::with_first_outputs(10, 14)).image();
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
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/pinned_files.txt");
    if std::env::var_os("WRITE_VECTORS").is_some() {
        std::fs::write(path, &found).unwrap();
    }
    let pinned = std::fs::read_to_string(path).unwrap();
    assert_eq!(found, pinned, "the files are now:\n{found}");
}
