//! Comparing what the node believes to be archived with what the archive lists.
//!
//! The node's mark shows that a place is a copy of its archive, but not that the copy is current. An archive that was moved
//! while the node ran, or put back from a backup, lacks what came after the copy was made.

use std::collections::BTreeSet;

use trellis_replica::{History, StorageError};

use super::Archiver;
use crate::archive::{BundleId, unreachable};
use crate::gaps::runs_outside;

impl Archiver {
    /// Call it every second or so. It lists the archive once after each start, and again whenever a bundle is missed.
    ///
    /// Ledgers that the archive lacks count as not archived from then on. So they are copied again, and nothing is pruned
    /// meanwhile. Those that the folder has pruned are first fetched from peers. It fails once for each such loss.
    pub fn take_stock(&mut self) -> Result<(), StorageError> {
        if self.has_taken_stock.get() {
            return Ok(());
        }
        self.identify()?;
        let listed = BTreeSet::from_iter(BundleId::list_all(&*self.archive)?);
        // An archive that was away meanwhile has lost nothing.
        self.identify()?;
        let mut lost = self.shared.catalog.runs_in_other_bundles_than(&listed);
        (lost.iter()).try_for_each(|run| self.shared.catalog.forget(*run.start()))?;
        let held = Vec::from_iter(
            listed
                .iter()
                .map(|it| it.first.max(1)..=it.last.min(u64::MAX - 1)),
        );
        let holes = runs_outside(1..=self.shared.tip(), held);
        let pruned = self.shared.gaps.lock().pruned().to_vec();
        for volume in pruned {
            let (first, last) = volume.ledgers().into_inner();
            if holes
                .iter()
                .any(|it| *it.start() <= last && first <= *it.end())
            {
                self.mend_headers(&volume)?;
                lost.push(first..=last);
            }
        }
        self.has_taken_stock.set(true);
        let first = lost.iter().map(|run| *run.start()).min();
        let Some((first, last)) = first.zip(lost.iter().map(|run| *run.end()).max()) else {
            return Ok(());
        };
        self.look_again_at_all_else();
        let why = format!(
            "it lacks ledgers between {first} and {last} that this node had put there, so it may be an earlier copy. They are \
             being archived again. Keep any other copy until `trellis audit` passes this one"
        );
        Err(unreachable("ledgers", why))
    }

    /// An earlier copy also lacks the later seals, headers and snapshots.
    fn look_again_at_all_else(&mut self) {
        self.next_chunk = Some(0);
        self.archived_seals.clear();
        self.has_listed_volumes = false;
        self.snapshots = Default::default();
    }

    /// `listed` are the bundles in the folder of ledger `next`, which is about to be archived.
    pub(super) fn look_for_the_bundle_before(&self, next: u64, listed: &[BundleId]) {
        let before = self.shared.catalog.bundle_of(next - 1);
        if before.is_some_and(|it| !listed.contains(&it)) {
            self.has_taken_stock.set(false);
        }
    }
}
