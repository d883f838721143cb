//! Compaction: dropping spent outputs from finished segments, so that their size follows what is unspent.

use std::collections::BTreeSet;

use trellis_ledger::{Output, State};
use trellis_replica::StorageError;

use crate::Name;
use crate::outputs::{read_or_recreate, segment};
use crate::shared_store::SharedStore;

/// A segment is packed once no more than one in this many of its outputs is unspent, so that all the packing of its
/// life writes a third of its first size.
const SPARSE: u64 = 4;

/// Only what `state` has spent is dropped, so it must be one that the node cannot fall back from.
pub(crate) fn compact(shared: &SharedStore, state: &State) -> Result<(), StorageError> {
    let layout = shared.layout;
    let names: BTreeSet<Name> = shared.files.list()?.into_iter().collect();
    let finished = layout.segment_of(state.tip().output_count);
    for segment in (0..finished).take_while(|_| !shared.queue.is_closed()) {
        let (whole, packed) = (
            names.contains(&Name::Outputs(segment)),
            names.contains(&Name::Packed(segment)),
        );
        let damaged = shared.damage.lock().segments.remove(&segment);
        if !(whole || packed || damaged) {
            continue;
        }
        let held = match shared.files.open(Name::Packed(segment))? {
            Some(file) => segment::packed_entries(file.size()?),
            None => layout.per_segment,
        };
        let unspent = state.spent().count_unspent(layout.numbers(segment));
        if unspent == 0 {
            shared.files.remove(Name::Packed(segment))?;
        } else if damaged || unspent * SPARSE <= held {
            if !pack(shared, state, segment)? {
                continue;
            }
        } else if !(whole && packed) {
            continue;
        }
        shared.files.remove(Name::Outputs(segment))?;
        shared.queue.note_replaced(segment);
    }
    Ok(())
}

/// False if an output is damaged and so is its ledger, which is then on its way from a peer.
fn pack(shared: &SharedStore, state: &State, segment: u64) -> Result<bool, StorageError> {
    let range = shared.layout.numbers(segment);
    let numbers: Vec<u64> = state.spent().unspent_in(range.clone()).collect();
    let Some(outputs) = read_or_recreate(&shared.files, shared.layout, shared, &numbers)? else {
        return Ok(false);
    };
    let run: Vec<_> = numbers
        .into_iter()
        .zip(outputs.iter().map(Output::to_bytes))
        .collect();
    let draft = shared.files.draft(Name::Packed(segment))?;
    segment::write_packed(&draft, range.start, &run, 0, run.len() as u64)?;
    shared.files.publish(&draft)?;
    shared.files.sync_names()?;
    Ok(true)
}
