//! `--uncached-outputs`: nodes whose outputs do not fit in the page cache, on a machine where they would.

use std::fs::{self, File};
use std::path::Path;

/// Has the kernel forget what it holds of a store's files of outputs. Only Linux does.
pub fn forget_outputs(store: &Path) {
    for entry in fs::read_dir(store).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().contains("outputs")
            && let Ok(file) = File::open(entry.path())
        {
            trellis_store::File::drop_from_cache(&file);
        }
    }
}
