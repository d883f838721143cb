//! Pruning a full disk, before the replica starts and would stop at its first write.
//!
//! Even pruning must write a little, to note what the archive has. So a node keeps some room in a file of its own.

use std::fs::{self, OpenOptions};
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use trellis_ledger::SecretKey;
use trellis_store::{Disk, Store};

use crate::disk_keeper::excess;
use crate::disk_meter::folder_bytes;
use crate::{NodeConfig, NodeError};

const RESERVE: &str = "reserve";
const RESERVE_BYTES: u64 = 2 << 20;
/// With this much room the node lasts until it has pruned in the usual way.
const ENOUGH_BYTES: u64 = 64 << 20;
/// What is archived in this time counts also at the next start.
const LONGEST: Duration = Duration::from_secs(45);

/// Takes as much of the reserve as the disk has room for.
pub(crate) fn keep_reserve(data: &Path) {
    let keep = || {
        let mut file = (OpenOptions::new().create(true).append(true)).open(data.join(RESERVE))?;
        let lacking = RESERVE_BYTES.saturating_sub(file.metadata()?.len());
        io::copy(&mut io::repeat(0).take(lacking), &mut file)
    };
    if let Err(error) = keep() {
        tracing::warn!("no room is kept for pruning a full disk: {error}");
    }
}

/// Does nothing unless the disk is nearly full, and the folder is over its budget.
pub(crate) fn make_room(
    config: &NodeConfig,
    key: &SecretKey,
    disk: Arc<dyn Disk>,
) -> Result<(), NodeError> {
    let system = rustix::fs::statvfs(&config.data).map_err(io::Error::from)?;
    if system.f_bavail.saturating_mul(system.f_frsize) >= ENOUGH_BYTES {
        return Ok(());
    }
    let wanted = excess(folder_bytes(&config.data), config.disk.budget_bytes()).min(ENOUGH_BYTES);
    let Some(archive) = config.archive.open()?.filter(|_| wanted > 0) else {
        return Ok(());
    };
    tracing::warn!("the disk is nearly full; pruning before the start");
    fs::remove_file(config.data.join(RESERVE)).ok();
    archive.interrupt_after(LONGEST);
    let opened = Store::open(disk, config.store_options(key, Some(&archive))?)?;
    let Some(mut archiver) = opened.archiver else {
        return Ok(());
    };
    Ok(archiver.make_room(wanted)?)
}
