//! Compaction: dropping spent outputs from finished segments, and merging those that are nearly empty, so that both the
//! size and the number of their files follow what is unspent.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use trellis_ledger::{Output, SpentBits, State};
use trellis_replica::StorageError;

use crate::Name;
use crate::outputs::record::RECORD_BYTES;
use crate::outputs::segment;
use crate::shared_store::SharedStore;
use crate::span::Span;
use crate::task_queue::Replaced;

/// A file is packed once no more than this share of its outputs is unspent. So it takes at most twice the room that it
/// needs, and all the packing of its life writes no more than its first size.
const SPARSE: f64 = 0.5;
/// The same in a folder that is short of room. That wastes a third as much, for three times the writing.
pub(crate) const SPARSE_WHEN_SHORT: f64 = 0.75;
/// Packing holds this many outputs in memory at a time.
const RUN_OUTPUTS: usize = 16_384;

struct Compaction<'a> {
    shared: &'a SharedStore,
    spent: &'a SpentBits,
    /// The segments below this one get no more outputs.
    finished: u64,
    names: BTreeSet<Name>,
    sparse: f64,
}

/// The room that the outputs may take however tightly they are packed.
pub(crate) fn needed_bytes(shared: &SharedStore) -> u64 {
    let packed = shared.room.unspent_outputs.load(Ordering::Relaxed) * segment::ENTRY_BYTES as u64;
    shared.unpackable_outputs() * RECORD_BYTES as u64 + (packed as f64 / SPARSE_WHEN_SHORT) as u64
}

/// Only what `state` has spent is dropped, so it must be one that the node cannot fall back from.
pub(crate) fn compact(shared: &SharedStore, state: &State) -> Result<(), StorageError> {
    let is_short = shared.room.is_short.swap(false, Ordering::Relaxed);
    let compaction = Compaction {
        shared,
        spent: state.spent(),
        finished: shared.layout.segment_of(state.tip().output_count),
        names: shared.files.list()?.into_iter().collect(),
        sparse: if is_short { SPARSE_WHEN_SHORT } else { SPARSE },
    };
    Span::widest_up_to(compaction.finished).try_for_each(|span| compaction.visit(span))
}

impl Compaction<'_> {
    /// Makes `span` one file if it should be, and otherwise looks at its parts. No wider file has it.
    fn visit(&self, span: Span) -> Result<(), StorageError> {
        let (shared, own) = (self.shared, Name::Packed(span));
        let files = self.files_within(span);
        let is_damaged = (shared.damage.lock().segments.range(span.segments())).count() > 0;
        if shared.queue.is_closed() || files.is_empty() && !is_damaged {
            return Ok(());
        }
        let unspent = self.spent.count_unspent(shared.layout.numbers_of(span));
        let is_finished = span.end() <= self.finished;
        let is_merged = is_finished && files.len() > 1 && unspent <= shared.layout.per_segment;
        if !(files.contains(&own) || span.width == 1 || is_merged) {
            return span.parts().try_for_each(|part| self.visit(part));
        }
        if !is_finished {
            return Ok(());
        }
        let is_sparse = |room: u64| unspent as f64 <= self.sparse * room as f64;
        let is_due = match shared.files.open(own)? {
            Some(file) => is_sparse(segment::packed_entries(file.size()?)),
            None => span.width > 1 || is_sparse(shared.layout.per_segment),
        };
        let is_replaced = match unspent {
            0 => shared.files.remove(own).map(|()| true)?,
            _ if is_due || is_damaged => self.pack(span, unspent)?,
            // The last run ended before it could remove those that its packed file replaced.
            _ => files.contains(&own) && files.len() > 1,
        };
        // If it could not be packed for lack of a ledger, it is noted again when that comes.
        (shared.damage.lock().segments).retain(|segment| !span.segments().contains(segment));
        if is_replaced {
            let mut replaced = files.into_iter().filter(|name| *name != own);
            replaced.try_for_each(|name| shared.files.remove(name))?;
            shared.queue.note_replaced(Replaced::Created(span));
        }
        Ok(())
    }

    fn files_within(&self, span: Span) -> Vec<Name> {
        let within = span.within();
        let packed = Name::Packed(within.start)..Name::Packed(within.end);
        let whole = Name::Outputs(span.first)..Name::Outputs(span.end());
        let files = self.names.range(packed).chain(self.names.range(whole));
        files.copied().collect()
    }

    /// False if an output is damaged and so is its ledger, which is then on its way from a peer.
    fn pack(&self, span: Span, total: u64) -> Result<bool, StorageError> {
        let SharedStore { files, layout, .. } = self.shared;
        let range = layout.numbers_of(span);
        let (draft, mut unspent) = (
            files.draft(Name::Packed(span))?,
            self.spent.unspent_in(range.clone()),
        );
        for before in (0..total).step_by(RUN_OUTPUTS) {
            let numbers: Vec<u64> = unspent.by_ref().take(RUN_OUTPUTS).collect();
            let Some(outputs) = self.shared.read_or_recreate(&numbers)? else {
                return files.remove_draft(&draft).map(|()| false);
            };
            let bytes = outputs.iter().map(Output::to_bytes);
            let run: Vec<_> = numbers.into_iter().zip(bytes).collect();
            segment::write_packed(&draft, range.start, &run, before, total)?;
        }
        files.publish(&draft)?;
        files.sync_names().map(|()| true)
    }
}
