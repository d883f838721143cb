//! The indexes as the API uses them: a read waits until they have the served ledger, and so is never stale.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::sync::watch;
use trellis_client::api::{ErrorCode, IndexStatus};
use trellis_ledger::Header;
use trellis_ledger::trust::Roster;
use trellis_store::index::{Index, IndexError, Reader};

use super::context::{Api, Context};
use super::failure::Failure;

/// How long a read waits for the indexes to reach its ledger.
const CATCH_UP_WAIT: Duration = Duration::from_secs(3);
/// Indexes this far behind are being made again, and not worth waiting for.
const FAR_BEHIND: u64 = 100;

#[derive(Default)]
pub(crate) struct Indexes {
    /// Settled when the node first serves, since only then does it know its role.
    index: OnceLock<Option<Index>>,
    indexed: watch::Sender<Option<u64>>,
}

impl Indexes {
    pub fn are_off(&self) -> bool {
        matches!(self.index.get(), Some(None))
    }

    pub fn status(&self, tip: u64) -> Option<IndexStatus> {
        let indexed = *self.indexed.borrow();
        let serving = indexed.is_some_and(|indexed| indexed + FAR_BEHIND > tip);
        matches!(self.index.get(), Some(Some(_))).then_some(IndexStatus {
            indexed: indexed.unwrap_or(0),
            serving,
        })
    }
}

/// Keeps the indexes up with the served ledgers, if this node is to have any.
pub(super) async fn keep(api: Arc<Api>, wanted: Option<bool>, folder: PathBuf) {
    let mut views = api.handle.view().clone();
    let Ok(is_validator) = views
        .wait_for(|view| view.serving)
        .await
        .map(|view| view.roster.validator(&api.key).is_some())
    else {
        return;
    };
    let indexed = api.indexes.indexed.clone();
    let start = || {
        Index::start(&folder, api.handle.history().clone(), move |last| {
            _ = indexed.send_replace(last)
        })
    };
    let started = wanted.unwrap_or(!is_validator).then(start);
    let started = started.and_then(|index| {
        index
            .inspect_err(|error| tracing::error!(%error, "no indexes"))
            .ok()
    });
    let Some(index) = api.indexes.index.get_or_init(|| started) else {
        return;
    };
    loop {
        index.extend_to(views.borrow_and_update().tip.sequence);
        if views.changed().await.is_err() {
            return;
        }
    }
}

impl Context {
    /// Runs `read` on the indexes as they were just after `as_of`, which the node must have served.
    pub async fn read_index<T: Send + 'static>(
        &self,
        as_of: Header,
        read: impl FnOnce(&Api, &Reader) -> Result<T, IndexError> + Send + 'static,
    ) -> Result<T, Failure> {
        if self.indexes.are_off() {
            let watchers = watchers(&self.handle.view().borrow().roster).join(", ");
            let message = format!(
                "this node keeps no indexes; ask one that does, such as a watcher ({watchers})"
            );
            return Err(Failure::new(ErrorCode::NoIndex, message));
        }
        let settled = |indexed: &Option<u64>| {
            indexed.is_some_and(|indexed| {
                indexed >= as_of.sequence || indexed + FAR_BEHIND <= as_of.sequence
            })
        };
        // If the wait is in vain, the read says so.
        _ = tokio::time::timeout(
            CATCH_UP_WAIT,
            self.indexes.indexed.subscribe().wait_for(settled),
        )
        .await;
        self.work(move |api| {
            let index = api
                .indexes
                .index
                .get()
                .and_then(Option::as_ref)
                .ok_or(IndexError::Behind)?;
            Ok(index.read(&as_of, |reader| read(api, reader))?)
        })
        .await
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
