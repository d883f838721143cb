//! Where the outputs of a snapshot wait while it is fetched.
//!
//! They are written in the form of ordinary segments but under other names, so the store's own state is untouched until
//! the snapshot is installed, and installing is a rename for each.
//!
//! A finished segment only ever loses outputs. So those that the node had finished itself need no fetching, and those
//! that were staged for an earlier snapshot serve for a later one: an interrupted fetch goes on from them.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::snapshot::{Chunk, Manifest};
use trellis_ledger::{Header, OUTPUT_BYTES, SpentBits, State};
use trellis_replica::StorageError;

use crate::Name;
use crate::disk::{Files, Handle};
use crate::outputs::Layout;
use crate::outputs::segment::{NumberedOutput, write_packed, write_whole};

pub(crate) struct Staging {
    files: Files,
    layout: Layout,
    spent: SpentBits,
    output_count: u64,
    /// The chunks that have yet to come.
    wanted: BTreeMap<u32, Chunk>,
    /// The segments that those are for.
    segments: BTreeMap<u64, PendingSegment>,
}

struct PendingSegment {
    /// Made when its first outputs come.
    draft: Option<Handle>,
    unspent: u64,
    written: u64,
}

impl Staging {
    /// `tip` is the store's own last ledger, and `state` is the snapshot's.
    pub fn begin(
        files: &Files,
        layout: Layout,
        tip: &Header,
        state: &State,
        manifest: &Manifest,
    ) -> Result<Staging, StorageError> {
        let (sequence, output_count) = (state.tip().sequence, state.tip().output_count);
        if staged_sequence(files)?.is_none_or(|earlier| earlier > sequence) {
            discard_staged(files)?;
        }
        files.remove(Name::StagedTail)?;
        files.save(Name::Staging, &sequence)?;

        let names: BTreeSet<Name> = files.list()?.into_iter().collect();
        let mut segments = BTreeMap::new();
        for segment in layout.segment_of(tip.output_count)..=layout.segment_of(output_count) {
            let numbers = layout.numbers(segment);
            let unspent =
                (state.spent()).count_unspent(numbers.start..numbers.end.min(output_count));
            if unspent > 0 && !names.contains(&Name::Staged(segment)) {
                let pending = PendingSegment {
                    draft: None,
                    unspent,
                    written: 0,
                };
                segments.insert(segment, pending);
            }
        }
        let is_wanted = |(_, chunk): &(u32, Chunk)| {
            let [first, last] = [chunk.numbers.start, chunk.numbers.end - 1];
            let spanned = layout.segment_of(first)..=layout.segment_of(last);
            segments.range(spanned).next().is_some()
        };
        Ok(Staging {
            wanted: (0..)
                .zip(manifest.chunks.clone())
                .filter(is_wanted)
                .collect(),
            files: files.clone(),
            layout,
            spent: state.spent().clone(),
            output_count,
            segments,
        })
    }

    pub fn wanted_chunks(&self) -> Vec<u32> {
        self.wanted.keys().copied().collect()
    }

    pub fn is_complete(&self) -> bool {
        self.segments.is_empty()
    }

    /// `outputs` have the hash that the manifest lists for this chunk.
    pub fn write_chunk(&mut self, index: u32, outputs: &[u8]) -> Result<(), StorageError> {
        let Some(chunk) = self.wanted.remove(&index) else {
            return Ok(());
        };
        let numbers = self.spent.unspent_in(chunk.numbers);
        let numbered: Vec<NumberedOutput> = numbers
            .zip(outputs.as_chunks::<OUTPUT_BYTES>().0.iter().copied())
            .collect();
        let layout = self.layout;
        numbered
            .chunk_by(|one, next| layout.segment_of(one.0) == layout.segment_of(next.0))
            .try_for_each(|run| self.write_run(layout.segment_of(run[0].0), run))
    }

    fn write_run(&mut self, segment: u64, run: &[NumberedOutput]) -> Result<(), StorageError> {
        let Some(pending) = self.segments.get_mut(&segment) else {
            return Ok(());
        };
        let numbers = self.layout.numbers(segment);
        // Later ledgers will append to the last segment, so it cannot be packed.
        let is_tail = numbers.end > self.output_count;
        let name = if is_tail {
            Name::StagedTail
        } else {
            Name::Staged(segment)
        };
        let draft = match &pending.draft {
            Some(draft) => draft,
            None => pending.draft.insert(self.files.draft(name)?),
        };
        if is_tail {
            write_whole(draft, numbers.start, run)?;
        } else {
            let before = self.spent.count_unspent(numbers.start..run[0].0);
            write_packed(draft, numbers.start, run, before, pending.unspent)?;
        }
        pending.written += run.len() as u64;
        if pending.written == pending.unspent {
            self.files.publish(draft)?;
            self.segments.remove(&segment);
        }
        Ok(())
    }

    /// Gives up the segments that are only partly written.
    pub fn abandon(self) -> Result<(), StorageError> {
        let mut drafts = self.segments.values().filter_map(|it| it.draft.as_ref());
        drafts.try_for_each(|draft| self.files.remove_draft(draft))
    }
}

/// The latest snapshot that any of the staged segments was taken from.
pub(crate) fn staged_sequence(files: &Files) -> Result<Option<u64>, StorageError> {
    files.load(Name::Staging)
}

pub(crate) fn discard_staged(files: &Files) -> Result<(), StorageError> {
    for name in files.list()? {
        if let Name::Staged(_) | Name::StagedTail | Name::Staging = name {
            files.remove(name)?;
        }
    }
    files.sync_names()
}

/// `tip` is the snapshot's ledger. After a crash it can be called again, and does the rest.
pub(crate) fn move_staged_into_place(
    files: &Files,
    layout: Layout,
    tip: &Header,
) -> Result<(), StorageError> {
    let tail = layout.segment_of(tip.output_count);
    for name in files.list()? {
        match name {
            // Compaction removes the whole form of a segment that has a packed one.
            Name::Staged(segment) => files.rename(name, Name::Packed(segment))?,
            Name::StagedTail => files.rename(name, Name::Outputs(tail))?,
            // Left from a state that the store had to fall back from. It would hide the tail.
            Name::Packed(segment) if segment >= tail => files.remove(name)?,
            _ => {}
        }
    }
    files.sync_names()
}
