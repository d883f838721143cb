//! Ledgers that are worked out from accepted values, before their slots are decided.
//!
//! Each is applied to a copy of the state before it, which shares whatever the ledger leaves alone. Closing the ledger then
//! only takes that copy, so no payment is applied twice. Nothing here reaches the disk or a client.

use std::collections::VecDeque;

use trellis_ledger::{
    Applied, Batch, Checked, Hash, Header, Ledger, OUTPUT_BYTES, Output, Proposal, State,
};

use crate::StorageError;
use crate::durable::disk::Disk;

pub(super) struct Foreseen {
    pub ledger: Ledger,
    pub applied: Applied,
    /// The one that it leaves.
    pub state: State,
}

impl Foreseen {
    fn output(&self, number: u64) -> Option<Output> {
        let first = self.ledger.header.output_count - self.applied.output_count();
        let created = self.applied.created.as_chunks::<OUTPUT_BYTES>().0;
        let bytes = created.get(number.checked_sub(first)? as usize)?;
        Some(Output::from_bytes(bytes))
    }
}

/// In sequence, from the ledger after the tip. Each is of an open slot, so there is at most a window of them.
#[derive(Default)]
pub(super) struct Ahead(VecDeque<Foreseen>);

impl Ahead {
    pub fn headers(&self) -> impl Iterator<Item = &Header> {
        self.0.iter().map(|it| &it.ledger.header)
    }

    /// What the last of them leaves. `closed` is the tip's state.
    pub fn state<'a>(&'a self, closed: &'a State) -> &'a State {
        self.0.back().map_or(closed, |it| &it.state)
    }

    pub fn push(
        &mut self,
        disk: &mut Disk,
        closed: &State,
        proposal: Proposal,
        batches: Vec<Batch>,
        checked: &[Checked],
    ) -> Result<Header, StorageError> {
        let read = |number| match self.0.iter().find_map(|it| it.output(number)) {
            Some(output) => Ok(output),
            None => disk.output(number),
        };
        let mut state = self.state(closed).clone();
        let (ledger, applied) = state.close(proposal, batches, checked, read)?;
        let header = ledger.header.clone();
        self.0.push_back(Foreseen {
            ledger,
            applied,
            state,
        });
        Ok(header)
    }

    /// The ledger after the tip is about to close on `value`. If we foresaw another, all that we worked out is void.
    pub fn take(&mut self, value: Hash) -> Option<Foreseen> {
        let first = self.0.pop_front_if(|it| it.ledger.header.value == value);
        if first.is_none() {
            self.0.clear();
        }
        first
    }
}
