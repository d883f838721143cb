//! How far the old gateway had seen its books come. It kept those marks in its folder, and again in a *witness* in the machine's
//! memory. An image of the disk puts back the first together with the books, and only the second shows that.

use std::path::{Path, PathBuf};

use super::context::Upgrade;
use crate::database::{Result, Session};

/// The old systemd unit's, and the old program's own choice.
const FOLDERS: [&str; 2] = ["/run/trellis-gateway", "/dev/shm"];

/// Its name is new with each start of the machine.
pub fn find(upgrade: &Upgrade) -> Option<PathBuf> {
    let config = upgrade.network.config;
    let boot = std::fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let file = config.old_mark_file()?.canonicalize().ok()?;
    let subject = [
        &config.network.0,
        &*boot,
        file.as_os_str().as_encoded_bytes(),
    ]
    .concat();
    let name = (upgrade.seeds.first()).id("trellis-witness", "witness", &subject);
    let given = std::env::var_os("RUNTIME_DIRECTORY").map(PathBuf::from);
    let folders = given.into_iter().chain(FOLDERS.map(PathBuf::from));
    let mut paths = folders
        .chain([std::env::temp_dir()])
        .map(|it| it.join(&name));
    paths.find(|it| std::fs::File::open(it).is_ok())
}

pub async fn has_seen_later_books(session: &mut Session, upgrade: &Upgrade<'_>) -> Result<bool> {
    let sql = "SELECT ledger, COALESCE(decisions, 0), COALESCE(unwitnessed, 0) FROM old_progress LEFT JOIN old_watch ON true";
    let (ledger, decisions, by_commands): (i64, i64, i64) = session.one(sql, vec![]).await?;
    let is_ahead = |path: Option<PathBuf>, decisions| {
        path.is_some_and(|it| {
            read_mark(&it) > ledger || read_mark(&it.with_added_extension("decisions")) > decisions
        })
    };
    // No witness has counted what an operator's commands decided.
    Ok(is_ahead(upgrade.network.config.old_mark_file(), decisions)
        || is_ahead(find(upgrade), decisions - by_commands))
}

fn read_mark(path: &Path) -> i64 {
    let text = std::fs::read_to_string(path).unwrap_or_default();
    text.trim().parse().unwrap_or(0)
}
