//! Rebuilding the data folder of a node that is not running, from an archive.

use std::sync::Arc;

use trellis_replica::StorageError;
use trellis_store::{Archiver, Disk, Opened, Options, RestoreError, Restored, read_history};

use crate::disk_keeper::excess;
use crate::disk_meter::folder_bytes;
use crate::token_marks::TokenMarks;
use crate::{DataFolder, NodeConfig, NodeError, key_file, open_archive};

/// Reads from `source`, and keeps to the node's disk budget as the node itself would. `progress` is told each new tip.
///
/// With `all_history` it leaves the node's own archive alone, and so neither starts from a snapshot nor prunes.
pub fn restore(
    config: &NodeConfig,
    source: &str,
    all_history: bool,
    mut progress: impl FnMut(u64),
) -> Result<Restored, NodeError> {
    let key = key_file::read(&config.key_file)?;
    let folder = DataFolder::open(&config.data, config.network)?;
    let marks = TokenMarks::of(config, &folder, key.public());
    marks.remember(&marks.remembered()?.updated(&config.api)?)?;
    let own_archive = config.archive.open()?.filter(|_| !all_history);
    let options = Options {
        restarts: config.restarts()?,
        ..config.store_options(&key, own_archive.as_ref())?
    };
    let after_sync = |opened: &mut Opened| {
        progress(opened.recovered.state.tip().sequence);
        let excess = excess(folder_bytes(&config.data), config.disk.budget_bytes());
        if let Some(archiver) = opened.archiver.as_mut().filter(|_| excess > 0) {
            match keep_to_budget(archiver, excess) {
                // As a running node does, it goes over its budget while its own archive is away.
                Err(error @ StorageError::Unreachable(_)) => {
                    tracing::warn!("{error}; the restore prunes nothing more");
                    opened.archiver = None;
                }
                outcome => outcome?,
            }
        }
        Ok(())
    };
    let source = open_archive(source)?;
    let restored = trellis_store::restore(
        source,
        config.network,
        folder.disk()?,
        options.clone(),
        after_sync,
    )?;
    if all_history {
        check_has_all(folder.disk()?, options, restored.replayed_from)?;
    }
    Ok(restored)
}

fn keep_to_budget(archiver: &mut Archiver, excess: u64) -> Result<(), StorageError> {
    if archiver.prune(excess)? == 0 {
        while archiver.archive_next(u64::MAX)? {}
    }
    Ok(())
}

/// The folder may have pruned or skipped some of the ledgers up to `last`, which the restore did not copy.
fn check_has_all(disk: Arc<dyn Disk>, options: Options, last: u64) -> Result<(), RestoreError> {
    let history = read_history(disk, options)?;
    let lacking = (1..=last).find(|it| !matches!(history.ledger(*it), Ok(Some(_))));
    lacking.map_or(Ok(()), |it| Err(RestoreError::NotAllHistory(it)))
}
