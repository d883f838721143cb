//! Reading many outputs in the order of their numbers, for snapshots and for compaction.

use parking_lot::Mutex;
use trellis_ledger::Output;
use trellis_replica::{History, StorageError};

use super::segment::Segment;
use super::{Layout, Reach, Recreated, recreate};
use crate::damage::Damage;
use crate::disk::Files;

/// `numbers` rise, and are above those of the genesis. An output that is damaged or gone is `None`.
pub(crate) fn read_outputs(
    files: &Files,
    layout: Layout,
    numbers: &[u64],
) -> Result<Vec<Option<Output>>, StorageError> {
    let mut outputs = Vec::with_capacity(numbers.len());
    while let rest @ [first, ..] = &numbers[outputs.len()..] {
        let (span, segment) = Segment::open(files, layout.segment_of(*first))?;
        let range = layout.numbers_of(span);
        let run = &rest[..rest.partition_point(|number| *number < range.end)];
        outputs.extend(segment.read_run(range.start, run)?);
    }
    Ok(outputs)
}

/// Takes those that are damaged from the log, and notes them for repair. `None` if the log lacks one of them too, which a peer will then send.
pub(crate) fn read_or_recreate(
    files: &Files,
    layout: Layout,
    history: &dyn History,
    damage: &Mutex<Damage>,
    numbers: &[u64],
) -> Result<Option<Vec<Output>>, StorageError> {
    let (mut outputs, mut recreated) = (Vec::with_capacity(numbers.len()), None::<Recreated>);
    for (&number, read) in numbers.iter().zip(read_outputs(files, layout, numbers)?) {
        let mut output = read.or_else(|| recreated.as_ref()?.get(number));
        if output.is_none() {
            recreated = recreate(history, Reach::FolderAndArchive, number)?.ok();
            output = recreated.as_ref().and_then(|it| it.get(number));
        }
        let Some(output) = output else {
            damage.lock().note_output(number);
            return Ok(None);
        };
        if read.is_none() {
            damage.lock().segments.insert(layout.segment_of(number));
        }
        outputs.push(output);
    }
    Ok(Some(outputs))
}
