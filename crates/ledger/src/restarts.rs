//! The restarts of a halted network that a node or a wallet has opted in to. [`Restart`] says what one is.

use std::sync::Arc;

use trellis_quorum::QuorumSet;

use crate::trust::{Edit, Notice, Restart, Roster, SignedEdit};
use crate::{Batch, Hash, State};

/// The restarts that the operator of a node or a wallet has installed, in the order of installing. Of two plans for one
/// map a node acts on the later, so that choice is its operator's and never a drafter's. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Restarts(Arc<[SignedEdit]>);

impl Restarts {
    /// Edits that are no restarts are left out.
    pub fn new(mut edits: Vec<SignedEdit>) -> Restarts {
        edits.retain(|signed| signed.edit.restart().is_some());
        Restarts(edits.into())
    }

    /// For each, the hash of the map that it halts.
    pub fn halted_maps(&self) -> impl Iterator<Item = Hash> {
        (self.0.iter()).filter_map(|signed| Some(signed.edit.restart()?.map))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those that are for the map with this hash.
    pub fn of_map(&self, map: Hash) -> impl DoubleEndedIterator<Item = (&SignedEdit, &Restart)> {
        let all = self
            .0
            .iter()
            .filter_map(|signed| Some((signed, signed.edit.restart()?)));
        all.filter(move |(_, restart)| restart.map == map)
    }

    /// `roster`, with the survivors of each restart of its map as one more quorum.
    pub fn widen(&self, roster: &Arc<Roster>) -> Arc<Roster> {
        let sets: Vec<QuorumSet> = self
            .of_map(roster.hash())
            .map(|(_, restart)| restart.quorum_set(roster))
            .collect();
        if sets.is_empty() {
            roster.clone()
        } else {
            Arc::new(roster.widened(&sets))
        }
    }

    /// Whether the restart with this id is one of these.
    pub fn contains(&self, id: &Hash) -> bool {
        self.0.iter().any(|signed| signed.edit.id() == *id)
    }

    /// False for a restart that is not one of these.
    pub fn allow(&self, edit: &Edit) -> bool {
        edit.restart().is_none() || self.0.iter().any(|signed| signed.edit == *edit)
    }

    pub fn allow_batch(&self, batch: &Batch) -> bool {
        self.lacking_in(batch).next().is_none()
    }

    /// A restart that a ledger with these batches could take, and that is not one of these. Validators keep plans that
    /// failed, so a liar can get those into any ledger. They change nothing there, and must not stop its readers.
    pub fn lacking_for<'a>(&self, state: &State, batches: &'a [Batch]) -> Option<&'a Edit> {
        let mut lacking = batches.iter().flat_map(|batch| self.lacking_in(batch));
        let valid = lacking.find(|it| state.governance().has_authority(it));
        valid.map(|signed| &signed.edit)
    }

    /// The restarts in `batch` that are not among these.
    pub fn lacking_in<'a>(&self, batch: &'a Batch) -> impl Iterator<Item = &'a SignedEdit> {
        batch.notices().iter().filter_map(|notice| match notice {
            Notice::Edit(signed) if !self.allow(&signed.edit) => Some(&**signed),
            _ => None,
        })
    }
}
