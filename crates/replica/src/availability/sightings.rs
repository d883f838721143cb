//! How far we have seen an append come that some other node was given. A gateway asks this of a second node, and so need
//! not have that one put a copy of its own in the ledger.

use std::collections::BTreeMap;

use trellis_ledger::Hash;

use super::Availability;
use crate::context::Context;
use crate::{Halt, Progress};

impl Availability {
    /// Raises the entry of each append that is in a batch which a ledger could take.
    pub fn note_progress(
        &mut self,
        cx: &mut Context,
        appends: &mut BTreeMap<Hash, Progress>,
    ) -> Result<(), Halt> {
        self.verify_forwarded(cx)?;
        for held in self.pool.listable(cx.state) {
            let progress = match held.listed_in {
                Some(_) => Progress::Listed,
                None => Progress::Batched,
            };
            for id in held.appends(cx.network) {
                if let Some(known) = appends.get_mut(id) {
                    *known = progress.max(*known);
                }
            }
        }
        Ok(())
    }
}
