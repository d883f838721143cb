//! Rebuilding the data folder of a node that is not running, from an archive.

use trellis_store::{Opened, Options, Restored};

use crate::disk_keeper::{excess, folder_bytes};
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
    let own_archive = config.archive.open()?.filter(|_| !all_history);
    let options = Options {
        restarts: config.restarts()?,
        ..config.store_options(&key, own_archive.as_ref())?
    };
    let after_sync = |opened: &mut Opened| {
        progress(opened.recovered.state.tip().sequence);
        let excess = excess(folder_bytes(&config.data), config.disk.budget_bytes());
        if let Some(archiver) = opened.archiver.as_mut().filter(|_| excess > 0)
            && archiver.prune(excess)? == 0
        {
            while archiver.archive_next(u64::MAX)? {}
        }
        Ok(())
    };
    Ok(trellis_store::restore(
        open_archive(source)?,
        config.network,
        folder.disk()?,
        options,
        after_sync,
    )?)
}
