//! A private key on disk: its seed in hexadecimal, in a file that only its owner can read.
//!
//! The seed may be *wrapped*: encrypted under a key that never leaves a hardware token, whose URI is then the file's first
//! line. Reading such a file asks the token once. The key signs in memory from then on, so no token can slow it.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use trellis_ledger::SecretKey;

use crate::token::{SCHEME, TokenError, TokenKey};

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
    #[error("the key file {} needs its token: {}", .0.display(), .1)]
    Token(PathBuf, TokenError),
}

impl KeyFileError {
    /// Whether its token may only be late. A refused PIN never counts, since trying it again would lock the token.
    pub fn may_pass(&self) -> bool {
        matches!(
            self,
            KeyFileError::Token(_, TokenError::Absent(_) | TokenError::Failed(_))
        )
    }
}

/// A new key from the system's randomness.
pub fn generate() -> SecretKey {
    SecretKey::from_seed(rand::random())
}

pub fn write(path: &Path, key: &SecretKey) -> Result<(), KeyFileError> {
    create(path, &hex::encode(key.seed()))
}

/// `uri` names the token, and the AES key on it.
pub fn write_wrapped(path: &Path, key: &SecretKey, uri: &str) -> Result<(), KeyFileError> {
    let wrapped = TokenKey::log_in(uri).and_then(|token| token.wrap(&key.seed()));
    let wrapped = wrapped.map_err(|error| KeyFileError::Token(path.into(), error))?;
    create(path, &format!("{uri}\n{}", hex::encode(wrapped)))
}

fn create(path: &Path, text: &str) -> Result<(), KeyFileError> {
    let written = OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path)
        .and_then(|mut file| {
            writeln!(file, "{text}")?;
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
    let mut bytes = Vec::new();
    file.take(MAX_FILE_BYTES)
        .read_to_end(&mut bytes)
        .map_err(failed)?;
    let (text, malformed) = (String::from_utf8_lossy(&bytes), || {
        KeyFileError::Malformed(path.into())
    });
    let decode = |digits: &str| hex::decode(digits.trim()).map_err(|_| malformed());
    let seed = match text.split_once('\n') {
        Some((uri, digits)) if uri.starts_with(SCHEME) => {
            let wrapped = decode(digits)?;
            let seed = TokenKey::log_in(uri).and_then(|token| token.unwrap(&wrapped));
            seed.map_err(|error| KeyFileError::Token(path.into(), error))?
        }
        _ => decode(&text)?.try_into().map_err(|_| malformed())?,
    };
    Ok(SecretKey::from_seed(seed))
}
