//! Making a folder that outlasts a power cut.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Makes `folder` and those above it, and syncs them all. A synced file is lost all the same if a folder on its path is.
///
/// Those that exist are synced too, since whoever made them may have died before it did so.
pub fn make_durably(folder: &Path) -> io::Result<()> {
    let path = std::path::absolute(Path::new(".").join(folder))?;
    let missing = path.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(&path)?;
    for (height, folder) in path.ancestors().enumerate() {
        let synced = File::open(folder).and_then(|folder| folder.sync_all());
        // Further up there may be folders of other users, or file systems that are read-only.
        if height <= missing {
            synced?;
        }
    }
    Ok(())
}
