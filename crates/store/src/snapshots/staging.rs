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
use crate::span::Span;

pub(crate) struct Staging {
    files: Files,
    layout: Layout,
    spent: SpentBits,
    output_count: u64,
    /// The chunks that have yet to come.
    wanted: BTreeMap<u32, Chunk>,
    /// The files that those are for, by their first segment.
    pending: BTreeMap<u64, PendingFile>,
}

struct PendingFile {
    span: Span,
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

        let mut staging = Staging {
            files: files.clone(),
            layout,
            spent: state.spent().clone(),
            output_count,
            wanted: BTreeMap::new(),
            pending: BTreeMap::new(),
        };
        let names: BTreeSet<Name> = files.list()?.into_iter().collect();
        for span in Span::widest_up_to(layout.segment_of(output_count)) {
            staging.plan(span, layout.segment_of(tip.output_count), &names);
        }
        let is_wanted = |(_, chunk): &(u32, Chunk)| {
            let [first, last] = [chunk.numbers.start, chunk.numbers.end - 1];
            let nearest = staging
                .pending
                .range(..=layout.segment_of(last))
                .next_back();
            nearest.is_some_and(|(_, file)| file.span.end() > layout.segment_of(first))
        };
        staging.wanted = (0..)
            .zip(manifest.chunks.clone())
            .filter(is_wanted)
            .collect();
        Ok(staging)
    }

    /// Divides what we lack of `span` among as few files as compaction would. We have the segments below `from`.
    fn plan(&mut self, span: Span, from: u64, names: &BTreeSet<Name>) {
        let numbers = self.layout.numbers_of(span);
        let unspent = (self.spent).count_unspent(numbers.start..numbers.end.min(self.output_count));
        if unspent == 0 || span.end() <= from || names.contains(&Name::Staged(span)) {
            return;
        }
        let within = span.within();
        let is_begun =
            (names.range(Name::Staged(within.start)..Name::Staged(within.end))).count() > 0;
        let is_one_file = span.first >= from
            && numbers.end <= self.output_count
            && unspent <= self.layout.per_segment
            && !is_begun;
        if is_one_file || span.width == 1 {
            let file = PendingFile {
                span,
                draft: None,
                unspent,
                written: 0,
            };
            self.pending.insert(span.first, file);
        } else {
            span.parts().for_each(|part| self.plan(part, from, names));
        }
    }

    pub fn wanted_chunks(&self) -> Vec<u32> {
        self.wanted.keys().copied().collect()
    }

    pub fn is_complete(&self) -> bool {
        self.pending.is_empty()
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
        let mut rest = &numbered[..];
        while let [(number, _), ..] = rest {
            let segment = self.layout.segment_of(*number);
            let nearest = self.pending.range(..=segment).next_back();
            let span = nearest
                .map(|(_, file)| file.span)
                .filter(|span| segment < span.end());
            let end = self
                .layout
                .numbers_of(span.unwrap_or(Span::single(segment)))
                .end;
            let run;
            (run, rest) = rest.split_at(rest.partition_point(|(number, _)| *number < end));
            span.map_or(Ok(()), |span| self.write_run(span, run))?;
        }
        Ok(())
    }

    fn write_run(&mut self, span: Span, run: &[NumberedOutput]) -> Result<(), StorageError> {
        let Some(pending) = self.pending.get_mut(&span.first) else {
            return Ok(());
        };
        let numbers = self.layout.numbers_of(span);
        // Later ledgers will append to the last segment, so it cannot be packed.
        let is_tail = numbers.end > self.output_count;
        let name = if is_tail {
            Name::StagedTail
        } else {
            Name::Staged(span)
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
            self.pending.remove(&span.first);
        }
        Ok(())
    }

    /// Gives up the segments that are only partly written.
    pub fn abandon(self) -> Result<(), StorageError> {
        let mut drafts = self.pending.values().filter_map(|it| it.draft.as_ref());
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
            // Compaction removes the files that this one replaces.
            Name::Staged(span) => files.rename(name, Name::Packed(span))?,
            Name::StagedTail => files.rename(name, Name::Outputs(tail))?,
            // Left from a state that the store had to fall back from. It would hide the tail.
            Name::Packed(span) if span.first >= tail => files.remove(name)?,
            _ => {}
        }
    }
    files.sync_names()
}
