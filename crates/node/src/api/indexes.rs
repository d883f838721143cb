//! The indexes as the API uses them: a read waits until they have the served ledger, and so is never stale.

use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::watch;
use trellis_client::api::IndexStatus;
use trellis_ledger::trust::Roster;
use trellis_ledger::{Header, PublicKey};
use trellis_store::index::{Index, IndexError, Reader};

use crate::api_config::ApiConfig;
use crate::handle::{Handle, View};

/// How long a read waits for the indexes to reach its ledger.
const CATCH_UP_WAIT: Duration = Duration::from_secs(3);
/// Indexes this far behind are being made again, and not worth waiting for.
const FAR_BEHIND: u64 = 100;

#[derive(Default)]
pub(crate) struct Indexes {
    /// Set when the node first serves in a role that has indexes. `None` if they could not be started.
    index: OnceLock<Option<Index>>,
    /// Only once it serves does the node know its role.
    has_served_without: AtomicBool,
    indexed: watch::Sender<Option<u64>>,
}

impl Indexes {
    pub fn are_off(&self) -> bool {
        (self.index.get()).map_or(
            self.has_served_without.load(Ordering::Relaxed),
            Option::is_none,
        )
    }

    pub fn may_forget(&self) -> bool {
        matches!(self.index.get(), Some(Some(index)) if index.has_budget())
    }

    pub fn status(&self, tip: u64) -> Option<IndexStatus> {
        let indexed = *self.indexed.borrow();
        let serving = indexed.is_some_and(|indexed| indexed + FAR_BEHIND > tip);
        matches!(self.index.get(), Some(Some(_))).then_some(IndexStatus {
            indexed: indexed.unwrap_or(0),
            serving,
        })
    }

    /// Keeps the indexes up with the served ledgers, once the node with this `key` is to have any.
    pub async fn follow(&self, handle: &Handle, key: PublicKey, config: &ApiConfig, folder: &Path) {
        let mut views = handle.view().clone();
        let are_wanted = |view: &View| {
            let are_wanted = (config.indexes).unwrap_or(view.roster.validator(&key).is_none());
            (self.has_served_without).fetch_or(view.serving && !are_wanted, Ordering::Relaxed);
            view.serving && are_wanted
        };
        if views.wait_for(are_wanted).await.is_err() {
            return;
        }
        let indexed = self.indexed.clone();
        let report = move |last| _ = indexed.send_replace(last);
        let budget_bytes = config.index_budget_mb.map(|mb| u64::from(mb.get()) << 20);
        let start = || {
            Index::start(folder, handle.history().clone(), budget_bytes, report)
                .inspect_err(|error| tracing::error!(%error, "the indexes cannot be started"))
                .ok()
        };
        let Some(index) = self.index.get_or_init(start) else {
            return;
        };
        loop {
            index.extend_to(views.borrow_and_update().tip.sequence);
            if views.changed().await.is_err() {
                return;
            }
        }
    }

    /// Gives the indexes a little time to reach this ledger. If they do not, [`Indexes::read`] says so.
    pub async fn wait_for(&self, sequence: u64) {
        let is_over = |indexed: &Option<u64>| {
            indexed.is_some_and(|indexed| indexed >= sequence || indexed + FAR_BEHIND <= sequence)
        };
        _ = tokio::time::timeout(CATCH_UP_WAIT, self.indexed.subscribe().wait_for(is_over)).await;
    }

    /// Blocks on the disk.
    pub fn read<T>(
        &self,
        as_of: &Header,
        read: impl FnOnce(&Reader) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        let index = self.index.get().and_then(Option::as_ref);
        index.ok_or(IndexError::Behind)?.read(as_of, read)
    }
}

/// A few nodes that keep indexes.
pub(super) fn watchers(roster: &Roster) -> Vec<String> {
    let watchers = roster.fbas().nodes() - roster.validators();
    watchers
        .iter()
        .take(3)
        .map(|id| roster.node(id).name.clone())
        .collect()
}
