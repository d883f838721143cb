//! A [fingerprint](super::fingerprint), and the file in which a gateway keeps the newest that it has seen.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use serde::Serialize;
use trellis_ledger::encode;

use crate::database::Cell;

#[derive(Clone, Copy, Default, Serialize, BorshSerialize, BorshDeserialize, sqlx::FromRow)]
pub struct Fingerprint {
    /// It rises with each change, and follows the clock so that it does across a restore too.
    #[sqlx(try_from = "Cell")]
    pub version: u64,
    /// The exclusive or of a digest for each customer who has a block or a limit.
    #[sqlx(try_from = "Cell")]
    pub controls: u64,
    /// Of what `gateway.toml` allows, at the gateway that started last.
    #[sqlx(try_from = "Cell")]
    pub settings: u64,
}

/// Like a [`Mark`](super::mark::Mark), it is not synced and never goes back.
pub struct FingerprintFile(Mutex<File>);

impl FingerprintFile {
    pub fn open(path: &Path) -> io::Result<FingerprintFile> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true);
        Ok(FingerprintFile(Mutex::new(options.open(path)?)))
    }

    /// Read it before the books, which may change meanwhile.
    pub fn get(&self) -> Fingerprint {
        Self::read(&self.0.lock())
    }

    pub fn advance(&self, newer: Fingerprint) {
        let file = self.0.lock();
        if newer.version > Self::read(&file).version
            && let Err(error) = file.write_all_at(&encode(&newer), 0)
        {
            tracing::warn!(%error, "cannot write beside `last_ledger_file`, so a restore may lose a block unnoticed");
        }
    }

    fn read(file: &File) -> Fingerprint {
        let mut bytes = [0; size_of::<Fingerprint>()];
        let read = file.read_exact_at(&mut bytes, 0);
        (read.and_then(|()| borsh::from_slice(&bytes))).unwrap_or_default()
    }
}
