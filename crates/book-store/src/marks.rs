//! Each save leaves its number in every keyspace, so that a start notices a save that one of them has lost.
//!
//! The embedded store silently cuts a damaged journal short. Keyspaces write their tables at different times, so some may then
//! have saves that others lack, and a later journal may bring a head whose earlier rows are gone.

use crate::disk::Disk;
use crate::error::{Result, damaged, decode};
use crate::layout::{MARKS, Space, numbered};

/// A mark is overwritten after this many saves. The journals hold fewer, since each save has a head of some kilobytes.
const KEPT: u64 = 1 << 16;

pub fn key(save: u64) -> Vec<u8> {
    numbered(MARKS, save % KEPT)
}

/// Each keyspace must have the marks of the last of that many `saves`, and no others.
pub fn check(disk: &Disk, saves: u64) -> Result<()> {
    for space in Space::ALL {
        let marks = disk.scan(space, MARKS, None).map(|it| decode(&it?.1));
        let mut marks: Vec<u64> = marks.collect::<Result<_>>()?;
        marks.sort_unstable();
        if !marks.into_iter().eq(saves.saturating_sub(KEPT)..saves) {
            return Err(damaged(format!(
                "its keyspace {space:?} does not have the same saves as its head"
            )));
        }
    }
    Ok(())
}
