//! A private key on disk: its seed in hexadecimal, in a file that only its owner can read.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use trellis_ledger::SecretKey;

const MAX_FILE_BYTES: u64 = 1024;

#[derive(Debug, thiserror::Error)]
pub enum KeyFileError {
    #[error("cannot use the key file {}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    #[error("{} exists already, and a key is never overwritten; choose another name", .0.display())]
    Exists(PathBuf),
    #[error("other users can reach the key file {0}; run `chmod 600 {0}`")]
    Exposed(String),
    #[error("{} is not a key file, which holds 64 hexadecimal digits", .0.display())]
    Malformed(PathBuf),
}

/// A new key from the system's randomness.
pub fn generate() -> SecretKey {
    SecretKey::from_seed(rand::random())
}

pub fn write(path: &Path, key: &SecretKey) -> Result<(), KeyFileError> {
    let written = OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path)
        .and_then(|mut file| {
            writeln!(file, "{}", hex::encode(key.seed()))?;
            file.sync_all()?;
            File::open(std::path::absolute(path)?.with_file_name("."))?.sync_all()
        });
    written.map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => KeyFileError::Exists(path.into()),
        _ => KeyFileError::File(path.into(), error),
    })
}

pub fn read(path: &Path) -> Result<SecretKey, KeyFileError> {
    let failed = |error| KeyFileError::File(path.into(), error);
    let file = File::open(path).map_err(failed)?;
    if file.metadata().map_err(failed)?.permissions().mode() & 0o077 != 0 {
        return Err(KeyFileError::Exposed(path.display().to_string()));
    }
    let (mut digits, mut seed) = (Vec::new(), [0; 32]);
    file.take(MAX_FILE_BYTES)
        .read_to_end(&mut digits)
        .map_err(failed)?;
    hex::decode_to_slice(digits.trim_ascii(), &mut seed)
        .map_err(|_| KeyFileError::Malformed(path.into()))?;
    Ok(SecretKey::from_seed(seed))
}
