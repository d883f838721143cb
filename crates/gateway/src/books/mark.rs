//! The furthest that this gateway has seen the books at: a ledger, or a count of decisions.
//!
//! Books cannot tell by themselves that they have been put back to an earlier state, or replaced by empty ones. So the
//! mark is kept outside them, in a small file that outlasts the process. It is not synced: a mark that is too low only
//! notices less. Nor does it ever go back, since the alarm about one restore is lost with the books in the next.

use std::fs::{File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::keys::Keys;

/// The marks that are kept in the machine's memory: see `books::witness`.
pub struct Witness {
    /// Under which the books list it.
    pub name: String,
    pub ledger: Mark,
    pub decisions: Mark,
}

pub struct Mark {
    file: File,
    furthest: AtomicU64,
}

impl Mark {
    pub fn open(path: &Path) -> io::Result<Mark> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true);
        let (mut file, mut text) = (options.open(path)?, String::new());
        file.read_to_string(&mut text)?;
        Ok(Mark {
            file,
            furthest: AtomicU64::new(text.trim().parse().unwrap_or(0)),
        })
    }

    pub fn get(&self) -> u64 {
        self.furthest.load(Ordering::Acquire)
    }

    /// The books must have committed `number`.
    pub fn advance(&self, number: u64) {
        if self.furthest.fetch_max(number, Ordering::AcqRel) < number {
            self.save(number);
        }
    }

    fn save(&self, number: u64) {
        // The width is fixed, so that one write replaces all of it.
        let text = format!("{number:20}\n");
        if let Err(error) = self.file.write_all_at(text.as_bytes(), 0) {
            tracing::warn!(%error, "cannot write `last_ledger_file` or the witness, so a restore may go unnoticed");
        }
    }
}

/// It is new with each start of the machine.
pub fn boot_id() -> Vec<u8> {
    std::fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

/// Stands for that in the books.
pub fn this_boot(keys: &Keys) -> String {
    keys.id("boot", "boot", &boot_id())
}
