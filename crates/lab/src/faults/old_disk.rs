//! Copying a data folder as it is at one instant, while freezing its node for as little as can be.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

/// A file's time of change may lag the clock by this much.
const TIME_GRAIN: Duration = Duration::from_secs(1);

/// Copies the bulk of `from` while its node runs, and the files that changed meanwhile with the node frozen.
pub(super) fn copy_at_one_instant(
    from: &Path,
    to: &Path,
    mut freeze: impl FnMut(bool) -> io::Result<()>,
) -> io::Result<()> {
    let began = SystemTime::now() - TIME_GRAIN;
    mirror(from, to, SystemTime::UNIX_EPOCH)?;
    freeze(true)?;
    mirror(from, to, began).and(freeze(false))
}

/// Makes `to` like `from`, given that they were alike in the files last changed before `since`.
fn mirror(from: &Path, to: &Path, since: SystemTime) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for copy in fs::read_dir(to)? {
        let copy = copy?;
        if !from.join(copy.file_name()).exists() {
            if copy.file_type()?.is_dir() {
                fs::remove_dir_all(copy.path())
            } else {
                fs::remove_file(copy.path())
            }?;
        }
    }
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        unless_gone(mirror_entry(
            &entry.path(),
            &to.join(entry.file_name()),
            since,
        ))?;
    }
    Ok(())
}

fn mirror_entry(from: &Path, to: &Path, since: SystemTime) -> io::Result<()> {
    let metadata = fs::metadata(from)?;
    if metadata.is_dir() {
        return mirror(from, to, since);
    }
    // A rename moves this time too, unlike the time of the last write.
    let changed = SystemTime::UNIX_EPOCH + Duration::from_secs(metadata.ctime().unsigned_abs() + 1);
    if changed < since && to.exists() {
        return Ok(());
    }
    unless_gone(fs::remove_file(to))?;
    // What nodes share by hard link never changes.
    if metadata.nlink() > 1 {
        fs::hard_link(from, to)
    } else {
        fs::copy(from, to).map(drop)
    }
}

pub(super) fn unless_gone(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| {
        if error.kind() == ErrorKind::NotFound {
            Ok(())
        } else {
            Err(error)
        }
    })
}
