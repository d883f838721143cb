//! What a gateway keeps of the audit log outside the database. `compliance::audit` has the log itself.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::sync::Weak;

use parking_lot::Mutex;
use trellis_ledger::Hash;

use crate::model::AuditEntry;

pub struct AuditLog {
    anchor: PathBuf,
    /// Entries that have no place in the chain yet. All that wait share the next transaction (group commit).
    /// One whose caller has given up is left out.
    pub waiting: Mutex<Vec<Weak<AuditEntry>>>,
    pub turn: tokio::sync::Mutex<()>,
}

/// An entry that has been committed, by its sequence number and hash.
pub type Anchor = (u64, Hash);

impl AuditLog {
    pub fn new(anchor: PathBuf) -> AuditLog {
        AuditLog {
            anchor,
            waiting: Mutex::default(),
            turn: Default::default(),
        }
    }

    /// Other processes may use the same file.
    fn open_anchor(&self) -> io::Result<File> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(&self.anchor)?;
        file.lock().map(|()| file)
    }

    pub fn anchor(&self) -> Option<Anchor> {
        let mut text = String::new();
        self.open_anchor().ok()?.read_to_string(&mut text).ok()?;
        serde_json::from_str(&text).ok()
    }

    pub fn set_anchor(&self, (sequence, hash): Anchor) {
        // The width is fixed, so that one write replaces all of it.
        let text = format!("[{sequence:20}, \"{hash}\"]\n");
        if let Err(error) = self
            .open_anchor()
            .and_then(|mut file| file.write_all(text.as_bytes()))
        {
            tracing::warn!(%error, "cannot write the audit log's anchor, so a loss of its end may go unnoticed");
        }
    }
}
