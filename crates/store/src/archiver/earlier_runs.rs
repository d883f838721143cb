//! Horizons for the segments that earlier runs wrote. A node whose disk is full cannot wait for checkpoints of its own.

use trellis_replica::StorageError;

use crate::checkpoint::Checkpoint;
use crate::pruning::Horizon;
use crate::shared_store::SharedStore;

#[derive(Default)]
pub(super) struct EarlierRuns {
    /// What the checkpoints on disk showed when this run first pruned.
    checkpointed: Option<Option<Horizon>>,
    /// The segment that was last asked about, and the last ledger that may need it, if that is known.
    last_user: Option<(u32, Option<u64>)>,
}

impl EarlierRuns {
    /// One that is just past `segment`. The checkpoints' own would not do, since a start reads ledgers before those.
    pub fn horizon_past(
        &mut self,
        shared: &SharedStore,
        segment: u32,
    ) -> Result<Option<Horizon>, StorageError> {
        if self.checkpointed.is_none() {
            let checkpoints = Checkpoint::load_all(&shared.files)?;
            let least_tail = checkpoints.iter().map(|it| it.tail.segment).min();
            let oldest = checkpoints.into_iter().next().zip(least_tail);
            self.checkpointed = Some(oldest.map(|(oldest, segment)| Horizon {
                segment,
                last: oldest.state.tip().sequence,
                gaps: oldest.gaps,
            }));
        }
        let checkpointed = self.checkpointed.iter().flatten();
        let Some(checkpointed) = checkpointed.last().filter(|it| segment < it.segment) else {
            return Ok(None);
        };
        let last = match self.last_user {
            Some((known, last)) if known == segment => last,
            _ => shared.ledgers_using(segment)?.bound,
        };
        self.last_user = Some((segment, last));
        // Only a header tells whether a start reads a ledger, and a gap has none. The first after it will do.
        let past_gap = |last| match shared.gaps.lock().containing(last) {
            Some(gap) => gap.snapshot.sequence.min(gap.last + 1),
            None => last,
        };
        // Ledgers beyond a damaged one stay where they were, and a start may replay them.
        let last = last.map(past_gap).filter(|it| *it <= checkpointed.last);
        Ok(last.map(|last| Horizon {
            segment: segment + 1,
            last,
            gaps: checkpointed.gaps.clone(),
        }))
    }
}
